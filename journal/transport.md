# How bytes reach peers and clients

## Problem

On `peak.toml` with emulated storage, the client p50 was about 130 µs against the pipeline probe's 97 to 111, and the
commit p50 about 80 against 68. Four socket transfers lie on each command's path, so I built the alternatives.

## Method

The variants are in commits aaecffa and fcedb71, each behind the key in the tables. Commit 3bc33c8 removes them.
Each case ran three times, alternating with the others, on a 32-vCPU virtual machine that ran nothing else:
`scripts/measure.py --duration-s 4 "peak emulated disk_backend=aio KEY=VALUE"`, with the warm-up cut to 2 s.
Figures are in µs. The p50 columns list all three runs, and p99 is their median. Each round had its own machine, so
compare only within a table.

The host was noisy. One case's p50 moved by up to 24 µs between runs, so a difference under about 5 µs means nothing.
The client p99.99 ranged from 0.4 to 37 ms and decides nothing here. Cases late in a run tended to see less steal time.

## Round 1

| Variant | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| TCP and epoll | 137, 130, 139 | 295 | 77, 81, 86 | 161 |
| Direct reads of peer sockets, no epoll (`peer_poll=1`) | 128, 121, 117 | 261 | 76, 71, 73 | 144 |
| epoll, but every 200 µs in an idle peer agent (`peer_poll=2`) | 123, 134, 111 | 257 | 73, 82, 72 | 139 |
| `syscall()` for recv, send and epoll (`raw_syscalls=1`) | 125, 127, 115 | 272 | 75, 81, 76 | 144 |
| Replies batched through io_uring (`client_uring=1`) | 134, 131, 114 | 289 | 80, 81, 76 | 150 |

The baseline had bad luck in this round: every other row beats it. Round 2 measured it at 131 and 80.

Three prototypes failed at first:

- UDP between peers reached a p50 of 12 to 415 ms, with misses in two runs. It read one datagram per poll. TCP merges the
  frames that queue up, and so batches more as a follower falls behind; datagrams do not. Reading until empty fixed it.
- UDP for clients hung. A read into a nearly full buffer truncates a datagram, and a client could use the TCP socket
  after the server had left it. I fixed both at once, so I do not know which it was.
- Multishot receive failed a check, because backpressure removed a connection from a poller that it had already left.
  The prototype, like the one for UDP clients, runs without that backpressure.

## Round 2

The last three rows include `peer_poll=2`, so that is their baseline.

| Variant | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| TCP and epoll | 139, 131, 121 | 255 | 84, 80, 77 | 145 |
| `peer_poll=1` | 128, 116, 106 | 242 | 75, 72, 66 | 138 |
| `peer_poll=2` | 138, 125, 118 | 266 | 84, 79, 73 | 150 |
| io_uring for clients: batched sends, multishot receive (`client_uring=2`) | 130, 120, 118 | 256 | 78, 75, 74 | 139 |
| UDP for peers (`udp=1`) | 111, 103, 102 | 225 | 64, 62, 61 | 118 |
| UDP for clients (`udp=2`) | 118, 96, 102 | 192 | 86, 71, 76 | 144 |

The UDP prototypes replace the TCP socket with a connected UDP socket after the handshake. They rely on loopback and a
64 MiB receive buffer: they have no retransmission, ordering, congestion control, MTU limit or encryption, and do not
notice a closed connection. Their figures are therefore an upper bound on the gain.

## Round 3: the version that stays

Commit 891b994 against its parent, with default settings. It reads idle sockets every 100 µs.

| Variant | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| epoll | 114, 117, 112 | 236 | 75, 72, 73 | 138 |
| Direct reads | 106, 107, 120 | 229 | 67, 70, 74 | 132 |
| epoll, TLS | 212, 169, 171 | 1,884 | 95, 88, 87 | 173 |
| Direct reads, TLS | 211, 174, 189 | 1,327 | 92, 84, 81 | 165 |

## AF_XDP

The question was what AF_XDP gains on the client leg, and whether it brings the client p99.99 under 250 µs. Commit
3cb4088 adds the standalone `experiments/xdp_echo.cc`, and commit e76c251 removes it.

### Method

- **Load.** Open loop, Poisson, 300,000 requests/s of 320 bytes from 2,000 gateways, with 32-byte replies. Threads are
  pinned and spin; "6+8" is 6 server and 8 client threads. Latency is from the due time, and each reply is matched to
  its request. A run measures 2.5 s (750,000 requests) after 0.5 s of warm-up. Each case ran three times, alternating.
