# A client gets no reply while results are confirmed over 1 s late (open)

Found by an independent model tester of the core. Followers applied 1.4 s after the leader. Every command of a client with few
requests ended as `outcome_unknown`, while another got 187 replies/s.

**Cause.** The client reconnects after 1 s of silence. The reply to its retry is held behind all other held replies, so it waits 1.4 s again.

**Why it is open.** The leader would have to release a retry's reply by the index of its original, which changes the rule that keeps
unconfirmed results from clients. That was not tried.

**Test.** `EmbeddedScenario.KnownIssueRetryOfAConfirmedCommandWaitsForLaterResults`.
