# The amount `1,250` was booked as 1

Found by an independent model tester of the card ledger. The rest of the number became the reference, which had been empty.

**Cause.** Surplus cells were accepted if they were empty.

**Fix.** Every row has exactly the header's cell count. Accepting a surplus that all rows share would accept a file with decimal commas. The cost: a file whose rows omit trailing cells, or end in a delimiter that the header lacks, is refused with the row's number.

**Test.** `test_invalid_file_is_refused_without_a_cluster` in `clients/python/tests/test_card_command_line.py`.
