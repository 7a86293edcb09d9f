# A corrupt entry in `--from` failed `recover`, although a survivor had it

Found by a model that reviewed the backup tools. If the survivor also needed that directory, no command could save its log.

**Cause.** The restore read each entry from the file that starts first, and failed there without trying the others.

**Fix.** A reader that starts from a known entry leaves the damaged file, and returns to it once another file has supplied the entry.
It fails if a pass adds nothing. `read-archive` without `--results` still reports every damaged entry that it reads.

**Cost.** One more pass over the overlapping files for each damaged range.

**Tests.** `ArchiveTest.AnotherDirectorySuppliesACorruptEntry`, `SalvageTest.SurvivorAndBackupSupplyEachOthersCorruptEntries`.
