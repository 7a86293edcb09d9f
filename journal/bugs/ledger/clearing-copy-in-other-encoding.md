# A copy in another encoding was booked again under another name

Found by an independent model tester of [the name's fix](clearing-file-identity.md). A file with the reference `Café` was loaded, saved in Windows-1252 or with decomposed accents, and
booked again under a second name, with exit status 0.

**Cause.** The rows' claim covers the bytes of the references.

**Fix.** A file with a non-ASCII reference also claims its rows with only their ASCII text. The claim's value says whether the text is composed UTF-8, decomposed UTF-8 or neither, and another value
refuses the file. Using the ASCII text alone would refuse each month's fees with Cyrillic references.

The refusal by a similarity id of 0.4.0 has its own message now. It had said that a file's rows were loaded, although only its first 8 matched, so an operator would have dropped the others.

**Cost.** One more permanent record and three more requests for such a file. `--check` of 2 million such rows took 0.67 to 0.89 s against 0.62 to 0.81 s, in three alternating runs on a loaded host.

**Remains.** Two legacy encodings are not told apart.

**Tests.** `test_copy_in_another_encoding_is_refused_under_another_name` in `clients/python/tests/test_card_command_line.py`, and `test_file_that_was_loaded_without_a_name_is_refused_with_one`.
