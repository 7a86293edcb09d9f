# A varying commit delay slowed the expiry of holds

**Found by** [runs on separate machines](../../overload-on-separate-machines.md). An idle leader expired only 8,000 holds per second.

**Cause.** `TimerPacer` compared each round with the shortest one of the drain, and took the network's jitter for a queue. Its window stayed at 8 entries.

**Fix.** A long round that had at most 32 no-ops in flight cannot be their queue, so it raises the normal delay by one step of a quarter. An overload resets that allowance. This replaces the rule for a disk that has become slower.
In the unit test's model, with 2 to 20 ms of jitter, 2,000,000 entries take under 10 s instead of 440 to 780. Separate machines were not measured again.

**Cost.** No-ops may lengthen a command's wait up to the network's own longer delays.

**Test.** `TimerPacerTest.VaryingDelayOfAnIdleNetworkIsNoQueue`.
