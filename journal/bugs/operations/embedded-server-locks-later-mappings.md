# A dedicated embedded server locked every later mapping of its program

**Found by.** An independent model tester of the [memory changes](../../hot-thread-faults.md), before the release.

**Symptom.** A program read a file of 256 MiB through a mapping that it made after the start of `run_server`. All of it stayed locked, and
`madvise(MADV_DONTNEED)` failed with `EINVAL`. With 0.4.0, nothing was locked and the call succeeded. The kernel cannot reclaim such pages,
and the memory budget does not count them.

**Cause.** A dedicated node without a limit of locked memory called `mlockall` with `MCL_FUTURE`, which applies to the whole process, also after `run_server` has returned.

**Fix.** Only a node with a built-in state machine uses `MCL_FUTURE` and `PagePins`. The pins also covered the program's own heap, which each `fork` then has to copy.

**Cost.** In an embedded server, the heaps that threads create later are not locked, and compaction can migrate heaps and stacks, as in 0.4.0. Its connections stay in the locked arena.

**Remains.** A program that passes `get_ledger_type()` itself counts as built in. As in 0.4.0, the start pre-touches every writable file mapping, which copies a private one.

**Tests.** `EmbeddedTest.DedicatedServerDoesNotLockLaterMappingsOfItsProgram`.
