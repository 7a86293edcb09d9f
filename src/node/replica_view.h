// The state and the services that the agents and tasks of one node share.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>

#include "config/config.h"
#include "io/clock.h"
#include "io/faults.h"
#include "io/network.h"
#include "node/control/revocation_publisher.h"
#include "node/control/seal_state.h"
#include "node/stalls/stall_log.h"
#include "protocol/client_messages.h"
#include "protocol/entry_ring.h"
#include "protocol/membership_record.h"
#include "protocol/node_limits.h"
#include "protocol/term_starts.h"
#include "storage/storage.h"

namespace flatlog {

// The times are monotonic, and 0 if there is none yet.
struct LogFreshness {
  EntryId committed_id;
  Index leader_commit_index = 0;  // The last one that the leader announced, or 0.
  // The log has reached what a leader announced at this time, and an entry of that leader's term.
  Nanoseconds follower_time_ns = 0;
  // A quorum has confirmed that this replica led at this time, so its log has every command acknowledged before.
  Nanoseconds confirmed_time_ns = 0;
};

struct ObserverPoll {
  NodeLimits limits;        // The lowest of this replica and of the observers that answered.
  Nanoseconds time_ns = 0;  // Monotonic; 0 before the first poll.
};

struct KnownMemberships {
  Membership committed;  // Empty before the first commit.
  Membership former;     // ReplicatedLog::get_former_members.
};

// The sequencer stores these; any thread loads them.
struct PublishedState {
  // Every entry up to this index is committed, and is in the ring, or durable, or covered by a snapshot.
  alignas(kCacheLineBytes) std::atomic<Index> commit_index = 0;
  // A durable term. Loaded after commit_index, it is at least the term in which that index was committed.
  std::atomic<Term> term = 0;
  alignas(kCacheLineBytes) Seqlock<LeaderNotice> leader_notice;
  InjectedFaults faults;
  // Stored after commit_index: in each heartbeat interval, and with each commit of a node that fetches.
  Seqlock<LogFreshness> freshness;
  Seqlock<TermStarts> term_starts;
  // On a leader, a bit for each position in the membership whose member fetches. Refreshed with the status.
  std::atomic<std::uint32_t> fetching_member_mask = 0;
  // Refreshed with the status.
  std::atomic<RecoveryState> recovery_state = RecoveryState::kUnverified;
  // Raft::get_min_ring_size_bytes. Refreshed with the status.
  std::atomic<std::size_t> min_ring_size_bytes = 0;
  // Of the snapshot with which `restore` created the directory, or 0.
  std::atomic<Index> restored_index = 0;
  // Random, for StateMachine::apply_version_secret. It is independent of the seeds, whose outputs clients can see.
  std::uint64_t version_secret = 0;
  NodeLimits local_limits;  // Constant once the threads run.

  // Refreshed with the status.
  Seqlock<KnownMemberships> memberships;
  Seqlock<PeerContacts> contacts;
  // To be saved once its rank exceeds that of the saved one. Refreshed with the status.
  Seqlock<MembershipRecord> membership_record;
  StallLog stalls;
};

// The fetcher stores these; any thread loads them.
struct FetcherState {
  std::atomic<bool> is_fetching = false;
  std::atomic<Nanoseconds> up_to_date_time_ns = 0;  // Monotonic; 0 if it never reached its source.
  Seqlock<Member> source;  // The last one, whose address may be in neither the log nor the initial configuration.
};

// The task that checks the files stores this; any thread loads it.
struct FileCheckState {
  // A file was deleted while open, so what the replica writes is lost when it stops.
  std::atomic<bool> has_deleted_file = false;
};

// The sequencer requests a poll, and the ObserverMonitor stores its result.
struct ObserverPollState {
  std::atomic<bool> is_requested = false;
  Seqlock<ObserverPoll> result;
};

// The confirmation of a written snapshot's results.
struct ConfirmationState {
  // The snapshotter stores the snapshot's index while it waits, and otherwise 0.
  std::atomic<Index> awaited_index = 0;
  // The sequencer stores Raft::get_agreed_result_checksum.
  std::atomic<std::uint64_t> agreed_checksum = 0;
};

// Between the snapshot downloads and the StateAuditor.
struct StateCheckState {
  // For the downloads that share one timeout.
  struct Downloads {
    // Each step of a download stores its snapshot's index, and the sequencer clears it.
    std::atomic<Index> requested_index = 0;
    // The sequencer stores these. A download of a snapshot above the index waits before its last frame, or fails if the
    // state is disputed.
    std::atomic<Index> servable_index = 0;
    std::atomic<bool> is_disputed = false;

