# Sealing the survivors of a lost majority

**Problem.** `recover` inferred that the old cluster had stopped, and then did nothing to keep it so.

- It took "no survivor follows a leader" as proof. That state depends on disks: a replica handles no message while it saves a term, and an observer
  with a full ring fetches nothing. Three fixes ([1](bugs/recover/recover-forks-serving-cluster.md), [2](bugs/recover/recover-forks-behind-lagging-observer.md),
  [3](bugs/recover/recover-forks-behind-stalled-survivor.md)) each added an inference. Two forks remained, and the third fix refused real losses.
- After a correct `recover` from one of three replicas, one lost replica returned before the survivor was stopped. The two acknowledged a deposit that the new cluster lacked.

**Design.**

1. Each answering node dials every node that it knows, on the stream server's live task. A handshake touches no disk on either side.
   `recover` refuses if one completes with a node that does not answer `recover`.
2. It seals each answering replica, waits until consensus obeys the seal and the state directory has it, and only then copies.
   So every entry that a survivor ever acknowledges is in the copy.
3. A sealed voter sends its seal to each other replica four times per election timeout, until that one answers.

**Questions that the first sketch left open.**

| Question | Answer |
|---|---|
| Only the hidden majority can dial | The probe also lists who has sent a peer frame within two election timeouts. A stalled write blocks that input, so a sealed replica discards frames without waiting for its disk, and the check is repeated after the seal. |
| An observer knows its source only from a reloaded file or a notice | The fetcher publishes its last source, which is dialed too. |
| The state directory is stalled or read-only | `recover` fails after 10 s and cancels the seal. A seal in memory alone would end with a restart. The log's disk is not involved. |
| The lost replicas are a majority by themselves | Sealing only the survivors does not stop them, hence rule 3. A restarted replica waits an election timeout before it campaigns, and a rebooted one the recovery timeout. |
| A survivor runs 0.3.0 | It can do neither step, so `recover` refuses and asks for a restart with this version. `backup` only warns, because it is the way to save the unwritten entries of such a node. |
| `backup --lost-replicas` | It had the first fault with no check at all, and now runs the probe. It does not seal: a backup during an outage must not prolong the outage. `admin seal` does that for embedded state machines. |

**Why a generation, and not a file like `.removed`.** With a Boolean that spreads, a replica that missed the unseal would seal the cluster again on its return.
So the state is a number: odd seals, even unseals, and the higher one wins. An unseal takes it from the wall clock, or above every value that it sees,
and therefore also outranks a seal that only an absent replica knows. A request names the highest value that it may replace.

At first a seal did the same, and a failed `recover` cancelled it with the next number. An independent model tester recovered from replica 3, stopped it,
and ran a `recover` on replica 1 that failed and advised starting replica 3. That one adopted the cancellation, and the old cluster acknowledged a deposit.
So a seal now starts at the lowest possible number, which is all that a cancellation outranks, and only a success raises it to the wall clock.
That last request also proves that no other command changed the seal in between. An unseal from a host whose clock is ahead can still outrank a later
seal, if every survivor missed that unseal and the seal is given before that clock's time.

Only a voter's seal is adopted. It stops even a cluster that has a leader: that cluster and the recovered one would both acknowledge commands, and
`admin unseal` costs only time. The alternative, to spare a working leader, was rejected for that reason.

**What no design can tell apart.** In one history the other replicas are destroyed. In another they run behind a partition that separates them from
`recover` and from every survivor. Both sides observe the same in each, so that majority commits until a sealed voter reaches it.

**Not covered.** The seal travels only where the sealed voter can dial, observers cannot pass it on, and a returning replica of 0.3.0 ignores it.
Plain `backup` misses a majority behind a one-way link if the survivor's term write is stalled too.

**Cost.** A silent host delays each of the three probes by the handshake timeout, 5 s. `recover` needs the `admin` certificate instead of `client`.
A cluster that is not sealed sends nothing new.

**Tests.** `SealTest`, `SealAuthorityTest`, `SealedReplicaTest`, and the tests of `recover` in `OperatorCommandTest`.
