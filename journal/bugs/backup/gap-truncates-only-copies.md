# A gap destroyed intact entries after unsynced damage

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** An archive had a zeroed unsynced page that a backup covered. The log wrapped, and `archive --allow-gap` removed about 800 restorable entries.

**Cause.** `skip_to_index` truncates the file at the damage, so that the archive stays readable.

**Fix.** It first makes a durable copy in the subdirectory `N.damaged`, which `--from` accepts, and logs its path.

**Cost.** The space of one file, until an operator deletes it. The archiver fails if it cannot make the copy.

**Test.** `UnsyncedDamageTest.GapKeepsACopyOfTheLaterEntries`.
