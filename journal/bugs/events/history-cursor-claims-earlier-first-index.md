# Pages from two instances claimed events that they lacked

Found by an independent model tester of the history. Through a proxy, the first page of a statement came from an instance with a later first index, and the last page from an older instance.
`flatlog history` printed 1,500 of 2,000 events, and `first_index` 1.

**Cause.** Every page reported its own instance's first index, and the command printed the last page's.

**Fix.** An ascending page with a cursor claims nothing before the cursor's index, as a descending one claims nothing after it. The command prints the first page's `first_index`.

**Cost.** An HTTP client that reads only the last page's `first_index` gets a narrower claim.

**Test.** `test_ascending_page_claims_no_events_before_its_cursor`.
