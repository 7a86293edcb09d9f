# A closed standard error ended a load

Found by an independent model tester of the card ledger. The first progress line or notice ended the command.

**Cause.** `fmt::print` throws after a failed write.

**Fix.** The command line's stream for standard error ignores failed writes, for every command.

**Test.** `test_closed_standard_error_does_not_end_a_load` in `clients/python/tests/test_card_command_line.py`.
