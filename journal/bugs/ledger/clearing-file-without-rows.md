# A damaged clearing file loaded as one without rows

Found by an independent model tester of the operator's tools. Both forms booked nothing, with exit status 0.

| File | Cause | Fix |
|---|---|---|
| Sorted, so that the header is last, with two columns that a spreadsheet had rounded | `4.11111E+15` did not count as a number, so its rows passed for a title | It counts |
| Cut after its header, under a name that is bound to the whole file | A file without rows never reached the cluster | Its name is checked. It binds none, so that the whole file can follow |

**Cost.** Loading a file without rows needs the cluster.

**Tests.** `test_file_without_rows_binds_no_name`, and the lists of edited and invalid files in `test_card_command_line.py`.
