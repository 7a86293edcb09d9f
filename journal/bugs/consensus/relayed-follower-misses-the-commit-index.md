# A relayed follower that restarted in an idle cluster did not learn the last commit

Found by simulator seeds 608974, 610372 and 900448. The follower held the last entry, and did not apply it until the leader appended another.

**Cause.** A heartbeat to a relayed follower followed index 0. A restarted follower commits only what it knows to match the leader's log, and learned nothing from that.

**Fix.** The heartbeat follows the follower's last acknowledged entry.

Seed 7062 showed that this is not enough if the follower restarts between its reports of the receipt and of the write: a leader that needed that acknowledgement
committed nothing more. The detection of a failed relay trusted the highest index ever received. It now uses that of the latest response, and the leader then sends directly.

**Cost.** One lookup in the ring per heartbeat.

**Test.** `RelayScenario.FollowerThatRestartsInAnIdleClusterLearnsTheCommitIndex` and `FollowerThatRestartsBeforeItsAcknowledgementCatchesUpInAnIdleCluster`.
