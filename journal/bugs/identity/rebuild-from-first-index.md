# A rebuilt replica replayed entries that its executable could not reproduce

Found by an independent model tester of the ledger.

**Symptom.** After `min_version` was raised as documented, a replica with an empty disk exited at index 4 on every
start. By the code, it would diverge in the same way at results that were recorded under earlier rules.

**Cause.** The fetcher took a snapshot only if no source retained index 1.

**Fix.** An empty node asks for a snapshot first, as a restart loads one.

**Cost.** A rebuilt replica or new observer does not retain the entries before that snapshot.

**Tests.** `FailoverTest.EmptyNodeStartsFromASnapshot`.
