# A rollback of the executable replaces the state that the later one computed

**Problem.** An embedded state machine changed without a new version, and saved a snapshot before any result showed the change. After the
return to the previous executable, the node answered a query with 10,000 instead of 10. A snapshot did not name the code that had computed it.
[Comparing the states' bytes by vote](bugs/state-machines/unconfirmed-snapshot.md) had failed, because it stopped programs that answer correctly.

**Decision.** A snapshot's header slot lists code ids in the order of their first use. A node whose id is listed but not last replaces the
snapshot before recovery loads it. This compares no state, needs no vote, and at worst costs a correct program one download and a warning.

| Option | Result |
|---|---|
| List only the code that computed the state | It misses the original report. The first executable had saved no snapshot, so the list had only the changed one, and the return looked like an upgrade. The file `snapshot-executables` therefore records each start, and its ids are inserted before their successors. |
| One checksum of the executable and its libraries | An upgrade of libc between the change and the rollback makes the previous executable unlisted. The id has two checksums. |
| Append the id again after a rollback without a source | The next snapshot would hide the later code from the warning and from other nodes. Ids keep their first position. |
| Put the list in the content | The content must be equal on all replicas, and readable by 0.3.0. |
| Install the replacement while the node runs | An install needs an index above the commit index, and the node would need a new state in which it votes but does not lead. |
| Discard the snapshots and rebuild | The node would count as damaged, so a simultaneous rollback of a majority would stop the cluster. |
| Accept any snapshot without the later code | The executable may have dropped the version of an older one, and would exit at each start. It takes only a state that it has saved or started from. |
| Refuse to serve without a source | A correct program would have an outage after a complete rollback. |

**Why no entry is lost.** A snapshot below the local one is the case "the newest snapshot is corrupt", and one beyond the log is the case "a crash
after an install published". Neither case proves that the log continues the snapshot, so `SlotReplacer` first scans the log as recovery would. The
directory must be intact with the present snapshot, and the scan with the candidate must end with the same batch, which is all that the marker and the directory record
compare. It must also end with the same entry, whose checksum covers the history. A candidate beyond the log has no such proof, so it needs a current
source whose term starts agree, as in a catch-up. A rollback therefore reads the log at least three times.

**Wrong guess.** Two tests expected the snapshot's index to stay at the older snapshot's. The replay passes the entry of `admin snapshot` again, so the node
saves a correct snapshot at once. The first process test rebuilt the node under the changed executable, and found the third limit below.

The first version erased the snapshots before the replay. An independent model tester then stopped a cluster for good: executable B changed results, started from
a snapshot of A, and saved two of its own. After a rollback of all nodes, A diverged at B's results, and B at A's. An obsolete executable likewise erased the snapshot that
a raised `min_version` needs. The replacement is now only selected, and the others are erased after a replay without a divergence. Leaving that to the next
snapshot would let a further upgrade start from the later executable's state.

That change exposed a torn write: zeroing a header slot could erase the list and leave the header, so a later executable's snapshot passed for one of
version 0.3. The header is now invalidated first, and alone. That costs an embedded node one more sync per snapshot.

**Limits.** In each pair, a node has the same files, code and messages, but must act differently.

| Limit | One history | The other |
|---|---|---|
| A change outside the code, such as a file that the state machine reads | The node restarts, and its snapshot is right. | The file was different while the snapshot was computed, and has been restored. |
| A change only to queries | The leader's new executable answers this query as the old one does. | It answers differently. No other node executes the query, and nothing is logged. Executing each query on a majority would tell them apart, at the price of the queries' design. |
| The correct executable is not listed: it is a new build of the old source, or never ran on this node or the snapshot's sources | The node is upgraded from B to A, and B was correct. | A is the correction of B. Replacing the state at each upgrade would instead spread a changed executable's replay. |
| Every retained snapshot has the later code, and the logs have wrapped | The later code was correct, and a refusal is an outage. | It was not. The node serves and warns. |

**Tests.** `RollbackScenario`, `CodeHistoryTest`, and `EmbeddedRollbackTest` with three executables.
