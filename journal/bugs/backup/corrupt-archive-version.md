# A corrupt `version` was taken for a newer format

Found by an independent model tester of `restore`. An `.entries` header had two corrupt bytes, one in `version`, and an intact
`magic`. `restore` refused with "upgrade flatlog".

**Cause.** `ArchiveFile` checked the version also if the header's checksum failed, because a newer format might have its checksum elsewhere.
A file of such a format would count as damage, which `recover` skips.

**Fix.** No such format exists, so the layout became a rule: every version keeps `magic`, `version` and `header_checksum` at their offsets.
Only a header with a valid checksum names a newer format.

**Tests.** `ArchiveTest.CorruptVersionIsNotTakenForANewerFormat` and `UnknownVersionIsRefusedByName`.
