# A client got no reply while results were confirmed over 1 s late

Found by an independent model tester of the core. Followers applied 1.4 s after the leader. Every command of a client with few
requests ended as `outcome_unknown`, while another got 187 replies/s.

**Cause.** The client reconnects after 1 s of silence. The reply to its retry is held behind all other held replies, so it waits 1.4 s again.

**Fix.** A retry is answered at once if the leader has released a reply at or after the command's index in this term. The checksum is chained,
so the majority that confirmed that reply confirmed this result too. A first attempt compared with the agreed index alone, and failed: that
index is computed from the held replies, and decreases once they are released.

**Cost.** None. A retry that arrives before the confirmation still waits, so the reply can take until the client's next retry.

**Test.** `EmbeddedScenario.RetryWaitsOnlyForTheConfirmationOfItsOwnResult`.
