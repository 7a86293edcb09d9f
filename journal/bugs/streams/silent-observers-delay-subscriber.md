# Many silent observers delayed a subscriber for a minute

**Found by.** An independent model tester of large clusters.

**Symptom.** With 212 unreachable observers and healthy replicas, `tail` printed its first command after 64 s.

**Cause.** A pass tries one source at a time, and all observers first.

**Fix.** After three observers have timed out, the replicas come next. The first command then arrived after 1 s. The periodic probes
return the stream to an observer that answers.

**What remains.** The report of a gap or of an unavailable cluster, and a snapshot download, still try each silent node in turn.

**Test.** `test_replica_serves_before_all_silent_observers_have_timed_out`.