- **Path.** Two private network namespaces and a veth pair, with one queue per pair of a client and a server thread.
- **Variants.** TCP (Reno, epoll). UDP with one socket per gateway, and one per server thread with `recvmmsg` and
  `sendmmsg`. AF_XDP on the server, with UDP gateways that a tc program steers to their queue. AF_XDP on both sides.
  Shared-memory rings between the same threads, as the floor. Only TCP has loss recovery, and none has encryption.
- **Hold.** With 67, the server holds each reply for 67 µs and releases a batch every 20 µs, so 77 µs on average. This
  imitates the commit's median, but not its tail (118 µs at p99, 166 at p99.99).
- **CPU.** The median µs per request, server + client, in calls that moved a message. Empty polls do not count.
  Steal time is the sum over all 32 CPUs, with a resolution of 10 ms.

**The kernel refused zero-copy mode** on veth (`XDP_ZEROCOPY`: `EOPNOTSUPP`). So this is a native XDP program with
copy-mode sockets: each send is still a system call that allocates an skb. veth also runs the receive path on the
sender's CPU, so the AF_XDP server still pays for the gateways' UDP receive. A NIC with zero-copy was not measured.

My first version overflowed the fill ring. It had exactly one entry per frame, and a received frame can be visible
before the kernel releases its fill entry. Doubling the ring fixed it.

### Default priority

Times are in µs. In the next two tables, a cell lists the three runs in order.

| Threads | Hold | Variant | p50 | p99 | p99.99 | CPU | Steal, ms |
|---|---|---|---|---|---|---|---|
| 6+8 | 0 | TCP | 34 / 37 / 27 | 168 / 169 / 134 | 2,337 / 7,293 / 14,060 | 11.8 + 12.7 | 20 / 100 / 0 |
| 6+8 | 0 | UDP | 22 / 25 / 18 | 96 / 106 / 67 | 2,216 / 2,563 / 2,910 | 9.1 + 9.5 | 0 / 230 / 0 |
| 6+8 | 0 | AF_XDP server | 17 / 17 / 12 | 90 / 83 / 45 | 4,244 / 5,094 / 3,006 | 6.2 + 9.1 | 10 / 50 / 0 |
| 6+8 | 0 | AF_XDP both | 9.7 / 10 / 8.6 | 58 / 56 / 38 | 648 / 1,216 / 3,088 | 5.3 + 5.0 | 0 / 50 / 10 |
| 6+8 | 0 | Shared memory | 1.4 / 1.4 / 1.3 | 28 / 24 / 18 | 239 / 3,537 / 5,193 | 0.6 + 0.6 | 0 / 30 / 0 |
| 6+8 | 67 | TCP | 114 / 120 / 105 | 230 / 278 / 177 | 615 / 1,028 / 2,419 | 10.9 + 12.0 | 0 / 30 / 0 |
| 6+8 | 67 | UDP | 106 / 108 / 100 | 184 / 188 / 154 | 3,082 / 5,369 / 4,016 | 9.4 + 9.1 | 0 / 20 / 0 |
| 6+8 | 67 | AF_XDP server | 97 / 96 / 93 | 164 / 157 / 138 | 2,059 / 3,940 / 1,536 | 5.7 + 8.8 | 0 / 10 / 0 |
| 6+8 | 67 | AF_XDP both | 90 / 90 / 88 | 141 / 152 / 136 | 3,143 / 4,279 / 4,778 | 4.9 + 5.4 | 10 / 10 / 0 |
| 6+8 | 67 | Shared memory | 79 / 79 / 79 | 120 / 128 / 115 | 3,836 / 3,369 / 2,668 | 0.7 + 0.6 | 0 / 20 / 0 |
| 3+4 | 0 | TCP | 3,716 / 7,556 / 2,822 | 17,605 / lost / 29,251 | 25,393 / lost / 37,064 | 9.9 + 12.4 | 0 / 10 / 0 |
| 3+4 | 0 | UDP | 49 / 98 / 93 | 297 / 12,882 / 6,488 | 2,840 / 23,068 / 7,292 | 9.5 + 8.9 | 10 / 0 / 0 |
| 3+4 | 0 | AF_XDP server | 25 / 26 / 22 | 135 / 165 / 98 | 4,735 / 6,767 / 203 | 6.1 + 8.8 | 0 / 0 / 0 |
| 3+4 | 0 | AF_XDP both | 12 / 13 / 11 | 71 / 75 / 50 | 257 / 8,213 / 3,425 | 4.9 + 5.1 | 0 / 10 / 10 |
| 3+4 | 0 | Shared memory | 1.4 / 1.4 / 1.3 | 25 / 32 / 30 | 4,341 / 9,897 / 3,391 | 0.6 + 0.6 | 0 / 0 / 0 |
| 3+4 | 67 | TCP | 6,529 / 2,701 / 218 | 233,840 / lost / 10,613 | lost / lost / 15,330 | 9.3 + 12.0 | 10 / 0 / 0 |
| 3+4 | 67 | UDP | 207 / 164 / 155 | 1,685 / 890 / 456 | 4,223 / 5,300 / 4,194 | 8.5 + 8.4 | 0 / 0 / 0 |
| 3+4 | 67 | AF_XDP server | 112 / 104 / 104 | 243 / 179 / 183 | 6,994 / 395 / 8,689 | 5.0 + 8.2 | 0 / 10 / 10 |
| 3+4 | 67 | AF_XDP both | 94 / 94 / 93 | 172 / 168 / 150 | 4,440 / 4,749 / 8,635 | 4.2 + 5.0 | 0 / 0 / 10 |
| 3+4 | 67 | Shared memory | 79 / 79 / 79 | 137 / 116 / 120 | 7,517 / 6,251 / 4,774 | 0.6 + 0.6 | 10 / 0 / 70 |

