# The target of an abandoned transfer deposed the leader

**Found by.** An independent model tester, by reading the code.

**Symptom.** The target was paused as a transfer began, and the leader gave up and served again. Two seconds later, the target read the TimeoutNow and campaigned with an outdated log. A slow link had the same effect.

**Cause.** That frame was valid for its whole term.

**Options.** A pre-vote that the leader must grant adds a round trip to every transfer, and fails after a step-down. Ignoring the frame after a pause misses the slow link.

**Fix.** The frame carries the transfer's deadline on the target's monotonic clock, whose offset the leader knows from the target's reports. A delayed report makes the deadline too early, so a target that ignores a frame reports again at once.

**Cost.** The frame has 8 more bytes, which 0.4.0 ignores, so both sides need this version. A target that is paused between obeying the frame and sending its requests still deposes the leader, as any candidate does.

**Tests.** `SlowMinorityScenario.TargetIgnoresTheRequestOfAnAbandonedTransfer` and `TransferSucceedsAfterADelayedReport`.
