# Moves between hosts, and the bare majority

## A return to a previous host

Problem: an outside test moved replica 3 of 3 to another host, committed with replicas 1 and 3, and then started
replica 2 with replica 3 on its first host. That host had not rebooted, so its marker matched its old disk. Both were
verified, and a linearizable read returned 10 instead of 100. The marker describes one host, so only the other replicas
can know that an incarnation has been replaced.

| Option | Result |
|---|---|
| A set of superseded ids in the log | Not built. It must be bounded, and a host that reboots often enough then evicts the one id that matters. |
| The current id of each member in the log; every other id is superseded | Chosen. Nine pairs, and nothing is evicted. |
| Append the record with the first rejoin round | Rejected by reasoning, twice. A delayed message, or one brief start on an empty mount point, would supersede a working replica. And an id that is recorded a second time while it is still verified by its first record can vote twice in one term, once from each host. |
| Append it after the incarnation has stored a committed round | Chosen. It costs a second commit per rejoin: 11 ms in the simulator, against 27 ms while the second round obeyed the rate limit. |
| A superseded replica counts as damaged | Not built. It would leave the recovery set, and a candidate with an outdated log takes every newer incarnation for superseded, so it would drop exactly the voters that refuse it. |
| It counts as unverified | Chosen. A return is then one old disk in the fault bound. |
| A new entry type | Not built. The subscribers and archivers of 0.1.2 reject unknown types, but ignore two header fields of a no-op. |

Why it is safe: the record commits before the new incarnation counts, and so on Q replicas other than the one that
moved. A majority that contains the old incarnation contains one of them. That one votes only for a log with the record,
and a candidate with the record does not count the old incarnation.

A wrong guess: only a committed record needs to block `allow-bare-majority`. The scenario failed at once, because a
restarted replica does not know that its last entries are committed. Any record blocks it now.

The random runs have two new faults: a move to a new host or back to any earlier one, and the outside test's schedule.
12,000 seeds passed. The mutation `count_superseded_incarnation` shows that they detect the original fault.

## The bare majority of a cluster that grew

Problem: `init --replicas 1` wrote `allow_bare_majority = true`, which stayed on after the cluster had grown to three
voters. One old disk and one stopped replica then lost commands.

A file cannot tell whether `init` or an operator wrote the value, so the key is ignored. "At most two voters in the
log" is not enough either, because the old disk can be from before the growth:

- With two voters, a promotion can commit on one of them and the learner. Both stored the learner's addition, so the
  presence of a learner turns the rule off.
- One voter's old disk has no trace of the growth. Only `cluster.toml` does, so a replica that it lists and the log has
  never added turns the rule off.

Asking those replicas for their logs would avoid the operator's command during a growth. It was not built: it needs
connections to non-members, for a state that lasts minutes.
