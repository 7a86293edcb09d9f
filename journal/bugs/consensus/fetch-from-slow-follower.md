# A follower fetched from a slow follower forever

Found by two independent model testers.

**Symptom.** With one follower at 10 Mbit/s, the restarted one stayed 25,000 entries behind, and the cluster committed
284 commands/s.

**Cause.** A source that sent anything counted as healthy.

**Fix.** While it has a backlog and mostly waits for input, a stream measures its source. If that is slow it measures
the others, the leader last, and takes the first with half of the best rate. Counting the waits keeps a slow consumer
from blaming its source. A snapshot download leaves up to three slow sources, and only near its start.

**Cost.** If all sources are slow, each is tried for 600 ms every 20 s.

**Tests.** `FailoverTest.FollowerLeavesSourceWithASlowLink`, `SnapshotDownloadLeavesSourceWithASlowLink`,
`SlowConsumerKeepsItsSource`.
