# The end of a second seal did not spread

Found by an independent model tester of the seal. A replica that had missed the second `admin unseal` returned while the
unsealed ones were down, and sealed the working cluster.

**Cause.** A replica adopted the end of a seal only if it had that seal or no generation. One that remembered an earlier
end ignored the next, because random generations have no order.

**Fix.** A new seal's generation is a random increment above the wall time and above the generations of the answering
replicas, and an unsealed replica adopts a higher end. Only the end that matches a seal still ends it, so a wrong clock
can cost availability, but cannot unseal a replica.

**Cost.** One more request to each replica. Replicas of 0.4.0 keep the earlier rule.

**Test.** `SealTest.ReplicaThatRemembersAnEarlierUnsealLearnsTheNext`.
