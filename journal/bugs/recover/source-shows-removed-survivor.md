# `recover` reported a sealed voter that its own source showed as removed

Found by an independent model tester of the recovery fixes. A voter was replaced while it was down, and later was the only survivor. `recover --from` an archive that had the
replacement reported `voter_sealed`, and the returning voters acknowledged 1,649 posts in 4 s.

**Cause.** `has_current_voter` saw only the memberships in the survivors' statuses.

**Fix.** The pass over the backup that reads the settings also returns the last membership, and a voter must be sealed in that one too. It costs no further read.

**Limit.** Without such a source, and with a `cluster.toml` that lacks the new replica, nothing shows the removal. `status` warns once the old cluster has a leader.
Since `admin replace` appends the new table, the file that it used gives `voter_sealed` false. The expected failure therefore uses another operator's outdated file, with which every input
of `recover` equals that after a plain loss of the majority.

**Tests.** `SealWarningTest.RecoverWarnsIfASourceShowsTheRemovalOfTheSurvivor`. The limit is `tests/open_bugs/recovery/removed_survivor_reported_as_voter.py`.
