# A subscription that was read with timeout 0 every 12 s got nothing

Found by an independent model tester of the clients and consumers.

**Symptom.** No command in 100 s, and "unavailable" with `invalid_request` from every node.

**Cause.** One read dialed, and only the next sent the request. By then the node had rejected the idle connection.

**Fix.** A read that comes a second (or a quarter of `subscriber_timeout_ms`) after the previous one continues until it has a source.

**Cost.** Such a read can exceed its timeout by a tenth of that interval, and at most by 3 election timeouts.

**Test.** `FailoverTest.SubscriberThatReadsRarelyWithTimeoutZeroGetsEntries`.
