# A cancelled tail hid acknowledged commands from `recover`

Found by an independent model tester of the backup tools. The only survivor had been a leader with 200 commands that never committed,
and the block with the next term's first entries was corrupt. `recover` restored the 200, dropped 100 intact acknowledged
deposits at the same indexes, and exited with 0.

**Cause.** The salvage took the end of the uncommitted tail for the end of what was known, and looked for snapshots and detached
entries only above it.

**Fix.** It looks above the last committed entry. A snapshot that the tail does not lead to replaces the tail, or is named if it is corrupt.
Entries that are later than the tail's last command are saved as detached. If they include a command of a later term whose header
the chain verifies, the tail is cut where that chain starts. A no-op cuts nothing, because its leader may have committed nothing.

**Cost.** None. Cancelled commands at the indexes of the hole are still restored, as their clients got `outcome_unknown`.

**Tests.** `CancelledTailTest`.
