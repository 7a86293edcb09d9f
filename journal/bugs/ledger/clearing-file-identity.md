# An edited clearing file was booked twice

Found by an independent model tester of the known issues. A file that was loaded again with a change in its first 8 rows, or cut to 5 rows, was booked
again with exit status 0, although it had the same `--batch-name`. So was any file after 400 days.

**Cause.** The loader guessed a file's identity from its content. No rule on the content can tell an edited copy from another day's file.

**Fix.** The sender's name is the identity, and the content can only cause a refusal.

| Record | Key | Value | Refuses |
|---|---|---|---|
| The batch | Name and values, as in 0.4.0 | The next row | Nothing; loads of 0.4.0 resume |
| The name's claim | The name | 47 bits of the exact content's digest, and the day of the first load | Other content under this name |
| The rows' claim | The rows in any order, without ignored columns | The batch | A copy under another name, unless `--skip-check earlier-load` is given |

- Both claims are permanent from ledger version 4 on. Only row 1 can create a batch, and its origin time is the claim's day, so it gets `id_too_old` once the batch can have expired.
  The other rows have the present time.
- A batch of 0.4.0 gets day 0 when it is first continued. With that day's date instead, a finished batch would have expired before its row 1 was too old.
- The name is claimed first. In the other order, the loser of two concurrent files with one name would own a rows' claim, and be refused under its right name.
- Ignored columns are not in the rows' claim, because a spreadsheet rewrites dates, and an operator may delete the column instead of ignoring it.
- The similarity ids of 0.4.0 are only read.

Min-hash ids over all rows were not built: they still guess, and refuse two days' files that share standing orders.

**Cost.** A new load needs `--batch-name`. A copy whose non-ASCII text has another encoding is refused instead of continued. Two records per file stay for good.
`--check` of 3 million rows took 0.76 to 0.87 s against 0.77 to 0.81 s, with 25% more CPU time, in three alternating runs.

**Remains.** An edited copy under a second name is a new file. A name that only 0.4.0 has used is protected by its similarity ids alone, until its file is loaded once more.

**Tests.** `test_copies_of_a_file_are_booked_once`, `test_concurrent_loads_…` and `test_file_is_refused_once_its_batch_may_have_expired` in `clients/python/tests/test_card_command_line.py`, and `tests/acceptance/test_clearing_upgrade.py`.
