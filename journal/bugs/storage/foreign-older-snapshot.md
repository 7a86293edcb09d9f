# A peer's snapshot in the older file made the next start exit

**Found by.** An independent model tester of the check after external writes.

**Symptom.** After `cp` of a peer's snapshot onto the older file, the node showed no warning, and its next start exited
with "belongs to replica 3".

**Cause.** Only the newest snapshot was checked, but the start refuses a foreign header in either file. The repair of an
overwritten newest snapshot left one in the older file too.

**Fix.** Each file is tracked by itself. A foreign header in the older one counts as a deletion and requests a snapshot,
which overwrites it.

**Cost.** One header is read after an external write of the older file. An overwritten newest file takes two snapshots.

**Tests.** `ExternalWriteTest.ForeignSnapshotInThe*`.
