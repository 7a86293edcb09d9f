# A saturated compact leader left the overload in its sockets

Recorded in [overload.md](../../overload.md), and reproduced by an independent model tester of histories: with 2,000 sessions
that offer 400,000 requests/s, `busy` had a p99 of 0.7 to 1.5 s.

**Cause.** An overload started only when a queue of the replica filled. One thread runs every agent, so it never read
enough to fill one. A session whose datagrams were dropped also took up to a second to move to TCP.

**Fix.** `SocketBacklog` detects that a thread has not emptied its sockets for 100 ms, not counting a pause. The
sequencer then refuses the worker's datagrams, which moves their sessions to TCP. The client agent reads 64 connections
per poll, and refuses the share of each read that has waited over 25 ms. A TCP timestamp cannot give that wait, since it
belongs to the last segment. Nor can the time since the connection's own last read, which would refuse the burst of an
idle client. The shortest such gap of any connection is used.

One or two runs each, on a host with a load average of 32 to 47. The ranges cover the second to fourth second.

| Variant | `ok` per second | `ok` p99, ms | `busy` p99, ms |
|---|---|---|---|
| Before | 170,000 to 338,000 | 1,201 to 1,799 | 701 to 836 |
| Refusals, 8 connections per poll | 91,000 to 129,000 | 90 to 194 | 66 to 172 |
| Refusals, 64 connections per poll | 108,000 to 166,000 | 59 to 99 | 34 to 68 |

Both variants still used each connection's own gap. With the final code, the tester's case had a `busy` p99 of 39 and 71 ms.

**Cost.** Such a leader commits about half as much while it is overloaded.

**Left.** In the first second the `busy` p99 was about 350 ms, partly because a backlog of under 100 ms may only follow a
tolerated pause. For the same reason, the first 100 ms on a dedicated leader are unchanged. Part of that cannot be removed: clients that pause for 40 ms
then send a burst, which must not be refused, and an overload that starts with the same burst gives the thread the same input
until it has read it. The rest is open (`SocketBacklogTest.KnownIssueOverloadIsDetectedLate`).

**An attempt that failed: earlier detection.** After a tolerated burst the waiting time stops rising within 40 ms, and in an overload it does
not. So a detector that follows that trend could decide after about 45 ms. To measure the most that it could gain, the threshold was
lowered without regard to pauses. Three runs each on real processes, with the load above, at a load average of 23 to 29:

| Threshold, ms | First `busy`, ms | `busy` p99 of the first second, ms | `ok` in the first second |
|---|---|---|---|
| 100 | 106 to 128 | 482 to 772 | 149,000 to 167,000 |
| 45 | 61 to 83 | 1,169 to 2,111 | 82,000 to 94,000 |
| 10 | 39 to 43 | 651 to 1,133 | 54,000 to 105,000 |

The first refusal came sooner, but the p99 and the throughput were worse, so the threshold stays. Detection is not the main delay.

**A second cause: the replies waited in the client's sockets.** The tester's case still failed, and scheduler statistics showed that the
client's thread was saturated too, mostly by one `send` per request. Once behind, it submitted up to 10,000 requests between two polls, and a poll
read only 32 of its 500 connections. Now a poll reads further, in proportion to the submits since the last one, for as long as each step reaches
its limit. The first version also deferred sends to the next poll for 500 ms after an overload refusal.

| Variant, at load averages of 28 to 66 on 32 cores | Runs | `busy` p99 after the first 1.5 s, ms |
|---|---|---|
| Before | 7 | 691 to 1,967, median 1,435 |
| Further reads, and no limit of completions per poll | 1 | 118 |
| Further reads and deferred sends | 19 | 37 to 903, median 95 |
| The same, with up to 16,384 completions per poll instead of 1,024 | 4 | 43 to 290 |

Nine of the 19 runs still exceeded the case's 100 ms. In the first 1.5 s, while the sessions move from datagrams to TCP, the p99 is 0.4 to 1.8 s,
against 1.3 to 3.3 s before. More requests now reach the leader to be refused, so in four alternating pairs it committed a third fewer during the
overload.

An independent model tester found two regressions. Deferred requests expired in a program that polled late, so the deferral is removed. And
completions beyond 1,024 per poll stayed in the pool until it was full, so a poll now returns all of them; a limit of 16,384 had the same fault. In four
alternating pairs at load averages of 4 to 16, the p99 was 44 to 134 ms before these changes and 47 to 100 with that limit. At 37 to 53, three runs had 129 to 972.

**Tests.** `ClientSessionTest.PollReadsAsManyRepliesAsRequestsWereSubmitted`, `PollReturnsEveryCompletionThatItRead`, `SubmitSendsAtOnceAfterAnOverloadRefusal`,
`ClientAgentTest.LastingBacklogInTheSocketsIsRefused`, `BurstIsNotRefusedWhileBusyConnectionsAreReadPromptly`
and `SocketBacklogScenario`.

**Replaced.** `SocketBacklog` and its tests gave way to [admission by measured delay](../../overload.md#admission-by-measured-delay). The tester's case passed
once on a loaded host, with a p99 of 59 ms for `busy` and 68 ms for `ok`. `OverloadScenario.WaitIsBoundedOnASaturatedThread` and
`ClientAgentTest.BacklogInTheSocketsIsReportedAsItBuildsUp` test it.
