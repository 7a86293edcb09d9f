# A copy in which `?` replaced a character was booked again

Found by an independent model tester of the operator's tools. One reference of 1,000 was `Żabka Łódź`. Windows-1252 lacks three of its letters, so the copy had `?` for them, and was booked under a second name.

**Cause.** The [claim that is equal in each encoding](clearing-copy-in-other-encoding.md) dropped the non-ASCII characters, and kept their replacements.

**Fix.** It drops `?` too, and a `?` counts as a mark of an encoding, so a copy that has become pure ASCII is compared as well.

**Rejected.** A claim without any text would also catch transliterations and `--ignore-column reference`, but it refuses each month's fees.

**Cost.** A file with a `?` in a reference takes one more permanent record.

**Test.** `test_copy_with_replaced_characters_is_refused_under_another_name`.
