# `set-account --version V` undid a concurrent freeze

Found by an independent model tester of the card ledger: about a tenth of 100 acknowledged freezes were lost beside a change of the credit limit.

**Cause.** The command copies the settings that have no option. Only the next version detects a change after the read, and `--version` can skip it.

**Fix.** In version 4, `set_account` has an optional `expected_next_version`. The command sets it when it copies a setting and skips a version, and reads
again after `stale_version`. Under version 3 it asks for both settings. A mask of the fields to change would need no retry, but the audit and
the events would then show values that the account does not have.

**Cost.** A reader of 0.4.0 takes such a command for a malformed one. The C, Go and Java requests lack the field, and send the next version instead.

**Tests.** `Version4Test.SetAccountChecksTheExpectedVersion`, and `test_set_account_that_skips_a_version_requires_the_version_that_it_read`.
