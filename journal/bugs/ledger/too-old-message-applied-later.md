# A message that got `id_too_old` was applied later

Found by an independent model tester of the card ledger. After an outage of 30 minutes, an advice got `id_too_old`, was booked in a batch as the
manual says, and was then applied again when the network repeated it.

**Cause.** The code also stood for the gap between log time's window and that of the wall clocks. Log time moves across that gap.

**Fix.** In version 4 the code has only its permanent conditions. The gap gets `id_too_new`, after the lookup of the outcome, and `get_outcome` answers
`unknown_message` there. Recording the whole gap as forgotten would let clocks that are a year ahead refuse a year of messages.

**Cost.** An advice in the gap waits for log time or `admin adopt-wall-clocks`. Answers that version 3 gave in the gap are not final, so adopt the clocks before the upgrade.

**Test.** `Version4Test.OriginTimeBetweenTheWindowsIsTooNewUntilItIsAccepted`.
