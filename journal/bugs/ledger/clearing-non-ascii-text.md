# A file that differed only in non-ASCII text booked nothing

Found by an independent model tester of the card ledger. February's fees with Cyrillic references, under January's name, were reported as applied.

**Cause.** The batch id covers only visible ASCII, so that it is equal in every encoding.

**Fix.** The [name's claim](clearing-file-identity.md) covers the exact text, apart from line endings and outer blanks.

**Test.** `test_copies_of_a_file_are_booked_once` in `clients/python/tests/test_card_command_line.py`.
