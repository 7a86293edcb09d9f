# Held replies waited without a limit

Found by an independent model tester of the core. Of three voters with an embedded state machine, one was catching up and another was killed. Commands that were
committed but unconfirmed got no reply for over 30 s. So did those whose leader waited for a stopped voter.

**Cause.** The limit of 5 s applied only to commands that waited for their commit.

**Fix.** While the leader cannot commit or waits for a voter, a held command gets `outcome_unknown` after 5 s, and a held query `busy`. Otherwise there is still no limit: a voter's checksum is
matched against the held replies, so voters that apply over 5 s late could never confirm one.

**Tests.** `DivergenceScenario.FollowerAndObserverThatDivergeSaySo` and `DivergedReplicaWithTheLongestLogDoesNotBlockTheElection`.
