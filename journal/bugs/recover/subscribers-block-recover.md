# Subscribers took the slots that `recover` needed

Found by an independent model tester of the recovery tools. After the loss of three of five voters, 24 subscribers filled the survivors.

**Cause.** `backup` and `recover` read as ordinary subscribers.

**Fix.** Their requests carry a flag in the frame's reserved field, for which a node without a leader has 8 further slots. Nodes of 0.4.0 ignore it.

**Tests.** `RecoveryEvidenceTest.SubscribersDoNotBlockRecover`.
