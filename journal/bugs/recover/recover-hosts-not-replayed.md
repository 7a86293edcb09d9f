# `recover --hosts` reported a log that it had not replayed

Found by an independent model tester of the backup tools. A restore that cannot succeed failed only on the new hosts,
after the advice to stop the old nodes.

**Cause.** It verified only the checksums.

**Fix.** It replays the log with the new configuration, as `restore` does.

**Cost.** It needs the memory and time of a restore.

**Test.** `IncompleteLogTest.RecoverForOtherHostsFailsIfTheRestoreWould`.
