# An election did not wait for the only clock anchor

Found by `LogTimeScenario.OneHostThatDidNotRebootKeepsLogTime`, after a change to the leader shifted its timing. Log time
lost 110 minutes of a 2-hour outage, although one voter had kept it.

**Cause.** The candidate won with four votes, before that of the voter with the anchor. By the code, that voter's own
pre-votes went unanswered, so it called itself isolated, and the recovery set omitted it.

**Fix.** A candidate without log time waits for each verified voter that it has just heard, for up to half an election
timeout from the start of its candidacy.

**Cost.** At most that wait, and only in an election without a verified majority.
