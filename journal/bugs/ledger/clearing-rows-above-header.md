# Rows above the header were dropped

Found by an independent model tester of the card ledger. A file whose header had been sorted into its rows was booked in part, or a second time, with exit status 0.

**Cause.** Anything in up to 99 rows above the header counted as a title.

**Fix.** A row above the header with three integers, under any delimiter, is refused. A valid row has four, so one invalid value does not hide it.

**Test.** `test_invalid_file_is_refused_without_a_cluster` in `clients/python/tests/test_card_command_line.py`.
