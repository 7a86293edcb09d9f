# A rebuild acknowledged commands on a majority's deleted files

**Found by.** The model that added the commit limit for deleted files.

**Symptom.** The commands that were pending at the deletion were acknowledged as soon as one voter restarted. After an
election without a restart, no leader served reads.

**Cause.** A rebuild and a new leader both need a commit, which includes all earlier entries. The limit was lifted for
the first, and nothing else guarded the reply. It was not lifted for the second.

**Fix.** The reply has its own limit: such a command, and each retry, gets `outcome_unknown` until a majority has it in
intact files. A new leader without an intact majority now commits the entries of earlier terms. It cannot tell whether
its predecessor acknowledged them, so it can neither drop them nor answer a read without them.

**Cost.** Reads and subscribers see those commands while they are only in open descriptors, as the earlier ones are.

A [later fix](../consensus/pending-command-blocks-rejoin.md) replaced both rules.

**Tests at the time.** `DeletedFileScenario.PendingCommandIsAcknowledgedOnlyOnceAMajorityIsRebuilt` and
`NewLeaderServesButAcknowledgesNoCommandOnDeletedFiles`.
