# A corrupt batch that cancelled entries passed the check

**Found by.** An independent model tester of the check after external writes.

**Symptom.** Another program corrupted a batch that the snapshot covered. The running node showed no warning, and its next
start was damaged.

**Cause.** That batch cancelled an uncommitted tail that reached beyond the snapshot. Recovery skips no corruption after such a
tail, but `ExternalWriteMonitor` lacked that condition.

**Fix.** Both call `can_skip_corruption`. A second model tester then corrupted a cancelled batch, which passed through an exemption
for a log that the snapshot covers to its end. Later appends end that coverage, so the exemption now applies only if no header follows.
Corruption at the start of a segment is skipped only if the snapshot covers what precedes it.

**Cost.** Such a node counts toward no command's commit until a snapshot's index exceeds those of the cancelled entries, or until
it is rebuilt.

**Tests.** `ExternalWriteTest.CorruptTruncation*` and `CorruptCancelledBatch*`.
