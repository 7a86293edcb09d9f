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

AF_XDP is available here: the kernel has `CONFIG_XDP_SOCKETS=y`, and root can create the socket. I did not build it.
It needs privileges, an XDP program and everything that UDP lacks.

## Round 3: the version that stays

Commit 891b994 against its parent, with default settings. It reads idle sockets every 100 µs.

| Variant | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| epoll | 114, 117, 112 | 236 | 75, 72, 73 | 138 |
| Direct reads | 106, 107, 120 | 229 | 67, 70, 74 | 132 |
| epoll, TLS | 212, 169, 171 | 1,884 | 95, 88, 87 | 173 |
| Direct reads, TLS | 211, 174, 189 | 1,327 | 92, 84, 81 | 165 |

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
