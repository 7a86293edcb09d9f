# The checks for a second application were too loose, and one had false alarms

Found by an independent model tester, who read the change that lets a forced post follow a reversal.

**Cause.** Both checks without a model accepted a forced post, an unforced reversal and the same forced post again. The simulator's also accepted a reversal with `force`
after one without. The acceptance checker rejected valid histories: a forced post after a reversal whose reply was lost, and the reversal of a declined forced post that had replaced a reversal.

**Fix.** The only exception is the first forced post of an id, after a reversal. The acceptance checker takes commands without a reply from the log. The simulator's check now also rejects an original after its reversal.

**Tests.** `apply_forced_post_twice_around_reversal` and `test_first_forced_post_may_follow_a_reversal` in `tests/acceptance/test_card_checker.py`.
