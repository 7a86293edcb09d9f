# A copy in Shift_JIS, GBK or Big5 was booked again under another name

Found by an independent model tester of the clients. A UTF-8 file was loaded, saved as Excel does on Japanese or Chinese Windows, and booked again under a second name, with exit status 0.

**Cause.** The [claim that is equal in each encoding](clearing-copy-in-other-encoding.md) covered every visible ASCII byte of the references. In these encodings, a character's second byte can be any from `@` on.

**Fix.** That claim omits each whole run of such bytes that has a non-ASCII byte or a `?`. Such a run is the same word in every encoding. Digits and the other words still tell two files apart.

**Cost.** `--check` of 2 million accented rows took 2.18 to 2.26 s of CPU against 2.05 to 2.09, in three alternating runs on a loaded host; ASCII rows are no slower.
Two files that differ only inside accented words, and have different encodings, are now refused as copies until `--skip-check earlier-load`.

**Remains.** The four-byte characters of GB18030 contain digits.

**Test.** `test_double_byte_copy_is_refused_under_another_name` in `clients/python/tests/test_card_command_line.py`.
