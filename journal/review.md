# Review against the dependencies and the manual

**Problem.** The simulator replaces the kernel and OpenSSL and runs on one thread, so it cannot find a wrong assumption
about them, or a race. The tests also set their own options, so they rarely use the defaults.

## Faults

| Fault | Found by | Fix |
|---|---|---|
| Two clusters with `init`'s defaults spin on the same CPUs. | Running them | The later replica is compact; see below. |
| `auto` spins under a CPU quota, which pauses the whole process once it is used up. | A caveat in the docs | Compact if the quota is below the CPU count. Tested on fixture files, not in a real control group. |
| The memory check ignores version 1 control groups, and the benchmark had a weaker copy of it. | Reading | One reader for both versions. |
| `init --hosts A,B` makes 2 replicas instead of 5, and so turns `allow_bare_majority` on. | Reading | Always 5, with a warning if one host's loss stops the cluster. |
| The `tsan` preset's `flatlog` cannot map the arena's 4 TiB. | Running it | 64 GiB in that build. |
| The default ledger sustains 3,300 holds/s, which only the ledger's page said. | Reading | Stated in the README and under sizing. |
| `init` does not sync the directory of `cluster.toml`. | Reading | It does; there is no test. |
| A device with blocks above 4,096 bytes would give a bare `EINVAL`. | Reading | The error names the limit. |
| `tail --from 0` is refused. | Running it | It starts at 1. |

## Two clusters on one host

One run each, at 3,000 requests/s against one of two clusters, on a host with a load average of about 45 on 32 CPUs:

| | p50 | Misses of 9,000 | Elections |
|---|---|---|---|
| Both dedicated | 839 ms | 118 | 3 |
| The measured one compact | 56 ms | 0 | 3 |

The host's load dominates the second row, so neither row is the product's latency.

A replica takes a read lock on one byte of `marker_directory` for each CPU on which it may spin. The cluster id selects
the byte, so the replicas of one cluster share `leader_cpus`, and a lock on any other byte is another cluster. An
exclusive lock for each replica's own CPUs was rejected, because it does not cover the shared ones. Lock files were
rejected, because they stay behind and belong to one user. `flatlog bench` has a private marker directory, so its own
cluster is not covered.

## No fault found

| Subject | Result |
|---|---|
| io_uring, against Linux's `io_uring/rw.c` | The kernel continues a short write to a regular file, and retries `EAGAIN` in a worker. Any other short result or error stops the replica without an acknowledgement, with AIO too. |
| OpenSSL | The key update follows `SSL_key_update(3)`. A retried write offers at least the same bytes, and the error queue is cleared before each call, so a connection can change threads. |
| Entry ring | Each reader either reads below the commit index, which it loads first, or compares the generation after its copy. |
| Record queue, seqlock, snapshot install | Read only. |
| Certificates | No role but `peer` can claim a `sender_id`, which now has a test. |
| `RemoveIPC` | A deleted marker makes the next start unverified, which costs availability only. |
| `/metrics` | Loopback by default. |
| Runbook and backup | Lost disk, member replacement, bare majority, backup, archive and restore work as written. |

ThreadSanitizer ran three replicas through a leader pause, partition and kill and a follower wipe: dedicated with TLS,
and compact without. Both runs verified; the first had 20% misses on the overloaded host. It reported the ring's
overwrite against earlier copies, which is by design, and two races inside libcrypto in the client's first concurrent
handshakes. Those match OpenSSL's cache of certificate extensions, whose atomics are not instrumented; that was not
confirmed with an instrumented build. Both kinds are suppressed.

## Left as it is

- `bench --config` with the peak workload fills a default cluster's hold table for 10 minutes. It warns rather than
  refuses, because the run is still verified.
- tmpfs needs Linux 6.6 for `O_DIRECT`, and Debian 12 ships 6.1, on which the `emulated` profile fails with that cause.

## Changes since 0.1.0

Read against RFC 8446 and the source of intel-ipsec-mb 1.3 to 2.0. Each fix has a test that fails without it.

| Fault | Fix |
|---|---|
| On a CPU without AES-NI every TLS connection failed, although 0.1.0 worked there. | OpenSSL's AES-GCM is selected at run time. The test clears the library's feature bit; no such CPU was used. |
| intel-ipsec-mb 1.4 has the soname of 1.3, but its key schedule has 1,264 bytes instead of 1,008. The package's dependency allows it, and it would overflow the 1,024-byte buffer. The headers of 1.5 and 2.0 did not compile. | Another minor version than the build's selects OpenSSL. The buffer fits both headers, and the soname comes from the header. Only 1.3 was run. |
| The balancer moved established connections to a full client agent, which closed them. | Each move checks the target's count, and a connection in transit may use an admin slot. |
| No test moved a connection between agents, and 30 simulator seeds showed no move. | `ClientAgentTest`. |
| Each `BlockingClient` took a 2 MiB huge page for about 5 KiB of requests. | A pool below 1 MiB is on the heap. |

