# Page faults and blocking calls on hot threads

One run of 0.4.0's peak counted 59 page faults with 59 blocking switches, and a tester's trace showed such pairs in
`migration_entry_wait`, on heap objects such as a `PollingThread`. Every run with a failover and a pause counted 12 switches.

## What the traces showed

`perf record -g` followed all processes of a benchmark: each sleep and page fault of a hot thread, each remote TLB flush, and each `mmap`,
`munmap`, `mprotect`, `madvise`, `brk` and `clone` of any thread. The counts are for five replicas, from 0.1 s after their hot threads start.

| Event | Before | After |
|---|---|---|
| Peak with TLS, 1,000 reconnections/s, a subscriber and a save, 8 s: sleeps in `epoll_ctl` | 2 | 0 |
| The same: page faults of hot threads; remote TLB flushes; new threads | 0 | 0 |
| The same: `mprotect` by network threads, as their heaps grow | 25,369 | 2,409 |

- **The 12 switches are the injected pause.** All 12 stacks are `do_signal_stop`, one for each spinning thread of the leader. The counter is
  right that the threads stopped, so it stays as it is.
- A thread that has stopped leading sleeps in `sched_setaffinity` while it moves to the background CPUs. It has no duty then.
- The `epoll_ctl` sleeps are a [bug](bugs/operations/worker-blocks-in-epoll-ctl.md).
- I expected TLB shootdowns from heap trimming and saves, and found none. A growing heap changes only pages that are not present. Those calls
  take `mmap_lock`, which a hot thread needs only in a fault. The descriptor table already has its final size at the start.

Two more traces of the new build counted no fault or blocking switch either:

- **TLS, a rebuild, a transfer, a session storm and the leader's kill, 12 s.** The only TLB shootdown was on the follower that loaded its
  snapshot, when its loader threads exited. It reached each of that follower's two hot threads once.
- **`disk` with about 300 scrapes, 6 s.** The five log writers slept 81 times inside a submission, where they may. In 76 of them
  `iomap_dio_complete` ran on the submitter and waited for the flush, apparently because the write had finished before the submission returned.
  `IOSQE_ASYNC` would avoid that at the price of a wake-up for every write, and was not tried.

## Page migration

Compaction unmaps a page while it copies it, and moves locked pages too unless `vm.compact_unevictable_allowed` is 0. It skips huge pages, and
anonymous pages with a reference beyond their mappings (`isolate_migratepages_block`).

| Option | Result |
|---|---|
| The sysctl alone | Covers everything that is locked, but it is the host's setting. Recommended. |
| `MCL_FUTURE` | Needed for the sysctl to cover later heaps. Kept, for dedicated nodes that are [not embedded](bugs/operations/embedded-server-locks-later-mappings.md). |
| Every agent and vector in the arena | Touches every class, and leaves static data and stacks. Not built. |
| Huge pages for glibc's heaps | Its tunable is read only at `exec`, and static data remains. Not built. |
| **Register the resident private pages as io_uring buffers** (`PagePins`) | One step for heaps, stacks and static data. Kept, for the same nodes without a limit of locked memory. |
| **Connections from a pool in the arena** (`BlockPool`) | They are created later, so no pin covers them. Kept. It grows on demand: touching the buffers of `max_connections` at the start would take 96 MiB. |
| Private copies of the code pages | Needs writable code, which hardened hosts refuse. Not built. |

The committed arena is also exempt from `fork`, which would write-protect it in an embedding program, and from khugepaged, which would unmap
small pages to collapse them. Neither was seen in a trace.

**The gain is not measured.** Compaction did not run during this work: a probe with locked, pinned, huge and code pages saw none of
them change its frame in 35 minutes. The test shows only that the pages are pinned. **Still movable** with the default sysctl are code pages, the marker
page, and heap objects that background threads create later, such as the file of a new segment.

## Cost

The peak with TLS on `emulated`, in alternating runs of 3 or 4 s beside other tests. Times are p50 / p99 / maximum, in µs. The new build also has
a few unrelated fixes, and the last pair lacks its old run.

| Before | After |
|---|---|
| 143 / 479 / 12,323 | 112 / 198 / 14,109 |
| 118 / 270 / 5,986 | 106 / 187 / 14,035 |
| 126 / 2,146 / 5,337 | 114 / 2,884 / 12,197 |
| 101 / 187 / 1,184 | 101 / 173 / 1,318 |
| | 103 / 186 / 1,422 |

The median is no worse. The maximum was higher in all four pairs. The 12,197 is a stall of a generator thread that neither faulted nor blocked; the
two of 14 ms were not broken down. These runs are too noisy to judge the tail.
