# A full card table, and reused ids

## Problem

Independent model testers found three wrong answers, and one outage:

- A reused id counted as a repeat if a 37-bit fingerprint collided, or a 15-bit one in a full table. A search of 2^19 messages found a reversal that
  debited another account, even a frozen one.
- In a full table, a partial reversal was applied without an outcome, so its repeat could undo a later increment.
- In a full table, a forced partial capture closed its hold.
- After 65,536 new batches in a full table, the next one got `batches_full`.

All but the first come from one goal of [the rules](card-ledger.md) and of [packed holds](packed-holds.md): to apply a capture or reversal although
nothing can record it. That took three remedies, markers in hash chains, a highest unrecorded time, and two further reserves.

## Capacity

The goal cannot be met. A close frees a row of 160 bits. Its outcome needs about 80 bits to be found without false matches, 60 to tell a repeat from a
conflict, and 32 for a link. A partial capture frees nothing.

| Option | Why not |
|---|---|
| Markers with more bits | They would need to drop their deadline, and still lack the amount and the index. Partial messages stay unsolved. |
| Apply a close without a record, and refuse all new holds until it has left the window | One such close stops authorizations for 10 minutes, and its id could be reused on another hold. |
| Delete the oldest outcome for a close | Other traffic would shorten the window, and stop the reversal of a recorded message. It fails if the table filled within a second. |
| A record reserved for every packed hold | 72 bytes per hold. |
| Outcomes in their own table, with exact 64-byte rows | 71 bytes per outcome, an eighth capacity in the log's settings, and a hold in a record would no longer pay for its own close. It needs the reserves too. |
| **Apply only what is recorded, and refuse by priority** | Chosen. |

One function gives the records that each priority must leave unused. It extends version 2's withheld record to packed holds. The markers, the remedies
and the batch reserve are gone, and no answer but the three refusals depends on how full the table is.

- **A close is guaranteed its record** while the holds without one are at most an eighth of the table, unless over 1/1,024 of it goes to new batches meanwhile.
  With more holds, closes and reductions share a quarter of the table. A steady rate of closes needs none of it, since their own outcomes leave at that rate.
- **A batch is the way out.** It may take the last record, and its rows close holds without any.
- **The cost:** with many packed holds, `init` sizes `max_card_records` a third larger: 322 instead of 241 million for a billion holds at the peak, or 3.9 GB.
  An online close of a packed hold, which a marker always allowed, can now get `ids_full`. A packed row lost the 0.125 bytes of the chains' heads.

## Fingerprint

An exact comparison needs 611 bits, and the row has 320. Exact parties need 62 bits beside a 60-bit hash of the rest, which is 44 too many.

A derived id has only 88 bits, so the row's other 40 now go to the fingerprint, and other ids are folded to 88. That gives 77 bits. XXH3 has cheap
chosen collisions at any width, so the hash is SipHash-1-3, keyed by the original's index.

A sender that chooses both messages, and can predict the index, still finds a pair in about 2^39 evaluations. So an unforced reversal now also checks the
debited account's status, as it already checked its funds. It then debits nothing that the same role could not debit with a `post`.
