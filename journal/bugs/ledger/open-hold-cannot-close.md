# Closes of packed holds get `ids_full`: not fixed

A listed limit, which an independent model tester reproduced: of 6,104 packed holds beside 8,192 records, 4,024 could not be closed online until older outcomes had left
the window. A refusal changes nothing, and a batch closes any number. It needs more messages within `id_retention_s` than the table is sized for.

| Attempt | Result |
|---|---|
| Reserve a record for each packed hold | Built. Every accepted hold closes, but `max_card_records` then limits the packed holds: three tests of the capacity failed, since their new holds were refused. A cluster with a billion holds and 322 million records would refuse every authorization after the switch, or need 72 bytes per hold instead of 24. |
| Store the outcome in the row that the close frees | Worked out on paper. The 160 bits do hold a keyed hash of 64, the amount, the index and the time. But the row is in its hold's partition, so only a message that names the hold finds it. `get_outcome` would answer `unknown_message` for an applied message, and the id could be applied again with another hold. |
| Store it in a free packed row of its id's partition | On paper. Id, time, amount and index leave about 13 bits for the fingerprint. Two rows suffice, but a close frees one. |
| Delete the oldest outcome | It fails if the table filled within a second, and makes recorded messages irreversible. |

The second and third replace a refusal with wrong answers. `max_packed_holds = 0` guarantees every close, at 48 bytes per hold.
`FullTableTest.KnownIssueClosesOfMorePackedHoldsThanRecordsAreRefused` shows the limit.
