# A corrupt entry hid that two directories have different histories

Suspected by an independent model tester of the backup tools, from reading the code, and reproduced in a unit test. If a file was
corrupt before the index at which it diverges from another `--from` directory, `restore` continued in that directory's history.

**Cause.** The comparison of two directories stopped at the first damaged entry.

**Fix.** It continues with the entries after the damage that their predecessor's header verifies, and compares the last index that
is intact in both directories.

**Cost.** The rest of a damaged file is read into memory once more.

**Test.** `ArchiveTest.CorruptEntryHidesNoOtherHistory`.
