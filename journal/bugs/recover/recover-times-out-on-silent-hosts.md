# `recover` and `backup` timed out before they had tried every node

Found by an independent model tester of the operator's tools. With `election_timeout_ms=2000`, five silent nodes and a lagging survivor, 17 of 36 commands failed with "no node sends entry".

**Cause.** The timeout for the next entry was a fixed 20 s, but the stream spends up to 6 election timeouts on each silent or lagging source. The membership scan for nodes before 0.3 had the same mistake.

**Fix.** Both add 6 election timeouts for each node. Sorting the sources by commit index would not suffice: without a snapshot, the stream defers every node that is not current, and so every survivor.

**Cost.** The command still waits for the silent nodes, and can take longer to report an entry that no node sends.

**Test.** `OperatorCommandTest.BackupOutlastsTheTimeoutOfALaggingSource`.
