# The simulator

## Problem

The rejoin protocol had been checked only in an abstract model, without asynchronous writes, snapshots, membership changes or timeouts. The real code needed at least 1,000,000 random runs, so a run could cost about 50 ms of CPU.

## Design

- **Event-driven polling.** A node is polled when a socket, a dial or a disk write has something for it, again while a round found work, and otherwise every half heartbeat interval. Tasks run on Boost.Context fibers with pooled stacks. Each fiber has its own C++ exception state, because the fetcher blocks inside a catch clause.
- **Durability is observed at the disk.** The simulated disk reports each range that becomes durable, and the history finds commands in it by a magic prefix. The check runs at a command's first apply, which is earlier than any reply. It therefore catches an early acknowledgement within a few seeds, with no power loss needed. Scanning word by word took 23% of the CPU time; `string_view::find` replaced it.
- **Worker processes** run the seeds, and are forked again only after a failure, so an abort costs one seed.
- **The mutation build** compiles only the files that contain a mutation, and links them before the libraries.

## The first fault mix was too weak

The first version drew 24 kinds of fault independently. It passed 6,000 seeds with one false alarm, which said little: in 600 seeds it missed 7 of the 19 mutations, five of them in the rejoin protocol. Losing an entry there needs a partition, a commit on a bare majority, a rollback of one of its members and a second partition, in that order.

Two compound faults (a rollback in a bare majority; a paused, deposed leader), loss of one message type, and an invariant on verification were added together, so their separate gains are not known. First failing seed:

| Mutation | Before (600 seeds) | After (1,200 seeds) |
|---|---|---|
| `bare_majority` | none | 10 |
| `count_unverified_votes` | none | 10 |
| `count_unverified_acknowledgements` | none | 34 |
| `verify_before_commit` | none | 62 |
| `verify_other_incarnation` | none | 5 |
| `ignore_marker` | 203 | 89 |
| `read_without_quorum` | none | 947 |
| `commit_earlier_term` | none | none |

Random runs remain weak on the last two and on `vote_twice` (seed 701), so scenarios cover them. Uniform bit flips mostly hit padding; aiming them at headers found bug 5.

## Bugs found

A seed reproduces only at the commit before its fix, with the simulator of that time.

| | Seed | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | 1 | A new cluster never served. | The first settings entry was attempted only at apply, before the leader's verified state was durable. | Attempt it from the timer too. |
| 2 | 6876 | A founding member exited: the cluster's capacities exceeded its own. | A second leader created the first settings before that member had reported. | Wait for every member that answers. |
| 3 | 16888 | Two verified replicas of three could not commit. | A fast follower wrote each uncommitted entry as a padded batch until its log was full. No snapshot can free such entries, so it could not store the next no-op. | The leader answers busy once the uncommitted entries, each padded by a block, could fill half of the log. |
| 4 | 2186 | A follower never caught up. | A snapshot install held the snapshot writer and waited for the log writer, which waited for space that only a local snapshot could free. | Wait for the log writer first, and reject the install while the log is full and has unwritten entries. |
| 5 | 1979, 7912; 633838, 791870, 1098122 | A replica refused to start, naming an unknown format version. | Both identity copies were corrupt, one or both in the version field. | Copies that disagree on the version are corrupt, and the replica rejoins. |
| 6 | 300585 | A leader never committed its no-op. | The sequencer rejected the last fetched batch. The fetcher learned of a rejection only with its next batch, and none could come without this replica's acknowledgement. | Report rejections on every step. |
| 7 | 3369880, 3446678, 3856215 | No leader was ever elected. | A voter with an uncommitted promotion needed the learner's vote, and the other voters needed that voter's. The learner refused, because it alone kept an entry of a later leader that had lost its disk, and a learner never campaigned. | A learner campaigns after it refuses such a candidate, and hands over once its no-op is committed. |

All seven cost availability. None lost a command or gave a wrong answer, and no counterexample to the rejoin protocol was found.

For bug 3, backpressure from the followers' log-full flag was rejected: it lets a slow minority cause busy replies, and depends on feedback arriving in time. A time limit on a stalled commit index bounds nothing on a fast disk. With the default log and 4 KiB blocks the chosen bound is about 90,000 uncommitted entries, close to the ring's existing limit.

## False alarms

Each was the simulator leaving the fault bound or expecting too much.

| Seed | Cause |
|---|---|
| 13 | A majority of wall clocks jumped forward, which cannot be told from an outage. |
| 3456 | Sessions whose registration reply was lost filled the table, and the recovery deadline was shorter than the session timeout. |
| 19736 | A removal followed a promotion that was later truncated. That left two voters, one of them rebooted. |
| 810 | A removed replica exited when the cluster outgrew its capacities. |
| 193870 | The simulated operator sent the bare-majority command while a replica with an old disk was still recovering. Commands were lost, as documented, and the replica that held them stopped. |
| 2248043 and six more | The check sampled the session table once, before the election or before the last lost registration filled it. The allowance now accrues while the table is full. Its bound is unchanged: one session timeout. |
| 2473406 | A bit flipped in a write in flight, so the durability check did not find a command that the replica had synced. It now also sees such a write as submitted. The three mutations that skip a sync still fail, at seeds 1, 3 and 10. |

### Independent review

The author of neither the simulator nor these changes compared the first five with [the promises](../docs/reference/guarantees.md). The last two were reviewed separately, also not by their author: the first keeps the bound of 30 s plus one session timeout, and the second counts only bytes that the replica submitted and whose sync completed. The fix of bug 7 was reviewed too: a learner wins only with a majority of the voters, as a leader that is being removed does.

| Seed | Verdict |
|---|---|
| 13 | Too loose. Safety is promised with any wrong clocks, but the change removed the fault. A majority of clocks jumps forward again, and only the bound on log time is then suspended. |
| 3456 | Too loose. The session timeout, up to 60 s, was added to the 30 s deadline of every recovery step, elections and catch-up included. Each step has 30 s again. Only the new command waits first, for at most one session timeout, and only while the leader's session table is full. |
| 19736 | Sound. Two voters of which one rebooted are promised no service. Random runs no longer start a membership step before the last is acknowledged, so only retries of one step overlap there. |
| 810 | Too loose. The removed replica was allowed any error, including the one that reports a lost committed entry. It is now allowed only the capacity error. |
| 193870 | Sound. The bare-majority command with an old disk is outside the documented bound, and withholding it makes the recovery check stricter. |

Bug 2 now has a scenario, `FirstSettingsWaitForEveryAnsweringMember`, which fails with the mutation `settings_before_all_reports`. Bug 7 has `LearnerWithTheLatestLogResolvesAnUncommittedPromotion`, which fails without the fix.

## Large sweeps

| Seeds | Result | CPU per seed |
|---|---|---|
| 100001..1100000 | 5 failed: bug 5 three times, bug 6, and the false alarm 193870 | 36 ms |
| 1..600, 40001..48000 and 50001..56000, after those fixes | None failed | 33 to 38 ms |
| 1..1000 under ASan and UBSan, after those fixes | None failed | Not measured |
| 2000001..3000000 at 7989ea6 | 8 failed, all false alarms | Not measured |
| 2000001..4000000 at 973bede | 3 failed, all bug 7 | Not measured |
| 3000001..6000000 at 9751c13 | None failed | Not measured |

Bug 7 did not appear in the first two million seeds, so a sweep of one million says little about bugs of that rarity.
