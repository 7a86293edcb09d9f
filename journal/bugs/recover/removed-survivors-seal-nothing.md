# `recover` reported a seal that no voter had

Found by an independent model tester of the recovery tools. After a site switch, the new site failed, and `recover` ran on the removed replicas.
It reported the seal, and the returning voters acknowledged every command.

**Cause.** Every role but learner and observer counted as a voter, but a replica adopts only a current voter's seal.

**Fix.** `has_current_voter` counts the answering voters of the latest membership. It subtracts each silent replica of the file that these logs lack, since it may
have replaced one. The first attempt stopped there, and failed in one of five runs, most likely with a replica that had not received its own removal. So an even
number of voters, through which each replacement passes, subtracts one more. If none remains, the result has `voter_sealed` false and a warning. `status` warns of a sealed replica beside a leader.

**Not built.** Adopting a removed replica's seal would stop that cluster too, but would let the key of any removed replica stop a working one. A survivor that was
removed without a replacement while it was down cannot be told from a voter.

**Tests.** `SealWarningTest.OnlyAVoterOfTheLatestMembershipCounts`.
