# An authorizer could create credit

A gateway with only the `authorizer` role posted from A to B, posted back, and reversed the first post. A reversal checked no funds, so B was
overdrawn and A had the amount twice. Each repetition doubled it.

| Option | Why not |
|---|---|
| The reversal of a `post` needs the `clearing` role | Every gateway reverses its own timeouts, so all would need that role. |
| Check funds only on accounts from which an authorizer has ever spent | Built first, because it never declines a reversal against an acquirer that forced refunds have overdrawn. But an outcome has only a 37-bit fingerprint without a key, so a gateway can compute a reversal that names any counterparty. Every unchecked account would be a source of credit. |
| A reversal without `force` needs the counterparty's funds | Chosen. It can then do no more than a `post` in the other direction. |

The decline records nothing, so the reversal can be repeated, or sent with `force`. The cost: an acquirer whose balance can be negative needs a
`credit_limit`, or its gateways' reversals get `insufficient_funds`.

**Currencies.** An independent model reviewer found that the chosen rule still allowed more than a `post`. A gateway picks both messages, so a
fingerprint collision takes about 2^19 tries, and the reversal could then move an amount from an account of one currency to one of another.
Comparing the request's currency is no fix, because the reversal of a post with currency 0 is valid after a party has got one. So a
reversal without `force` is declined if the parties have two different currencies other than 0. A collision can still debit a frozen or closed
account that has the funds, because a true reversal must do so too.
