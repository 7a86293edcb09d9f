# Another program's write during recovery went unnoticed

**Found by.** An independent model tester of the check after external writes, by reading the code.

**Symptom.** A write to a file that recovery had already read caused no event. The node then counted toward commits, although
its next start was damaged.

**Cause.** The directory was watched only from the end of recovery, or from the repair of a damaged directory.

**Fix.** The watch starts before the first read. With inotify, an event from before the first batch counts for the snapshots and the
live segments, which the start does not write.

**Cost.** With inotify, a node that served reads while it was damaged may read its log once more before its first acknowledgement.

**Test.** `WriteDuringRecoveryTest`.
