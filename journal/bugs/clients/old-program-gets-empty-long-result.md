# A program of 0.3.0 read a long query result as empty

Found by an independent model tester of the client libraries. With the shared library of 0.4.0, such a C program got `ok` and no bytes.

**Cause.** A long result is in fields that 0.3.0 reserved, and nothing told the library that its caller knows them.

**Fix.** `flatlog_client_poll` has two symbol versions. The first completes such a query as `invalid_request` with `result_too_large`. Binaries of 0.3.0 and 0.4.0 import the same version, so no rule tells them apart.
An option flag would make the users of 0.4.0 change their source, and a new soname would stop every old program.

**Cost.** A C or Go program that was linked against 0.4.0 and reads long results gets that error until it is linked again.

**Test.** `test_program_that_was_linked_before_long_results_gets_a_refusal`.
