# Repeated checkpoints kept a snapshot download from ending

Found by an independent model tester of the state checks, before their release. Two of five voters were upgraded from 0.4.0, and one of them led. With `admin checksum`
every 3 s and 400,000 accounts, `ledger list` from the other had not ended after 43 s. Without those checkpoints it took about 10 s.

**Cause.** Two equal checksums of five are neither a majority nor a dispute, so no state record is logged, and only the timeout releases the last frame. The timeout
includes twice the duration of the node's own checksum, which was measured from the start of the wait to the end of any checksum. Each checkpoint, also a periodic one,
therefore moved the deadline to three times the elapsed time, even after it had passed.

**Fix.** Only the first checksum after the start of the wait extends it, and none does after the timeout. It costs nothing.

**Test.** `StateCheckScenario.FurtherCheckpointsDoNotDelayADownload`.
