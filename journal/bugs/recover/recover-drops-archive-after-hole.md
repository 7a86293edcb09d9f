# `recover` dropped the archive after a hole that a survivor filled

Found by an independent model tester of `recover`. The survivor's tail had entries that were committed later, and then cancelled
ones. The archive had a flipped bit in the checksum of the last common entry. `recover` exited with 1, applied one cancelled
deposit, and dropped 1,000 acknowledged ones.

**Cause.** The archive was continued only from the last entry of the tail. The tail was truncated one entry too late, because the
archive alone cannot verify its first entry after the damage.

**Fix.** All archived entries at the indexes of the tail, and at the next one, are offered to the `EntryTree`. It verifies each
against every entry that it has at the previous index.

**Cost.** `recover` scans the rest of a damaged file once per pass.

**Test.** `UncommittedTailTest.ArchiveContinuesFromTheMiddleOfTheTailAfterACorruptChecksum`.
