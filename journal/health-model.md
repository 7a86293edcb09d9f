# One health model and one leadership policy

**Problem.** Consensus had 14 predicates for a usable peer in five classes, with four thresholds for "recent". Two functions chose a
successor, and they disagreed: only one excluded a diverged voter, which ignores the request to campaign. Neither knew that a follower
had just exited, so for 50 ms a stopping leader could choose it, and then waited for an election timeout. Sites would have added a third search.

**Design.** `PeerHealth` holds the facts, and its few predicates name what a member can do. `LeadershipPolicy::select_action` is the
only place that gives up leadership, and every choice of a successor passes `can_lead`. `Timing` derives the durations.

| Option | Outcome |
|---|---|
| Store each member's health at timers and events | Not built. A transfer reads it between timers, so every response would have to refresh it on the hot path. Deriving it per call cannot be outdated, and no call is on the path of a command. |
| An exit as the worst state of the link | Rejected while writing the quorum check: the restart of a follower in a bare majority would then depose the leader at once. `has_exited` is a separate field, and `RestartOfANeededVoterCausesNoElection` guards that. |
| One threshold for the link | Rejected. Half an election timeout and the shortest idle timeout are 50 and 55 ms by default, but 500 and 955 ms with a timeout of 1 s. A transfer needs the first, and refusals the second. |
| `is_answering` in the model | Rejected. It defines recovery sets, and no safety rule may read the model. |

**Tests.** `LeadershipPolicyTest`. Its first two tests fail without the conditions on divergence and on an exit.
