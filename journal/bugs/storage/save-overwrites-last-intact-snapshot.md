# A regular save overwrote the last intact snapshot

**Found by.** The author of the [repair's fix](repair-overwrites-intact-snapshot.md) as a lead. An independent model tester of that fix reproduced it.

**Symptom.** The newest snapshot of a cluster with one replica was corrupt, and the scrub had not reached it. The replica was killed during its next save, and started damaged, with no peer to repair it. Without that save it started from the older snapshot.

**Cause.** A save kept the older snapshot only if a read of the newest one had already failed.

**Fix.** The only member reads its newest snapshot before each save. A failure makes the save use that snapshot's file.

A replica with peers does not: they rebuild it, and it saves so late that the log after its older snapshot is usually recycled.

**Cost.** Each save of an only member begins with one more read of the snapshot. On a loaded host, `admin snapshot` took 1.8 s instead of 1.4 s at 195 MB, and 0.2 s with and without it at 1 MB.
The first version counted that read's failure as a new fault, and so saved twice.

**Test.** `CorruptSnapshotScenario.SaveOfTheOnlyMemberKeepsTheLastIntactSnapshot`.
