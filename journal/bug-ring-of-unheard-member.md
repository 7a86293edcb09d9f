# A leader ignored the ring of a member that it had never heard

Left open when rings of different sizes were first fixed, and reproduced in the simulator. A member with a small ring was
down while the others restarted in turn. The leader then admitted more than that ring holds, and lost its other follower.
The returning member could not store the no-op that would commit those entries, so commits stopped.

**Cause.** A process knew a member's ring size only from that member's own frames.

**Fix.** Append requests have the smallest ring size of all members. A new leader assumes it for those that it has not heard.

**What remains.** The value is lost if all running members restart at once. Assuming the smallest possible ring then would
limit every cluster with a stopped member to 512 KiB in flight. A larger ring on that member ends the outage.

**Test.** `RingSizeScenario.LeaderRespectsTheRingOfAMemberThatItNeverHeard`.
