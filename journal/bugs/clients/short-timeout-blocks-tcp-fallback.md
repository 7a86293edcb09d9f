# Short request timeouts prevented the fallback from UDP to TCP

Found by an independent model tester of the request path.

**Symptom.** With UDP blocked and a timeout of 150 ms or less, every command ended as `outcome_unknown` for as long as
the block lasted.

**Cause.** Giving up the attempt of a request that had timed out counted as progress, and reset the count of timeouts.

**Fix.** A second count is reset only by a reply.

**Cost.** None.

**Test.** `DatagramClientScenario.BlockedDatagramsFallBackAlthoughEachRequestTimesOutFirst`.
