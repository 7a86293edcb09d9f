# `restore` trusted the index in a corrupt header

Found by an independent model tester of the backup fixes, in 1 of 1,445 random damage trials.

**Symptom.** With one zeroed block that began below the snapshot and ended in the last entry's header, `restore` succeeded
without the archive's last commands.

**Cause.** The skipping of covered damage took the last entry's index as the file's end, although only its payload had
verified.

**Fix.** Only a header that verifies bounds the file's last index.

**Tests.** `ArchiveTest.CorruptLastHeaderDoesNotHideEntriesAfterTheSnapshot`.
