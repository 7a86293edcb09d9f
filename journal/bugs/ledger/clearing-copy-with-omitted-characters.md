# A copy with omitted or decomposed characters was booked again under another name

Found by an independent model tester of [the fix for double-byte encodings](clearing-copy-in-double-byte-encoding.md).

| Copy | Cause | Fix |
|---|---|---|
| `Łask Kraków` became `ask Kraków` in Windows-1252, as with `iconv -c` | That fix left out each word with a non-ASCII character, but `ask` has none. Before it, this copy was refused | The claim covers only the references' digits and the signs below `?` |
| Japanese or Korean text in decomposed UTF-8 | Only U+0300 to U+036F marked a text as decomposed, so both files seemed to have one encoding | The voicing marks of kana and the conjoining jamo count too |

**Cost.** Two files with equal transfers and different encodings, whose references differ only in letters, are refused as copies until `--skip-check earlier-load`. Each ASCII text is hashed once more. `--check` of 2 million ASCII rows took 2.95 to 3.16 s of CPU against 2.86 to 3.01, in three alternating runs on a loaded host.

**Remains.** A copy in plain ASCII is not compared. That would refuse a monthly fee whose reference is `März` and then `April`.

**Test.** `test_copy_with_omitted_or_decomposed_characters_is_refused` in `clients/python/tests/test_card_command_line.py`.
