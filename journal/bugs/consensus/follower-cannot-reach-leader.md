# A follower that could not dial the leader never caught up

Found by two independent model testers.

**Symptom.** A verified, connected majority committed nothing: the follower had missed the leader's addition, or a
firewall refused its dials.

**Cause.** The leader sends no entries to a follower that fetches, and the fetcher could only dial the addresses that it
knew.

**Fix.** After an election timeout of fetching, the leader opens a stream connection to the member, which sends its
request on it. Sending the address would not help with a firewall, and sending from the ring would not help with older
entries or a snapshot.

**Cost.** One idle connection for each member that fetches. Both nodes need version 0.3.

**Tests.** `StreamScenario.FollowerThatCannotDialTheLeaderGetsASnapshotAndEntries`,
`FollowerFetchesFromALeaderWhoseAdditionItMissed`.
