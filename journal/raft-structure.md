# The structure of Raft, and four outages

## Roles

Problem: one class had 45 fields and 86 methods, and each change of role reset some of them by hand. Mutation switches
stood inside 17 safety conditions, and no test ran the class alone.

`Raft` now holds a `std::variant` of `Follower`, `PreCandidate`, `Candidate` and `Leader`, so a role's state ends with
it. The leader consists of `Replicator`, `RejoinRounds`, `LeadershipTransfer`, `MemberReports` and `ClockSteering`.
`RaftContext` has what outlives a role. A role returns a verdict and never replaces itself, since that would destroy the
object whose method is running. `append_entry` is still inline, and its role check is still one byte comparison.

- Strong types for terms and indexes were not built. `Index` is a public alias that clients, storage and the ledger do
  arithmetic on, and a type that stopped at this directory would add a conversion at every frame and entry.
- One executable per mutation would need 30 links in every build. Each patch instead adds a run-time switch to a copy of
  the source, and two executables link all copies.

## Outages with a healthy majority

Each was first reproduced as a scenario in `availability_test.cc`.

| Symptom | Cause | Change |
|---|---|---|
| No leader after five reboots, while one link takes 150 ms | The slow replica answers, so it is in the recovery set. The candidacy timed out before its vote, or the leader stepped down before its first response. | A candidate with a majority of votes waits for the rest of the set, and refuses pre-votes meanwhile. A leader's first quorum check is later by the duration of its candidacy. |
| The same while one replica lags | It answers heartbeats, but does not store the no-op. | A voter that has not done its part within the recovery timeout is left out, if the others are enough. |
| A follower at a new port receives nothing | The leader dials the old port, and sent requests only on the connection that it dialed. | Either connection carries both directions. A refused dial means an exit only if no connection is left. |
| Commits stop if rings differ 16 times | The leader admitted an eighth of its own ring. After an election, the followers' rings filled before the no-op that would commit those entries. | Every frame has the sender's ring size, and the leader admits at most half of the smallest. |
| `promote` refuses a learner that keeps up | The test was a lag below 1/64 of the ring, which a constant delay under load never meets. | The learner must have stored what was committed at most `disk_stall_timeout_ms` ago. |

Leaving out a slow voter at once would have been simpler than waiting for it. But five reachable replicas tolerate two
old disks and four tolerate one, so the wait buys safety for a few round trips. With a delay of 1.9 s, just below the
recovery timeout, one simulated election took 8 s and three terms.

The ring test passed at first, wrongly: the followers had restarted with the large ring too.

Remaining: a leader does not know the ring of a member that it has not heard since its own start.
