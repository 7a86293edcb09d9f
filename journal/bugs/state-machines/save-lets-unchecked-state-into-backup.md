# During a save, a diverged snapshot entered backups unchecked

**Found by** an independent model tester of the state checks of embedded state machines, on real processes.

**Symptom.** One of three replicas had a wrong state, and all were saving a snapshot for 8 s. Of six backups, four had the wrong state.
With saves of 3 s that followed each other without a pause, some backups took 14 to 30 s, against 0.3 s in 0.4.0.

**Cause.** The second instance of a state machine without tables reaches no checkpoint while it saves. The leader's check timed out after 10 election timeouts and ignored
later reports, and after 20 the download was served unconfirmed.

**Fix.** The leader counts late reports until it starts the next check. A backup's timeout starts only once the second instance has passed the index at which the download began, which is a fixed
target, so continuous saves do not extend it.

**Cost.** A backup of an unconfirmed snapshot waits for the save that is in progress: 7.6 s instead of 2.1 s in the first case. In the second, the slowest of eight took 6.6 s.

**Not fixed.** Rebuilds and subscribers keep their timeout, because the log may be recycled during a longer wait. A backup's source that is not saving itself does not wait for the saves of all other voters.

**Tests.** In `SecondInstanceCheckScenario`: `BackupDuringASaveGetsNoDivergedSnapshot`, `BackupDuringASaveEndsOnceThatIsComplete` and `OtherDownloadsDoNotWaitForASave`.
