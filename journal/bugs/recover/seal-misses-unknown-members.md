# A seal did not reach members that its holder did not know

Found by an independent model tester of the recovery tools. Two voters were replaced while the survivor was down. They returned after `recover`, and committed.

**Cause.** The seal was only pushed, to the addresses in the survivor's file and log.

**Fix.** A voter that leads or has no leader asks each voter from which it gets no peer frame, once per election timeout. Releases from 0.4.0 answer that request.
Asking from the first start on changed the schedule of two simulated scenarios, and is needless, since founders know each other; so it begins with the first commit.

The same request fixes two more faults. Replicas that could not save an adopted seal committed after a restart, because the holder repeated it only every 2 s; an
independent model tester of the operator's tools found that. And the request needs no disk, so the probe counts it as a contact: `backup --lost-replicas` now has evidence of a leader behind a
one-way link although the survivor's term write is stalled.

**Not built.** Observers do not forward a seal: it has no signature, so one observer's key could stop the cluster. A returning replica of 0.3.0 has no code that obeys one.

**Cost.** While a voter is down, the leader's stream thread dials it once per election timeout.

**Tests.** `SealTest.ReplicasLearnTheSealOfAVoterThatLacksTheirAddresses`, `DisasterScenario.BackupFindsALeaderBehindAStalledSurvivor`.
