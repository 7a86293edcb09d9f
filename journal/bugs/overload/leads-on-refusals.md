# Earlier notes on refusals and metrics

A model went through the notes that other entries had left open. It read the code and ran the tests named here, and repeated no
measurement.

| Note | Result |
|---|---|
| Postponed requests get `busy` instead of `not_leader` ([review.md](../../review.md)) | Fixed: a new leader [postpones none](delayed-refusals.md). `NewLeaderScenario.RequestsThatWouldFillTheQueueAreNotRefusedAsBusy`. |
| A lost datagram refusal comes back as `busy` ([data-path.md](../../data-path.md)) | No bug. The checks that give a permanent refusal run before the check for a repeat, so they give the same answer again, or `outcome_unknown` for an expired session. What remains are temporary refusals, and `busy` is true of them: no copy was appended. The datagram protocol documents it. |
| `flatlog_role` shows a voter as `joining` | [Fixed](../operations/role-metric-joining.md) for founders. A later member with an empty disk has no record of its role. |
| Two overload deadlines in the client | [No bug](../../client-overload-deadlines.md). |
| Five re-elections with three of five replicas | [One stalled link](../../failure-detection.md#five-re-elections-with-three-of-five-replicas) reproduces them. Heartbeats now also travel in datagrams: `PacketLossScenario.BareMajorityKeepsItsLeaderThroughRetransmissionTimeouts`. |
| 5,000 TLS reconnections per second on three CPUs ([connection-setup.md](../../connection-setup.md)) | No bug: the handshakes need 5.5 CPUs. |
| An election with `log_full` | A leader whose log is full transfers leadership by design. Whether that run's election was such a transfer is unknown. |
