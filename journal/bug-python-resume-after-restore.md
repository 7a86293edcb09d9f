# Python consumers that read every command cannot resume after a lossless restore

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** Deposit, close the client, read all commands, back up, restore, and resume as docs/python.md and docs/audit.md say.

**Symptom.** Both `Subscription` and `AuditSubscription` raise `NotRetainedError` for index 19; the restored index is 21. 2 of 2 runs. From index 22, both continue.

**Cause.** Python's position is the last event + 1 (clients/python/flatlog/audit.py; `Subscription` has no public next index), so it omits trailing entries without commands. subscription.py and `LogReplay::skip_to_snapshot` accept only the restored index + 1.

**State.** Not reached: no fix was tried.
