# Tests that an earlier refusal could fail on a loaded host

**Found by** an independent model tester of the refusals by time, who added delays to tests that passed without them.

**Cause.** A leader now refuses commands after 200 ms without a commit, and queries after a wait of 5 s. A session refuses commands soon after its disks have become slower.
These tests expected `ok` for every request, and so asserted the speed of their host.

| Test | How it showed | Fix |
|---|---|---|
| `SlowStateMachineTest.BurstOfSlowQueriesCausesNoElection` | Its queries take 4.8 s. With one pause of the servers of 0.5 s, 4 of 60 got `busy`. | `busy` is valid only from 5 s after the submit. The test passes with that pause. |
| `BenchTest.ClosesInitialHoldsWithoutADecline` | Its workload on one replica got 14 `queue_full` with writes of 100 ms, and 71 `log_full` with 280 ms. 0.4.0 refused none. | A long `disk_stall_timeout_ms`. Each command is still either verified or counted as `busy`, and not all are refused. |
| `GeneratorTest.OtherThreadsSendTheRequestsOfAStalledThread` | Its rate got 24 `queue_full` with writes of 60 ms. | Only that refusal is valid, and a takeover counts only with an `ok`. |
| `test_operations.py`, `scripts/test_packages.sh` | By reading: single commands on a real disk with the default `disk_stall_timeout_ms`. | A long timeout, as in the other clusters of the tests. |
| `PendingCommandTest.BackupNeedsNoServingLeader` | By reading: a registration that is repeated after 5 s makes a second session. | It waits for at least one. |
| `AvailabilityScenario.SmallRingsCommitWhatALeaderWithALargeRingAdmitted` | A single command after the election got `busy` with 24 of 150 seeds. | It first waits for the outcomes of the 60 earlier commands. All 150 seeds pass. |

The scenario's refusal was true, and is independent of the limits on time. Its reason was always `ring_full`: eight clients were repeating commands of 4 KiB, and a leader's uncommitted entries may fill only half of the smallest ring.
