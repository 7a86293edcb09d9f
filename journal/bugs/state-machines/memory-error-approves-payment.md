# A memory error of the leader approved a payment

Found by an independent model tester, who flipped one bit of a credit limit in the leader. The post got `ok`, and the other replicas declined it.

**Cause.** A voter with the leader's build id confirms a result by receiving the entry, without executing it.

**Fix, as a setting.** With `confirm_results`, a replica's build id includes its own id. Each reply then waits for a majority's result checksum, as with an embedded state machine.

**Cost.** `peak.toml` with 2 s of warmup and 6 s of load, five replicas on an otherwise idle 32-core virtual machine, in three rounds that also ran 0.4.0. All runs were verified, without a miss. Client latency in µs:

| Storage | Version | p50 | p99 | p99.99 |
|---|---|---|---|---|
| `emulated` (not durable) | 0.4.0 | 104, 98, 89 | 205, 189, 186 | 569, 260, 295 |
| | e2a7941d | 97, 87, 86 | 202, 179, 178 | 322, 379, 569 |
| | With the setting | 152, 141, 138 | 274, 243, 238 | 408, 766, 311 |
| `disk` | 0.4.0 | 664, 602, 631 | 1,827, 1,196, 1,204 | 4,489, 2,408, 2,523 |
| | e2a7941d | 618, 549, 549 | 1,196, 1,008, 1,020 | 2,245, 1,696, 1,860 |
| | With the setting | 651, 578, 623 | 1,278, 1,098, 1,180 | 1,982, 10,289, 2,343 |

The setting adds about 50 µs: 57 to 62% of the median on storage that is fast enough for the target, and 5 to 13% on this disk. The fault is outside the fault bound, and the limit for a default was 10%, so it is off.

**Remains.** By default, the leader still answers wrongly until the next result record. With the setting, a query can still show the flipped field, since only the leader executes it.

**Tests.** `UnchangedExecutableScenario.LeaderThatConfirmsResultsGivesNoWrongAnswer`. `KnownIssueLeaderGivesAWrongAnswerByDefault` is the expected failure.
