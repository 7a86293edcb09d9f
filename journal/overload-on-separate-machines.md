# Overload on separate machines

Problem: at twice their sustained rate, five voters on [separate machines](separate-machines.md) answered `ok` after 2 to 12 s at p99, single seconds committed 38% of
that rate, and two of six runs had an election. The queue stood in the network in front of the leader, whose cost per packet one host cannot imitate.

The question: with separate gateways (2,000 sessions, the peak's mix, TLS and durable writes) at twice their highest sustained rate for 60 s,

1. is the p99 of `ok` at most 3 times that at the sustained rate,
2. does each second commit at least 80% of that rate, and
3. is there no election?

The smallest cluster that answers it is that of the earlier runs: five voters with 8 cores, and four gateway machines with 4, since two saturated.
