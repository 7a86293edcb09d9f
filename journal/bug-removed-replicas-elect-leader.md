# Removed replicas with old disks elect a second leader

Found in 3 of 20,000 simulator seeds, and shown on real processes, also of 0.2.0, by an independent model tester of recovery.
It is open.

**Symptom.** Voter 3 of {1, 2, 3} was down while the voters became {4, ..., 8}. All hosts rebooted, 1 and 2 with old disks. A
client whose file still listed them got a balance of 6 instead of 106.

**Cause.** A recovery set waits for later logs, but no member sends to a removed replica.

**Fix.** None yet. The three cannot tell this history from an ordinary reboot unless they hear a member, so they could ask
the other replicas in their `cluster.toml`, and clients could prefer the later membership. Neither was tried. The simulator's
fault injector avoids this history, and excludes more than it needs to: it should exclude only old disks on removed replicas.

**Tests.** `RecoveryRuleScenario.KnownIssueRemovedReplicasWithOldDisksElectALeader`, an expected failure.
