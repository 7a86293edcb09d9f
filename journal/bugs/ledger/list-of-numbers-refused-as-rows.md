# A reference that listed numbers was refused as joined rows

Found by an independent model tester of [the check for stray quotes](stray-quotes-join-rows.md). A correctly quoted cell with invoice numbers on two lines refused the whole file, even in an ignored column.
Version 0.4.0 had loaded it, and the error asked for the quotes that it already had.

**Cause.** The check counted delimiters and integers anywhere in the cell, and could not be skipped.

**Fix.** The cell's last line must also have the cells that precede it in a row. A list with that shape cannot be told from joined rows, so `--skip-check joined-rows` accepts it, and the error says so.

**Test.** `test_reference_may_list_numbers_on_several_lines` in `clients/python/tests/test_card_command_line.py`.
