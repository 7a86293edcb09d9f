# A forced post reset the checks for a second application

Found by an independent model tester of [their rewrite](single-application-checks.md), who enumerated the histories of one id with up to five commands.

**Cause.** A forced post after a reversal cleared the id's state, even if it was declined or its reply was lost. Both checks then accepted a second application of the original, or a second
reversal without `force`. They also accepted a forced post after its own `id_conflict`. The models rejected all of these.

**Fix.** The state stays. The only exemptions are the first forced post, and its forced reversal.

**Test.** `test_only_its_reversal_may_follow_the_first_forced_post`.
