# Tests and promises that 0.4.0 had loosened

An independent model compared 0.4.0's tests and guarantees with their history. This lists what became of each finding.

## Tests

| What had become looser | Now |
|---|---|
| Two divergence scenarios asserted a wrong answer, and passed | One is fixed. The other is `KnownIssueLeaderGivesAWrongAnswerByDefault` |
| The tests of a full card table accept `ids_full` for a close | [Not fixed](../ledger/open-hold-cannot-close.md); an expected failure requires every close |
| The checker tolerated refusals of an idle session for 200 ms; the tests of a backlog in the sockets were deleted | See [the overload control](../../standing-queues.md) |
| All cluster tests had a disk stall timeout of 600 s | 30 s, except in the two tests that stall a disk for their whole length |
| Membership records, the MTU, relays and the second instance came from remainders of one seed | The upper half of each 100,000 seeds draws each by itself, and the lower half keeps its workloads. Of the first 7,200 such seeds, one crashed a leader with a division by zero |
| Three tests of the Python client were deleted with its own protocol code | `WrappingLogTest` and `ResolverTest`. The one that was an expected failure passes |
| A ported test no longer counted the requests to a removed replica | It counts them again |
| A ported test waits for a renewed certificate, which the first request used to present | Kept. The library reloads twice a second, as documented, and a bound on that would be a timed test |
| The expected failure for copied process images was deleted, and that for a rollback could skip | The first is back. The second bug is fixed |
| A mutation may show its symptom in any of the first five failing seeds | Kept. A seed must still show the lost commit; the other failures are further detections, and a pinned seed changes its meaning with each commit |
| `VoterThatWasOnceDamagedIsWaitedFor` excluded two candidates | `EveryCandidateWaitsForIt` is the original |
| `LateClientRequests` accepted 56 ± 20 ms | It expects the observed retransmission ± 4 ms |
| `NearlyFullLogPublishesNoDivergedSnapshot` has 32 times the ring | Kept. With the original ring, the leader refuses commands before any log is full, so the test could not fail. `SnapshotConfirmationScenario` has that ring size, and a mutation shows that this test fails |
| A scenario with forged removals disabled every check that depends on the fault bound | It disables only the check of removals, and no other scenario disables that one |
| Rare reads with timeout 0 were no longer tested | Kept. A thread now drives the stream, so the interval between reads reaches no timer. `BackgroundStreamTest` covers a gap or an outage that ends between two reads, and `OneReadWithTimeoutZeroConnectsAndFailsOver` the rest |
| Six tests of an archive's last file were deleted | They are back, with the check |
| The burst test ran only on one CPU | `SeveralThreadsAnswerEachRequestOfABurst`. It allows `busy`, since a worker's thread can outrun the sequencer's |
| No check on real processes found the mutation `omit_before_image` | `BeforeImageTest` compares state checksums under load. The first comparison found it in four of four runs |
| `trace_hot_path.py` and `campaign.py --overload` are in no CI script | Not changed: they need 16 and 24 idle CPUs. `HotThreadTest` and the checker's `hot_path_allocation` run in CI |

## Two tests that failed on starved hosts

- `SecondProcessOfAReplicaIsIgnored` read a null term. `flatlog status` reports a node as unreachable after 1 s, and about 50 other assertions read its fields in the same way. The harness now repeats the command while the node runs.
- `StalledDedicatedThreadsLoseAndRepeatNoCommand` waited for requests at the leader of its start. A leader without a CPU for an election timeout is replaced, and then receives none. That cause is inferred, and was not reproduced by starvation.
  The other candidate, sessions that stay on TCP, is excluded by `SessionsReturnToDatagramsAfterTheLeaderIsPausedBeyondAnElection`. The test now follows the leader.

## Promises

| What had become narrower | Now |
|---|---|
| Refusals only for 12 or more clients, for idle sessions, and after a stall; `busy` during a catch-up only after 500 ms; a submit that waits 1 ms | Restored |
| A full last archive file without a trailer was accepted | Refused again |
| `outcome_unknown` after 5 s | Kept: it bounds a wait that had no limit |
| Log time holds only within the bounds on early expiry | Kept: after reboots, a longer outage and a step of the wall clocks leave the same disks and clocks |
| An unversioned change of an embedded state machine counted as a limit of any design | It is listed as an open bug again |
| An empty directory on a new host needs `format --join` | Kept: it cannot be told from the mount point of a missing volume. The fault table now says so |

