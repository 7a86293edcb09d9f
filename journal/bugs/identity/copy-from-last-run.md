# A copy from the last run passed for the current directory

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** Three directories were copied while their replicas ran, and restored as new directories after a reboot. All started undamaged, and answered a balance of 100 instead of 200.

**Cause.** Another directory was accepted if it had the recorded write generation, which changes only at a start.

**Fix.** `metadata.run` names the directory in which the run takes place, and a clean stop adds the final marker. Without a current marker, another directory is accepted only if it has
that final marker and reaches its positions. The comparison leaves out the filesystem's id, because XFS can change it at a power loss of all hosts.

Recording the log position periodically was rejected. It leaves a window as long as the period, and adds a sync on a disk that may hold the log. The proof is in the data directory, so that
it also works with a read-only state directory.

The first version also refused a copy that included the state directory, which stopped a deliberate rollback or move of whole hosts after a crash. Such a record knows no more than the copy
does, so it now counts as a missing one for this rule, and the copy as an old disk.

**Cost.** A directory that is copied or renamed after a crash and a reboot starts damaged, because nothing tells it from an earlier copy. Its peers rebuild it, or the operator deletes the directory record. Like any damaged replica it does not help a recovery, so beside an empty disk and a reboot of all five it leaves a bare majority; the acceptance test's old disk now rolls back in place. A directory that last ran 0.4.0 has the old rule. A start and a stop each sync one more small file, which was not measurable: a stop took 30 to 55 ms (0.4.0: 39 to 50). A stop omits that write on a [frozen filesystem](stop-waits-for-frozen-volume.md).

**Tests.** `DirectoryCheckTest.CopyFromDuringTheLastRunIsDamaged`, `CopyAfterACrashNeedsTheMarkerOrTheRemovalOfTheRecord`, `FilesystemIdCanChangeAtAPowerLoss`, `UnmountedVolumeTest.OnlyACopyFromAfterACleanStopSurvivesAReboot`.
