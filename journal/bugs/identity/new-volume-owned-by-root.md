# A new volume that root owns failed late, without a remedy

**Found by.** An independent model tester of the runbook.

**Symptom.** After a lost disk, the packaged service started as damaged, rejoined, exited with `Permission denied` when its rebuild
began, and was restarted without end.

**Cause.** The root of a new filesystem belongs to root, and a damaged node writes nothing at its start.

**Fix.** A directory that is opened for writing must be writable at once, and the error names the commands. The runbook has the step.

**Test.** `ExternalChangeTest.DeniedAccessNamesTheCommandThatGrantsIt`.
