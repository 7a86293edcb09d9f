# Pending commands committed on deleted files, or blocked a rejoin

**Found by.** The model that added the commit limit, and an independent model tester of the fixes.

**Symptom.** With deleted files on a majority, a rebuild or an election committed the pending commands, and reads saw them.
A reboot of the only intact voter left it unverified, and the next restart left no leader.

**Cause.** A rejoin round was complete only when the commit index passed its no-op, which follows the pending commands. So
the commit limit needed an exemption for each use of a round. It had two, and lacked the third.

**Fix.** The exemptions are gone. A round is complete once a quorum has stored its no-op in the leader's term, which is
Raft's commit condition; the commit index may lag. An incarnation record before that no-op counts likewise.

**Cost.** A leader that is elected with such a command pending serves no reads until a majority is rebuilt. `backup` needs no leader.

**What no leader can decide.** Leader 1 of three is gone. Replica 2 stored a command, and then 2 and 3 lost their files.

1. Replica 1 had stored it too, and acknowledged it. Every read must include it.
2. Replica 1 had a deleted file, or its write never completed. The command was never in the files of a majority, so it must not commit yet.

Replicas 2 and 3 cannot tell these apart, so they can answer a read neither with the command nor without it.

**The tenth record.** At first, the tenth reboot or rebuild during a pending command was not verified, because the log had room for nine
uncommitted records. But a leader appends records only after a round has completed behind all earlier ones, and at most nine at a time. So
when a tenth arrives, the first is before a no-op that no later leader lacks, and every replica counts it as committed. A
follower stops rather than truncate it (`EveryRebootDuringAPendingCommandIsVerified`).

0.2.0 aborts on a tenth record, so a leader of 0.3.0 appended one only while all members ran 0.3, and a stopped member left a limit of
nine. Since 0.4.0 refuses that version, there is no limit (`TenthRebootIsVerifiedWhileAMemberIsStopped`).

**Tests.** `DeletedFileScenario`.
