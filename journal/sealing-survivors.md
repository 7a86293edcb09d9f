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
So the state is a number: odd seals, and even unseals. Three orders of these numbers were tried.

| Order | Outcome |
|---|---|
| The higher number wins, and every command takes its number from the wall clock. A failed `recover` cancels with the next one. | An independent model tester recovered from replica 3, stopped it, and ran a `recover` on replica 1 that failed and advised starting replica 3. That one adopted the cancellation, and the old cluster acknowledged a deposit. |
| The same, but a seal starts at the lowest possible number, and only a success raises it to the wall clock. | An unseal from a host whose clock was ahead outranked a later seal, if every survivor had missed it. Taking the clock only for seals moves the fault to the previous seal's host. |
| **None.** A seal is a random number, only the next number ends it, and any seal replaces the end of another. | Chosen. |

A seal on replica 3 followed by an unseal on replicas 1 and 2 leaves the same states as the reverse sequence, so without a clock one of the two must
be misjudged. Letting the seal win costs an outage until a second `admin unseal`, and letting the unseal win forks the cluster. A sealed replica never adopts another seal, because that one may have been ended elsewhere.

Each request is a compare-and-swap. A success replaces the provisional seal by a new number, which proves that no other command has changed it, and which no cancellation ends. The loser of two
racing `recover` commands used to treat its refused cancellation as a failure, and advised `admin unseal`. It now cancels only where its own number still stands.

Only a voter's seal is adopted. It stops even a cluster that has a leader: that cluster and the recovered one would both acknowledge commands, and
`admin unseal` costs only time. The alternative, to spare a working leader, was rejected for that reason.

**What no design can tell apart.** In one history the other replicas are destroyed. In another they run behind a partition that separates them from
`recover` and from every survivor. Both sides observe the same in each, so that majority commits until a sealed voter reaches it.

**Not covered.** The seal travels only where the sealed voter can dial, observers cannot pass it on, and a returning replica of 0.3.0 ignores it.
Plain `backup` misses a majority behind a one-way link if the survivor's term write is stalled too.

**Since 0.5.0.** Replicas also [ask for the seal](bugs/recover/seal-misses-unknown-members.md), which covers the one-way link, and the data directory has [a copy](bugs/recover/seal-lost-with-state-directory.md).

**Cost.** A silent host delays each of the three probes by the handshake timeout, 5 s. `recover` needs the `admin` certificate instead of `client`.
A cluster that is not sealed sends nothing new.

**Tests.** `SealTest`, `SealAuthorityTest`, `SealedReplicaTest`, and the tests of `recover` in `OperatorCommandTest`.
