# A title with quotes hid the header

Found by an independent model tester of the card ledger. The loader reported a valid file as having no header.

**Cause.** The title was parsed as strict CSV, and the search ended at its error.

**Fix.** Each of the first 100 lines is parsed by itself, and strict parsing starts below the header.

**Test.** `test_copies_of_a_file_are_booked_once` in `clients/python/tests/test_card_command_line.py`.
