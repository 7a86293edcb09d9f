# An observer never installed its snapshot while a follower was silent

Found by an independent model tester of the gap reports, with `election_timeout_ms = 1000`. It reached observers when they began to
[wait for a silent source](../streams/observer-skips-entries-of-its-parent.md).

**Cause.** The age of an attempt counted from its timeout (3 s), not from its dial. The handshake's timeout (5 s) or an ARP failure (3.07 s)
then counted as a prompt answer, and restarted the node's silence in every pass.

**Fix.** The failure of an attempt that has already timed out is never prompt.

**Cost.** The node counts as silent until its next attempt fails promptly.

**Test.** `ReconnectedReaderTest.GapIsReportedAlthoughEveryDialFailsSoonAfterItsTimeout`.
