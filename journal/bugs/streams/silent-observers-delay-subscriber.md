# Many silent observers delayed a subscriber for a minute

**Found by.** An independent model tester of large clusters.

**Symptom.** With 212 unreachable observers and healthy replicas, `tail` printed its first command after 64 s.

**Cause.** A pass tries one source at a time, and all observers first.

**Fix.** After three observers have timed out, the replicas come next. The first command then arrived after 1 s. The periodic probes
return the stream to an observer that answers.

A snapshot download has its own pass, which at first lacked the rule. With 12 silent observers, it now waits for 3 timeouts instead of 12.

**What remains.** The report of a gap, of an unavailable cluster or of a missing snapshot still tries each silent node in turn: 3.6 s for a gap with 12 of them.

**Tests.** `test_replica_serves_before_all_silent_observers_have_timed_out` and `SilentObserverTest.SnapshotDownloadTriesTheReplicasAfterThreeTimeouts`. `KnownIssueReportOfAGapWaitsForEachObserverInTurn` is the expected failure.
