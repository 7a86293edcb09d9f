# An interrupted switch to four voters refused to resume

Found by simulator seed 20004528. The switch was killed while it had five voters, and each repetition said that it "would leave 4 of now 5 voters".

**Cause.** Each exchange promoted first. Above an even count that raises the fault tolerance for a moment, and the guard could not tell this state from a cluster of five.

**Fix.** At an even count above two, the exchange removes first. That tolerates as many failures. Two voters still promote first, so that no entry has only one copy; if they are
interrupted at three, the message names the option or command that finishes.

**Cost.** None.

**Test.** `OperationsScenario.SwitchToAnEvenCountResumesAfterEachStep`.