| Subject | No fault found |
|---|---|
| TLS hand-over | Without read-ahead and tickets, OpenSSL uses neither traffic secret before the stream does. The secrets are taken once. |
| TLS records | A retried write resends the sealed bytes, so no nonce repeats. Tags are compared in constant time before any byte is delivered. Size limits, padding, alerts and KeyUpdate follow sections 4.6, 5 and 6. 128 GiB for each key is below the limit of section 5.5. |
| Rolling upgrade | Three replicas and an observer went from 0.1.0 to the new version, and one back, under a client of each version: 48,234 requests with TLS and as many without, no miss, all verified. |
| Flow control | A paused connection has an unanswered request, and its last reply always resumes it. |
| Buffered requests | One that was buffered and never written can end as `outcome_unknown` instead of `not_leader`. That is weaker, and true. |
| Ring prefetch, in-place records, write depth, thread placement, memory locking | Read only. |

| Change to an existing test | Verdict |
|---|---|
| `TlsMemoryTest` was deleted with its subject. | As strict: `WholeLifetimeOnANewThreadNeitherAllocatesNorFaults` now passes without an allocator pool. |
| `TlsTest`, `LinuxDiskTest`, `StartupTest` and the directory helpers use new interfaces. | The same assertions. |
| The simulator lost `get_query_outcome` and `lower_quorum_size`. | They had no caller. |
| Scenarios and cluster tests inherit `write_depth = 0`. | As strict. Random runs still draw 1, 2 and 4, and so never the default, whose schedules are a subset of those of 2. |
| The `asan` and `fuzz` presets use OpenSSL's AES-GCM. | Stricter: both implementations are tested. |
| The recorder adds pipelined bursts, and `trace_durability.py` has four callers. | Stricter. Seeds, fault counts, rates and rules are the same. |
| The generator reads up to twice as many replies as it sent requests, and reports `not_reconnecting`. | As strict: latency still runs from the due time, and the totals include every request. |

Left as it is:

- A TCP close without close_notify counts as a normal close, as before. Every frame has a length, so no truncated one is accepted.
- intel-ipsec-mb 1.3 stores to its global `imb_errno` in each call, so all TLS threads share that cache line. The cost was not measured.
- In a replica, `touch_program_memory` repeats the work of `populate_code_pages`, which clients need.

The `asan` preset passed its 680 tests and skipped two, and `tls_record_fuzzer` ran 210,661 inputs in 60 s without a
finding. The `tsan` preset reported no race. Three of its 681 tests fail, and fail in the same preset of 0.1.0:

| Test | Cause |
|---|---|
| `TablesAndLogGrowByRollingRestart` | A timeout: 63% of the samples are in `__tsan::FindRacyAddress`, probably for the ring's suppressed overwrites. |
| `TooLittleMemoryIsReportedWithTheBudget` | The arena's 64 GiB limit under ThreadSanitizer gives another error first. |
| `MissingExecutableIsAnError` | The failed start raises no error under ThreadSanitizer; not traced. |

Commit e9e72c3 was reviewed by someone other than its author. It drops only commands whose outcome is final and not `ok`, right
after the check for an `ok` one, so the wait ends on the same condition. It is as strict as before.

## Version 0.1.2

A model that wrote none of the changes since 0.1.1 read all of them.

| Finding | Proof | Fix |
|---|---|---|
| Applying a commit in small steps let a transfer finish first, so committed commands got `outcome_unknown`. | With 1 µs links and 5 µs writes, command 138 of 250 did. With 5 µs and 20 µs, none. | A transferring leader applies up to 1,024 entries per poll. |
| No test noticed a group's space check that ignores the group's earlier entries. | That mutation passed all other scenarios. | A scenario. |
| The simulated disk leaves a killed process's writes whole, so nothing tested a torn batch with a surviving marker, which split writes cause. | Reading | A test; recovery was correct. |
| The ledger's tests prefetched each command just before they applied it, unlike a replica. | Reading | A property test; results were correct. |
| Two new kinds of fault changed what the acceptance test's seeds draw, and dropped six kinds, among them `kill_all` and `wipe`. | Drawing both sequences | The test names its kinds; the new ones have their own case. |
| The compatibility test lacked the files of 0.1.1. | Reading | Added. |
| The io_uring flags need Linux 5.19, which the error did not say. | The kernel's source | It does. `auto` falls back to AIO. |

**Checked without a finding.** The checksum, protocol and session tests pass on emulated processors without AVX2, and the
ledger's tests with the tag match that needs no SSE2. No other architecture was built. With `IORING_SETUP_COOP_TASKRUN` the kernel
still wakes a sleeping submitter, and one thread both submits and reaps.

**Suspected and left.**

- The kernel sets `IORING_SQ_TASKRUN` before it queues the work, so an earlier completion could clear the flag in between.
  The spinning writer would then see the completion at its next system call or interrupt, at most 20 ms later.
- With commands below about 70 bytes, postponed requests start an overload before they fill half of a queue, so some get
  `busy` instead of `not_leader`. The same burst caused an overload in 0.1.1, once the leader served.

### Open: `admin promote` can refuse a learner that keeps up

`AdministrationTest.NewReplicaReplacesTheLeaderUnderLoad` failed once under ASan: `promote` answered `replica_not_caught_up` for a
verified learner. The leader evaluates `is_caught_up` at one instant, and the command does not retry. With 16 copies of the test at
once under ASan, it failed this way in 8 of 96 runs of 0.1.1, 8 of 96 of 77d9f32, and 7 of 96 after the simplifications that follow
that commit. Which condition of `is_caught_up` is false was not traced. The test is unchanged. The likely fix is that `promote`
retries until `--timeout-ms`.
