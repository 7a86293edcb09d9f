# A data path that hides stalled threads and lost packets

Times are in µs, on `peak.toml` with the `emulated` profile, which is not durable. A triple is p50 / p99 / p99.99. "Quiet" is
the benchmark machine, "local" a development machine of the same kind with builds stopped. The probe is a bare
pipeline with interchangeable threads over UDP, without sessions, checksums, a ledger or an MTU.

## Problem

In 0.1.2 a request needed three particular threads, and one thread alone is stopped for over 100 µs in about 100 of
a million instants, which is all that a p99.99 allows. A lost packet cost a gateway TCP's 200 ms. Three quiet runs of 15 s:

| | Client | Commit |
|---|---|---|
| 0.1.2 | 133 / 360 / 2,769; 104 / 224 / 991; 110 / 232 / 930 | 82 / 159 / 1,434; 68 / 139 / 213; 71 / 137 / 208 |
| The same path with kernel timestamps (ec42982) | 135 / 344 / 2,589; 125 / 276 / 1,130; 117 / 241 / 1,458 | 93 / 177 / 1,679; 88 / 167 / 565; 86 / 161 / 362 |
| Probe | 65 / 128 / 964; 60 / 116 / 266; 59 / 110 / 192 | |
| Probe with its peers on TCP | 74 / 135 / 231; 77 / 146 / 3,698; 74 / 136 / 234 | |

The commit figure of 0.1.2 left out the wait in the socket, about 15 µs at the median. [instruments.md](instruments.md) has
the generator's share of the gain.

## Design choices

**Where the send order is restored.** Two workers can hold successive datagrams of one session, and each has its own
queue. A lock per connection in the workers would not help, because the order is lost again between the queues, and a
stalled worker would hold the lock. So the sequencer orders them: one compare per request, and a copy only for one that
arrives early. Workers keep no state of a connection except its replay window.

**What a retransmission is.** Three options were considered, and only the last was built:

- A new attempt, with the client deciding when a refusal is final. It can never know that no copy is still on its way,
  and a copy that is appended after its refusal breaks the send order.
- A reliable transport that caches replies until they are acknowledged. That needs a pool that all workers share.
- The same request number, which the sequencer admits once. A further copy only looks the result up in the session's
  window, which already is a reply cache. So only the sequencer may refuse: a worker's `busy` could be false. The price
  is that a lost refusal comes back as `busy` whatever it was.

**The reorder buffer** is a ring that overwrites, with a direct-mapped index. Losing an entry costs one retransmission, so
it needs no free list and nothing at a connection's close.

**Two carriers, never at once.** Numbering the requests on TCP too would let both carriers run together, but a dropped
reorder entry would then leave a client agent waiting for a reply. A session instead drains one carrier before it uses
the other, which costs one round trip per change, and the TCP protocol stays as released. Bulk stays on TCP: a
datagram holds 3 or 4 commands, and a TCP write 200.

**One pair of sockets per event loop**, not per session, keeps 19,000 sessions within 20,000 descriptors. The second socket
gives retransmissions another flow hash without a second port on the node, and tells which transmission a reply answers.

**Keys are expanded for each packet.** A cipher per connection would need a lock or, with OpenSSL, an allocation. TLS cost 2 µs at
p50 in one local pair of 8 s runs (88 and 90).

**TCP connections stay in shards**, one per worker, which other workers take over as they do the sequencer. A lock per
connection would have made the output pool and the flow control concurrent. Takeover replaced the connection balancer
and the follower's offload agent.

**Peers.** Raft already recovers lost frames, so peer datagrams have no retransmission. They use the TCP connection's own
address pair, so nothing is negotiated and a 0.1.2 peer simply never answers a ping.

## Steps

Each row adds to the one before. Quiet runs are of 15 s, and local ones of 4 to 8 s. The quiet machine is a new one for each
group of rows, so compare with the probe of the same group.

