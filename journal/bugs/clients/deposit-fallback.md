# A deposit that was retried as advised was applied twice

Found by an independent model tester of durability.

**Symptom.** While a member ran 0.1.2, a deposit of 777 ended as `outcome_unknown`. After the retry with the reported
id, the balance was 1,554.

**Cause.** Ledger version 1 declines a deposit with an id. `flatlog ledger deposit` and Python's `Ledger.deposit` then
sent it again without one, so the reported id protected nothing.

**Fix.** Neither falls back. They return the decline, and the command line names the remedies: finish the upgrade, or
pass id 0. That hint was never printed before, because the flags were set on a copy of the request. C, C++, Java and Go
have no fallback.

**Cost.** Under ledger version 1, a deposit needs an explicit id of 0.

**Test.** `test_declined_deposit_is_not_sent_again_without_its_id` in clients/python/tests/test_ledger.py, and
test_deposit_command.py beside it.
