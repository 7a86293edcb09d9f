# After an undone rename, a node refused commits until its save ended

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** Commands got `busy` for 17 s instead of 1 s.

**Cause.** The log writer noticed the rename, but only the periodic check clears that state, and a save [postponed it](snapshot-deleted-during-save.md).

**Fix.** The check always runs, and the first commit followed after 0.5 s. A save also stops pausing once a check finds a corrupt file, since the node counts toward no commit until a snapshot repairs that.
A first version did so for any deleted file, which made a rename cost an unpaced save that repaired nothing.

**Cost.** A repair's save runs at the disk's full speed.

**Tests.** `FilesDuringSaveScenario.RenameIsReportedAndEndsWhenItIsUndone`, `CorruptLogEndsThePausesOfTheSave`.
