# The peak on separate machines

Problem: five separate 8-core machines with TLS and durable writes committed 140,000 to 175,000 commands/s with 0.3.0. Their
network is tunnelled through their own cores, and one host cannot imitate that cost per packet.

Questions that need separate machines:

1. What do these machines carry without flatlog? `replication_probe` has the same datagrams, fan-out and durable writes.
2. Which thread or link limits flatlog there, and does it hold the peak after the changes to packets and threads?

The smallest cluster that answers them has five voters with 8 cores. Two gateway machines saturated earlier, so it has four.
