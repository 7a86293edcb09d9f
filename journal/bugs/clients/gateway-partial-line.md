# The example gateways charged a half-written line

Found by an independent model tester of the client libraries.

**Symptom.** While a producer had written `2 30` of `2 3000`, both gateways debited 30. Every later run refused the
file, because it differed from the journal.

**Cause.** Both accepted a last line without a newline.

**Fix.** They charge the lines before it, and then exit with status 1 and the cause. Skipping it silently would hide a
payment in a file that an editor saved without the final newline.

**Cost.** Such a file needs its newline.

**Test.** `test_line_without_a_newline_is_not_charged` in tests/clients/test_gateway.py.
