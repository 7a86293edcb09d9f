# A snapshot with a chunk of an interrupted save passed every check

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** A replica was killed during a save, saved again, and lost one write of that save in a power loss. `inspect` called the snapshot intact, and as the leader the replica answered a balance of 21,000 instead of 16,000.

**Cause.** A chunk's checksum binds the snapshot's sequence number, which the next process derived from the published headers and so used again. No reader compared the content with the checksum in the header.

**Fix.** `ChunkReader` hashes the content, and compares it before it returns the last chunk. That covers loading, the read-back, the scrub, `inspect` and serving, and the files of every
release. Mixed content can fail to parse before its end, so `load_state` reads the rest before it reports another error, and the start falls back to the older snapshot.

A process's first save also advances the sequence by a random step below 2^32. An old chunk then fails its own checksum, and so do the term starts and the list of executables, which the
content's checksum does not cover. A random salt in the header would have made the files unreadable for 0.4.0.

The log's batches, the metadata and the other records were reviewed for the same mistake: their readers compare every checksum that is stored.

**Cost.** One more hash of the content. For a snapshot of 32 MB, five alternating runs on a loaded host took 359 to 409 ms for `inspect` (0.4.0: 371 to 427), and 175 to 212 ms for a start (172 to 187).

**Tests.** `SnapshotTest.ChunkOfAnInterruptedSaveFailsItsOwnChecksum`, `ChunkOfAnotherSaveWithTheSameSequenceFailsTheChecksumOfTheContent`.
