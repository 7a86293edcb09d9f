# The example gateways paid the later of two conflicting lines

Found by an independent model tester of the client libraries. Of two lines that differed only in `MERCHANT`, the second was charged, and the first got `conflict`.

**Cause.** A hold has no merchant, so both holds were `ok`, and the posts then changed order.

**Fix.** The hold id covers `KEY`, `TIME` and `MERCHANT`, which also binds a later run. Conflicts within a file are found before sending, since a refusal can reorder two holds.

**Cost.** A gateway of 0.4.0 derives other hold ids. Its payments are not charged again, but get `conflict` from the new one.

**Tests.** `test_earlier_of_two_conflicting_lines_is_charged` and `test_hold_of_a_killed_run_binds_the_merchant_and_is_released_when_too_old`.
