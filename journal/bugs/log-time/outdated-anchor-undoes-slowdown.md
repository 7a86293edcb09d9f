# The only anchor undoes a slowdown that it has missed

Found by reading the code, as the general form of [a bug in upgrades](log-time-jumps-in-upgrade.md). 0.2.0 has the same rule.

**Symptom.** In the simulator, one voter was stopped during a slowdown of 6 s, and the other hosts rebooted. Log time stepped 6 s ahead.

**Cause.** A new leader trusts the most recent anchor, however old.

**An attempt that failed.** An anchor that was over three election timeouts older than the last entry gave only an interval, within which the wall
clocks decided. That lost time elsewhere, and was [reverted](anchor-bounds-lose-time.md). An independent model tester of log time also showed
that it missed the slowdown of an idle cluster, which appends no entry for a minute.

**Why the stored state is not enough.** Let the anchor be 6 s older than the last entry and show 6 s more than it, and let the wall clocks agree with it.

1. There was no slowdown, and the outage took 6 s. Log time must advance by 6 s.
2. A slowdown lost 6 s, the outage took no time, and the wall clocks stepped 6 s ahead in it. Log time must not advance.

The logs, markers and clocks are equal, because the reboots erased every record of the slowdown. A fix needs such a record on disk, in the log or
beside the vote. That is a format change which a return to 0.2.0 must tolerate.

**A second attempt that failed.** In a prototype, marked no-ops recorded each half-speed interval and the last forward step. An election subtracted
the loss that its anchor had missed, down to the wall clocks. Both expected failures passed, and 0.2.0 accepted the entries. But:

- An independent model tester found a new fault. A leader of 0.2.0 records no forward step, so an exact anchor was lowered, and log time lost 4 s.
- Log time still stepped ahead if the wall clocks were ahead, a snapshot had just covered the record, a leader had restarted or ran 0.2.0, or the
  voter had also missed a forward step. Two of 22 random rounds without 0.2.0 did so.
- One mixed cluster had no leader for 30 s. That did not recur in 67 rounds, and its cause is unknown.

The prototype was discarded.

**Fix.** A slowdown starts a term, which the log records without a new format. An anchor of an earlier term is only an upper limit; see
[every anchor is a lower bound](../../log-time.md#every-anchor-a-lower-bound).

**Tests.** `LogTimeScenario.OnlyAnchorDoesNotUndoTheSlowdownThatItMissed` and `OnlyAnchorDoesNotUndoTheSlowdownOfAnIdleCluster`.
