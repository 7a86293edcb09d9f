# A gateway could not reverse its timed-out post

An independent model tester reproduced this documented exception, with a counterparty that was frozen, was closed, or had paid out. The cardholder stayed debited.

**Cause.** The status check guarded against [collisions of the fingerprint](unkeyed-fingerprint.md), and the funds check against [created credit](../security/reversal-credit.md).

**Fix.** The reversal of an outcome of version 4 ignores the status.

**Test.** `Version4Test.ReversalIgnoresTheStatusOfTheCounterparty`.

## After a payout

**Cause.** As bytes, post, payout and reversal are the same three entries as one round of the exploit, and the first two are the same as funding a prepaid card
and spending from it. So no rule on the commands alone can allow the two uses and stop the exploit. They differ in who sends the second entry, and the log did not record that.

**Fix.** The leader writes the roles that a command's sender lacks into a reserved byte of the entry's header, which 0.4.0 checksums, forwards and ignores. A sender
without the role `clearing` is restricted. Each account stores the index at which such a sender last took its funds. A restricted reversal skips the funds check if its post is later than that.

**Invariant.** Restricted senders create no funds. At an account's last restricted debit, a funds check left it at 0 or above. Since then, each unchecked reversal has
removed only its own post's credit, once. So only the debits of the role `clearing` can make the sum negative. A reversal that did need the check counts as a
debit, since it may take the credit of a later post: without that, post, spend, post and two reversals would create funds.

| Other option | Result |
|---|---|
| Allow it unless the counterparty is already overdrawn | Built. An authorizer turned limits of 2,000 into 41,000 in 20 rounds (`UnforcedReversalsCreateNoFunds`). |
| The credit of an unforced post is not spendable without `force` until its outcome leaves the window | Built. It is safe, but a card that was just funded or refunded gets `insufficient_funds` for 11 minutes while `available` shows the money. |
| Reverse, and hold the uncovered amount on the card until the counterparty has funds | On paper. `posted` is right, but the cardholder still cannot spend, and an authorizer can overdraw any account without limit. |
| Trust only debits with `force` | It needs no header field, but a payout should keep its funds check. |
| One bit per account, for any restricted debit ever | It needs no memory, but one refund would bring the bug back for good. |
| The index in the row's 20 unused bits, in units of 4,096 | It needs no memory, but wrongly declines 0.2% of the reversals after 30 s at the peak, and more in a quiet cluster, where a unit lasts long. |
| Skip the check for senders with the role `clearing` too | Every cluster without TLS would lose the check. Such a sender can repeat with `force`. |

**Cost.** 8 bytes of memory per account (the defaults take 545 MB instead of 537). With restricted senders, 3 to 5 bytes per account in a snapshot, and 2 bytes per packed entry between replicas.
`ledger_benchmark` shows no difference beyond the noise of a shared host, in ns per command:

| Commands and accounts | Before | After | After, `--restricted` |
|---|---|---|---|
| Version 2, 1 million, alternately | 165 183 197 209 | 201 191 172 180 | 186 185 214 203 |
| Version 2, 10 million, alternately | 168 169 130 | 170 202 153 | 193 202 142 |
| The same, 8 rounds side by side: mean and range | 198, 154 to 224 | 185, 142 to 218 | 184, 157 to 225 |
| Card, 1 million, alternately | 308 302 370 | 267 290 272 | 363 292 268 |

**Remains.** If a restricted sender has debited the counterparty since the post, by however little, the reversal needs the funds as before. To tell a small refund from the exploit,
each outcome would need the counterparty's sum of restricted debits, which is 8 bytes more per record (2.6 GB in the sizing example).

**Tests.** `ReversalFundsTest`, whose last test checks the invariant on random histories without a model; `CardPropertyTest`; and `test_restricted_reversals.py`, which
compares a real cluster with the Python model over connections and datagrams.
