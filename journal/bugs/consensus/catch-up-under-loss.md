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

**An attempt that failed: an earlier parallel fetch.** The lag was sampled each second in the tester's case. Measuring four sources, at
1.3 to 1.7 MB/s each, took 16 s. The parallel fetch took 4 s, and the leader's connection then gained only 2,000 entries/s. With
eight connections for the first trial of another follower, the lag fell after 6 s instead of 21, but the case passed only 2 of 6 runs
that no late snapshot decided. At load averages of 40 to 66 the leader's connection gained nothing, so the lag stayed at 14,000 to 30,000
entries after the fetch. A follower that starts less than 1/16 of the ring behind does not fetch at all, and stayed about 40,000 behind. For that
reason, four runs of a parallel fetch that continues until the leader's entries overtake it also failed. Neither change was kept. A fix needs
thresholds for the start and the end of a fetch that depend on the lag's duration.

**The second fix: BBR, and a threshold in time.** The root cause is Reno, which every connection selects because BBR's pacing delays small
writes. A peer or stream connection now counts its retransmissions, and uses BBR only while they exceed 0.1%. A follower that has lacked a committed entry
for 2 s also fetches, until it is within 1/512 of the ring. The two were measured only together, in one run of the tester's case at 5% loss on a loaded machine:

| | Lag every 5 s, in entries | Commit gap after two other followers failed |
|---|---|---|
| Before | 46,096, rising to 139,403 | All 15 s |
| After | 21,784, and then at most 165 | 92 ms |

A host that does not permit BBR has only the second change, which was not measured alone. The first paragraphs of "What remains" still apply there.

**Cost.** Up to 17 MiB of buffers while it lasts.

**Tests.** `FailoverTest.FollowerCatchesUpAlthoughEachConnectionIsSlowerThanTheLog`, `LossAdapterTest`,
`LastingLagBelowTheFetchThresholdStartsAFetch`, and the expected failure `KnownIssueFollowerMeasuresEverySourceBeforeAParallelFetch`.
