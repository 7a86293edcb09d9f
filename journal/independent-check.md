# Independent check

## Problem

The other tests share the product's client, codecs and assumptions. This check was written by a model that wrote none
of the product, from the brief and docs/ only. The source was read only to find the cause of a failure. The promises
are listed in docs/guarantees.md.

## Method

- **The log is the witness.** A general linearizability search is exponential, and there are 512 concurrent callers.
  Every reply carries its index, so the checker replays the union of all nodes' streams through its own ledger model,
  compares each result at its index, and checks that index order agrees with real time. That is O(n log n).
- **Streams are recorded live**, because the log wraps within seconds. A loss then shows as two entries at one index,
  or as a broken chain. At the end every voter and observer must serve one new entry, whose checksum covers all.
- **The recorder never closes a connection** after a timeout, and queries every replica every 10 ms without waiting.
  Otherwise it would not see a deposed leader's late reply, or a request that is never answered.
- **Load and streams share one process**, so a slow recorder slows the load instead of missing entries. The cost is a
  load of at most 5,000 commands/s. `flatlog bench` verifies its replies at the peak.
- **Durability** uses the `iomap_dio_complete` tracepoint. strace cannot see completions that are read from a ring.
- **Allocations** are counted by hardware breakpoints on glibc's allocator, independently of the product's counter.

## Can it fail?

27 mutated records each trigger their rule. Real servers were also built with the simulator's deliberate bugs:

| Bug | Result |
|---|---|
| `skip_deduplication` | `applied_twice` |
| Unverified votes and acknowledgements counted, and the marker ignored | `real_time_order` among the violations |
| `skip_log_comparison` | A replica exits, which fails the run |
| `durable_before_sync` | `trace_durability.py`: 2,154 of 3,000 replies preceded the third sync |
| `read_without_quorum` | **Passed** a run of 10 faults. A partitioned leader steps down before its successor serves, and a paused one soon learns the new term. The fault `isolate_paused_leader` combines both, and gives `stale_read`. |

## Faults found

1. **A hot thread allocated with TLS**, in 5 of 5 TLS runs. A thread's first OpenSSL call registers it in a global
   list, which is reallocated on the heap at some sizes. Hot threads now register before they poll.
2. **No TLS cluster could form** after a3f0810. It moved peer sockets to high descriptor numbers, but `TlsStream` kept
   the old number, and read and wrote whichever socket reused it. The stream now refers to the descriptor's owner.
   The unit tests had completed peer handshakes without then sending bytes.
3. **Stopped nodes lost their ports**, in 13 of 16 runs at 7989ea6, on hosts whose ephemeral range starts at 16384.
   `--base-port 0` assumed 32768, so outgoing connections took the ports. It now reads the range. One of the next 32
   runs then found its ports in use at the start, probably by the concurrent run. The campaign now reserves its range.

## Results

One host, 12 faults per run, half of the runs with TLS. No run had a violation. All busy reasons but
`change_in_progress` occurred.

| Build | Runs | Acknowledged commands | Reads |
|---|---|---|---|
| After fix 1 | 24 | 411,404 | 48,709 |
| After fix 2 | 30 | 645,419 | 74,961 |
| 093925a | 18 | 301,829 | 33,589 |
| 9751c13, 42 faults per run | 48 | 4,232,229 | 488,720 |

Five server machines and two client machines of 2 cores, 2,500 commands/s per cluster, 220 s of faults: power loss of
the leader, of two, and three times of all five (once with capped disks, once 15 s after a replacement); four
partitions, two of them one-way; a leader's disk at 20 IOPS; 10 ms of delay with 1% loss; a replaced leader machine.

| Build | Transport, log | Acknowledged commands | Reads | Median refusal | Result |
|---|---|---|---|---|---|
| 97e65c9 | Plaintext, default | 485,089 | 68,351 | 3.9 ms | No violation |
| 97e65c9 | TLS, 32 MiB | 490,514 | 67,884 | 4.9 ms | No violation |
| 093925a | Plaintext, 32 MiB | 508,525 | 71,103 | 3.7 ms | No violation |
| 093925a | TLS, default | | | | **No verdict.** The five state checksums were equal, but the recorder ran out of memory. |
| 7989ea6 | Plaintext, 32 MiB | 668,798 | 93,679 | 3.6 ms | No violation |
| 7989ea6 | TLS, default | 632,543 | 87,064 | 3.9 ms | No violation |
| 9751c13 | Plaintext, 32 MiB | 440,989 | 62,191 | 3.5 ms | No violation |
| 9751c13 | TLS, default | 408,284 | 55,075 | 6.2 ms | No violation |

The recorder repeated its final read of all logs after each 10 s timeout, which is the likely cause. It now reads them
once, and the later runs gave a verdict. The shortest round trip between the machines was 2 to 3 ms.

| Trace | Result |
|---|---|
| Sync before reply: `aio`, `io_uring`, `blocking` | Each of 3 × 3,000 replies arrived after at least 3 synchronous writes had completed. The smallest margin was 116 µs. Repeated at 9751c13 on another machine: the same, with 227 µs. |
| Hot threads at 300,000 commands/s: 5 s in plaintext with 2,000 sessions, 4 s with TLS and 500 | 0 allocations, page faults and blocking switches on all 15 threads. The other threads had 374, 1,005 and 46,151 in plaintext. The plaintext run passed again at 9751c13. |

## Not shown

- The machines' power loss keeps O_DIRECT writes and tears no block, so it tests the buffered files and the recovery
  protocol. The trace shows that writes are synchronous, and only the simulator drops or tears them.
- A reply is timed at its arrival in Python, so the trace would miss one that is sent some tens of microseconds early.
- The campaign uses compact threads, and sets no limit on the delay of a refusal.
- The ledger model has no capacities or retention. Backup, restore and TLS roles rely on their own tests.
