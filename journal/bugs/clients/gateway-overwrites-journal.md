# The C++ gateway printed its outcomes over its journal

Found by an independent model tester of the client libraries.

**Symptom.** With standard output closed, it exited with 0, and the next run refused the journal.

**Cause.** The journal was opened as descriptor 1.

**Fix.** The gateway first fills closed standard descriptors with a read-only `/dev/null`, so that printing fails.

**Cost.** None.

**Test.** `test_closed_standard_output_leaves_the_journal_intact` in tests/clients/test_gateway.py.
