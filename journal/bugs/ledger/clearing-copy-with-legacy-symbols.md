# A Windows-1252 copy with only symbols was booked again

Found by an independent model tester of [the encoding's fix](clearing-copy-in-other-encoding.md). With the reference `McDonald’s`, `€ 5` or `£5`, a copy in Windows-1252 was booked under a second name.

**Cause.** Only a lead byte without a continuation byte counted as a legacy encoding. These symbols are the bytes 0x80 to 0xBF, which are continuation bytes without a lead byte.

**Fix.** The classification follows each sequence to its end, so a stray or missing continuation byte counts.

**Cost.** The same bytes are classified as before. It was not timed.

**Remains.** A legacy file whose references all have the structure of UTF-8, such as `É’`, counts as UTF-8. Decomposition is recognized only by the marks U+0300 to U+036F.

**Test.** `test_legacy_copy_with_only_symbols_is_refused_under_another_name`.
