# An instance at its connection limit refused its peer, which became a second primary

**Found by.** An independent model tester of the event server.

**Symptom.** With 1,024 consumers on the primary, a starting peer coordinated the same groups without their offsets.

**Cause.** A peer's connection counted like any other, and a refusal counted as the peer's death.

**Fix.** The port accepts 64 further connections, and closes them unless their first request is a poll. An instance also gives up
its role if a peer's polls keep arriving for 3 s while its own fail, which covers a full peer of 0.4.0 and a one-way filter. Since
a poll now has that power, it counts only if the sender's certificate names the peer's host.
A first version counted the 3 s from the start of the failure, so a primary gave up its role whenever a peer returned.
That rule [was later deleted](one-way-link-stops-consumers.md).

**Test.** `test_peer_connects_at_the_connection_limit`, `test_peer_that_returns_moves_no_group`,
`test_poll_counts_only_with_a_certificate_for_the_peers_host`.
