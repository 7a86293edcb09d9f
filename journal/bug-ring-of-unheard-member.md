# A leader ignored the ring of a member that it had never heard

Left open when rings of different sizes were first fixed, and reproduced in the simulator. A member with a small ring was
down while the others restarted in turn. The leader then admitted more than that ring holds, and lost its other follower.
The returning member could not store the no-op that would commit those entries, so commits stopped.

**Cause.** A process knew a member's ring size only from that member's own frames.

**Fix.** Append requests have the smallest ring size of all members. A new leader assumes it for those that it has not heard.

That value is lost if all running members restart at once, so a process starts with the smallest possible ring.

**Cost.** After such a restart, at most 512 KiB are uncommitted until the absent member returns or is removed. At 300,000
commands/s that is some 15 ms of entries, after which clients get `busy`. Storing the size in each data directory would avoid that.

**What no leader can know.** An operator shrinks the ring of a stopped member. The leader admits the same entries as if it had
not, so that member may need its previous ring before it can complete a majority.

**Tests.** `RingSizeScenario.LeaderRespectsTheRingOfAMemberThatItNeverHeard` and `SmallRingIsRespectedAfterARestartOfAllOtherMembers`.
