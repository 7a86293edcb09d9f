# An upgrade into another time namespace moved log time ahead

Found by an independent model tester of log time.

**Symptom.** A follower and the leader of 0.2.0 were killed, and the follower started as 0.3 with a monotonic offset of 10 days. A hold
of 7 days expired.

**Cause.** A marker of 0.2.0 has no [namespace offset](log-time-in-time-namespace.md), and was taken to be from the same namespace.

**Fix.** A process in a time namespace discards such an anchor if it is ahead of the wall clock by more than its remaining slowdown, plus
5 s if the offset is negative. A second model tester showed two faults of the first attempt:

- It checked every upgrade. A slowdown or a wrong wall clock then discarded a correct anchor, and other voters moved log time ahead by up
  to 10 minutes. A process without a namespace now checks nothing.
- After a return to 0.2.0, the outdated namespace record was applied to that version's anchors. The record now names the store count of
  the last anchor to which it applies.

**Cost.** In a namespace, an upgrade with a wall clock that is behind log time counts as a reboot of that host. Each anchor takes one more
store to the marker.

**What remains.** An upgrade is taken for elapsed time if it leaves a namespace with a negative offset for none, raises a negative offset
by up to 5 s, or has a wall clock that is ahead by as much as the move. The marker is the same as after that much downtime with a wrong
wall clock.

A third model tester showed that the cost can also move log time ahead, which is open. With an unchanged positive offset, a wall clock that
is 20 ms behind discards a correct anchor. Two voters were upgraded together, the third had missed a slowdown of 6 s, and its anchor undid
that. A tolerance would instead accept a move of its size (`KnownIssueUpgradeInTheSameNamespaceDiscardsACorrectAnchor`).

If all voters discard their anchors, log time steps to the wall clocks by up to 10 minutes, even if it lagged correct ones before the upgrade.

**An attempt that failed.** A doubtful anchor became an upper bound of log time. That lost the downtime of upgrades without a namespace, and was
[reverted](anchor-bounds-lose-time.md).

**Why no rule is right in every case.** The marker of 0.2.0 holds only an offset from the old monotonic clock, and that namespace ends with its
process. For any D and W:

1. All voters are down for D, keep their namespaces, and their wall clocks advance by W. Log time must advance by D.
2. All are down for no time, their offsets rise by D, and their wall clocks step by W. Log time must not advance.

The markers, logs and clock readings are equal, so each rule is wrong in one. A rule can only choose which of the cases above fail.

**Since 0.4.0** every anchor of 0.2.0 is discarded, which removes these checks. Such an upgrade counts as a reboot, within the bounds for one.

**Test.** `LogTimeScenario.AnchorOfVersion02CountsAsLostInAReboot`.
