# Removed replicas with old disks elected a second leader

Found in 3 of 20,000 simulator seeds, and shown on real processes, also of 0.2.0, by an independent model tester of recovery.

**Symptom.** Voter 3 of {1, 2, 3} was down while the voters became {4, ..., 8}. All hosts rebooted, 1 and 2 with old disks. A
client whose file still listed them got a balance of 6 instead of 106.

**Cause.** A recovery set waits for later logs, but no member sent to a removed replica, or answered its pre-votes. The fault
injector was at first changed to avoid this history, which is undone.

**Fix.** A committed removal is final, so any replica may report it, and no report is ever outdated.

- Each replica reports it to the removed replicas of its `cluster.toml`, and to the last nine in the log that it has seen
  since its start. That repeats eight times within a recovery set's wait, because the recipient may forget.
- Each replica asks the non-members of its `cluster.toml`, and without a leader the members too.
- A replica that knows of its removal refuses every request with the flag for a later log. Whoever sends it one lacks a
  committed entry, so one informed replica blocks the whole set. It also records the removal outside its volume.

The requests use the stream channel. On the peer channel, a second connection displaces a member's own, and removed replicas
can outnumber the spare slots. Announcing last entries instead of removals was rejected: a removed leader's uncommitted
entries would block the members.

**What no replica can decide.** Voters {1, 2, 3} reboot, and nobody else answers. Or they were removed, two disks are old,
none has a record of its removal, and no member reaches them or is reached: the links are cut, or neither side has the other's
address. Disks and messages are equal. Refusing both would need an operator after every reboot, so such replicas count as
unreachable. A new client that hears only them cannot tell either.

**Cost.** By default, each replica dials each removed or spare replica that it knows four times a second, in the background.
A learner's or spare's key can now stop a replica that hears a leader.

**Tests.** `RemovedReplicaScenario`, `RemovedReplicaTest`.

**Clients.** The C++ client, and those built on it, also ignore a replica whose log lacks the addition of a voter that a serving
leader has listed (`ClientFailoverTest.LeaderThatLacksTheAdditionOfAKnownVoterIsIgnored`). So they must be restarted after a
rollback of all disks to before that addition. The Python client has the same rule
(`test_leader_that_lacks_the_addition_of_a_known_voter_is_ignored`).

**Later.** [Membership records](../../membership-records.md) decide the history above, unless the state directories are old too.
