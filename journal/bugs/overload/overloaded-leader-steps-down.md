# An overloaded leader stepped down for a successor with the same load

**Found** in runs on separate machines: two of six at twice the sustained rate had an election, because "its entries do not reach a majority in time".

**Cause.** A delivery that was 700 ms late counted as a fault of the leader's links if any follower had a gap of 150 ms. That an overloaded network drops packets, and so causes such gaps, is an inference from the code and the log message.

**Fix.** If clients were refused for overload before the delivery became late, the limit is four times as long. An overload that begins afterwards may be the effect of a faulty link, and changes nothing.
The limit of saturated links, 11.2 s, was rejected: a needless election costs less than that outage.

**Cost.** A leader whose links fail during an overload steps down after 2.8 s instead of 0.7. The runs on separate machines were not repeated for this change.

**Test.** `LeadershipPolicyTest.OnlyAnOverloadThatPrecedesALateDeliveryDelaysTheStepDown`.
