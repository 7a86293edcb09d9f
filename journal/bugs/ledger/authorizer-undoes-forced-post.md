# An authorizer reversed a forced post, or cancelled it in advance

Two independent model testers found these. A gateway's certificate reversed a chargeback of the role `clearing`. With a predicted id, its early reversal
or a declined message also answered a forced post that arrived later.

**Cause.** Roles are checked by a message's own flags, and an outcome did not record its original's.

**Fix.** In version 4, one bit of the outcome records that it has answered a forced post, also as a repeat. Its reversal then needs `force`. Until then, a forced
post replaces an outcome without an effect. So a forced post is booked exactly once in every order with unforced messages that have its fields, [unless one was approved in part](partial-post-reduces-forced-post.md). Holds need no such rule,
because an authorizer may release any hold with `adjust`.

**Cost.** A program that reverses its forced post without `force` now gets `id_conflict`. Outcomes that version 3 recorded keep their rules until they leave the window.

**Remains.** An applied message with other fields keeps its id, so the forced post gets `id_conflict`, and must go into a batch. Separate ids for forced posts would end
that, but would book an advice twice that repeats an applied post's id with another amount.

**Tests.** `Version4Test.ReversalOfAForcedPostNeedsForce`, `ForcedPostIsBookedOnceInEveryOrderWithUnforcedMessages` and `ForcedPostReplacesOnlyAnOutcomeWithoutEffect`.
