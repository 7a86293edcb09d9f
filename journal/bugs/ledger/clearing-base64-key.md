# A key with `e+` was taken for a rounded number

Found by an independent model tester of the card ledger. About one Base64 key in 4,000 made the loader refuse the whole file.

**Cause.** The test for an exponent looked only at the first and last characters.

**Fix.** The whole cell must match.

**Test.** `test_quoted_hold_keys_are_exact` in `clients/python/tests/test_card_command_line.py`.
