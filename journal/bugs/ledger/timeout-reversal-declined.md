# A gateway could not reverse its timed-out post

An independent model tester reproduced this documented exception, with a counterparty that was frozen, was closed, or had paid out. The cardholder stayed debited.

**Cause.** The status check guarded against [collisions of the fingerprint](unkeyed-fingerprint.md), and the funds check against [created credit](../security/reversal-credit.md).

**Fix.** The reversal of an outcome of version 4 ignores the status.

**Test.** `Version4Test.ReversalIgnoresTheStatusOfTheCounterparty`.

## After a payout: not fixed

In the log, post, payout and reversal are the same three entries as one round of the exploit. So either the reversal or the payout must be declined. Two prototypes made the reversal succeed:

| Prototype | Result |
|---|---|
| Allow it unless the counterparty is already overdrawn | An authorizer turned limits of 2,000 into 41,000 in 20 rounds (`UnforcedReversalsCreateNoFunds`). |
| The credit of an unforced post is not spendable without `force` until its outcome leaves the window | It is safe, and passes the 40 scenarios. But a card that was just funded or refunded gets `insufficient_funds` for 11 minutes while `available` shows the money. It also needs two more sums in every account. |

The second replaces a rare decline, which the role `clearing` or a `credit_limit` resolves, with one in plain use, so it was not adopted.
`Version4Test.KnownIssueReversalIsDeclinedAfterAPayout` shows the limit.
