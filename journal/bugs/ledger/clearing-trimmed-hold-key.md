# A padded hold key left its hold open

Found by an independent model tester of the card ledger. A row with a quoted key that ended in spaces debited the account, and did not capture the hold.

**Cause.** The reader trimmed every cell, also inside quotes.

**Fix.** Quoted keys and references are exact. A key without quotes that has outer blanks is ambiguous, and refused. The batch id still uses the trimmed key, so loads of 0.4.0 resume.

**Test.** `test_quoted_hold_keys_are_exact` in `clients/python/tests/test_card_command_line.py`.
