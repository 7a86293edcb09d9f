# A voter with a stalled disk was left out although it had a later log

**Found by.** An independent model tester, by reading the code.

**Symptom.** In a test of one `Raft`, four voters elected a leader despite its refusals. With two old disks among them,
that loses commands.

**Cause.** A response from a stalled disk did not count as an answer, so the voter became unreachable after
`recovery_timeout_ms`.

**Fix.** A response says whether its sender knows a later log, and then counts as an answer. `status` reports
`later_log`.

**Cost.** Such a voter cannot campaign, so recovery waits until its disk works or it is stopped. A verified majority
does not wait.

**Tests.** `RecoveryQuorumTest.RefusalOfAVoterWithAStalledDiskAndALaterLogPreventsIt`.
