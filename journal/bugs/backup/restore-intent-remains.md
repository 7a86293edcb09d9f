# `.restore-intent` outlived a restore of one replica at a time

Found by an independent model tester of the backup tools. The file stayed after every `restore --replica` had succeeded.

**Cause.** Only a run that restored all members deleted it.

**Fix.** A run also deletes it if each founding member has a format record next to it.

**Cost.** None.

**Test.** `IncompleteLogTest.RestoreOfTheLastReplicaDeletesTheIntent`.
