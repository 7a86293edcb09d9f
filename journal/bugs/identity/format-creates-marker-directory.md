# `format` of one founder created `marker_directory` for the wrong user

Found by an independent model tester of the fixes.

**Symptom.** After root formatted, the service's user could not open its marker. A user who could not create the directory
got a `format` that failed after writing the data.

**Cause.** `format` writes its note into `marker_directory` after it has formatted the storage.

**Fix.** `format` never creates the directory. If one or two founders cannot write the note there, it goes to `/dev/shm`, where
`serve` looks too. If that fails as well, `format` succeeds and names the command that the first start needs.

**Cost.** None.

**Tests.** `FormatGuardTest.FormatLeavesTheMarkerDirectoryToServe`.
