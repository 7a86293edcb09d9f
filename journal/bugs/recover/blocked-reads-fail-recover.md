# A disk that blocked reads failed `recover`

Found by an independent model tester of the recovery tools. The archive and the survivor's ring had every entry, and `recover` reported that no node could serve the stream.

**Cause.** The snapshot and all committed entries were demanded from the nodes before `--from` was opened.

**Fix.** If no node sends the next entry, the backup continues from the sources, or from a later snapshot, and asks the nodes again. Starting with the sources always
was rejected: it would copy a whole archive where a node's snapshot suffices.

**Cost.** The fallback follows a timeout of about 14 s. **Limit.** If nothing reaches the start of that ring, `recover` fails, and says to keep the node running.

**Tests.** `DisasterScenario.SourceAndRingReplaceADiskThatBlocksReads`.
