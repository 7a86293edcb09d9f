# Transfers failed with writes of 40 ms

Found by an independent model tester of request histories. Under load, 9 of 11 runs of `transfer-leadership` timed out, and
a third replica led.

**Cause.** The last entries and the target's vote take up to three writes. The leader gave up after 100 ms and appended
again, so the target deposed it but could not win. The command retried only while the first leader served.

**Fix.** The timeout does not run while a responding target waits for writes, and its vote gets twice the time of that wait.
The command retries with whichever replica serves, and fails after its last attempt instead of waiting.

**Cost.** A transfer to a slow target refuses commands for longer: up to 0.6 s by default, or 1.8 s if the target fails after
storing the log.

**Test.** `ProgressScenario.TransferUnderLoadWaitsForSlowWrites`.
