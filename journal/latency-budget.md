# The median against a bare probe

Times are in µs, on `peak.toml` with 300,000 accounts and the `emulated` profile, which is not durable, on quiet 32-vCPU AMD EPYC machines. This continues
[commit-latency.md](commit-latency.md), with [its method](median-and-serial-step.md#method) of variants that alternate within one run.

## Problem

The median was 115 where a bare probe had 64 to 67. The target was 1.4 times the probe's p50 and p99, on at most 8 spinning cores of the leader. The suspects for the
gap were the follower's two hand-offs between threads, and apply before the reply.

## Where the time goes

Means of the requests under 170, and within the commit, of the fastest 80% of the entries of one trace. The last column is the time of the work itself: a send call
takes 5.9 to 6.8 on these machines, and the emulated write 20. The stages come from two runs, and overlap by about 3 at the append and the apply.

| Stage | Time | Of that, a send or the write |
|---|---|---|
| The generator's lag | 9.9 | |
| To the leader's socket | 5.9 | 5.9 |
| Until the sequencer's poll | 9.1 | |
| Admission, until the entry is published | 2.9 | |
| Until a peer agent starts to send it | 9.5 | |
| Until the follower has read it | 9.4 | 6.8 |
| **First hand-off** | 1.0 | |
| Verification, the append and the start of the write | 3.1 | |
| Until the acknowledgement is queued | 23.0 | 20 |
| **Second hand-off** | 1.9 | |
| Until the leader has read it | 12.6 | 5.9 |
| Until the poll that commits | 2.0 | |
| **That poll, with the apply** | 4.1 | |
| Until a worker has the reply | 4.1 | |
| Until the client has read it | 16.5 | About 6 |

Four sends and the write are 45, and the probe adds 20 to them. flatlog adds 70:

- **About 33 are waits for a thread that is inside another send:** 9 in the generator before the send and 7 before the read, 9 before the peer agent's send, 4 before its read, and 4 at
  the workers. A peer thread sends 70,000 times per second, so it is in that call half of the time. The probe has four peer threads and separate threads for sending and receiving; with
  4 workers and 2 peer threads it took 73 to 76 itself.
- **About 22 are six receives and hand-offs** of 1 to 4 each, with their cache misses.
- **About 12 are work that the probe lacks:** admission, checksums and apply.

These three sums are estimates from the table. **Both suspects are small.** A follower with one thread would save the 2.9 of its hand-offs, and make each entry wait behind its sends of 5.9 and
write calls of 4.5, which take 40% of the time. Apply before the commit would save under 4, and needs a rebuild of the state after a lost leadership. Neither was built.

## Options, each by itself

The change of the mean. Two equal variants differed by 0.1 to 1.4. A second figure is from a run with 4 workers.

| Option | Change | Kept |
|---|---|---|
| `sendto` and `recvmsg` for a single datagram, instead of `sendmmsg` and `recvmmsg` | −0.5, −3.1; with the next row, −3.2 in an earlier run | Yes |
| Those calls without the C library's cancellation points | 0, −0.8 | No |
| The client reads one datagram if it awaits only one reply | −2.2, −1.5 | Yes |
| A peer's connection is read every 200 beside its datagrams, instead of 20 | −2.0, −1.7; −0.3 in the earlier run | Yes, at 100 |
| Each reply is published at once, instead of after the poll's last | −2.4, −0.4; −0.3 | No: commands are now applied in groups |
| A socket counts as neglected after 3 instead of 6 | −3.4, +0.1; −1.0 | No |
| No preload of the entries to apply; prefetches in groups of 8; of 16 | −0.2 to −2.0 each | No |
| Six of the rows above together | −4.4, −4.0 | |
| Two followers get a batch only every 25; every 60 | +2.0; +5.4 | No |
| Every follower gets one at most every 8 | 0, −0.9 | No |
| A peer agent omits its last read after a send | +1.7 | No |
| It reads only after all its sends | p50 181 | No |
| It reads all waiting acknowledgements before the next send | +1.4, +0.4 | No |
| Generator: a group is not polled before its shortest response time has passed | −2.1, −3.0; −3.9 | Yes |
| Generator: not for 75 | −2.9, −1.2 more | No: it would hide the fastest replies |

The generator's gain is the instrument's and not the product's. I expected the followers with fewer batches to free the peer threads for the other two. But a commit takes the second
fastest of four followers, and the slower of two is worse by more than that saves.

## Eight spinning cores

With the kept options, 4 workers had a p50 of 107, 108 and 107, against 106, 108 and 98 for 6 workers, and a p90 of 150 to 158 against 129 to 137. The requests wait longer for a worker, and
the entries reach the sequencer in larger groups, which shortens the commit. So eight cores cost little at the median, and about 20 from p90 on. The default stays at ten, because the tail is the
purpose, and [`disk` was slower](thread-layout.md#large-hosts) with four workers.
