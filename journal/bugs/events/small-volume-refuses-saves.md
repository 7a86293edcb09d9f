# An event server on a small volume saved no state

**Found by.** A model's review; reproduced on a volume of 64 MiB.

**Symptom.** Each background save ended with "the volume has only free_bytes".

**Cause.** A save left 64 MiB free on a volume of any size, and the default retention leaves only an eighth.

**Fix.** The reserve is at most a sixteenth of the volume, and is checked after each MiB instead of 4.

**Test.** `test_state_is_saved_and_the_entries_before_it_are_deleted`.
