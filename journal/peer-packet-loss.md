# Elections and transfers under packet loss

## Problem

On five machines, 5% loss between replicas caused elections, and 3 of 8 transfers timed out with 1% loss, 2% duplication
and 2% reordering.

The first guess was that a vote or a TimeoutNow is lost in a datagram and never resent. That was wrong: both are repeated
at least once per heartbeat interval. The cause is the fallback to TCP. Above 3% loss the circuit breaker suspends
datagrams, and links between followers are idle, so their datagram path is never validated. TCP's minimum retransmission
timeout is 200 ms, against a silence timeout of 55 ms and 100 ms for a transfer.

## Options

| Option | Outcome |
|---|---|
| Longer timeouts | Not built: every failover after a silent leader would be slower. |
| No circuit breaker | Not built: entries would have no congestion control. |
| **Copies:** the ping, which is sent anyway, carries the latest heartbeat, acknowledgement, vote and TimeoutNow | Kept. It adds at most one packet per heartbeat interval, and needs dedicated threads. |
| **Short timeout:** `TCP_RTO_MIN_US` of 12 ms on peer connections | Kept. It also helps compact threads and the entries, and needs Linux 6.15. |
| While the socket is full, drop queued frames to reach newer heartbeats | Not built: a saturated long link would rewind once per round trip. The last copies are repeated for up to 700 ms instead, which can delay an election by that long. |
| `admin transfer-leadership` repeats an abandoned transfer | Kept, up to five attempts, because each stops admission for an election timeout. |

A copied heartbeat names index 0 as its previous entry. With the real one it would overtake its entries, cause a mismatch,
and queue them on the stalled connection again.

## Measurements

All have 5% loss in each direction between replicas, MTU 1,500 and Linux 7.3. Each cell is one run. The five machines had 8
cores and tunnelled links, and 5,000 commands/s. A transfer counts if it finished within 700 ms, or 400 ms on loopback.

| Variant | Five machines: elections in 20 s | Transfers | Three replicas on loopback, 20,000/s: elections in 6 s | Transfers |
|---|---|---|---|---|
| Before | 19 | 1 of 15 | 23 | 3 of 23 |
| Copies | 0 | 6 of 21 | 0 | 6 of 17 |
| Copies and short timeout | | | 0 | 50 of 50 |
| Short timeout and repeats | 0 | 29 of 32 | | |
| All three | 0 | 25 of 27 | | |
| All three, compact threads | 0 | 39 of 39 | | |

Either mechanism ends the elections. The copies stay because Debian 12 has Linux 6.1. There, transfers at 5% loss can still
fail, because the target's entries wait for TCP.

The failures at 1% loss, 2% duplication and 2% reordering did not recur at this load: 41 of 41 transfers succeeded before
the change, and 40 of 40 after it.

With three of five machines running and 5% loss, there was no election in 32 s. Without loss, on two cores that also ran
10,000 commands/s and 4 or 8 busy loops, there was none in two runs of 30 s with three of five replicas, or in one with five.

## A bare majority under load

With [larger packets](peer-batching.md), two of five replicas cut off for 3 s, and 1% loss on all of loopback, compact threads had no election and no miss at 60,000/s in
three runs on a loaded machine, with a p99 of 18 to 20 ms. At the peak that machine collapsed even without a fault, with a commit gap of 212 ms, and the earlier code
collapsed under loss too. Eight such runs with a bare majority had 0 to 4 elections each, with or without loss, and the one run of the earlier code had none. A quiet machine has not run this case.
