# Incomplete Kafka requests exhausted the memory budget

**Found by.** A model's review of [the budget](../security/slow-fetches-exceed-memory.md); reproduced on a real process.

**Symptom.** After 150 connections had announced 2 MiB and sent 1,000 bytes each, a fetch of 4 MiB got 108 KiB. By the code, every other message
above the remaining 1 MiB, also an answer to a peer, then closed its connection, for up to 60 s.

**Cause.** A request reserved its announced size, from the budget of the responses.

**Fix.** It reserves at most twice the bytes that have arrived, from a budget of 64 MiB for requests.

**Cost.** 64 MiB more in the worst case, and one copy of each request. 35 half-complete requests of 2 MiB still refuse other requests above 128 KiB for 60 s.

**Test.** `test_incomplete_requests_take_no_memory_of_responses_and_only_their_own_size`.
