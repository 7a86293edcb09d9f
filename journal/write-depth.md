# How many log writes are in flight

## Problem

With one write in flight, an entry waits for the rest of the current write before its own starts: half a write on
average. More writes in flight remove that wait, but the device does more flushes.

## Options

`peak.toml`, with the method of [transport.md](transport.md): three alternating runs of 4 s on a noisy host. Figures are
in µs: p50 of all three runs, and the medians of the other percentiles.

On the disk, which all five replicas share (commit 093925a). The host stole seconds during the first run of each case.

| Variant | Client p50 | Client p99 | Client p99.99 | Commit p50 |
|---|---|---|---|---|
| 1 write, io_uring | 1,933, 655, 696 | 2,654 | 9,306 | 1,352, 532, 557 |
| 2 writes | 1,556, 848, 864 | 3,031 | 5,964 | 1,114, 688, 704 |
| 2 writes, 200 µs apart | 1,106, 688, 713 | 2,621 | 5,210 | 803, 561, 586 |
| 1 write, AIO | 1,655, 660, 688 | 3,867 | 12,321 | 1,081, 520, 541 |
| 1 write, blocking | 1,073, 762, 782 | 1,622 | 4,293 | 872, 614, 635 |

On emulated storage, where a write takes 20 µs and writes do not slow each other:

| Variant | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| Commit 891b994: 1 write | 106, 107, 120 | 229 | 67, 70, 74 | 132 |
| 2 writes | 101, 99, 97 | 228 | 61, 62, 61 | 124 |
| 2 writes, 12 µs apart | 103, 102, 97 | 229 | 64, 64, 62 | 130 |
| Commit fcedb71, `peer_poll=2`: 1 write | 138, 125, 118 | 266 | 84, 79, 73 | 150 |
| 4 writes | 125, 114, 114 | 238 | 74, 71, 72 | 141 |
| Commit aaecffa: 1 write, AIO | 137, 130, 139 | 295 | 77, 81, 86 | 161 |
| 2 writes, AIO | 118, 135, 114 | 270 | 70, 78, 70 | 141 |
| 1 write, io_uring | 142, 129, 134 | 299 | 84, 81, 82 | 157 |
| 1 write, blocking | 128, 128, 121 | 266 | 78, 79, 75 | 150 |

## Choice

A second write gains about 8 µs on emulated storage, and four gain no more. On the disk it costs about 160 µs at the
median, or 30 when paced. So the default, `write_depth = 0`, allows a second write only while the moving average of the
write latency is under 50 µs. A later comparison on emulated storage had a commit p50 of 74, 72 and 71 µs with one write,
and 67, 69 and 59 with two. The cost is more padding: the logs rolled over 13% more often.

io_uring stays the default back end ([disk-backend.md](disk-backend.md)). AIO equals it at the median. On tmpfs the
blocking writer is 4 µs ahead of both at the commit p50, which is within the noise.

One result is open. On the disk, the blocking writer was about 95 µs slower at the median in the quiet runs, but had the
lowest p99.99 in all three (9,372, 4,293 and 3,244, against 19,399, 6,095 and 9,306 for io_uring) and the lowest p99 in
two. The cases ran in a fixed order, with io_uring first, and 4 s holds few disk stalls. Longer runs in a varied order
should decide this.
