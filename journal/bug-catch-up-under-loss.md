# At 5% loss, a follower never caught up

Found by an independent model tester of fault histories.

**Symptom.** With a round trip of 2 ms and 4,250 commands/s, a follower that had been down for 25 s stayed 107,000
entries behind. A rebuilt one did not gain either.

**Cause.** At that loss, one TCP connection carries about the log's rate.

**Fix.** If no source gains on the log, the fetcher reads ranges of 1 MiB over eight connections. That follower was
1,523 entries behind after 30 s, half of which went to measuring the four sources at an election timeout of 500 ms. It
returns to one connection if eight are not 1.5 times as fast, as on a full link. A snapshot still uses one connection.

**Cost.** Up to 17 MiB of buffers while it lasts.

**Tests.** `FailoverTest.FollowerCatchesUpAlthoughEachConnectionIsSlowerThanTheLog`.
