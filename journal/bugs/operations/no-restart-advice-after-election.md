# After an election, `status` forbade the restart that ends the outage

**Found by.** An independent model tester of the runbook.

**Symptom.** A majority had deleted files while a command was pending, and an election followed. `status` said to restart no such voter
until there was a leader, but no leader could serve before such a restart.

**Cause.** The advice counted voters only under a serving leader. This one cannot commit its first entry, although it rebuilds a restarted voter.

**Fix.** `status` also counts them under a leader that only deleted files keep from serving. That leader must have the latest term, be
verified and have undisputed results. The condition for the advice is unchanged: a verified, connected majority remains after the restart.

**Cost.** `status --json` has the new key `blocked_leader_id`, and with it `voters` and `working_voters` although `leader_id` is null.

**Test.** `DeletedFileTest.StatusAdvisesARestartAfterAnElectionDuringAPendingCommand`. It expects no such advice while the intact voter
is down, then follows the advice and checks the balance.
