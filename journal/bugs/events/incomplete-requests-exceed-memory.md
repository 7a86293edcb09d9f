# Incomplete Kafka requests exceeded the memory bound

**Found by.** An independent model tester of [the budget for requests](incomplete-requests-exhaust-budget.md), before a release.

**Symptom.** Each of 1,000 connections completed a request of 2 MiB, and then sent 1,000 bytes of another. The resident memory grew by 2,062 MiB, where the guide states 600.

**Cause.** A request allocated its announced size, but took the budget only for the bytes that had arrived. The allocation reused the resident pages of the previous request.

**Fix.** The buffer starts at 64 KiB and doubles when it is full, and the budget covers all of it. The same requests then added 106 MiB.

**Cost.** A request above 64 KiB is still copied about once. A smaller one is no longer copied.

**Test.** `test_incomplete_requests_do_not_allocate_their_announced_size`.
