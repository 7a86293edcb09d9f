# `recover` copied a cluster that still committed

Found by an independent model tester of the operator's tools. The operator's host reached only two of five healthy voters. `recover` succeeded, and the 500 deposits that the old cluster acknowledged afterwards were missing from the new one.

**Cause.** The check counted only the voters and the leader that answered the command.

**Fix.** It also refuses while an answering node is in contact with a leader, before and after the backup. For a replica, that is the leader's `is_answering` flag, which 0.2.0 reports too; for an observer, its staleness. `leader_id` alone was the first attempt, but a replica that was removed or cannot save its vote runs no election timer, and may keep it. Staleness alone would miss a follower that is catching up.

**Cost.** Directly after a real loss, `recover` waits for the survivors to notice, for at most 10 election timeouts. The second check takes 2 s if a host is silent. A majority that no answering node reaches remains undetectable.

**Test.** `OperatorCommandTest.RecoverRefusesWhileASurvivorFollowsAnUnreachableLeader`.

**Since 0.4.0.** [A probe and a seal](../../sealing-survivors.md) replace this check and its tests. A stalled or lagging survivor hides no majority, and causes no refusal.