| Step | Machine | Client | Commit | Probe |
|---|---|---|---|---|
| Interchangeable generator, TCP, owners | Local | 82 / 148 / 381 | | |
| Client datagrams, workers and takeover; 2 peer threads | Local | 88 / 164 / 1,294, with 7.6 s stolen | 63 / 118 / 999 | |
| The same with UDP blocked: takeover alone | Quiet, one run | 139 / 272 / 2,114 | 91 / 176 / 1,622 | 58 / 101 / 173 |
| Peer datagrams | The same | 114 / 206 / 289 | 86 / 159 / 228 | |
| Only neglected sockets are shared; 4 peer threads | Local | 79 / 133 / 1,933; 79 / 133 / 234 | 59 / 100 / 1,679; 61 / 102 / 181 | 55 / 101 / 332 |
| The same | Quiet | 137 / 241 / 457; 125 / 224 / 930; 136 / 240 / 778 | 97, 89 and 96 at p50 | 65 / 125 / 328; 63 / 123 / 245; 62 / 118 / 236 |
| Merged append requests; a follower's sequencer on its writer's thread; polls 3 µs apart | The same | 119 / 215 / 1,081; 124 / 225 / 1,483; 128 / 229 / 950 | 85, 86 and 91 | |
| The same without the preemption guard | The same | 120 / 209 / 293; 120 / 219 / 4,047; 130 / 236 / 938 | 84, 86 and 91 | |

Five of the six runs of the first quiet group lost 44 to 130 s to the hypervisor. They had a p99 of 3 to 31 ms, the probe had up
to 2.8 ms, and they compare nothing. So the gain of client datagrams without peer datagrams has no quiet figure. Merging, jumbo
frames between peers and the proportional pause have no figure by themselves.

The guard showed no gain in three pairs, with a median commit p99.99 of 709 against 684 without it, and was removed. It could
still have helped against a preemption inside a poll, which one run without it may have had.

The independent check found that `has_work` called `epoll_wait` without the agent's lock. A worker that stalled in there held
the epoll mutex, and the five others slept on it. A try-lock around the call fixed that.

**The same code is 1.5 times slower at the median on the quiet machine than on the local one, and the probe only 1.1 times.**
The saturated rate differs by more than 2 times. The cause is not traced. The suspects are the cost of cache and TLB misses, of
which flatlog has many more than the probe.

## Where the median goes

A local trace of 60,000 entries, with clock readings at each stage; the median time since the leader's append:

| Stage | Follower's sequencer on its I/O thread | On its log writer's thread |
|---|---|---|
| The peer agent starts to send | 4 | 4 |
| The send returns | 9 | 8 to 13 |
| The follower has read the frame | 14 | 11 to 15 |
| Its write starts | 19 | 17 |
| It is durable, 20 later by assumption | 40 | 38 |
| The acknowledgement's send starts | 47 | 44 |
| Committed | 53; with grouped applies 57 and 59 | 49 and 51 |

A follower's one thread was saturated: it needed 15 µs per loop to read two datagrams, run the sequencer and send one
acknowledgement. Each loopback send takes 4 to 5 µs on this machine, because it includes the receiver's kernel work. The
probe sends a batch as one datagram of any size, and flatlog keeps to 1,400 bytes.

Outside the commit, the median has 4 of generator lag, 4 from the send to the leader's socket, 5 until the append, 2 until
a worker has the reply, and 10 until the client has read it.

## Wrong guesses

- **Applying a busy follower's entries in groups of 16** should have shortened its loop. Client p50 was 87 and 85 against 81,
  so it was dropped before it was committed.
- **A deeper write queue.** `write_depth = 4` gave a commit p50 of 60 against 64 in one run each, within the noise.
- **Prefetching the queues before the lock** and prefetching the ledger in groups of four did not measurably lower the
  sequencer's share of the time: 60% and 46% against 63% and 44%. The share follows the CPUs that a run gets. Both
  stayed, because they only move or merge cache misses.