With 3+4 threads TCP is saturated and UDP nearly so. Three TCP runs there ended with 1,061 to 29,988 requests
unanswered ("lost"). No other run lost a request.

### Nice -20, and the tail without long stalls

Even shared memory had a p99.99 of milliseconds, so those tails do not rank the transports. I repeated the main cases
at nice -20, as flatlog's generator runs, and added a filter. It drops each 10 ms window in which one call of any thread
took over 200 µs plus 10 per message, and the next window. **The filtered figure is not what clients saw.** It estimates
a host without long stalls, and would also hide a long stall that the transport itself caused.

| Threads | Hold | Variant | p50 | p99 | p99.99 | Filtered p99.99 | Kept, % | CPU | Steal, ms |
|---|---|---|---|---|---|---|---|---|---|
| 6+8 | 67 | TCP | 114 / 119 / 121 | 204 / 275 / 274 | 4,192 / 1,559 / 7,101 | 339 / 474 / 476 | 89 / 86 / 84 | 11.9 + 11.8 | 0 / 0 / 10 |
| 6+8 | 67 | UDP | 101 / 100 / 103 | 155 / 151 / 170 | 3,634 / 1,921 / 3,634 | 265 / 240 / 272 | 88 / 90 / 90 | 8.4 + 7.7 | 0 / 0 / 0 |
| 6+8 | 67 | AF_XDP server | 93 / 92 / 95 | 142 / 128 / 143 | 3,531 / 2,040 / 2,278 | 222 / 199 / 262 | 92 / 91 / 92 | 5.3 + 7.1 | 10 / 0 / 0 |
| 6+8 | 67 | AF_XDP both | 88 / 88 / 89 | 125 / 129 / 135 | 368 / 688 / 208 | 199 / 243 / 206 | 95 / 92 / 99 | 4.4 + 4.7 | 0 / 10 / 0 |
| 6+8 | 67 | Shared memory | 79 / 79 / 79 | 107 / 110 / 124 | 2,283 / 1,519 / 15,310 | 157 / 171 / 201 | 90 / 96 / 86 | 0.6 + 0.6 | 0 / 10 / 20 |
| 3+4 | 0 | AF_XDP both | 11 / 9.9 / 9.8 | 69 / 46 / 45 | 546 / 125 / 99 | 214 / 125 / 99 | 99 / 100 / 100 | 4.5 + 4.4 | 0 / 10 / 0 |
| 3+4 | 67 | AF_XDP server | 98 / 98 / 101 | 156 / 166 / 190 | 4,076 / 948 / 1,158 | 229 / 585 / 669 | 98 / 98 / 99 | 4.2 + 7.2 | 10 / 0 / 10 |
| 3+4 | 67 | AF_XDP both | 91 / 94 / 91 | 141 / 164 / 136 | 1,456 / 297 / 269 | 212 / 262 / 269 | 99 / 98 / 100 | 3.9 + 4.3 | 0 / 0 / 0 |
| 3+4 | 67 | Shared memory | 79 / 79 / 79 | 118 / 115 / 123 | 173 / 266 / 229 | 173 / 191 / 208 | 100 / 95 / 98 | 0.5 + 0.6 | 0 / 0 / 0 |
| 2+2 | 67 | AF_XDP both | 96 / 94 / 100 | 186 / 152 / 259 | 7,212 / 2,783 / 5,121 | 1,372 / 247 / 797 | 96 / 98 / 96 | 3.5 + 3.9 | 0 / 0 / 0 |

