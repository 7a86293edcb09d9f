# The default card table was too small

Independent model testers found two triggers. With the capacities of version 2 set to 1, as the manual advises, the first card message got `ids_full`. A default
cluster, or one that 0.3.0 had sized for 10,000 commands/s, refused messages at 4,000/s without a warning.

**Cause.** The default was `max_holds` + `reserved_time_ordered_holds`, with 2,000,000 as its upper limit.

**Fix.** That is now the lower limit. `status` warns above 80%, as the alert already did.

**Cost.** 48 MB more by default, and up to 95 MB with small tables. A file of 0.3.0 with large tables and without the key needs 48 bytes more for each of their holds.

**Tests.** `CardTest.DefaultCardTableFollowsOnlyLargeVersion2Tables` and `StatusHealthTest.CardTableWarnsAbove80Percent`.
