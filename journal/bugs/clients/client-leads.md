# Three small faults of the clients

Found by an independent model tester of the client libraries, by reading.

**Symptom.** A forked child that polled an inherited event loop took its parent's replies. A `cluster.toml` that could not be
loaded once, as without a free descriptor, was not read again. A Python connection stayed open after `close` while a forked
child had its descriptor, and kept its subscriber slot.

**Cause.** Only a submit checked for a fork. The reloader recorded the file's time before the load. Python never called
`shutdown`.

**Fix.** Each step of the loop checks for a fork. A failed load is repeated every second while there is no leader. The
process that opened a Python connection shuts it down.

**Tests.** `ForkedChildCannotReadTheRepliesOfItsParent`, `ConfigReloaderTest`,
`test_close_ends_a_connection_that_a_child_has_inherited`.
