# Independent review

## Problem

The [acceptance check](independent-check.md) sees only what clients record. It misses a read beyond a buffer that happens
to be harmless, a wrong assumption about another kernel, and a false message to an operator. So a model that wrote none
of the product read each change from 9a657c4 to 64783f3, read the Linux back ends, and followed the README and the runbook.

## Faults found

None lost a command or gave a client a wrong answer. Each came with a new safety check or status value, and has a test.

1. **A node on a mounted volume refused to start** if `/etc/fstab` also listed an unmounted volume above it, such as an
   absent `/mnt` above `/mnt/data` (d203cca). Only the innermost entry counts now. Accepting any mount between the two was
   rejected, because a service manager's bind mount of the directory would then disable the check. A `statx` error other
   than `ENOENT` also no longer counts as "not mounted".
2. **A running archiver counted as stopped while there was no leader** (7e08dd8). It reported only while its source was
   healthy, so that an archiver that restarts against a rolled-back log would not look alive. Its report's age reached
   8 s after 8 s without a majority. One healthy source per process is enough for that purpose. The first two versions of the test
   passed without the fix: a replica is stale only after 6 election timeouts, and the tests' timeout is 1 s.
3. **Without a leader, `status` showed voters that lacked their volume as `joining`**, which means "outside the
   membership". Each node's own membership decided, and an empty replica has none. That of the node with the highest commit
   index decides now. The metric `flatlog_role` has only the node's own log, which docs/monitoring.md says.

The docs lacked the Linux versions that matter, the overload limit in the C and Go clients, the new certificates after
`recover`, and the gap with which a restored cluster's archive starts. They also said that no command writes below an unmounted
volume, but `init` can write `cluster.toml` there.

## Suspicions that the code refuted

| Change | Suspicion | Why it is safe |
|---|---|---|
| Preloads outside the sequencer's lock | A torn size or index leads outside a buffer | A record's size is compared with the rest of the queue, and a window slot with the pool. Ring offsets are masked, and the ring has one entry of slack. No span moves after construction, and no loaded value reaches a result. |
| Merging append requests by index | A merged heartbeat resets the last index, so a later request could repeat entries | That request would need a rewind, which changes the stream id. The only effect is that the next request is not merged. |
| Heartbeat copies with a previous id of zeros | A conflict at index 0, or a commit of another leader's entries | Every log that starts at index 1 has that base id. The commit index is limited to the index that matched this leader. |
| A follower applies after it starts a write | The entries are never applied | A follower's sequencer always has work, and it defers fewer than 128 entries. |
| Peer agents on a loaded follower's `disk-log` thread | A blocked write hides the leader, and causes an election | Without input the rate falls, so the first thread has the agents again within three heartbeat intervals. |
| The dialer runs only at a deadline | A new leader is not dialed | Each change in the tracker, and each requested connection, makes a deadline due. |
| Paced reads | Input that TLS has buffered is reported once, and then lost | The poller reports a buffered connection until it is read. |
| The library's overload limit | A session stays refused | The limit ends when no request is unfinished, so each refusal is followed by a completion. |

## The code against what it relies on

No mismatch was found. The first two rows were compared with the kernel's source. The others are a reading of flatlog's code
against the known contracts of these calls.

| Interface | Finding |
|---|---|
| `TCP_RTO_MIN_US` | The kernel rounds up to timer ticks, and accepts from 2 ticks to 200 ms. 12 ms is 2 ticks at 100 Hz. A refusal leaves the default. |
| AIO completions read in user space | The kernel recomputes its free requests from the ring's head, so `io_submit` does not run out without `io_getevents`. |
| `RWF_DSYNC` on all three back ends | A short or failed write stops the replica before it acknowledges. No failed sync of the log is retried. Overlapping writes become durable in order. |
| io_uring | A failed submission stops the replica. The completion queue has twice the write depth. |
| `O_DIRECT` reads | They continue after a short aligned result, and end at an unaligned one. |
| TCP | Partial writes are kept, `MSG_NOSIGNAL` is set, and a read into an empty buffer is not taken for the end. Keepalives start within 15 s, below the user timeout of 30 s. |
| UDP | A truncated datagram is dropped, and a failed one is skipped. A ping has the full size, so a path with a smaller MTU is not used. |
| OpenSSL | The error queue is cleared before each handshake step. Record numbers continue after a ticket. A resumed session gets no new ticket, and a reload drops the cache with its context. |

## As a new user

| Followed | Result |
|---|---|
| A fresh clone of 64783f3 on 8 CPUs, with the packages installed beforehand: the README's cluster, `scripts/demo.sh` and `scripts/test.sh` | All passed. The demo verified 25,138 requests without a miss. Of 1,222 CTest tests, 3 that need dedicated threads were skipped; all 241 Python tests ran. |
| The runbook, with TLS and small tables: rolling restart, lost disk, replacement of the leader, bare majority, full table, deleted files, missing volumes on 3 of 5, revocation, and a lost site | Every balance was right. Faults 2 and 3 showed in `status`. |
| The new `status`, `ledger deposit`, `transfer-leadership`, `archive` and Python's `Ledger.deposit` against a cluster of 0.1.2 | All worked. Each deposit without an id leaves one declined `malformed_request` command in that log. |

## Caveats that remain

- A leader whose state machine diverges answers until the next result check. Waiting would add a round trip to each reply.
- Plaintext on loopback, the default for a local cluster, gives every user of the host every role.
- The archiver's unit has `--allow-gap`. The skipped entries are already gone, and a critical alert lasts until an operator
  deletes the gap's file. It also fires for the first archive of a restored cluster, which has missed nothing: the archiver
  cannot tell the new log's start from a log that has wrapped.
- A missing volume that `/etc/fstab` does not list is not detected at the start. The replica is then damaged, which loses nothing.
