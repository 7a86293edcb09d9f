# Two stray quotes joined the rows of a clearing file

An independent model tester of the clients reported it as a lead. An export that does not escape quotes had the references `"Bob` and, a row later, `TV 55"`. That is valid CSV of one row, so the loader accepted it, and the second row was never booked.

**Fix.** A cell is refused if it has a line break, a whole row's number of delimiters, and three integers. That is the test for data above the header. An address of several lines still loads.

**Cost.** `--check` of 2 million rows with quoted references took 2.03 to 2.09 s of CPU against 1.92 to 2.02, in three alternating runs on a loaded host. Blocks without a quote are not checked.

**Tests.** `test_invalid_file_is_refused_without_a_cluster` and `test_reference_may_have_line_breaks_or_many_numbers`.
