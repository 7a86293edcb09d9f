# After an undone rename, a node refused commits until its save ended

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** Commands got `busy` for 17 s instead of 1 s.

**Cause.** The log writer noticed the rename, but only the periodic check clears that state, and a save [postponed it](snapshot-deleted-during-save.md).

**Fix.** The check always runs, and the first commit followed after 0.5 s. Ending the save's pauses while a file is deleted or corrupt was built and removed: the check alone
keeps the promise, and a save at full speed competes with the log of any replica on that disk.

**Cost.** None.

**Tests.** `FilesDuringSaveScenario.RenameIsReportedAndEndsWhenItIsUndone`.
