# The build id omitted shared libraries

Found by an independent model tester of upgrades.

**Symptom.** A leader with a changed library gave 200 of 200 results that the majority contradicted.

**Cause.** The id covered only the library that an address of `create` lay in. No address identifies it in an executable that
is not position-independent, and a rule may be in any other library.

**Fix.** The id of an embedded state machine covers every library that is loaded at the start. So its replies take one more
round trip while the leader's system libraries differ from the majority's. The built-in state machines use no library for
their results, and keep the id of the executable alone.

That change made the runtime refer to the built-in state machines without linking them, so embedding programs did not link until
scripts/test_packages.sh showed it.

**Tests.** `ExecutableIdTest.CoversEveryLibraryOrNone`.
