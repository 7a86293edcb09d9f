# A changed replica published a snapshot before its divergence was detected

**Found by.** A lead from a review of the result checks, reproduced on real processes and in the simulator.

**Symptom.** A follower's embedded state machine changed its results, and it saved a snapshot 0.4 s before the record that contradicted them. It
diverged again after a restart with the right rule, and needed a rebuild. It could not answer from that state, because the snapshot holds the
chained checksum. But nothing kept a backup or a rebuild from copying it before the record, and during a dispute no record comes.

**Cause.** A snapshot was published unless a divergence was already known.

**Fix.** With an embedded state machine, the snapshotter writes the content, continues to apply entries, and publishes once a record has confirmed
its own instance up to the snapshot. The serving instance's confirmation would not do: a change at run time reaches the two at different indexes.
A leader also no longer replaces a probe that exactly the responding voters have reported, because those records filled the log during a dispute.

**Cost.** A snapshot is published up to about half an election timeout later, and not while no majority runs. With 40,000 commands/s, a log of 24 or
48 MiB and election timeouts from 0.1 to 4 s, no command was refused.

A full or damaged log was an exception at first; [snapshot-confirmation.md](../../snapshot-confirmation.md) removed it.

**What remains.**

- A change of the state that no command's result has shown is saved. Detection needs a checksum of the whole state from a majority at each
  snapshot's index, whereas replicas stagger their snapshots. The attempt below failed; `flatlog admin checksum` does it on request.
- A return to the previous executable now [replaces the snapshot](../../executable-rollbacks.md). If the change is outside the code,
  it does not: `KnownIssueSnapshotKeepsAChangeOutsideTheCode` is the expected failure.

**Failed attempt: confirm the whole state.** In a prototype, a replica whose snapshot was due asked the leader for a checkpoint entry. Every voter
reported its state checksum there, and the leader logged that of a majority. A replica published its snapshot if it had that checksum, and
diverged otherwise. In the simulator, that fixed the second expected failure, but:

| Trigger | Result |
|---|---|
| One voter saves the same state as other bytes, such as padding | It diverged. After one more voter stopped, commands got `busy`. |
| All three save different bytes for the same state | No checksum had a majority, and the requested snapshot was not published. |
| Two voters of three have the change, as late in a rolling restart | The correct voter diverged, and the previous executable still answered wrongly from the changed snapshots. |
| A second checkpoint precedes the first one's record, or a damaged snapshot is saved again | No snapshot was published. More work could fix these two. |

The first two break the rule for snapshot bytes, but such programs answer correctly now, and bytes do not show whether two states are
equivalent. The third remains in any vote: once a majority runs the change, its state is the only one that can be confirmed. Every voter would
also serialize its state for each snapshot of any voter. The prototype was discarded.

**Tests.** `EmbeddedScenario.ChangedReplicaPublishesNoSnapshotBeforeItsDivergenceIsDetected`, `LongDisputeNeitherFillsTheLogNorPublishesASnapshot`,
`SnapshotWithoutNewResultsNeedsNoRecord` and `SnapshotRequestIsKeptWhileAnEarlierSnapshotAwaitsItsRecord`.
