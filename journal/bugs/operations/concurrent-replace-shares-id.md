# Two concurrent `admin replace` commands gave two hosts one id

Found by an independent model tester of the recovery tools. Both reported success, and two voters were removed for one.

**Cause.** Selecting an id reserved nothing, and the later steps took any member with that id for their own.

**Fix.** The command commits the learner before it writes a file or a certificate, and selects again on
`replica_id_used`. It checks all that can fail first, so that a refusal leaves no learner. Each step of an exchange
fails if a new member's logged address differs.

**Test.** `ReplacementTest.WritesNoFileForAnIdBeforeTheClusterHasAssignedIt` and
`OperationsScenario.ReplacementRefusesAnIdThatAnotherHostHas`.
