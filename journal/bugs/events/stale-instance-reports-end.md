# `kcat -e` ended early on an instance that was behind

**Found by.** An independent model tester of the event server's fixes.

**Symptom.** On a restarted instance that could not reach the cluster, `kcat -e` printed one of two committed events and exited with 0.

**Cause.** Only `ListOffsets` required a current instance. The high watermark of a fetch also reports a partition's end.

**Fix.** While the instance is not current, a fetch at its end gets a high watermark that is 1 higher. `--no-follow` is exempt.

**Cost.** After 10 s of a cluster's outage, such a reader receives the stored events and then waits. Within those 10 s, the end can still be early.

**Test.** `test_fetch_reports_no_end_until_the_instance_is_current`.
