# A failed load with `--json` named no declined row

Found by an independent model tester of the card ledger. The resumed load knew only their count.

**Cause.** Declines were printed only in the final report.

**Fix.** Each is also printed at once on standard error.

**Test.** `test_declines_are_reported_although_the_load_fails` in `clients/python/tests/test_card_command_line.py`.
