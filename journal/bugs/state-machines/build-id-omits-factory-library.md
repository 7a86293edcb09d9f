# The build id omitted shared libraries

Found by an independent model tester of upgrades.

**Symptom.** A leader with a changed library gave 200 of 200 results that the majority contradicted.

**Cause.** The id covered only the library that an address of `create` lay in. No address identifies it in an executable that
is not position-independent, and a rule may be in any other library.

**Fix.** The id first covered every library that was loaded at the start. An embedded state machine now has a
[random id](diverging-leader-answers.md), which covers every other input too. The built-in state machines use no library for
their results, and keep the id of the executable.

**Tests.** `ExecutableIdTest.RepeatsOnlyForABuiltInStateMachine`.
