# A leader with lossy links kept leadership

Found by an independent model tester of request histories. With 20% loss on the links of a dedicated leader, 14% to 25% of
requests succeeded, after 4 to 8 s, and there was no election.

**Cause.** TCP's window collapsed, while copies of heartbeats and acknowledgements passed in datagrams.

**Fix.** The leader steps down if no majority has received an entry within 700 ms. It measures receipt, not commit, so
that slow disks do not count. Its TimeoutNow also takes the connection for responses, because the backlog on the other one
would delay it, and would keep the followers from timing out.

**Cost.** The election may not help, as on [saturated links](saturated-links-cause-step-downs.md).

**Repeats.** A replica whose links failed again led for up to 11 s, because its backoff ended only while it led. The backoff is
for faults that every leader has. So it now also ends when the replica succeeds a leader whose oldest uncommitted entry, or else
last entry, is younger than `disk_stall_timeout_ms`.

**Limit.** If TCP delivers nothing while UDP works, commits stop for about 0.7 s, and no rule can shorten that below 0.6 s. In one
history the connections stall for two successive retransmission timeouts, 200 and 400 ms, which must cause no election
(`PacketLossScenario.BareMajorityKeepsItsLeaderThroughRetransmissionTimeouts`). In the other they stall for good. Every
replica has the same input in both for 600 ms.

**Tests.** `ProgressScenario.LeaderThatDeliversOnlyHeartbeatsIsReplaced`, `SecondStepDownIsFastIfTheSuccessorCommittedInTime` and
`StepDownsBackOffIfNoLeaderDeliversEntries`.
