# The tail during follower and disk faults

Times are in µs unless noted. All runs are at the peak, on 32-vCPU virtual machines whose noise varied by the minute.
Each floor was measured on the same machine as the runs beside it.

## Two followers killed

My guesses were the restart (pre-touching, recovery, catch-up) and the quorum of 3 of 3. With the restart delayed by
5 s, the stalls stayed in the 0.5 s after the kill, and the rest of the outage had a p99 near 290.

`perf record -e sched:sched_switch` showed the cause. A follower's sleeping `hot-client` threads were pinned to
`leader_cpus`, which replicas on one host share. The last thread of a killed process frees its memory. It did so for 60 ms
on a CPU of the leader, in slices of 4 ms. Now these threads sleep on `background_cpus`, and the sequencer pins them
before it wakes them (0914a25).

Stalls of 4.5 ms remained. After most swaps of the [preemption guard](host-jitter.md), the leader's log writer does not
run for 3.8 ms, until the next tick. That happens a few times a second, and with 3 of 3 every commit waits for it. The
guard now swaps only while the followers can commit without the leader (7b21485).

| `emulated`, client p99 in the fault window | Runs |
|---|---|
| Before, alternating with the last row | 3,473, 7,438, 3,801 |
| The first change alone, on a noisier machine | 2,458, 1,688 |
| Both | 313, 334, 278 |

Widening the guard's own affinity to both CPUs before a swap did not remove its 3.7 ms wait, in one run.

## Rolling restart

The leader's restart had gaps of 3.0, 5.6 and 3.4 ms, and a transfer mostly 0.4 to 1. A stopping leader refused commands from
the sequencer's timer on, but started the transfer at the next Raft timer, up to 5 ms later. It now starts at once
(cf4cb01), and the gap is 0.6 to 0.7 ms.

Transfers had occasional gaps of 2 to 3.3 ms. In the traced one, `standby-client` waited 2.7 ms for a background CPU. A
scheduler slice of 100 µs for that thread did not help: it was on in that trace.

## Rebuild with 50 million accounts

| Profile | Fault window, p50 / p99 / p99.99 | Outside | Misses | Recovered after | Hot page faults |
|---|---|---|---|---|---|
| `emulated` | p99 299, p99.99 7,864 | p99 272, p99.99 7,995 | 0 | 38 s | 0 |
| `disk`, before these changes | 823 / 297,796 / 2,181,038 | 549 / 958 / 1,565 | 18,946 | 47 s | 0 |
| `disk`, with 12.7 s of steal time | 1,688 / 223,347 / 329,253 | 774 / 3,785 / 7,832 | 372,295 | 47 s | 0 |

The miss on `disk` is the shared device. For 10 to 14 s during the creation of the segments, and again during the catch-up,
it delivered only 430 to 600 MiB/s, and its mean write latency rose from 0.13 ms to as much as 28 ms. Five replicas alone
write about 530 MiB/s. The floor probe degrades too, though less: with four writers on files of 4.9 GiB, beside a paced
writer of a new file, its p50 rose from 400 to 3,179 and its p99 from 700 to 41,001, and both fell back when that writer
ended. Deleting the old directory was therefore not the only cause, as [large-state.md](large-state.md) had assumed.

