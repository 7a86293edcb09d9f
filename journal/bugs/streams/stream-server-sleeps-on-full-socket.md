# A follower got one socket buffer for each timer expiry

Found by simulator seed 1800266, after the [filter of before-images](../../command-runs.md#log_full-below-the-capacity) had changed its timing.

**Symptom.** Two of seven replicas fetched for 30 s and ended 1,341 and 3,491 entries behind. One stayed unverified. The load appended about 370 entries/s, and one connection
carried about 180 of them: 340 to 460 kB/s from every source.

**Cause.** After it filled a socket, the stream server slept for 100 µs and tried again. The seed has socket buffers of 2 KiB and a timer slack of 0 to 10 ms, and
2,048 bytes in a mean of 5.1 ms are 402 kB/s. The links (at most 50 µs, so 41 MB/s), the disks (at most 100 µs) and the pacing (256 MiB/s) were not the limit.

**Fix.** While a replica or an observer is emptying its socket, the server waits in `Connection::wait_writable` on the first such connection, with the same timeout of 100 µs. Subscribers
are polled as before, since commits do not wait for them.

Any change alters a seed's timing, so its passing proves little. The fix was therefore also switched on in the middle of the failing run:

| Switched on at | Replica 3 verified at |
|---|---|
| Never | Not by 32.3 s |
| 13.7 s | 14.5 s |
| 26.4 s | 27.8 s |

The gain on Linux was not measured. It should be small there unless the send buffer is small: even 64 KiB in 150 µs are 437 MB/s. The simulator adds its timer slack to sleeps
but not to the timeouts of waits for a socket.

**Wrong guesses.**

- Removing the filter (e6979fec) made the seed pass and left the cause.
- A change to a snapshot does not help. Replica 2 installed one at 25.6 s, and was 1,341 entries behind 7 s later.
- The [parallel fetch](../consensus/catch-up-under-loss.md) could not compensate. Its ranges are 1 MiB, so a backlog of a few MiB uses few connections. Of the three that ended, one was judged
  ineffective, which blocks the next for 20 s. Two were discarded without a failure, probably at changes of leader; that was not examined.

**Cost.** During such a wait, an observer's commit does not wake the server, so other consumers can get an entry up to 100 µs later.

**Tests.** `StreamScenario.FollowerCatchesUpUnderLoadWithSmallSocketBuffersAndLateTimers`, which fails without the fix, and `ConnectionTest.FullConnectionBecomesWritableWhenTheReceiverReads`.
