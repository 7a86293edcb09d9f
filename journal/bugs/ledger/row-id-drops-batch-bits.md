# `make_row_id` discarded the low 32 bits of the batch id

Found by an independent model tester of the card ledger. Four batches with the ids `derive_id(file)` + 0 to 3 were one, and 30 of 40 rows got `row_processed`.

**Cause.** Every client masked those bits, which the row number takes.

**Fix.** Python and Java throw. C, C++ and Go return the id 0, which no request accepts. Folding the bits would change the ids of batches that have begun, and book them again.

**Cost.** A program with random batch ids must clear those bits, which keeps its row ids.

**Tests.** `CardTest.BatchIdWithLowBitsGivesNoValidRow`, `test_batch_id_with_low_bits_is_refused`, and Java's `ClientTest`.
