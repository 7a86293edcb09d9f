# `admin replace` changed an embedded state machine's option

Found by an independent model tester of the fix for [outdated capacities](replace-writes-outdated-capacity.md). A state
machine reported its option `row_timeout_ms = 5000` as a parameter in nanoseconds. From a correct file, `replace` wrote
`row_timeout_ms = 5000000000`, and that value took effect once all three voters had been replaced.

**Cause.** The command took a parameter for its option's value. Only a built-in type lets it derive one from the other.

**Fix.** With an embedded type, it names a difference in a parameter, and keeps the file's value. It still raises
capacities, which `check_state_machine` also takes for their options' values.

**Cost.** An outdated parameter of an embedded type is copied, as in 0.4.0.

**Test.** `ReplacementTest.WritesNoOptionFromAnEmbeddedStateMachinesParameter`.
