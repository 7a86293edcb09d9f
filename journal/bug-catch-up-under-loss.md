# At 5% loss, a follower never caught up

Found by an independent model tester of fault histories.

**Symptom.** With a round trip of 2 ms and 4,250 commands/s, a follower that had been down for 25 s stayed 107,000
entries behind. A rebuilt one did not gain either.

**Cause.** At that loss, one TCP connection carries about the log's rate.

**Fix.** If no source gains on the log, the fetcher reads ranges of 1 MiB over eight connections. That follower was
1,523 entries behind after 30 s, half of which went to measuring the four sources at an election timeout of 500 ms. It
returns to one connection if eight are not 1.5 times as fast, as on a full link. A snapshot still uses one connection.

**What remains.** Five replicas on a loaded machine, with a round trip of 2 ms and 4,250 commands/s, one run each. The follower
had been down for 25 s.

| Loss | Election timeout | Time until the lag fell quickly | Time until the lag was below 1,000 |
|---|---|---|---|
| 3% | 500 ms | 20 s | 26 s |
| 5% | 100 ms | 10 s | 30 s |
| 5% | 500 ms | 20 s | 44 s |

It first measures each source, for 6 election timeouts or more. It also takes the last 1/32 of the ring from the leader's one
connection, so at 8,500 commands/s and 3% loss its lag stayed at 30,000 entries. A minimum retransmission timeout of 12 ms on the
stream's connections made no clear difference.

**Cost.** Up to 17 MiB of buffers while it lasts.

**Tests.** `FailoverTest.FollowerCatchesUpAlthoughEachConnectionIsSlowerThanTheLog`, and the expected failure
`KnownIssueFollowerMeasuresEverySourceBeforeAParallelFetch`.
