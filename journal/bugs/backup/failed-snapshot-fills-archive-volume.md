# A failed snapshot download left the archive's volume full

Found by an independent model tester of the operator's tools. After 10 starts, the archive had 109 of 500 commands, although all would have fitted.

**Cause.** Nothing deleted `incomplete.tmp`.

**Fix.** The writer deletes it after a failed snapshot, and when it opens the directory. The archiver still exits while the snapshot does not fit, but each start appends the new entries first. No cost.

**Test.** `ArchiveTest.UnpublishedSnapshotIsRemoved`.
