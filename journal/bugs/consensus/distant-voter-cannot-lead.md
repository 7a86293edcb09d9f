# Under load, a distant voter got leadership neither on request nor by priority

Found by an independent model tester of the core. With a round trip of 70 ms, a ring of 16 MiB and 12,000 commands/s, 11 of 11 transfers got `replica_not_caught_up`, and the preferred voter never led again.

**Cause.** A target had to be within 1/64 of the ring of the commit index. The entries in flight exceeded that.

**Fix.** A named or preferred target also qualifies if it keeps up, and its last sample is under three of its lowest round trips old. Accepting every voter that keeps up was rejected:
a preferred voter behind a saturated link would then get leadership. The leader's own choice of a target is unchanged.

**Cost.** Such a transfer waits for the entries in flight, about one round trip.

**Not fixed.** A preferred voter must have applied what was committed 250 ms ago, and that sample is up to two round trips old. So leadership does not return over a round trip of 280 ms, although a requested transfer works.
Subtracting the round trip would also change which voters the handover and the stall rules choose; it was not built.

**Tests.** `SlowMinorityScenario.DistantVoterGetsLeadershipUnderLoad`, and the expected failure `KnownIssueLeadershipDoesNotReturnOverARoundTripOf280Ms`.
