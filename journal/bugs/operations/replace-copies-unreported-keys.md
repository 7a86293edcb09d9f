# `admin replace` copied the outdated keys that the leader did not report

A known issue. An independent model tester then showed that the [correction of the sizes](replace-writes-outdated-sizes.md)
had made it worse: with an outdated `segment_size_mib`, `status` and `replace` named a `segment_count` that no node had.
An outdated `skipped_commands` would have stopped the new replica. Another such tester found that the leader's
`election_timeout_ms` above the file's `recovery_timeout_ms` made the command fail, and blame a file that it had not written.

**Cause.** The status has only a few keys, and the log's total size. It has an embedded state machine's parameters, but
perhaps in other units than their options.

**Fix.** The request `get_shared_keys` returns a node's top-level keys and state machine options as TOML text. The status
details have too little space left. `status` and `replace` compare the operator's file with the leader's answer.

Keys that describe a host are omitted, and so are `insecure`, `fault_injection` and `allow_volatile_storage`, which only
the operator may allow. A file with a log of at least the leader's size keeps its segments, because a replacement is how
their size changes.

**Limit.** A leader of 0.4.0 refuses the request, and a text above one reply, which takes over 100 skipped commands, is not
sent. `replace` then warns, and writes a log of the leader's total size. If the reported keys conflict with the
file's others, it changes nothing, and names the operator's file.

**Cost.** `status` sends one more request.

**Tests.** In `ReplacementTest`: `WritesTheLeadersSharedKeysAndKeepsTheLocalOnes`,
`WritesTheKeysThatAHigherElectionTimeoutRequires` and `WritesTheLeadersOptionsOfAnEmbeddedStateMachine`.
