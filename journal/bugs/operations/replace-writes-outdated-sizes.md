# `admin replace` wrote outdated log and ring sizes

Found by an independent model tester who ran the runbook's procedures on one cluster. After `segment_count` had been
raised, the new replica got the smaller log, and an existing replica refused to start with the written file.

**Cause.** `list_outdated_settings` compared only the settings that the leader reports by name.

**Fix.** It derives `ring_size_mib` and `segment_count` from the capacities in the leader's status, which 0.4.0 reports
too. Higher values in the file are kept.

**Test.** `ReplacementTest.WritesTheClustersRingAndLogSizes`.
