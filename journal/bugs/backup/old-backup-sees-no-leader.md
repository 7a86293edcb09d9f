# `backup` of 0.2.0 found no leader in an upgraded cluster

Found by an independent model tester of the backup tools. It failed whenever one replica was down.

**Cause.** Its test for a leader, like that of `archive --allow-gap`, is `staleness_ns` = 0. That field had become a
measured age, which is rarely 0.

**Fix.** A current leader answers their queries with 0. A follower does not, because that `backup` trusts one such node
to have every acknowledged command.

**Cost.** While a replica is down, the tools of 0.2.0 must reach the leader.

**Removed in 0.4.0,** with all support for nodes and backup tools before 0.3.0.
