# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. A file
describes the code at the time of writing. The [manual](../docs) describes the current product.

## Latency and throughput

- [Where the time goes](where-the-time-goes.md)
- [The runs of 0.4.0 that 0.5.0 has not repeated](runs-of-0.4.0.md)
- [The baseline, and the final commit against it](baseline.md)
- [A data path that hides stalled threads and lost packets](data-path.md)
- [How bytes reach peers and clients](transport.md)
- [Which threads run the agents](threading.md)
- [The median, and the serial step's share of the time](median-and-serial-step.md)
- [The cost of applying an entry](apply-throughput.md)
- [Capacity on the datagram path](capacity.md)
- [Command runs, and the cost of the serial step](command-runs.md)
- [The executor thread](executor-thread.md)
- [The order in which the sequencer reads its queues](request-queues.md)
- [One control for every queue](standing-queues.md)
- [Admission by measured delay](overload.md)
- [Connection setup and closing](connection-setup.md)
- [Balancing connections among client agents](connection-balancing.md)
- [Delay that the host adds](host-jitter.md)
- [Instruments for a tail of 250 µs](instruments.md)
- [The peak on separate machines](separate-machines.md)
- [Overload on separate machines](overload-on-separate-machines.md)
- [Scale and separate machines](scale.md)
- [The runs of 0.1 on separate machines](scale-runs.md)
- [Telling an overload from a stall or a slower path](overload-detection.md)
- [One datagram per command, and what to do when that is too many](client-packets.md)
- [Fewer packets and bytes between replicas](peer-batching.md)
- [Relayed replication](relayed-replication.md)
- [One thread layout for any number of CPUs](thread-layout.md)
- [Where the commit's microseconds go](commit-latency.md)
- [The median against a bare probe](latency-budget.md)
- [The stalls that nothing hides](stall-exposure.md)
- [What the slowest 0.01% wait for](slowest-requests.md)
- [Every request above 500 µs, and where the time goes](slowest-requests-above-500-us.md)
- [Steps that do not grow with a table](bounded-steps.md)
- [Faults and blocking on hot threads](hot-thread-faults.md)
- [Refusals by the time without a commit](progress-deadline.md)
- [Naming the cause of a stall](flight-recorder.md)

## Consensus and availability

- [How a follower that is behind catches up, and what follows from it](replication-design.md)
- [The structure of Raft, and four outages](raft-structure.md)
- [Detecting a dead or silent leader](failure-detection.md)
- [One health model and one leadership policy](health-model.md)
- [Sites and leader priorities](sites.md)
- [Elections and transfers under packet loss](peer-packet-loss.md)
- [The tail during follower and disk faults](follower-faults.md)
- [Log time](log-time.md)
- [The rules of the recovery quorum](recovery-rules.md)
- [Membership records](membership-records.md)
- [Moves between hosts, and the bare majority](host-moves.md)
- [Why a sole voter's reboot after a rollback only sometimes counts as a move](sole-voter-reboots-across-rollback.md)
- [Replacing a silent leader in milliseconds](fast-handover.md)
- [Card messages after a long outage](log-time-after-outage.md)

## Storage

- [The on-disk log format](log-format.md)
- [Which interface writes the log](disk-backend.md)
- [How many log writes are in flight](write-depth.md)
- [Rereading the files](scrubbing.md)
- [A data directory's identity, and where a rebuild may begin](directory-identity.md)
- [A damaged start writes nothing](missing-volumes.md)
- [When a data directory may be formatted](format-guards.md)
- [When to start a snapshot](snapshot-schedule.md)
- [Snapshots of 50 million accounts on one host](large-state.md)
- [Saving the serving state](single-instance.md)
- [Confirming a snapshot without log space](snapshot-confirmation.md)
- [The files that hold a replica's identity](identity-records.md)

## The ledger and other state machines

- [The rules of ledger version 3](card-ledger.md)
- [The tables of card holds, outcomes and batches](card-tables.md)
- [A full card table, and reused ids](card-capacity.md)
- [The ledger's time per command](ledger-speed.md)
- [Loading a clearing file once](clearing-load.md)
- [A card hold in 24 bytes](packed-holds.md)
- [The ledger's tables](ledger-tables.md)
- [Repeats at any age, in bounded memory](ledger-ids.md)
- [Draining overdue timers](expiry-pacing.md)
- [State machine versions and result checks](state-machine-versions.md)
- [A rollback of the executable replaces the state that the later one computed](executable-rollbacks.md)

## Clients and consumers

- [Client failover and request memory](client-failover.md)
- [The client's two overload deadlines](client-overload-deadlines.md)
- [Ids, JSON integers and positions that gave wrong answers](client-id-and-position-safety.md)
- [C, Java and Go clients](language-clients.md)
- [Python client](python-client.md)
- [Serving and fetching the stream](stream.md)
- [One stream for every reader](one-stream.md)
- [Query results of up to 64 KiB](long-query-results.md)
- [The output path of `flatlog tail`](tail-output.md)
- [Results and expiries for consumers](audit.md)
- [When an observer counts as healthy](observer-source-age.md)
- [The event server](event-server.md)

## Operations

- [Backup and archive files](backup.md)
- [Where a restore may end](end-of-a-restore.md)
- [Subscribers of a restored cluster](restored-indexes.md)
- [Sealing the survivors of a lost majority](sealing-survivors.md)
- [Showing what goes wrong while the cluster serves](visibility.md)
- [Packaging](packaging.md)
- [Guarded operations](guarded-operations.md)

## Security

- [TLS without allocation on hot threads](tls-memory.md)
- [Protecting TLS records outside libssl](tls-records.md)
- [Review of the packet protection](packet-protection.md)
- [Learners' certificates](learner-certificates.md)
- [Revocation](revocation-and-metrics-port.md)

## Tests, benchmarks and reviews

- [The simulator](simulator.md)
- [The simulator's recovery checks were looser than in 0.2.0](simulator-recovery-checks.md)
- [The benchmark's generator and verifier](benchmark-design.md)
- [Large state, storms and failures on the datagram path](production-runs.md)
- [The runs behind the published figures](release-runs.md)
- [Independent check](independent-check.md)
- [Independent review](independent-review.md)
- [Review against the dependencies and the manual](review.md)

## Bugs

Each bug has a note with its cause, its fix and its test.

| Directory | Subject |
|---|---|
| [consensus](bugs/consensus) | Elections, leadership transfers and catch-up |
| [membership](bugs/membership) | Adding, promoting and removing members |
| [log-time](bugs/log-time) | The clock in the log |
| [identity](bugs/identity) | Data directories, volumes and hosts |
| [storage](bugs/storage) | Damaged, deleted and foreign files |
| [overload](bugs/overload) | Sessions, refusals and held replies |
| [state-machines](bugs/state-machines) | Divergence, queries and the ledger |
| [clients](bugs/clients) | The client libraries and example gateways |
| [streams](bugs/streams) | Subscribers and observers |
| [audit](bugs/audit) | Results for consumers |
| [backup](bugs/backup) | Backups, archives and `restore` |
| [recover](bugs/recover) | `recover` |
| [security](bugs/security) | Certificates and roles |
| [operations](bugs/operations) | `status`, `admin`, logs and startup |
| [testing](bugs/testing) | Faults of the tests and instruments |
