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

**Without TCP.** If TCP delivered nothing while UDP worked, commits stopped for 0.7 s. That was taken for a limit, because a stall of two
retransmission timeouts must cause no election, and the leader cannot tell it from a lasting one. But the followers can tell whose fault
it is. After 250 ms without any delivery to a majority, the leader now offers leadership and continues. The successor campaigns only if a
majority without the leader answers its commit notices, which idle links carry over TCP. Followers of 0.3.0 and 0.4.0 do that too. On real
processes, the gaps fell from 715 ms to between 266 and 303. An offer that is taken counts toward the backoff, during which none is made.
The cost is an election if only the leader's connections stall for 250 to 700 ms. Resending entries in datagrams was rejected on paper: at
15% loss they would not carry a high rate, and their progress would keep that leader for 11 s.

**Tests.** `ProgressScenario.LeaderThatDeliversOnlyHeartbeatsIsReplaced`, `LeaderThatDeliversOnlyHeartbeatsIsReplacedSoon`, `SecondStepDownIsFastIfTheSuccessorCommittedInTime` and
`StepDownsBackOffIfNoLeaderDeliversEntries`. `SlowMinorityScenario.LeaderWhoseConnectionsStallIsReplacedSoon`.
