# Detecting a dead or silent leader

Problem: a killed leader stopped commits for 9 to 24 ms, against a target of 5, and a silent one for 113 to 125 ms,
against 75. A 40 ms pause must still cause no election.

Figures are `max_commit_gap_ms` of single faults under the peak workload (`emulated`, five replicas on one 32-core host,
2,000 connections), with 3 or 6 faults per run. Each build had one or two short runs, in which the hypervisor stole 0.06
to 12 s, so they resolve only large differences.

## A killed leader

A probe killed a process with 2 GiB on huge pages, and timed the end of its sockets, once or twice per row:

| Process | First socket closed | Last |
|---|---|---|
| 10 sockets | 8.1 ms | 8.2 ms |
| 10 sockets, and a second owner of the address space | 0.18 | 0.29 |
| 2,000 sockets | 10.1 | 27.2 |
| 2,000 sockets, and a second owner | 0.56, 0.91 | 16.7, 32.2 |

Linux frees the memory before it closes any descriptor, and then closes them from the highest down. Peer sockets already
had the highest numbers. `AddressSpaceHolder` is the second owner: a `CLONE_VM` child that waits on a pipe. It also moves
the wait for outstanding `aio` writes out of the exit, which was not measured; the files' locks still make the next
process wait for them. Other options, not built:

- A thread that exits last, so that it frees the memory after the others have closed the descriptors. Nothing orders the
  threads of a killed process.
- A child that also shares the descriptors, and closes the peer sockets first. It would hold the port and the
  directory's lock after the server has been reaped, so an immediate restart would fail.

| Build | Gaps in ms | Median |
|---|---|---|
| Before | 10.2, 10.9, 12.9, 13.8, 14.0, 14.4, 14.5, 14.9, 16.9 | 14.0 |
| The holder; the first pre-vote after 0.1 ms instead of 0.5, and repeated from 0.3 ms instead of 5 | 1.8, 2.7, 2.8, 2.9, 3.1, 3.5, 3.5, 3.7, 3.8, 3.9, 5.6, 6.4, 10.3, 12.7, 13.8 | 3.7 |
| Also: a follower that refuses an outdated log starts early. Peer datagrams had been added. | 2.2, 2.5, 2.7, 3.1, 3.3, 3.7, 4.8, 5.1, 8.9, 11.2, 12.4, 13.1 | 4.2 |
| Also: a voter's refused dial confirms the exit | 2.8, 3.8, 4.3, 4.5, 5.8, 6.2 | 4.4 |

Timestamps at each stage of 12 kills showed a typical one: the connections close 1.3 ms after the last append, the dial
is refused 0.5 ms later, and the vote and the no-op take 0.5 ms. The three above 5 ms had these causes:

- The first follower's log was outdated, and the second waited its 3.5 ms. Hence the third row.
- The candidate's dial took 9 ms, while three voters knew within 2 ms. A dial runs on a background thread, which here
  shares its CPUs with all replicas. Hence the fourth row.
- The connections closed only after 5.7 ms, and the dials took 4.7 more. Probably the same CPUs: every thread of the
  dying process must run once before its descriptors close. This remains.

So the median meets the target, and the longest gap does not. Neither of the last two changes has enough samples to show
its gain. In those two rows, some clients also waited 100 to 330 ms, whenever the new leader had itself restarted about
2 s earlier; with the second row's clients that was 18 ms at most. The suspected cause is a slower redial of standby
connections.

## A silent leader

| Option | Result |
|---|---|
| A fixed timeout of 55 ms | Not built. A loaded 2-core machine has had gaps of 59 to 77 ms ([scale.md](scale.md)). |
| Measure the round trip | Not needed. A constant delay makes no gap, and a candidacy keeps the full timeout. |
| Three times the longest recent gap between the leader's requests, between 55 ms and the configured timeout | Chosen. One measurement covers the pauses of both hosts and the network's jitter. |

A replica starts with the full timeout, and shortens it after 1 s of samples. Stickiness uses the same timeout, so a
majority must have seen a steady leader. With the short timeout, followers start in the order of their ids.

The gaps were 110, 110 and 116 ms before, 64, 65 and 66 with this change, and 57, 58 and 58 once a follower with a later
log started early. Six pauses of 40 ms caused no election. Nor did 45 s with the cluster, the generator and four busy
loops on two cores, but its longest gap was only 8 ms. The cost: the first pause of 50 to 100 ms on a steady host now
causes an election, which takes about as long as that pause.

## Five re-elections with three of five replicas

[scale.md](scale.md#unexplained) has the observation. With three replicas, check-quorum needs a response from both
followers in every 100 ms. Heartbeats shared a TCP connection with the entries, so one retransmission timeout, of at
least 200 ms, on either connection was enough. With five, three links must stall together.

`StalledLinkDeposesTheLeaderOnlyIfTheMajorityNeedsIt` blocks one link for 200 ms, once a second. With five replicas there
is no election, although that follower misses heartbeats. With three there are five in 5 s, each after "no quorum for
100 ms". Those are both symptoms of the run, and their order. It differs in that the simulated leadership moves, because
all logs are equal; under load only the old leader has the longest log. What stalled the real links is unknown.

Nothing was changed: no command can commit during the stall, and the step-down is what answers the waiting ones with
`outcome_unknown`. In the simulator, a new leader was elected 52 to 103 ms after the step-down, so at most 3 ms after
the stall ended.