Four more runs of AF_XDP on both sides, with the hold, ran under `perf record -e sched:sched_switch`:

| Threads | Duration | Nice | p50 | p99 | p99.99 | Filtered p99.99 | Steal, ms | Longest preemption |
|---|---|---|---|---|---|---|---|---|
| 6+8 | 2.5 s | 0 | 89 | 132 | 10,807 | 219 | 0 | `kworker`, 11,552 µs |
| 6+8 | 2.5 s | -20 | 89 | 133 | 316 | 242 | 0 | `kworker`, 72 µs |
| 6+8 | 2.5 s | -20 | 89 | 132 | 211 | 202 | 0 | `kworker`, 105 µs |
| 3+4 | 14 s | -20 | 93 | 160 | 484 | 295 | 10 | `kworker`, 318 µs |

One preemption explains the first run's tail. The second and fourth had maxima of 1.0 and 3.8 ms with no preemption
that long, so the guest's scheduler does not explain every stall. I suspect the hypervisor, but did not trace it. The
last three traces included work items, and two showed `page_reporting_process`, which returns free pages to the
hypervisor. Memory freed by the previous run may trigger it, so short alternating runs may overstate such stalls.

### Conclusion

Medians of three at 6+8 threads. The last column is at nice -20, and the others at default priority.

| Variant | Round trip p50 / p99 | With the hold, p50 / p99 | CPU, no hold | With the hold, filtered p99.99 |
|---|---|---|---|---|
| TCP | 34 / 168 | 114 / 230 | 24.6 | 474 |
| UDP | 22 / 96 | 106 / 184 | 18.6 | 265 |
| AF_XDP server | 17 / 83 | 96 / 157 | 15.3 | 222 |
| AF_XDP both | 10 / 56 | 90 / 141 | 10.2 | 206 |
| Shared memory | 1.4 / 24 | 79 / 120 | 1.2 | 171 |

- **AF_XDP is the fastest network transport here.** On both sides it saves 25 µs at p50, 90 to 110 at p99 and 58% of
  the CPU time, and carries the load on half the threads. On the server alone it saves 18 µs at p50. Plain UDP gives
  a third to a half of the gain at p50, and most of the gain in the filtered tail.
- **It does not hold a client p99.99 under 250 µs on this machine.** With the hold, AF_XDP on both sides was under 250
  in 2 of 19 runs, on the server alone in 0 of 12, and shared memory in 2 of 12. The one 14 s run had 484. Since the
  floor misses too, no transport alone can meet the target here.
- **On a host without long stalls it would be marginal.** The filtered 199 to 243 µs at 6+8 leaves 7 to 51 µs, and the
  real commit's p99.99 is 99 µs above its median. At 3+4 the filtered figure was 212 to 295. As a model, I added an
  independent commit time of 67 / 118 / 166 µs to each request of the three 3+4 runs at nice -20 without the hold: the
  p99.99 was 616, 212 and 192. That omits batched replies, flatlog's own work on the client leg, and the replicas'
  spinning threads.
- **It stays out of the product.** It needs privileges, an XDP program, flow steering and everything that UDP lacks, and
  its full gain needs all of that on each gateway too. Isolated CPUs come first, and then UDP.

## Choice

- **Direct reads of peer sockets on spinning threads.** The commit p50 was lower in 11 of 12 pairs of runs, and each
  round's median by 3 to 8 µs. The message of commit 891b994 has round 2's figure. I had expected the cycle through four
  `epoll_wait` calls to be the cost, and `recv` on an empty socket to contend with the sender for its lock. But
  `peer_poll=2` removes that cycle and gained little, so the cost is more likely epoll's callback and the second system
  call. The price is up to 100 µs for the first frame on an idle connection. Compact mode must sleep, and keeps epoll.
- **epoll for clients.** io_uring was within the noise, and default containers forbid it.
- **glibc's wrappers.** The raw calls were within the noise of the other rows. They were not measured again in round 2.
- **TCP.** UDP is faster: about 17 µs of commit p50 for peers against TCP with epoll, or 10 against direct reads, and
  about 23 µs of client p50 and 74 of p99 for clients. Even so its best client p99.99 was 434 µs, not 250, and on the
  real disk the gain is 3% of the median. A product version needs its own loss recovery, flow control and encryption,
  and another way to notice a killed leader. It is the largest gain left for fast storage.
