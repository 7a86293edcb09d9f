# The two instances of a state machine raced in one allocator

**Found by.** An independent model tester of the libraries.

**Symptom.** A follower whose `load_snapshot` refills a `std::pmr::unordered_map` crashed or diverged after a catch-up,
in 15 of 15 rounds.

**Cause.** Both instances get the same arena, and load an installed snapshot at the same time. The arena had no lock.

**Fix.** Allocation takes a mutex. An arena for each instance would split the memory budget and its pre-touching, for no
gain.

**Cost.** None on the hot path, which does not allocate.

**Tests.** `ArenaConcurrencyTest`.
