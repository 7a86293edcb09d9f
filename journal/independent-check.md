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

## After the second round of speed work

That round added a TLS record layer, connections that move between threads, overload refusals, overlapping writes and
a new way for observers to forward. The campaign reached few of them, so 0d2e4af extended it:

- **Overload.** The recorder cannot account for another client's commands, or read the stream at the peak rate. So
  the load is a flood of queries, which leave no entries. A session that pipelines 64 commands without retries makes
  `send_order` and `refused_but_applied` meaningful when a part of a burst is refused.
- **Moves.** To confirm that they happen, the epoll sets in `/proc/PID/fdinfo` were sampled during four runs: 138 of
  the recorder's sockets changed their set more than once.
- **Upgrade.** 0.1.0 creates the cluster. After each node's upgrade, a node of each version leads in turn.
- **Durability.** The trace has four callers. With one, two writes could never overlap.

### Faults found

None broke a guarantee.

4. **The README's example failed when pasted** (fixed in ba06709). `status --wait-ms` ran before `cluster` had written
   `cluster.toml`; started together with `init`, it did so in 13 of 20 tries. It now waits for the file, which `init`
   renames into place.
5. **`bench --config` failed with `accounts_full`** in 1 of 2 runs (66c29b9). It sized the run from a status that was
   up to 5 ms old and lacked its own lock account. It now waits for a status that includes the lease.
6. **`--set max_accounts` overrode a later `--set ledger.max_accounts`** (9297099), because the keys were applied in
   alphabetical order. The test for fault 5 showed it. An older benchmark test had run with the wrong table size.
7. **Seeds 10014883 and 10020815 exceeded the simulator's CPU limit** on a slow machine (e9e72c3). The harness scanned
   every refused command after each event while it waited for a new commit. They took 17 s on a fast machine, and now
   take 1.2 s with byte-identical logs. The limit is unchanged.

### Results at 66c29b9

No run had a violation, and the checker still rejects all 27 mutated records. Half of the runs in each row use TLS.

| One host | Runs | Acknowledged commands | Reads | `queue_full` |
|---|---|---|---|---|
| All 21 kinds of fault | 32 | 1,549,604 | 162,171 | 10,422 |
| `--overload`, 10 faults, `write_depth = 2` on the disk | 4 | 132,729 | 14,388 | 5,533 |
| `--overload`, 10 faults, the default `write_depth` on tmpfs | 4 | 121,613 | 13,277 | 947 |
| Rolling upgrade from 4f95ae0, then 5 faults | 4 | 185,742 | 18,776 | 604 |

The same rows passed at ba06709, with 32, 2, 2 and 4 runs.

Each cluster below had five server machines, and a chain of two observers on the recorder's machine. The TLS servers
had 8 cores, dedicated threads and the default log. The plaintext servers had 2 cores, a 32 MiB log and
`write_depth = 2`. The faults were a power loss of the leader, of two, and twice of all five; two partitions, one of
them one-way; a leader's disk at 10 IOPS; 10 ms of delay; and a replaced leader machine. A fault or a requested transfer
explains every change of leader. Both TLS clusters elected their first leader in term 2.

| Build | Transport | Acknowledged commands | Reads | Median refusal | Result |
|---|---|---|---|---|---|
| ba06709 | TLS | 870,726 | 85,760 | 5.0 ms | No violation |
| ba06709 | Plaintext | 883,728 | 86,834 | 5.1 ms | No violation |
| 66c29b9 | TLS | 783,044 | 74,238 | 11.0 ms | No violation |
| 66c29b9 | Plaintext | 891,851 | 88,004 | 5.0 ms | No violation |

| Other check | Result |
|---|---|
| Simulator, seeds 10,000,000 to 10,202,999 | None failed. At ba06709, two did: fault 7. |
| `workloads/overload.toml`, plaintext and TLS | Both verified. Of 14,492,028 requests, 1,871,200 and 3,556,723 got `queue_full`. No other miss and no election. |
| Sync before reply: three back ends, `write_depth` 0 and 2 | Each of 6 × 3,000 replies followed at least 3 syncs. The smallest margin was 81 µs. |
| Hot threads at the peak for 5 s, plaintext and TLS, 2,000 sessions | 0 allocations, page faults and blocking switches on all 15 threads. |
| A fresh clone, an ordinary user, 2 cores, packages installed beforehand | `scripts/demo.sh`, the README's cluster, the lost-disk procedure and `scripts/test.sh` passed. |

## Not shown

- The machines' power loss keeps O_DIRECT writes and tears no block, so it tests the buffered files and the recovery
  protocol. The trace shows that writes are synchronous, and only the simulator drops or tears them.
- A reply is timed at its arrival in Python, so the trace would miss one that is sent some tens of microseconds early.
- The campaign sets no limit on the delay of a refusal. It uses dedicated threads only with `--overload`.
- No run sent the 128 GiB after which a TLS connection updates its keys.
- The ledger model has no capacities or retention. Backup, restore and TLS roles rely on their own tests.
