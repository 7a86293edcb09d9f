# Numbers that a spreadsheet had cut to 15 digits were booked

Found by an independent model tester of the card ledger. A re-saved file debited other accounts, or left its holds open.

**Cause.** Only a hold id of 30 or more digits was checked.

**Fix.** A column of accounts, hold ids or numeric keys is refused if no value has a digit other than 0 after the 15th, and its distinct values have six such zeros. Random numbers do so in one of a million files; `--skip-check rounding` is for round ones. Five or fewer distinct 16-digit numbers are not enough evidence.

**Test.** `test_invalid_file_is_refused_without_a_cluster`, `test_long_numbers_that_end_in_zeros_…` in `clients/python/tests/test_card_command_line.py`.
