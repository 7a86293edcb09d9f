# A corrupt `version` is taken for a newer format (open)

Found by an independent model tester of `restore`. An `.entries` header had two corrupt bytes, one in `version`, and an intact
`magic`. `restore` refused with "upgrade flatlog".

**Cause.** `ArchiveFile` checks the version also if the header's checksum fails, because a newer format may have its checksum elsewhere.

**Why it is open.** Otherwise a file of a newer format would count as damage, which `recover` skips. The refusal loses nothing.

**Workaround.** Zero the `magic` in a copy, as [backup.md](../docs/backup.md) describes. The header is then reconstructed.

**Test.** `ArchiveTest.KnownIssueCorruptVersionIsTakenForANewerFormat`, which also checks the workaround.
