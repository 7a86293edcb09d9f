# `recover` refused the backup of an interrupted attempt

**Found by.** An independent model tester of `recover`. Reproduced with a `backup` that a file size limit killed in its first write.

**Symptom.** The manual says to pass the backup of a failed attempt with `--from`. If that attempt had ended before its first file was complete, as during the download of the snapshot,
the next one failed with "has no .entries file", and left another incomplete backup.

**Cause.** A directory without entries was always taken for a wrong path.

**Fix.** `recover` ignores a directory with the name of an incomplete backup that has neither entries nor a snapshot. Any other empty directory is still refused, since it may be the mount point of
an archive. So is one with only a snapshot, which a kill between two consecutive files leaves: ignoring it could lose the only copy.

**Test.** `IncompleteLogTest.RecoverAcceptsABackupThatWasKilledBeforeItsFirstFile`.
