# Each `fork()` of an embedding program makes its hot threads page-fault: not fixed

**Found by** an independent model tester of the core.

**Symptom.** One dedicated replica served the ledger as an embedded state machine at 5,000 requests/s, while another thread forked twice a second. After 18 to 19 children, `hot_path_page_faults` was 1,816 with `fork()`, and 0 with
`posix_spawn()`. No effect on the latency was measurable on a loaded host.

**Cause**, from reading. `fork()` write-protects each private page, and only the arena has `MADV_DONTFORK`. So a hot thread faults at its next write to its stack, its thread-local storage, and heap objects outside the arena.
glibc's `posix_spawn()` shares the address space until the `exec`, and copies no page table.

**Next.** Move those objects and stacks into mappings with `MADV_DONTFORK`. That was not tried.

**Test.** `tests/open_bugs/known/fork_faults_hot_threads.py` is the expected failure. Its control uses `posix_spawn()`.
