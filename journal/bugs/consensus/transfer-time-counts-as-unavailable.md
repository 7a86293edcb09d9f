# A snapshot's transfer time counted as an outage

Found by a model that checked whether an audit's `ClusterUnavailable` during pauses is correct, and reproduced in simulated time.

**Symptom.** The only source went silent for about a second in each of two downloads. The reader threw `ClusterUnavailable`, although
that node had just served it for 12 s.

**Cause.** The timeout ran from the first failed pass, through all later transfers.

**Fix.** A transfer that ends in silence or a closed connection restarts the timeout, at most 8 times. A corrupt one does not.

**Cost.** A download that can never finish fails up to 8 transfers and timeouts later.

An independent model tester of this fix found that it stopped an archiver's appends for 37 s instead of 8 s, so that the log wrapped.
The archiver's timeout therefore does not restart. It retries after it has appended the new entries.

**Tests.** `DownloadRetryTest.TransferTimeDoesNotCountAsUnavailable`, `InterruptionLimitOfZeroKeepsTheTimeout` and `DownloadThatIsAlwaysInterruptedFails`.
`test_interrupted_downloads_do_not_restart_the_timeout` runs the archiver itself, and fails if its limit is 8.

## The other failures during pauses are correct

Before the fix, `tail --results` and `ledger list` ran in loops against three replicas with small snapshots, for 3 minutes per row.
No balance contradicted a deposit's reply.

| Paused with SIGSTOP | Runs | Failures |
|---|---|---|
| One replica, for 0.5 to 14 s | 880 | 0 |
| Two or three, for 1 to 8 s | 1,571 | 0 |
| Two or three, for 25 s | 515 | 33, each after the timeout of 10 s, and within 12.3 s |
