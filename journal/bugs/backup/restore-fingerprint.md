# Restored states were compared by 16 bits

**Found by.** A model that read the code of 0.2.0. It was not seen on real processes.

**Symptom.** One pair of different states in 65,535 would pass as one. A rebuilt replica has no fingerprint, and voted
for any state with a later term.

**Cause.** The frame header has room for only a short hash.

**Fix.** A first election needs all founders, and its vote requests carry the whole entry id. A candidate that has only
its restored state says so, and gets a vote only from a log that ends in exactly that entry. Another restored replica
treats a difference as it does another fingerprint.

**Cost.** A restored cluster needs all founders, or the operator.

**Tests.** `RestoredStateTest`.

**Since 0.4.0.** A replica exited at the first frame of another restored state, so the remaining ones had never heard of it, and `status` only said that
a founding member was missing. Now both sides wait until one has had a leader, and `status` lists the replicas by state:
`DisasterTest.StatusNamesTheReplicaThatWasRestoredToAnotherIndex`.
