# One flipped header bit made an archive of one file unrestorable

Found by an independent model tester of the operator's tools. `restore` refused with "has a corrupt header or was renamed".

**Cause.** The cluster id came only from a header that needed no repair, and this archive had no other.

**Fix.** A repaired header also identifies the cluster.

**Cost.** None.

**Test.** `ArchiveTest.RepairedHeaderIdentifiesTheClusterOfASingleFile`.
