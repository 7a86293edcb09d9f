# A leader with lossy links kept leadership

Found by an independent model tester of request histories. With 20% loss on the links of a dedicated leader, 14% to 25% of
requests succeeded, after 4 to 8 s, and there was no election.

**Cause.** TCP's window collapsed, while copies of heartbeats and acknowledgements passed in datagrams.

**Fix.** The leader steps down if no majority has received an entry within 700 ms. It measures receipt, not commit, so
that slow disks do not count. Its TimeoutNow also takes the connection for responses, because the backlog on the other one
would delay it, and would keep the followers from timing out.

**Cost.** The election may not help, as on [saturated links](bug-saturated-links-cause-step-downs.md).

**Left.** If TCP delivers nothing while UDP works, commits still stop for about 0.7 s. Until then, that looks like two
successive retransmission timeouts, which must cause no election.

**Test.** `ProgressScenario.LeaderThatDeliversOnlyHeartbeatsIsReplaced`.
