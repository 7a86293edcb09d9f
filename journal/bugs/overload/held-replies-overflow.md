# A serving leader answered committed commands with `outcome_unknown`

Found by an independent model tester of upgrades: up to a fifth of the replies of an overloaded, dedicated leader whose
build was in the minority.

**Cause.** The queue of held replies had the capacity of one client agent, while each agent admits that many requests.

**Fix.** It has room for all agents and the datagram channels. A query or retry in a datagram cannot take the others' room.
Refusing at admission would not cover retries, since `busy` says that a command was not applied.

**Cost.** With the default queue size, 10 MiB times the number of client agents plus one, rounded up to a power of two:
20 MiB on a compact replica, instead of 10.

**Test.** `MixedBuildScenario.RepliesOfAllClientAgentsAreHeld`.