    void request_check(Index index) {
      if (index > requested_index) requested_index = index;
    }
  };

  Downloads backups;  // Those with kBackupRequestFlag.
  Downloads others;
  std::atomic<bool> has_independent_state = false;  // See StatusDetails.
  std::atomic<bool> is_refuted = false;             // A state record has contradicted this node's state.
  // An observer may be cut off, so it refers subscribers to the replicas for snapshots above this index.
  std::atomic<Index> deferred_index = std::numeric_limits<Index>::max();
  // Unless it is 0, a download waits for a comparison at a later index.
  std::atomic<Index> awaited_index = 0;
  // The StateCheckForwarder stores an awaited_index for which the source cannot request a comparison.
  std::atomic<Index> refused_index = 0;
  // Of the last checkpoint that the sequencer has applied. Nothing compares the checksum of an earlier one.
  std::atomic<Index> checkpoint_index = 0;
};

// Any thread may set one of these, and none is ever cleared.
struct NodeLatches {
  // This replica's removal is known to be committed.
  std::atomic<bool> is_removed = false;
  // The precondition of Storage::begin_repair holds.
  std::atomic<bool> is_repair_allowed = false;
  // The argument of Storage::begin_repair. It is set before is_repair_allowed.
  std::atomic<bool> is_new_member = false;
  // The serving or the background instance has other results or another state than the cluster.
  std::atomic<bool> has_diverged = false;
};

// The state that the tasks modify, grouped by the thread that writes it.
struct TaskState {
  FetcherState fetcher;
  FileCheckState files;
  ObserverPollState observer_poll;
  ConfirmationState confirmation;
  StateCheckState state_check;
  NodeLatches latches;
  SealState seal;
  RevocationPublisher revocations;
  // The thread that owns the Replica stores this before the recovery, and after each save.
  Seqlock<MembershipRecord> saved_membership_record;
  // Notified when an observer's commit_index rises. Its entries arrive in batches, so it forwards each at once.
  WakeSignal commit_signal;
};

// Returns the content of the node's cluster.toml if it has changed. It may be empty.
using ConfigLoader = std::function<std::optional<Config>(Nanoseconds now_ns)>;

struct ReplicaView {
  const Config& config;
  ReplicaId id;
  const PublishedState& published;
  TaskState& tasks;
  const EntryRing& ring;
  Storage& storage;
  Network& network;
  Clock& clock;
};

// The replica as the receiver of committed entries from another node. For the fetcher's Task only.
class FetchTarget {
 public:
  virtual ~FetchTarget() = default;

  // True while the leader reports this replica as too far behind, and always on an observer.
  [[nodiscard]] virtual bool is_fetch_needed() const = 0;

  // Waits until all submitted entries are processed, and returns the entry to fetch after.
  virtual EntryId wait_for_committed_id() = 0;

  // Queues whole committed entries, at most get_max_submit_bytes, that continue the previous ones.
  // `term` is the source's PublishedState::term for them. Blocks while the queue is full. Returns
  // false if the replica found an earlier submission corrupt or out of order: start again from
  // wait_for_committed_id, at another source. `entries` may be empty, so that the rejection of the last
  // submission is reported too.
  [[nodiscard]] virtual bool submit_entries(Term term, Bytes entries) = 0;
  [[nodiscard]] virtual std::size_t get_max_submit_bytes() const = 0;

  // Stores the content that `download` copies from `source`, and installs it unless the log has reached it meanwhile.
  // Returns false if the content does not match the source's SnapshotInfo. An exception from `download` abandons the
  // snapshot and propagates.
  virtual bool install_snapshot(Term term, const SnapshotReader& source,
                                const std::function<void(SnapshotOutput&)>& download) = 0;
};

}  // namespace flatlog
