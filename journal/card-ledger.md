# The rules of ledger version 3

## Problem

A model tester used version 2 as a card network would. Two captures of 300 on a hold of 600 debited 300, and `was_applied`
was true for both. When ids were assigned before loading, 45% of 5 million rows got `id_too_old` on their first submission.
Both have one cause: a hold's id was also the id of every message about it, and the window of ids was a count.

The four commands and the two kinds of id came from a reference model with 40 scenarios, which are now
`tests/vectors/card_scenarios.json`. That model had no capacities, overflow or migration. These are the decisions on them,
by reasoning only. [The tables](card-tables.md) have their own entry.

## A full table must not stop a reversal or a capture

These remedies gave wrong answers, and [reserves](card-capacity.md) replaced them.

Every new message needs an outcome record, or its repeat would apply again.

- A reserve alone only delays the problem: one hold can have any number of partial captures.
- Evicting the oldest outcome and moving the window up to it: other traffic would shorten the window again, and one message
  from a clock that is 60 s ahead would move it into the future and decline everything.
- One prepaid outcome per hold doubles the memory of a hold.
- Chosen: holds and outcomes share one capacity, so a message that closes a hold takes its record. With no record free, a
  forced partial capture closes the hold too. That frees the rest early, but the money that moves is exact, while a declined
  advice can become `id_too_old` before there is space. A lowering `adjust` is applied without a record, because applying it
  twice leaves the state that one late delivery would leave. A reserve of 1/256 makes both rare, since requests are declined
  while it is in use and every freed record then goes to advices.

An independent model tester then filled the table and found three gaps.

| Gap | Rejected | Chosen |
|---|---|---|
| A capture or partial reversal of a version 2 hold got `ids_full`, because closing that hold frees no card record. | Memory for one record per possible version 2 hold adds 143 MB per instance to the defaults, and 12 GB at 250 million. An outcome in the old table of ids is forgotten by count. Declining version 2 holds while the card table is full would let a trial of card commands stop the old authorizations. | Each open version 2 hold withholds an unused record, up to half the table. Holds that are opened after the table filled stay uncovered. |
| Forced posts without a hold used the whole reserve. The first of two captures then closed its hold, so the second got `ids_full`, and no clearing file could start. | A larger reserve is used up the same way. | Half the reserve is only for messages on open holds, reversals and batches. |
| A lowering `adjust` with `force`, such as a reversal advice or a fuel completion, got `ids_full`. | Applying it without a record, like one without `force`. That landed first, and a second tester's repeat then reopened a released hold. | It still gets `ids_full` unless it closes the hold. A reversal needs no `force`. |

Two limits remain once that half is used too, and no design with bounded memory removes them. After n reversals of unknown
messages, or n partial captures of one hold, the ledger must tell any of those n ids from a new one. For n above the capacity,
two sets of ids leave the same state, and some message is in only one of them. Declining every unknown message up to the highest
such origin time would stop forced captures. So the reversal gets `ids_full`, and has nothing to undo yet, and the capture
closes its hold.

## Overflow

Bounding `posted` alone lets `available` overflow when a hold is added or a limit changes. The invariants are
`held <= M`, `posted + credit_limit <= M` and `posted - held >= -M`. Freeing a hold and lowering a limit then cannot fail, which
expiry needs, and with no limit they reduce to version 2's rule.

## The counterparty of version 2 commands

The first idea was one configured account that takes the opposite of every deposit. Two full accounts already overflow it, and
declining such a deposit would change version 2's results. Summing the accounts at the switch would also stop the hot path for
seconds. So each currency has a 128-bit external balance, kept up to date in every version and computed when an old snapshot
loads. The switch sets one integer. An old account has no currency until `set_account` gives it one, so nothing is guessed
and a cluster with accounts in several currencies can migrate.

## Old open holds

Ignoring them would count a payment twice, as held and as posted, for the days until its hold expires. Changing them in place
has no room for `captured`, and would let a later `settle` of the same amount count as a repeat. So the first applied message
converts the hold. Its id stays in the old table with a new state, for which `release` and `settle` get `hold_mismatch`:
`hold_released` and `hold_settled` would pass `was_applied`, and an old client cannot decode a new code.

For the same reason every malformed command keeps the 17-byte result, and a version 2 hold on a frozen account gets
`insufficient_funds`.

## Checks

A model on maps and 128-bit integers agrees with the ledger on 96,000 random steps with small capacities and amounts near the
limits. It has the same author as the ledger. It found one gap in the rules: when a card hold and a version 2 hold have the same
key, `hold_remaining` had two readings. Of six faults put into the ledger, the tests missed one, a batch that moves while its
row closes a hold. Batches live so long that they are rarely last in the list, so that case now has its own test.

An independent model tester wrote `tests/acceptance/card_model.py` from the specification alone. Its first campaign stopped a node
whose snapshot did not sum to 0. A version 2 `deposit` of 2^63 had passed the overflow check, because an overdrawn account may be
credited by more than *M*, and had wrapped in the conversion to a signed amount. The first model drew no amount above *M*,
since card commands refuse those as malformed. The results otherwise differed only where the specification was silent.
