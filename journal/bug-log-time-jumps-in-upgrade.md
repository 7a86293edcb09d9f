# An upgrade into another time namespace moved log time ahead

Found by an independent model tester of log time.

**Symptom.** A follower and the leader of 0.2.0 were killed, and the follower started as 0.3 with a monotonic offset of 10 days. A hold
of 7 days expired.

**Cause.** A marker of 0.2.0 has no [namespace offset](bug-log-time-in-time-namespace.md), and was taken to be from the same namespace.

**Attempts that failed.** Each was shown by another model tester.

- Every upgrade discarded an anchor that was ahead of the wall clock. A slowdown or a wrong wall clock then discarded a correct one, and other
  voters moved log time ahead by up to 10 minutes.
- After a return to 0.2.0, the outdated namespace record was applied to that version's anchors. The record now names the store count of
  the last anchor to which it applies.
- Only a process in a namespace discarded such an anchor. Leaving an offset of -1 h then stepped log time by 1 h. With an unchanged offset, a
  wall clock 20 ms behind still discarded a correct anchor, and [an outdated one](bug-outdated-anchor-undoes-slowdown.md) undid a slowdown of 6 s.

Trusting and discarding can both move log time ahead, so no threshold between them is safe.

**Fix.** A doubtful anchor becomes an upper bound, `ClockSource::kUpperBound`: exact if the namespace is the same, and too high if its offset rose.
An election uses it only to lower the time that it would choose without it. That applies to each upgrade in a namespace, and outside one if
the anchor shows over 5 s of downtime that the wall clock does not confirm. One voter that kept its namespace thus prevents any step.

**Cost.** If no voter has another anchor, such an upgrade loses its downtime as a reboot of all hosts does: the part above 10 minutes, or by which the
wall clocks are behind. A candidate of 0.2.0 takes an upper bound for no anchor. Each anchor takes one more store to the marker.

**What no rule can fix.** The marker of 0.2.0 holds only an offset from the old monotonic clock, and that namespace ends with its process. For any D:

1. All voters are down for D, keep their namespaces, and their wall clocks advance by W. Log time must advance by D.
2. All are down for no time, their offsets rise by D, and their wall clocks step by W. Log time must not advance.

The markers, logs and clock readings are equal, so each rule is wrong in one. With correct wall clocks, W is D in the first and 0 in the second.

| New namespace | Log time advances by | Wrong if |
|---|---|---|
| Any offset but 0 | The least of D, W and 10 minutes | The wall clocks are wrong |
| None, and D is at most 5 s above W or 0 | D | A negative offset was left: one of at most 5 s, or with a wall clock that far ahead |
| None, otherwise | The least of D, W and 10 minutes | The wall clocks are wrong |

The second row is every upgrade of a cluster that never had a namespace, where wall clocks must not affect log time.

**Tests.** `LogTimeScenario.Upgrade*`, `OneVoterThatKeepsItsNamespaceInAnUpgradeKeepsLogTime`, `NamespaceRecordFromBeforeARollbackIsIgnored`, and
`KnownIssueUpgrade*` for the table.
