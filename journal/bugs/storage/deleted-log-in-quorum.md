# A replica with deleted segments still counted toward commits

**Found by.** Two independent model testers, of durability and of the code.

**Symptom.** With one follower's segments deleted and the other follower slow, the last 42 to 53 acknowledged deposits
were on the leader's disk only.

**Cause.** A deleted file only made the log count as full, which affects admission. The commit rule took the fastest
majority of all verified voters.

**Fix.** The value 2 of the peer header's `is_log_full` reports a deleted file; an older leader reads it as a full log.
`limit_commit_index` stops every commit before the first command or membership entry that no majority reported without
that flag. Damaged voters no longer count as having log space, and a leader with a deleted file hands over only to an
intact majority, since a successor could not commit its first entry.

Freezing the follower's acknowledgements would be simpler, but a rebuild begins only after a commit, so a cluster whose
majority has deleted files could never be restarted. For the same reason the limit is lifted while a damaged voter waits
and the intact voters are no majority. The leader admits nothing then, so this commits only the commands that it
admitted before it learned of the deletion. They are then as safe as all earlier ones: in open descriptors, and being
copied to the rebuilt voter.

**Cost.** One more quorum computation per commit. The pending commands get no answer until a majority is intact, and
after an election in that state the cluster serves no reads either.

**Tests.** `DeletedFileScenario`.
