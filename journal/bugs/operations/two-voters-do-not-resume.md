# With two voters, an interrupted exchange refused to resume

Found by an independent model tester of the recovery tools.

**Cause.** Two voters pass through three, and the repeated command took the remaining removal for a loss of fault
tolerance.

**Fix.** A command that starts with two voters leaves an empty file beside `--config` until it has finished. Only the
same arguments find it. A repeat with another directory still refuses, and names the remaining `admin remove`.

**Rejected.** Removing first passes through one voter, which acknowledges commands on one disk. Exempting a replacement
with the highest id would also accept the likeliest mistake, a finished command that is repeated with only `--replica`
changed. The membership cannot tell the two apart, and a record in the log would need a new snapshot format.

**Test.** `ReplacementTest.ResumesWithTwoVotersAfterThePromotion`.