Later runs, one each on one machine, had [split writes](#large-writes-of-a-lagging-replica) with a yield timeout of 2 s on followers:

| Case | Fault window | Outside | Misses | Recovered after | Steal |
|---|---|---|---|---|---|
| `emulated` | 114 / 272 / 2,064 | 111 / 266 / 971 | 0 | 36 s | 0.4 s |
| `disk` | 2,982 / 93,848 / 165,675 | 606 / 2,621 / 5,046 | 0 | 65 s | 14 s |
| `disk`, `catch_up_mib_per_s=128` | 1,475 / 92,275 / 186,646 | 1,802 / 11,665 / 33,030 | 0 | 87 s | 23 s |
| Disk floor in the same condition | 1,009 / 234,532 / 309,259 | p99 3,700 to 4,500 before it | | | |

The floor has five files of 4.8 GiB. One writer stops, a new file of that size is written at 256 MiB/s, and the writer then
catches up at that rate. With no flatlog code and no snapshots, its p99 is worse than flatlog's. On `disk` the load ended before the
rebuild did. The device took about 2 GiB/s for the first 6 s after an idle period, then 450 to 510 MiB/s, and 600 to 740 during
the rebuild. That fits a cache of about 12 GiB in the hypervisor, which is a guess. **Halving the pace did not help**: the load alone
needs about 510 MiB/s, so no pace leaves enough. The default stays.

The 104 page faults of the earlier run did not recur in these runs, nor in the 66 below. One run of the peak had 2 and was
not traced. `kcompactd` did migrate pages during both `disk` rebuilds, and a thread that touches a page under migration both
faults and blocks, which fits the 90 blocking switches. This is unproven: an attempt to provoke it by fragmenting memory
did not finish in time. As a precaution a replica now locks its code and stacks, and `flatlog doctor` checks
`vm.compact_unevictable_allowed` (d5d554f). Neither has a measured gain.

## Large writes of a lagging replica

A replica whose writes take 40 ms writes 4.4 MB at once, and the majority's writes to the same device queue behind it. Now, on a shared
host, a batch of over 256 KiB whose middle entry is committed goes out as unsynced parts of 128 KiB, one at a time, and one
`fdatasync` (4a54819). It counts as durable only after that sync. A crash in between leaves a torn batch, as before, and recovery
syncs before it reads.

The machine was noisy, with a p99 of 2.7 to 6.6 ms outside the faults, so a figure is the median over the 100 ms intervals of their p99.
The runs alternated.

| `disk`, in the window (outside) | Whole writes | Split writes |
|---|---|---|
| Two followers' disks slow | 5,030 (4,227), 3,809 (1,552), 5,915 (3,547) | 1,614 (2,695), 1,704 (3,359), 2,011 (2,118) |
| One follower's disk slow | 3,596, 2,605, 7,750 | 3,809, 3,269, 1,765 |
| Leader's disk slow for 5 s | 2,458 (2,245), 2,703 (2,531), 5,767 (4,555) | 1,204 (1,241), 1,323 (1,503), 3,793 (3,809) |

Only the first row's gain exceeds the noise. Two variants lost, and their figures were not kept:

- Splitting every large write, with or without a pause between parts (75d4bbb, replaced by 4a54819), lowered the majority's own throughput
  when the device was slow.
- Without a timeout, a lagging leader's split write could exceed `disk_stall_timeout_ms` on a saturated device. After 1/50 of that timeout
  on a leader, and half of it on a follower, the remainder is now one part (78dc5fe, 35f612c).

## Rollovers and snapshots

The rollover figure is a sampling effect. A run has about 44,000 such requests, in 75 windows, so one stall sets their p99.
I compared them with 20 control sets: the same windows, shifted by multiples of 13 ms.

| `emulated`, p99 | Near a rollover | The controls | Outside events |
|---|---|---|---|
| Run 1 | 281 | 278 to 348 | 309 |
| Run 2 | 291 | 270 to 378 | 283 |

On `disk`, over 29 runs of 10 or 12 s, the p99 during snapshots was 0.6 to 1.8 times that outside, about 1.1 at the median, and
the p50 was typically 2 to 4% higher. Snapshots ran for two thirds of each run. Writing the snapshot files in advance gave
ratios of 1.6 and 1.2, chunks of 32 KiB 1.07, and both 1.2. None is outside the default's range, so none was kept.

## Stalls outside fault windows

The stalls of 18 and 40 ms in the slow-follower runs did not recur: the highest p99.99 outside their windows is 7,799
below. The device has such stalls without flatlog. The probe's maximum was 17,324 in run 1, and a block trace had one flush of
15,633.

## All runs before split writes

Commit cf4cb01 before its rebase, so on top of d5d554f, with 6 client and 4 peer threads. Each workload was shortened to between
3 and 13 s by moving its faults earlier. The leader was paused three times and killed once. All runs verified, with no miss,
hot allocation or hot page fault, and no election beyond one per leader change. Run 1 had up to 1.2 s of steal time, the
others at most 0.2 s.

A cell has the client p99 / p99.99 of the fault window with the highest p99, the rest of the run in brackets, and the longest
gap in ms. A paused follower caught up in 1.2 s in every run.

| `emulated` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Followers killed | 475 / 3,801 (334 / 3,555), 0.8 | 228 / 553 (223 / 741), 0.2 | 225 / 2,376 (218 / 811), 0.2 |
| Followers partitioned | 469 / 1,335 (420 / 2,277), 0.5 | 230 / 375 (192 / 406), 0.2 | 360 / 1,597 (238 / 1,073), 0.5 |
| Followers' disks slow | 373 / 1,679 (338 / 1,360), 0.4 | 210 / 436 (206 / 440), 0.1 | 257 / 573 (214 / 383), 0.2 |
| Followers' links slow | 395 / 1,245 (291 / 934), 0.6 | 240 / 2,130 (217 / 1,696), 0.4 | 259 / 408 (247 / 565), 0.1 |
| Follower paused | 278 / 1,425 (270 / 1,671), 0.1 | 213 / 717 (214 / 774), 0.1 | 219 / 811 (220 / 383), 0.2 |
| Leader's disk slow | 307 / 1,835 (317 / 1,655), 0.4 | 212 / 369 (201 / 606), 0.3 | 212 / 778 (198 / 311), 0.2 |
| Leader paused | 42,205 / 42,992 (261 / 1,122), 40.3 | 41,157 / 41,412 (192 / 315), 40.3 | 41,419 / 45,351 (216 / 1,376), 40.2 |
| Leader killed | 463 / 13,173 (268 / 811), 11.4 | 369 / 18,088 (200 / 358), 15.8 | 293 / 16,515 (205 / 358), 14.1 |
| Leader partitioned | 93,323 / 121,635 (266 / 1,212), 111.3 | 99,615 / 125,829 (266 / 1,425), 117.8 | 95,945 / 122,683 (224 / 1,278), 114.1 |
| Transfer | 2,015 / 2,935 (354 / 2,007), 0.8 | 688 / 1,194 (221 / 2,785), 0.6 | 573 / 978 (195 / 729), 0.6 |
| Rolling restart | 467 / 2,425 (272 / 1,942), 0.6 | 234 / 872 (215 / 790), 0.7 | 209 / 317 (199 / 522), 0.6 |

| `disk` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Followers killed | 2,458 / 5,407 (2,073 / 3,736), 0.8 | 3,424 / 8,454 (1,409 / 7,045), 1.1 | 1,278 / 2,310 (999 / 3,424), 1.2 |
| Followers partitioned | 5,833 / 10,748 (3,490 / 4,817), 2.2 | 18,612 / 31,457 (971 / 3,162), 0.9 | 1,114 / 1,663 (942 / 2,638), 0.5 |
| Followers' disks slow | 3,342 / 4,850 (2,359 / 6,062), 0.9 | 3,277 / 4,620 (1,172 / 7,799), 0.8 | 4,047 / 6,914 (1,122 / 5,341), 0.8 |
| Followers' links slow | 1,728 / 3,506 (1,180 / 2,867), 1.0 | 1,253 / 2,605 (950 / 2,228), 0.6 | 1,245 / 2,089 (1,004 / 1,900), 0.5 |
| Follower paused | 1,401 / 2,507 (1,302 / 2,277), 0.8 | 963 / 1,597 (922 / 3,719), 0.4 | 938 / 1,638 (1,204 / 4,719), 0.4 |
| Leader's disk slow | 2,277 / 3,850 (1,860 / 3,359), 0.8 | 1,868 / 2,408 (889 / 4,522), 1.4 | 2,032 / 5,734 (770 / 1,098), 1.0 |
| Leader paused | 46,400 / 47,710 (1,491 / 4,293), 40.5 | 46,924 / 50,856 (1,188 / 11,665), 40.3 | 45,089 / 47,186 (938 / 2,834), 40.2 |
| Leader killed | 1,368 / 23,200 (1,311 / 1,925), 17.8 | 1,352 / 22,282 (1,122 / 1,933), 19.7 | 15,466 / 46,400 (967 / 2,179), 41.4 |
| Leader partitioned | 121,110 / 150,995 (1,081 / 2,474), 133.9 | 104,333 / 131,596 (963 / 2,802), 115.1 | 119,013 / 147,849 (2,818 / 6,128), 127.2 |
| Transfer | 3,424 / 4,456 (1,393 / 2,474), 1.9 | 2,802 / 3,955 (905 / 1,417), 1.8 | 3,752 / 5,014 (1,155 / 2,884), 2.2 |
| Rolling restart | 1,827 / 5,014 (1,020 / 2,114), 1.7 | 2,507 / 9,110 (1,409 / 2,343), 1.7 | 1,540 / 4,080 (979 / 2,261), 1.6 |

| Floor, p50 / p99 / p99.99 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Pipeline, 3 of 4 followers | 103 / 215 / 980 | 89 / 186 / 363 | 83 / 177 / 295 |
| Pipeline, 2 of 2 followers | 102 / 217 / 1,151 | 86 / 176 / 824 | 84 / 178 / 1,018 |
| Disk, 3 of 5, other CPUs idle | 393 / 731 / 4,334 | 316 / 545 / 5,661 | 291 / 467 / 6,441 |
| Disk, 3 of 5, 24 other CPUs spinning | 558 / 4,655 / 16,924 | 362 / 704 / 2,165 | 400 / 722 / 2,510 |
| Disk, 3 of 3, 24 other CPUs spinning | 370 / 1,213 / 8,184 | 315 / 641 / 4,082 | 417 / 779 / 2,803 |
| TCP echo | 21 / 100 / 353 | 16 / 61 / 388 | 16 / 68 / 520 |

On `emulated`, the p99 of the six "unaffected" rows is within 1.5 times the rest in 17 of 18 runs, and 1.51 in the other. Their p99.99 is
above 1.5 times in three runs. A window of 1 to 2 s holds 30 to 60 requests above its p99.99, so one stall sets it, and the
floor's own p99.99 is up to 3.4 times higher when the quorum needs every replica.

On `disk` these misses of the p99 remain, and **their cause is not proven**:

- **Slow disks**, two of three runs each for followers and the leader. A delayed replica writes 40 ms of log, about 4.4 MB, at once to
  the device that the majority uses. The probe beside such a writer was inconclusive, because its p99 was 4.3 to 8.6 ms
  without one on that machine, and 4.5 to 6.8 ms with it.
- **Followers killed**, one run, and **partitioned**, two. In timelines of kills, the p50 rose by about half while the two followers read
  their logs and caught up on the shared device. The 18.6 ms of one partition was not traced.

## All runs with split writes

Commit 7d56e5a. Each workload was shortened to between 3 and 13 s by moving its faults earlier. The leader was paused three times and
killed once. All 66 runs verified, with **no miss, hot allocation or hot page fault**, and no election beyond one per leader change. The
hypervisor stole 0.9 to 10.9 s from each "unaffected" row of run 1, at most 0.6 s in run 2, and under 0.1 s in run 3. A paused follower caught up in
1.1 to 1.3 s.

A cell has the highest client p99 / p99.99 of any fault window, the rest of the run in brackets, and the longest gap in ms. Bold
exceeds 1.5 times the rest in an "unaffected" row. Every gap meets its target.

| `emulated` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Followers killed | **2,179** / **25,690** (676 / 3,178), 4.0 | 266 / 1,450 (221 / 1,008), 1.0 | 208 / 700 (197 / 1,098), 0.2 |
| Followers partitioned | 305 / 1,393 (272 / 1,401), 0.9 | 232 / 774 (221 / 1,122), 0.3 | 218 / 463 (200 / 354), 0.3 |
| Followers' disks slow | 344 / 2,228 (261 / 2,130), 0.3 | 264 / 733 (229 / 762), 0.2 | 229 / **790** (202 / 383), 0.2 |
| Followers' links slow | **4,620** / 15,073 (2,900 / 25,952), 4.9 | 276 / **1,081** (236 / 647), 0.8 | 239 / 692 (226 / 2,408), 0.4 |
| Follower paused 2 s | 565 / 3,031 (905 / 4,588), 2.2 | 209 / 430 (212 / 958), 0.1 | 204 / 375 (201 / 424), 0.1 |
| Leader's fsync takes 40 ms | 326 / 1,712 (285 / 3,375), 1.5 | 234 / 1,147 (226 / 975), 0.2 | 225 / **1,597** (209 / 557), 0.3 |
| Leader paused 40 ms | 43,516 / 45,351 (1,409 / 5,308), 40.5 | 41,943 / 42,977 (213 / 5,308), 40.3 | 41,681 / 42,442 (189 / 301), 40.2 |
| Leader killed | 285 / 10,944 (253 / 1,065), 9.8 | 289 / 11,731 (219 / 424), 10.7 | 270 / 13,369 (204 / 660), 12.2 |
| Leader partitioned | 108,003 / 135,266 (246 / 1,188), 126.6 | 100,663 / 126,878 (199 / 1,049), 120.0 | 119,538 / 146,801 (198 / 586), 138.1 |
| Transfer | 746 / 1,583 (248 / 918), 0.7 | 506 / 1,130 (194 / 786), 0.5 | 573 / 1,565 (332 / 1,327), 0.6 |
| Rolling restart | 255 / 1,688 (227 / 897), 0.5 | 229 / 889 (208 / 1,770), 0.6 | 205 / 930 (192 / 975), 0.5 |

| `disk` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Followers killed | 6,783 / 12,517 (6,980 / 26,476), 3.1 | 2,621 / **8,258** (2,081 / 4,489), 0.8 | **1,302** / **8,651** (799 / 1,540), 0.8 |
| Followers partitioned | 7,799 / 11,010 (5,407 / 9,241), 2.0 | 1,130 / 2,212 (1,302 / 3,883), 0.5 | 971 / 2,359 (811 / 3,506), 0.7 |
| Followers' disks slow | 10,158 / 25,428 (9,962 / 39,322), 3.4 | 2,589 / 5,145 (3,654 / 9,830), 0.8 | **1,532** / 1,933 (946 / 10,682), 0.7 |
| Followers' links slow | **14,156** / 17,170 (9,175 / 28,574), 7.4 | 1,155 / 1,712 (1,032 / 7,111), 0.5 | 913 / 1,401 (819 / 5,407), 0.4 |
| Follower paused 2 s | 5,407 / **13,042** (4,751 / 7,668), 1.5 | 918 / 1,745 (1,278 / 3,899), 0.5 | 938 / **3,260** (807 / 1,761), 1.0 |
| Leader's fsync takes 40 ms | 2,900 / 6,226 (3,621 / 8,356), 1.4 | 1,262 / 3,785 (983 / 3,244), 1.0 | 934 / 1,384 (836 / 3,604), 0.4 |
| Leader paused 40 ms | 49,545 / 50,419 (4,948 / 7,602), 40.3 | 47,448 / 49,283 (1,130 / 3,277), 40.5 | 47,448 / 50,070 (836 / 1,524), 40.4 |
| Leader killed | 4,424 / 11,993 (2,490 / 4,325), 10.7 | 3,883 / 18,350 (905 / 1,172), 10.5 | 975 / 10,486 (876 / 1,081), 8.9 |
| Leader partitioned | 95,945 / 123,208 (1,843 / 3,867), 111.4 | 93,848 / 121,110 (889 / 3,654), 108.8 | 96,469 / 124,780 (954 / 2,056), 106.6 |
| Transfer | 3,490 / 4,620 (3,441 / 13,566), 1.4 | 1,868 / 2,526 (876 / 2,867), 1.1 | 2,073 / 2,601 (774 / 2,392), 1.1 |
| Rolling restart | 1,835 / 4,194 (1,458 / 3,703), 1.4 | 1,245 / 3,424 (807 / 2,245), 1.1 | 1,024 / 2,654 (836 / 1,417), 1.3 |

The disk floor ran once per round, with five writers on files of 512 MiB, 25 other CPUs spinning, split writes, and catch-up at
256 MiB/s. It has no network and no flatlog code.

| Floor, p99 / p99.99 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Disk, outside the windows | 8,027 / 16,001 | 2,388 / 5,123 | 657 / 1,141 |
| Disk, a window of 1 s with no fault | 4,312 / 6,766 | 1,429 / 5,187 | 597 / 2,026 |
| Disk, one writer takes 40 ms | 12,985 / 15,435 | 2,986 / 5,476 | 715 / 1,848 |
| Disk, two writers take 40 ms | 8,422 / 12,063 | 5,407 / 8,372 | 4,268 / 8,224 |
| Disk, two stop for 1 s and catch up | 5,600 / 7,809 | 5,242 / 8,537 | 678 / 6,349 |
| Disk, two stop for 3 s, read 500 MiB each and catch up | 23,219 / 42,200 | 11,888 / 24,389 | 51,709 / 92,902 |
| Pipeline, for `emulated` | 213 / 1,321 | 179 / 362 | 156 / 2,060 |

As a control, each "unaffected" run began with a window of 1 s in which a follower's writes were delayed by 1 µs. The whole seconds
between the faults are a second control, but a lenient one, because each is a large part of the rest that it is compared with.

| Above 1.5 times the rest, at p99 and at p99.99 | `emulated` | `disk` |
|---|---|---|
| Fault windows | 3 and 4 of 33 | 3 and 5 of 33 |
| Control windows | 0 and 2 of 18 | 0 and 0 of 18 |
| Seconds with no fault | 1 and 1 of 34 | 1 and 0 of 30 |

On `emulated`, 5 of 18 runs missed. Both misses of the p99 had 7 s or more of steal time, and the p99.99 misses as often without a fault.
On `disk`, 6 of 18 runs missed, 3 of them at p99, and the control does not explain that:

- **Followers killed** (two runs) and **their disks slow** (one): the floor in the same condition is worse than flatlog in each of these runs,
  at both percentiles. The cause is the shared device.
- **Follower paused** (two runs, p99.99 only): the floor's catch-up has the same effect, 1.7 and 5.6 times in runs 2 and 3, but that is with two
  writers stopped for 1 s. The exact condition was not probed.
- **Links slow** (one run, 1.54 times): it had 8.5 s of steal time.

## Recovery after an overload on `disk`

The floor writes the same offered load to five files of 2.2 GiB, and discards its backlog when the overload ends, as flatlog's refusals do.
These are adjacent single runs of commit 7d56e5a, with 0.3 s of steal time.

| p99 of each second, ms | Before | Overload | After |
|---|---|---|---|
| flatlog | 0.8 to 0.9 | 48, 44, 185, 198, 225 | 121, 16, 10, 43, 45, 1.8, 2.0, 1.5 |
| Floor | 0.7 to 2.7 | 65, 80, 192, 235, discarded | 21, 1.3, 1.0, 2.9, 1.3, 2.8, 1.6, 1.2 |

After about 7 GiB, the device fell from 2,880 MiB/s to between 500 and 600 for 5 s, and the peak alone needs 530. The floor's p99 triples at the
same moment, so that limit is not flatlog's. But **the floor recovered in 1 s and flatlog in 5 s, so the miss is only partly traced**. Unlike the floor, flatlog
also writes snapshots, and its lagging followers catch up: the two seconds above 40 ms coincide with writes of 780 to 1,480 MiB/s. Catch-up is
paced relative to the rate at which the entries were logged, here that of the overload. Pacing it by the current commit rate was not tried.
Goodput was 1,215,000/s, with no election, but with 100 page faults on hot threads, which were not traced.

On a machine with 15 and 31 s of steal time, one run with whole writes and one with split writes each took 5 s or more, and the device fell to about
500 MiB/s in both. The floor there, without the discard, needed 7 s. On a device that did not slow down, but with a p99 of 1 to 4 ms before the
overload, the seconds after it had 10, 6, 9, 11, 7, 7 and 5 ms.
