# A pending command blocks the rejoin of the only intact voter

Found by an independent model tester of the fixes. It is open.

**Symptom.** With deleted files on two of three voters, the third stayed unverified after a reboot, and the next restart left
no leader. 0.2.0 recovers.

**Cause.** Its rejoin no-op waits behind a command that may not commit on deleted files. `commit_limit.cc` exempts only
damaged voters.

**Fix.** None yet. The limit stays, because acknowledging commands on deleted files is worse.

**Tests.** None yet.
