# `status` named voters that were down as moved

Found by an independent model tester of the operator's tools. With voters 4 and 5 down and replica 1 moved, `status`
named 1, 4 and 5, and the runbook then moves the data of the named replicas aside.

**Cause.** A replica derives a peer's moved flag from its last header. That of a peer that it has never heard is empty,
and matches no recorded location.

**Fix.** The advice names only the peers that answer. A replica reports `moved_replica` or `returned_replica` only while
every moved voter that it counts does so. The filter is in the client, so it also corrects the flags of 0.4.0's nodes.

`admin allow-bare-majority` without `--previous-hosts-erased` reported success in that state and said nothing of the
option. It now warns, with the advice of `status`. It still exits with 0, because the permission is granted, and another
voter's start can make it sufficient.

**Tests.** `RecoveryRuleScenario.AdviceNamesNoAbsentVoterAsMoved` and
`HostMoveTest.BareMajorityWithAMovedReplicaNeedsItsOwnOption`.
