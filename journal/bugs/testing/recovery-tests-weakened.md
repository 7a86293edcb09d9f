# Several tests of recovery had become weaker

**Found by.** An independent model review of the tests against 0.2.0. The stricter tests found no further bug.

| Test | Weakness | Now |
|---|---|---|
| Random runs: service without an operator | Any data loss counted as a move for the rest of the run, and excused a wait for the operator. | A replica counts as moved only if a fault has really changed its location id, and only until the record of that move is known to be committed. [That wait is necessary](../../recovery-rules.md#two-limits-of-the-fault-bound). |
| The same | It was skipped if any node listed other voters than the founders, and in 0.2.0 if a spare had started. | It cuts off a minority of the latest voters, and applies the bound to each membership in a log that may have all commits. |
| Frame faults | Process notices were exempt. | They are lost, delayed and repeated like other frames. |
| `VoterTest.PreVoteChangesNoTermOrVote` | Its proposed term went from 5 to 2. The fixture derives the sender's own term from it, and rule 5 makes the recipient adopt that one. | It also proposes term 5 from a sender in the current term, so adopting a proposed term fails it again. |
| `DeletedFileScenario` | Nothing checked that a backup works while a new leader cannot serve. | `PendingCommandTest.BackupNeedsNoServingLeader`. |

**`count_unrecorded_incarnation` loses a commit only together with `skip_wait_for_later_logs`.** That is a property of the
protocol. A new incarnation makes the leader start another round within a quarter of the election timeout, and it counts in a set of
Q + 1 only after `recovery_timeout_ms`, which is at least one election timeout. So the wait alone keeps it out of the earlier
round, unless a full ring postpones the next one. `RoundDoesNotCountALaterIncarnation` detects the mutation by itself.

**Two more faults of the simulator.** A flipped bit in the header of a retained segment can outlast a verification and make a
later start damaged, so that replica now counts toward the minority until the header is overwritten, as with an unreadable block.
And most seeds stalled under `verify_other_incarnation`, so its test depended on their order. A first repair added a second bug to the mutation.
An independent model tester showed that the test then passed without the named bug. That addition is gone.
