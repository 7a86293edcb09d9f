# Guarded operations

**Problem.** A rolling restart, a replacement and a move to another site were lists of manual steps, whose checks an operator read from `status`.
Two operators could both see a spare voter and both stop one. Revoking one certificate meant replacing the CA and every key, and restarting every node.
The alternatives below were compared on paper.

| Question | Choice | Rejected |
|---|---|---|
| Where a drain lives | A lease in the log. The leader checks it against the applied leases, and refuses while one is in flight. | A check in the command: two commands both pass. Memory of the leader: an election forgets it. |
| How a drained voter avoids leading | It reports priority 0, so the order of elections and the choice of a successor need no new rule. | A new flag in the health model. |
| The entry format | A no-op with two header fields, which subscribers and archives of 0.3.0 accept. | A new entry type, which they refuse as corrupt. |
| What a revocation names | A name and a start time. One row covers all earlier certificates of that name. | Issuer and serial number: a renewal overwrites the file, so the leaked certificate's number is often unknown. |
| Who closes revoked connections | A background thread shuts their sockets down, and each owner sees an ordinary close. | A check in the client agents, datagram workers, peer agents and stream server. |
| How a replacement resumes | Each step follows from the membership. | A progress file, which is lost with the operator's host. |
| How a site takes over | Spare replicas with new ids become learners and voters. | Converting observers and demoting voters in place: the rules for removal and recovery assume that ids only rise. The price is a full copy per switch. |

**Details that needed a rule.**

- A resumed replacement whose new replica is already a voter looks like a command that names an unrelated voter by mistake. It proceeds only if the removal
  lowers no fault tolerance, which holds for the even count in the middle of a replacement.
- A restarted node knows an entry to be committed only from a later one. So `revoke` appends its record twice; with one, a node that restarted without a leader would accept the certificate.
- `switch-site` first failed at once if a new replica did not answer. On a loaded host that refused replicas that had been started 1.5 s before, so it now waits, and says for which.

**`status`, `backup` and `recover`.** The warnings of `status` were computed from its own JSON, so the advice on which voter may be restarted
compared strings, and only process-level tests reached it. They now come from the same `ClusterView` as the operations' checks, and the command line only prints them.
The steps of `recover` are in `StoppedCluster`, with a given network and clock. `DisasterScenario` runs them and `backup` in the simulator. Only the backup's files are real, and
the new cluster is not started there, because `restore` creates real directories.

**Not covered.** Clients do not learn revocations. A member of 0.3.0 that the leader has not heard skips the record; refusing until every member
has reported would block a revocation during any host failure.

**Tests.** `OperationsScenario` runs the library in the simulator, and kills it at random points beside crashes and partitions. The acceptance campaign has the faults `drain`, `replace`,
`switch_site` and `revoke`.
