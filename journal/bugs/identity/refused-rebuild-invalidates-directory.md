# A refused rebuild made the intact directory unusable

**Found by.** An independent model tester of the operator's tools.

**Symptom.** With a read-only state directory, a start on an empty directory exited as documented. The replica's own directory then counted as damaged.

**Cause.** The rebuild record was saved before the directory record, whose failure refuses the rebuild.

**Fix.** The order is reversed. Both writes still precede the creation of the new directory.

**Cost.** None.

**Tests.** `DirectoryCheckTest.RebuildThatCannotBeRecordedWritesNothing`.
