# Closes of packed holds get `ids_full`: not fixed

A listed limit, which an independent model tester reproduced: of 6,104 packed holds beside 8,192 records, 4,024 could not be closed online until older outcomes had left
the window. A refusal changes nothing, and a batch closes any number. It needs more messages within `id_retention_s` than the table is sized for.

| Attempt | Result |
|---|---|
| Reserve a record for each packed hold | Built. Every accepted hold closes, but `max_card_records` then limits the packed holds: three tests of the capacity failed, since their new holds were refused. A cluster with a billion holds and 322 million records would refuse every authorization after the switch, or need 72 bytes per hold instead of 24. |
| Store the outcome in the row that the close frees | Worked out on paper. The 160 bits do hold a keyed hash of 64, the amount, the index and the time. But the row is in its hold's partition, so only a message that names the hold finds it. `get_outcome` would answer `unknown_message` for an applied message, and the id could be applied again with another hold. |
| Store it in a free packed row of its id's partition | On paper. Id, time, amount and index leave about 13 bits for the fingerprint. Two rows suffice, but a close frees one. |
| Delete the oldest outcome | It fails if the table filled within a second, and makes recorded messages irreversible. |
| Apply the close, and leave a marker in its row that answers repeats with `id_too_old` | On paper. It needs no memory, and books no repeat twice. But a gateway cannot reverse such a capture after a timeout, and the id can be applied again with another hold. |
| Let closes use two free packed rows each | On paper. A billion-hold table that is 80% full could record 290 million closes instead of 80 million, but not all 850 million. |

The second, third and fifth replace a refusal that changes nothing with wrong answers.

## Why no design keeps 24 bytes per hold

All holds can be closed within one window. Each close then needs an outcome that its id alone finds, since `get_outcome` and the check for a reused id name no hold. So a guarantee
needs an outcome's space for every open hold, whether it is reserved at the hold's acceptance or taken from the freed row.

| Space per open hold | Bits of the outcome | Bytes, with the indexes | What is lost |
|---|---|---|---|
| A record, as with `max_packed_holds = 0` | 320: id 88, origin time 32, fingerprint 76, amount 63, index 52, code and flags 9 | 47.7 | Nothing |
| The freed row, 8 more bytes, and a second index by id | 224: id 64, deadline 22, fingerprint 48, amount 46, index 38, flags 6 | 39 | 24 bits of the id, 28 of the fingerprint, large amounts |
| The freed row and a second index | 160 | 31 | The amount and the index, or any useful fingerprint |

So the exact guarantee exists, and it is `max_packed_holds = 0`, the default. Forcing it on clusters that pack their holds would cost more than the bug:

- **Cost.** For `init --peak-rate 300000 --average-rate 9000 --set max_accounts=100000000`, a replica would need 76.2 GiB of memory instead of 56.8, and 440 GiB of disk instead of 326.
  A cluster of 0.4.0 without that memory would refuse authorizations after the switch.
- **The bug.** That cluster refuses its first close after at least 280 million messages within 11 minutes, which is 424,000/s or 1.4 times its peak, and only if the last 80 million were
  closes, reductions or reversals, since it refuses all others by then. The refusal changes nothing, and a batch closes the rest.

`FullTableTest.KnownIssueClosesOfMorePackedHoldsThanRecordsAreRefused` shows the limit.
