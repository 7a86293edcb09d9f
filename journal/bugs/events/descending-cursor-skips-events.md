# A descending cursor skipped events on an instance that was behind

**Found by.** An independent model tester of the event server.

**Symptom.** Four pages with status 200 had 60 of 100 posts.

**Cause.** A page's range was cut at the instance's own `complete_index`, also below the cursor. Later pages also claimed newer
events that no page had.

**Fix.** A cursor implies its index as `min_index`, in both orders. A descending page with a cursor claims only `min_index`, and
the command passes the first page's `complete_index` for it. Putting that index into the cursor was rejected: instances and
commands of 0.4.0 parse a cursor as one integer.

**Test.** `test_cursor_fails_on_an_instance_that_is_behind_and_claims_no_newer_events`.