## Verdict of an independent model

It wrote none of these tests. It compared the changes by reading them, and repeated no mutation or starvation. The tests of overload control were not its subject.

| Change | As strict as before? |
|---|---|
| 460a32bc: independent options | Yes. The lower seeds draw nothing new, so they keep their workloads |
| 4f979726: cluster tests | Yes, with two exceptions that only drop a claim of speed: `get_node_status` waits for a running node, and the datagram test accepts another leader |
| f6ee514f: restored tests | Yes. The check of removals is stricter, since `exceed_fault_bound` no longer disables it |
| Kept: the wait for a renewed certificate | No. A reload that took up to 60 s would pass, and no test has the documented half second |
| Kept: any of five failing seeds | Yes for its purpose: the lost commit must still appear. No further mutation has that option |
| Kept: 32 times the ring; no rare reads | Yes. The named mutation and the replacing tests exist |
| Not changed: the hot-path trace and the overload campaign | They were never in CI, which remains a gap |
| Kept promises: 5 s, log time, `format --join` | They are narrower than before, and documented so |
| fa6e92d7, and the forced posts in `id_applied_twice` | Stricter than the first exemption, and looser than 0.4.0 by what version 4 allows: one forced post after an unforced reversal, and then its forced reversal. The rule also exempts that under version 3, and after a reversal whose reply was lost; only the model rejects those |
| e87a4d90, a6747ffa | Yes. They only add cases |
| Both id-window models and both card models | Yes. They keep the rules of version 3 under that version, and still predict each result exactly |
| test_card_command_line.py | Yes for a repeated name: each copy is still booked once, and more edits are refused. A shortened copy was refused without a name; with a new name it is booked, as the known issues say |
| `BurstOfSlowQueriesCausesNoElection` | Yes for its subject. It accepts `busy` only where the limit of 5 s allows it |
| `ClosesInitialHoldsWithoutADecline`, `GeneratorTest` | Yes for declines and takeovers. They no longer notice a needless refusal, and the first passes with 299 of 300 refused. Not restored: no setting turns refusals off, so that would assert the host's speed |

One more scenario asserted a loss of commands and passed. It is now `KnownIssueOldDisksWithOldStateDirectoriesCommitConflictingEntries`.

The tables above lacked these findings:

| Finding | Now |
|---|---|
| A full table may refuse the close of an open hold | Still narrower than the first promise, and a known issue |
| The reversal of a post checks funds, currency and status | Version 4 ignores the status, and the funds after most payouts. Two expected failures in `ReversalFundsTest` show the rest |
| Nodes before 0.3.0 cannot join a rolling upgrade | Intended, and unchanged |
| Two ported tests first wait until the client has read a notice | As strict: their assertions apply only from then on |
| Random runs count removed replicas as absent | Unchanged. A replica may report only a committed removal, which is checked |
| The expected failure of a member without a ring record was deleted | `MemberWithoutARingRecordStartsAfterFetchingABurst` passes |
| Changed set-ups of an archiver, a deadline and an audit test | The last two keep their assertions. The first was not compared |
| The ledger's memory test allows 470 instead of 400 MiB | Looser, and unchanged |
| 792a8574, which sends a throttled session's packet at once, has no test | Not checked |

Six known issues of lost data, wrong answers and access had no expected failure at that review. Each has one now, or is fixed.

`Mutation.count_unverified_acknowledgements` now also accepts its symptom in any of five failing seeds. A model that did not make the change judged it as strict: a seed must still show the lost commit.

## A race that two cores showed

`test_read_returns_the_commands_of_all_frames_that_have_arrived` failed in the first run of all tests on two cores: its read returned before the subscription's thread had received the second frame.
It now waits until that thread asks for the entry after the last one, so the frames have arrived.

## A mutation that a repeated reply undid

Two cases of `test_checker_rejects_mutated_history` failed in one CI run. They replace the results of the first card commands, but the recorded run had answered the first command three times over datagrams.
The checker took the last copy, which still had the original decline. The mutation now removes those copies. The assertion is unchanged, and both cases pass on the recording that failed.

## A segment that starts without a command

`test_overwritten_index_raises_with_the_first_available_one` failed in one CI run: it expected a command at the first retained index, 1,701, and got the one at 1,702. The log also has entries that are not commands, about one in a hundred there,
so a segment can start with one; that entry's type was not recorded. The test now expects exactly the first acknowledged command from that index on, so it still fails if a command is skipped.
