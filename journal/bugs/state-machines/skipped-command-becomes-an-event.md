# A skipped command became an event

**Found by** an independent model tester of [skipped commands](failed-command-stops-cluster.md), on real processes.

**Symptom.** The event server passed a skipped command to its publisher like an applied one, with an empty result, so consumers got an event for a change that never happened.
A publisher whose `prepare_command` failed on the same bytes as the state machine stopped the event server for good. The audit had the same gap.

**Cause.** Both took every entry of the type `command` as applied.

**Fix.** They treat a skipped command as an entry without a command: its timers still produce events. Subscribers still receive it, because they read the log itself.

**Tests.** `FailedCommandTest.RemedyInTheErrorOfAThrowingCommandRestoresService` and `AuditFaultTest.SkippedCommandHasNoEvent`.
