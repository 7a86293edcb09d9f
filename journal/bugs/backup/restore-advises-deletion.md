# `restore` advised deleting a survivor's log

Found by an independent model tester of the runbook, on a surviving host whose data directory the new cluster reused.

**Cause.** The refusal of a directory that is not empty assumed that an interrupted restore had left it. The message for
`.restore-intent` likewise advised deleting the configuration's directory, which holds the data by default.

**Fix.** The first advises moving the files aside, and the second a new `--directory`.

**Cost.** None.

**Test.** `IncompleteLogTest.RestoreOntoASurvivorAdvisesNoDeletion`.