- **Polling all sockets from every idle worker**, as the probe does, spent a third of the workers' time on the sockets'
  reference counts and spinlocks. A kernel spinlock also spreads one virtual CPU's stall to the others.

## The serial step's share

With one of the leader's 12 threads stopped for 2 ms every 100 ms, about 17 stalls hit the sequencer's thread in a run.
Each that falls inside a poll delays about 750 requests by over 400 µs, and a p99.9 of 400 allows 6,600. So the share must be
well under half. It was 44 to 63%, in 340,000 to 500,000 polls per second. One local run each:

| Least time between the starts of polls | Client p50 / p99.9 during the stalls | p50 outside them |
|---|---|---|
| None | 83 / 598 | 84 |
| 3 µs, chosen | 83 / 232 | 80 |
| 5 µs, with 1.3 s of steal time | 91 / 1,122 | 80 |

On the quiet machine a poll can itself last 3 µs, so the fixed interval became a pause of 1.5 times the poll, at most 5 µs.
The count of such hits is binomial, so single runs decide little; [docs/performance.md](../docs/reference/performance.md) has the
final runs. Not built: letting the peer agents create append requests, and skipping polls for acknowledgements that
commit nothing. Each would remove about a fifth of the step, by its profile.

## Final runs

Commit 9a657c4, quiet, 30 s each, alternating. flatlog lost at most 0.2 s to the hypervisor in each.

| Run | Client | Wire, commit p99.99 | With TLS | Thread stalls, p99.9 | 0.1.2 | Probe |
|---|---|---|---|---|---|---|
| 1 | 107 / 202 / 320 | 291, 234 | 115 / 203 / 278 | 1,044 | 116 / 274 / 1,982 | 61 / 122 / 366 |
| 2 | 103 / 185 / 262 | 229, 178 | 120 / 220 / 2,703 | 717 | 107 / 212 / 541 | 58 / 107 / 159 |
| 3 | 101 / 177 / 260 | 238, 188 | 106 / 189 / 420 | 1,376 | 111 / 238 / 1,065 | 61 / 110 / 210 |
| 4 | 101 / 181 / 283 | 256, 199 | 103 / 197 / 309 | 1,229 | 95 / 196 / 504 | 59 / 104 / 240 |
| 5 | 95 / 168 / 252 | 232, 175 | 104 / 192 / 311 | 356 | 94 / 192 / 537 | 58 / 97 / 183 |

The median splits into 7 of generator lag, 5 to the leader's socket, 10 to the append, 64 to the commit, 3 to a worker and 13 to the client. Locally the
same commit had 77 / 134 / 1,057, 85 / 154 / 688 and 81 / 142 / 393, with 0.4 to 8.7 s stolen, beside a probe of 54 / 94 / 158. With UDP blocked, which
leaves only the takeover, it had 118 / 225 / 1,376, 120 / 231 / 2,441 and 117 / 213 / 1,442.

| Run of 20 s | `disk` | Probe on the disk | 4891e73 on `disk` | 4891e73 on `emulated` | 0.1% loss, and its maximum |
|---|---|---|---|---|---|
| 1 | 676 / 4,489 / 14,746 | 594 / 1,715 / 7,606 | 872 / 9,306 / 61,342 | 152 / 11,797 / 58,196 | 120 / 217 / 582; 1,359 |
| 2 | 582 / 1,794 / 14,156 | 533 / 1,137 / 35,708 | 639 / 1,942 / 29,360 | 124 / 268 / 5,374 | 120 / 231 / 590; 3,170 |
| 3 | 561 / 1,491 / 21,234 | 548 / 875 / 2,712 | 623 / 4,194 / 21,627 | 120 / 241 / 1,876 | 119 / 236 / 578; 1,400 |

[median-and-serial-step.md](median-and-serial-step.md) continues from these runs.
