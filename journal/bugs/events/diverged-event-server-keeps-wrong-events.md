# A diverged executable's wrong results stayed in the events

**Found by.** An independent model tester of the client libraries.

**Symptom.** An embedded state machine's event server published 10 wrong results before it exited, and the correct executable
continued after them.

**Cause.** An event was published before the result record that refutes it.

**Fix.** For an embedded state machine, blocks wait in memory until a record has confirmed them, which delays events by one or two
record intervals. Above 64 MiB they stop waiting, since a log of 0.1 has no records. The built-in state machines publish at once,
as their replies do with equal builds. Wrong events that 0.4.0 has stored are not detected.

**Test.** `EmbeddedUpgradeTest.EventServerPublishesNoResultThatTheLogContradicts`.
