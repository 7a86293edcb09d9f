# `status` did not warn that an observer kept `max_packed_holds` at 0

Found by an independent model tester of a production deployment.

**Cause.** The extra capacity was listed as a parameter, and a value of 0 in force was taken for one that the log does
not have yet.

**Fix.** It is listed as a capacity, and its 0 counts once the log has any settings.

**Test.** `StatusHealthTest.ObserverThatKeepsTheExtraCapacityAtZeroIsNamed`.
