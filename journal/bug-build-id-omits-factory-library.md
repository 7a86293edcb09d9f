# The build id omitted a shared library whose `create` is a plain function

Found by an independent model tester of upgrades: a leader with a changed library gave 200 of 200 results that the
majority contradicted.

**Cause.** The library was found by the address of the target's `type_info`. That of a function pointer lies with the code
that assigns the pointer.

**Fix.** For a pointer, the function's address is used. It has no cost. An executable that is not position-independent has
its own address for a library's function, so there the library must assign `create` a lambda.

**Test.** `ExecutableIdTest.TargetAddressOfAFunctionPointerIsTheFunction`.
