# The account filter hid the posts that credited the account

**Found by.** An independent model tester of the event server.

**Symptom.** `/messages/77?account=1` was empty and complete for a refund to account 1. `/holds/ID` had the same filter.

**Cause.** Only a post's first event is indexed by id and hold, and the filter compared only its account.

**Fix.** If the filter names the counterparty, the lookup returns the event with the next offset from that account's partition. It
reads one more slice for such a match. Indexing the second event would have needed a rebuild, and two more keys for each post.

**Test.** `test_lookups_equal_the_stream_after_a_kill_and_a_rebuild`, whose expectation for a hold had the same omission.
