# `admin checksum` timed out if a node restarted during it

**Found by** a model's reading of the code, and reproduced by an independent model tester on real processes, also with 0.4.0.

**Symptom.** While the command waited for a stalled disk, another node restarted. The command then waited for that node until its timeout.

**Cause.** A node computes no checksum for a checkpoint that it replays at its start, or whose view is aborted. It says so in its status details, which the command tested but never fetched.

**Fix.** The command fetches the details of the nodes that lack the checksum, and so appends another checkpoint.

**Cost.** One more request per poll to each such node.

**Test.** `OperatorCommandTest.ChecksumIncludesANodeThatReplayedTheCheckpoint`.
