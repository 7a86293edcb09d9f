# Ids, JSON integers and positions that gave wrong answers

Independent model testers found four ways in which a correct-looking client got a wrong answer.

| Problem | Evidence | Decision | Rejected |
|---|---|---|---|
| A hold id left at 0 | Five payments counted as applied, and one was debited. | Every encoder refuses it. C++ checks in `get_bytes` and `encode_request`, because an aggregate bypasses `make_hold`. C and Go's `Append` cannot fail, so they produce operation 0, which the ledger declines. | A check in the session client, which does not know the state machine. |
| JSON numbers above 2^53 | jq 1.6 kept none of 50 ids, and releases of the rounded ids were `ok`. | One rule in `json_integer.h`: ids are strings, and other integers are numbers while a double holds them. | Strings for every 64-bit field, which would break scripts that compare `index` or `available`. An option, which leaves the default wrong. |
| Copies of a process image | With equal clocks, 3,525 of 500,000 ids were equal. | A first attempt has no original, so a repeat's code proves a collision. Python's `deposit` retries with a new source, and `was_applied` takes `is_first_attempt`. | Entropy in each id: the ledger tracks a limited number of sources, and the time has no spare bits. |
| A position that is only an index | After a rollback of all disks, a consumer skipped 100 commands silently. | The position includes the chained checksum in every language and in `tail`. The stream verifies it against the next entry, or against a heartbeat at the end of the log. | Adding the term, which the checksum already covers. |

One collision remains undetectable. A copy whose first attempt ends in `outcome_unknown` and whose retry gets a repeat's
code sees the same replies whether its own attempt or the other copy's equal command was applied.

A related fault was `tail` exiting on a full non-blocking pipe. Every command printed through the same `FILE`, so the
executable now replaces `stdout` and `stderr` by streams that wait for `POLLOUT`. Clearing `O_NONBLOCK` was rejected,
because the flag is shared with the parent process.

## Random bits in every id

Reconsidered on paper for copied process images, and not built. A time-ordered id has no spare bits: a new source per id would exceed the 65,536 watermarks, and
10 random bits in the time would only divide the risk by 1,000. Card messages with derived ids do not depend on the process.
