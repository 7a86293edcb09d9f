# The gateways called a charged line not charged

Suspected by an independent model tester of the client libraries, and reproduced by the test below.

**Symptom.** 0.2.0 charged a last line without a newline. With the same journal, the new gateways said that it was not
charged, which invites a second charge.

**Cause.** They skipped the line without reading the journal.

**Fix.** A line whose journal record has an id is treated like any other, including the comparison with the record. It
costs nothing.

**Test.** `test_line_without_a_newline_gets_the_outcome_in_the_journal`.
