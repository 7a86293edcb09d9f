# A backup shared the expired wait of another download

**Found by** an independent model tester of the state checks, on real processes.

**Symptom.** One of three replicas had a wrong state, and all saved for 14 s. Of 12 archivers, 7 stored the wrong snapshot, and so did 7 of the 12 backups after them.

**Cause.** A node had one wait for all downloads. Any download could let it time out, and a backup extended it only before that. The archiver did not ask for a backup's wait.

**Fix.** Backups have their own wait, and an archive's snapshot counts as a backup.

**Siblings.**

- A waiting backup extended the wait of a rebuild.
- A save that began between a backup's request and its checkpoint did not extend the wait. The target is now the first checkpoint after the request, which is still a fixed index.
- A leader whose other voters fetch served its snapshot at once. That exemption is for the sake of those voters, so it no longer covers backups.
- Any save during a node's wait [exempted all nodes for 60 s](failed-checks-starve-rebuild.md), even if that rebuild succeeded. If the snapshot is still readable and the log continues it, only a node
  that has installed it and needs another is now exempt. A first attempt required that of every node. It starved the rebuild again, because each snapshot was overwritten during the wait and none was installed.

**Cost.** An archiver after a gap waits for a save in progress, and stores no entries meanwhile. Its source recycles only entries before that save. A backup from a leader whose voters
all fetch takes up to 20 election timeouts longer. Commands run no new code.

**Not fixed.** A source that is not saving times out while all other voters are. Followers do not see the others' reports, so that needs a new message, and a rule for a save that never ends.
Programs of 0.4.0 send no backup flag, and keep the other downloads' timeout.

**Tests.** In `SecondInstanceCheckScenario`: `BackupDoesNotShareTheTimeoutOfAnotherDownload`, `OtherDownloadDoesNotShareTheWaitOfABackup`, `ArchiverDuringASaveGetsNoDivergedSnapshot` and
`BackupWaitsForASaveThatBeginsBeforeItsCheck`. In `StateCheckScenario`: `BackupFromALeaderWaitsForVotersThatFetch` and `SaveDuringASuccessfulRebuildDoesNotExemptTheNextOne`.
