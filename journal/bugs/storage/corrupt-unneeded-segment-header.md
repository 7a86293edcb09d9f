# A corrupt header of an unneeded segment passes the check, and can damage a start

**Found by.** A model's comparison of the check after external writes with the rules of recovery. It is shown only on the
simulated disk.

**Symptom.** Another program corrupts the first header of a free or covered segment, and the node shows no warning. If the
host reboots while the log ends exactly with a full segment, and before that file is reused, the replica is damaged and
must be rebuilt. No entry is lost.

**Cause.** Without a marker, recovery cannot tell that file from one that continued the log (`find_erased_segment`). The
check accepted it, because at every other end of the log the start does too.

**Fix.** The node keeps each segment's first header in memory. The check rewrites a corrupt one in a segment that it accepts, and logs a
warning. A try-lock keeps the log writer from allocating a segment meanwhile. Counting the file as deleted instead would stop a sole
voter until a restart.

**Cost.** An atomic exchange, a store and a copy of 104 bytes per rollover. A rollover waits for a repair's one synced write. The header
of a retained segment that was already corrupt at the start is unknown, and is [marked instead](corrupt-header-outlasts-verification.md).

**Test.** `CorruptFirstHeaderTest.RebootAtARolloverIsNoDamage`.
