# Salvage skipped intact entries

Found by an independent model tester of the backup tools. `recover` kept 100 of 5,100 deposits and exited with 0 after a
survivor's segment lost its last, unused block, after one flipped bit in a batch header, and after the loss of
`metadata`.

**Cause.** The salvage reader shared recovery's view of the disk: it ignored a short file, found entries only through
batch headers, and needed the salt in `metadata` to verify those.

**Fix.** It scans each segment file for entries with a valid payload checksum. The tool still accepts only those that
continue the checksum chain. A lost end of the log leaves no trace, so the tool also names each damaged node in a
warning.

Recovery loads no snapshot without `metadata`, so after a wrap nothing connected those entries. Where no entry continues the
log, the tool now asks each damaged node for a snapshot straight from its files, the older one if the newer is corrupt. A
snapshot's checksums need no salt, and its header names the cluster.

**Cost.** Without `metadata`, each pass reads the whole log.

**Test.** `SalvageTest.TruncatedSegmentIsRead`, `.BatchWithACorruptHeaderIsRead`, `.DirectoryWithoutMetadataIsRead`,
`.WrappedDirectoryWithoutMetadataIsRead` and `.OlderSnapshotReplacesACorruptOneWithoutMetadata`.
