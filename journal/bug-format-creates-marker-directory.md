# `format` of one founder creates `marker_directory` for the wrong user

Found by an independent model tester of the fixes. It is open.

**Symptom.** After root formatted, the service's user could not open its marker. A user who could not create the directory
got a `format` that failed after writing the data.

**Cause.** `format` writes its note into `marker_directory` after it has formatted the storage.

**Fix.** None yet.

**Tests.** None yet.
