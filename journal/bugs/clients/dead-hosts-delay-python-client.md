# After a long outage, each dead host delayed a Python client by 10 s

**Found by.** An independent model tester of the clients.

**Symptom.** With two of five hosts dropping all packets and a third replica down for 65 s, Python clients resumed 9.3 s after the leader.

**Cause.** The timeout had doubled to 10 s, and the replicas were dialed one at a time.

**Fix.** The client waits only for the undoubled timeout. The dial then continues in the background until the replica's next turn.
Resetting the timeout whenever any replica answers would not do: a near follower would prevent every handshake with a distant leader.

**Cost.** During an outage, one thread and one socket for each silent replica.

**Test.** `test_silent_replicas_do_not_delay_the_end_of_a_long_outage`.
