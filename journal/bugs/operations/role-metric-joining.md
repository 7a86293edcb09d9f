# `flatlog_role` showed a founding voter as `joining`

Found by a model review of `status`, for a voter with an empty disk.

**Cause.** The role followed the node's own log, which had no membership.

**Fix.** A founding member of cluster.toml is a `follower` then, at no cost. A member that was added later cannot know that
until it has fetched its addition, and still shows `joining`.

**Test.** `FaultToleranceTest.RoleMetricShowsAnEmptyFounderAsAFollower`.
