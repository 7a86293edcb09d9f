// Consensus, without I/O, clocks or threads. docs/consensus.md describes the protocol.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/random.h"
#include "protocol/admin_messages.h"
#include "protocol/peer_messages.h"
#include "raft/log_clock.h"
#include "raft/peer_table.h"
#include "raft/replicated_log.h"

namespace flatlog {

struct RaftOptions {
  ReplicaId id = 0;
  bool is_observer = false;
  ReplicaId highest_configured_id = 0;  // Of the replicas in cluster.toml, which need not be members yet.
  Nanoseconds heartbeat_interval_ns = 0;
  Nanoseconds election_timeout_ns = 0;
  Nanoseconds recovery_timeout_ns = 0;
  Nanoseconds disk_stall_timeout_ns = 0;
  std::size_t max_append_bytes = 0;  // Entries per frame; at least kMaxEntryBytes.
  ClusterSettings local_settings;
  std::uint64_t random_seed = 0;
  StateMachineVersion min_state_machine_version = 1;
  StateMachineVersion max_state_machine_version = 1;
};

struct VoteState {
  Term term = 0;
  std::uint64_t voted_for = 0;  // The candidate's incarnation id.
  RecoveryState recovery_state = RecoveryState::kUnverified;
  std::uint64_t incarnation_id = 0;

  bool operator==(const VoteState&) const = default;
};

struct DiskState {
  Index durable_index = 0;
  bool is_stalled = false;
  bool is_log_full = false;
  bool is_read_only = false;  // The replica is damaged, and nothing can be saved until is_repair_allowed.
};

class RaftHost {
 public:
  virtual ~RaftHost() = default;
  // May drop the frame.
  virtual void send_frame(const Peer& peer, Bytes frame) = 0;
  // Sends `request` with the ring's entries up to `last_index`. Returns false if the peer's queue is full.
  virtual bool send_append(const Peer& peer, const AppendRequest& request, Index last_index) = 0;
  // The log was truncated or reset to `index` while all of it was durable.
  virtual void restart_writer(Index index) = 0;
  [[nodiscard]] virtual Nanoseconds get_wall_ns() const = 0;
  // For restore_clock_anchor in the next process of the same boot.
  virtual void save_clock_anchor(const ClockAnchor& /*anchor*/) {}
};

enum class InputStatus : std::uint8_t {
  kDone,
  kRetry,     // Pass the same input again in a later cycle.
  kRejected,  // The input is corrupt, out of order or obsolete.
};

// The owner calls begin_cycle, then passes input, then calls end_cycle, and saves get_vote_state
// whenever it differs from the saved one.
class Raft {
 public:
  Raft(const RaftOptions& options, ReplicatedLog& log, RaftHost& host);

  // ---- Cycle (raft.cc) ----

  void start(const VoteState& state);
  void begin_cycle(Nanoseconds monotonic_ns, const DiskState& disk);
  // Runs timers, advances the commit index and sends what is due.
  void end_cycle();
  // Throws Error if the leader's log conflicts with a committed entry.
  InputStatus handle_frame(ReplicaId sender_id, Bytes frame);
  [[nodiscard]] const VoteState& get_vote_state() const { return state_; }
  [[nodiscard]] const VoteState& get_saved_state() const { return saved_state_; }
  void handle_state_saved(const VoteState& state);

  // The monotonic clock without this replica's own pauses. All failure detection uses it.
  [[nodiscard]] Nanoseconds get_running_time_ns() const { return now_ns_; }
  [[nodiscard]] bool is_leader() const { return role_ == Role::kLeader; }
  [[nodiscard]] ReplicaId get_leader_id() const { return leader_id_; }
  [[nodiscard]] PeerTable& get_peers() { return peers_; }
  [[nodiscard]] const PeerTable& get_peers() const { return peers_; }
  // Returns whether the latest message of every other member, learners included, had at least `feature_level`.
  // A member that has sent none since this process started counts as level 0. Only a leader hears all members.
  [[nodiscard]] bool has_cluster_feature_level(std::uint8_t feature_level) const;
  void fill_status(ReplicaStatus& status) const;

  // ---- Election (election.cc) ----

  // The connection from `id` was closed. If `id` leads, pre-votes start, but a candidacy waits for handle_peer_exit.
  void handle_peer_disconnect(ReplicaId id);
  // A connection to `id` was closed and the next one refused, so its process is gone.
  void handle_peer_exit(ReplicaId id);
  // A leader also stops serving, and starts a transfer in this cycle.
  void stop_campaigning();
  void allow_bare_majority(Nanoseconds duration_ns);

  // ---- Follower (follower.cc) ----

  [[nodiscard]] bool is_fetch_needed() const { return options_.is_observer || is_fetch_needed_; }
  // Appends committed entries from any node whose durable term is `term`.
  InputStatus handle_committed_entries(Term term, Bytes entries);
  // kDone freezes the log until finish_install. kRejected means that the log has reached the snapshot, or
  // that it is full and has unwritten entries.
  InputStatus begin_install(Term term, const EntryId& last_id);
  void finish_install(const SnapshotBase& base);

  // True once a leader has shown that the cluster does not need this replica's read-only directory.
  [[nodiscard]] bool is_repair_allowed() const { return is_repair_allowed_; }

  // ---- Leader (leader.cc) ----

  // True if this replica is a verified leader that has committed an entry of its term and is not transferring.
  [[nodiscard]] bool can_serve() const;
  // True if this replica is a verified leader that was elected within one election timeout and is not transferring.
  [[nodiscard]] bool is_newly_elected() const;
  [[nodiscard]] Index get_term_start_index() const { return term_start_index_; }
  [[nodiscard]] Nanoseconds get_log_time_ns() const;
  // Returns whether an entry of this size leaves the space that consensus itself needs, even after
  // `preceding_bytes` of other entries.
  [[nodiscard]] bool has_room_for(std::size_t payload_size_bytes, std::size_t preceding_bytes = 0) const;
  // Returns whether a majority of voters last reported enough free log space.
  [[nodiscard]] bool has_quorum_log_space() const { return has_quorum_log_space_; }
  // Completes `header`, whose type, session fields and payload_checksum are set, and appends it.
  Index append_entry(const EntryHeader& fields, Bytes payload);
  Index append_entry(EntryType type, Bytes payload = {});
  // Returns a round that starts after this call. A read is current once that round is confirmed.
  std::uint64_t request_read_round() { return requested_read_round_ = read_round_ + 1; }
  [[nodiscard]] std::uint64_t get_confirmed_read_round() const { return confirmed_read_round_; }

  // ---- Administration (administration.cc) ----

  // `target_id` 0 selects the follower with the longest durable log.
  Reason start_transfer(ReplicaId target_id);
  // Whether this replica leads, and the followers that are caught up can commit without its own log writes.
  [[nodiscard]] bool has_follower_quorum() const;
  [[nodiscard]] bool is_transferring() const { return transfer_target_id_ != 0; }
  // Each of these appends a membership entry, unless the change is already made, or returns why it cannot.
  Reason add_learner(ReplicaId id, const Address& address);
  Reason promote_learner(ReplicaId id);
  Reason remove_member(ReplicaId id);
  // Returns the settings that all members support, if they differ from `current`.
  [[nodiscard]] std::optional<ClusterSettings> find_new_settings(const ClusterSettings& current) const;

  // ---- Reports (member_reports.cc) ----

  // A replica serves only while it is kConsistent. From kOutvoted on, it hands over leadership and avoids it.
  void set_result_state(ResultState state);
  [[nodiscard]] ResultState get_result_state() const { return result_state_; }
  // A follower sends a new probe with its next response.
  void report_result_probe(const ResultProbe& probe);

  // ---- Log time (log_time.cc) ----

  void restore_clock_anchor(const ClockAnchor& anchor) { log_clock_.set_anchor(anchor); }
  [[nodiscard]] const LogClock& get_log_clock() const { return log_clock_; }
  // Leader only. Steps log time forward to a majority's wall clocks, or slows it until they reach it. A cancellation
  // only ends such a slowdown.
  Reason adopt_wall_clocks(bool is_cancellation);

 private:
  // raft.cc
  [[nodiscard]] bool is_vote_unsaved() const;
  [[nodiscard]] bool is_verified() const { return saved_state_.recovery_state == RecoveryState::kVerified; }
  [[nodiscard]] PeerHeader make_header(PeerMessageType type, std::size_t size_bytes) const;
  void record_request(Peer& peer) const;
  void record_message(Peer& peer, const PeerHeader& header);
  InputStatus dispatch_frame(Peer& peer, const PeerHeader& header, Bytes frame);
  // Returns true if `term` is not above the saved term. Otherwise adopts it.
  bool observe_term(Term term);
  void become_follower(ReplicaId leader_id);
  void synchronize_membership();
  void retire_superseded_incarnation();
  void verify_at(Index rejoin_index, std::uint64_t recorded_incarnation_id, Index match_index);

  // recovery_quorum.cc
  [[nodiscard]] bool is_answering(const Peer& peer) const;
  [[nodiscard]] bool belongs_in_recovery_set(const Peer& peer) const;
  [[nodiscard]] bool has_returned_voter() const;
  [[nodiscard]] bool is_bare_majority_allowed() const;
  [[nodiscard]] std::size_t get_min_recovery_set_size() const;
  [[nodiscard]] bool has_recovery_set_changed() const;
  [[nodiscard]] WaitReason get_wait_reason() const;
  void fix_recovery_set();
  // Returns whether the voters that satisfy `is_in_set` are enough, and all satisfy `has_responded`.
  template <typename SetPredicate, typename ResponsePredicate>
  [[nodiscard]] bool has_recovery_quorum(SetPredicate is_in_set, ResponsePredicate has_responded) const {
    const std::size_t set_size = peers_.count_voters(is_in_set);
    return set_size >= get_min_recovery_set_size() &&
           set_size == peers_.count_voters([&](const Peer& peer) { return is_in_set(peer) && has_responded(peer); });
  }

  // election.cc
  void run_election_timers();
  void reset_election_deadline();
  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] bool has_live_leader() const;
  void start_pre_vote();
  void start_candidacy(bool is_transfer);
  void send_vote_requests();
  void count_votes();
  void defer_to_pre_candidate(ReplicaId id, const EntryId& last_id);
  InputStatus handle_vote_request(Peer& peer, const VoteRequest& request);
  void handle_vote_response(Peer& peer, const VoteResponse& response);

  // follower.cc
  InputStatus handle_append_request(Peer& peer, const AppendRequest& request, Bytes entries);
  AppendStatus accept_entries(const AppendRequest& request, Bytes entries);
  AppendStatus accept_entry(const Entry& entry);
  [[nodiscard]] bool is_writer_idle() const { return disk_.durable_index == log_.get_last_index(); }
  void send_append_response(const Peer& peer, AppendStatus status);
  void run_follower();

  // read_only_follower.cc
  void handle_frame_read_only(const Peer& peer, const PeerHeader& header, Bytes frame);

  // leader.cc
  void become_leader();
  void reset_progress(Peer& peer);
  void run_leader();
  void run_leader_timers();
  void start_rejoin_round();
  [[nodiscard]] bool needs_first_incarnation_record() const;
  [[nodiscard]] bool needs_incarnation_record(const Peer& peer) const;
  void append_incarnation_records();
  void handle_append_response(Peer& peer, const AppendResponse& response);
  void advance_commit();
  [[nodiscard]] bool has_responding_quorum() const;
  [[nodiscard]] bool is_lag_below(Index index, std::size_t size_bytes) const;
  void replicate_to(Peer& peer);
  bool send_append(Peer& peer, Index last_index);

  // administration.cc
  [[nodiscard]] bool is_caught_up(const Peer& peer) const;
  void run_transfer();
  void transfer_if_unfit();
  Reason append_membership(const Membership& membership);

  // member_reports.cc
  void send_settings_report(const Peer& leader);
  void handle_settings_report(Peer& peer, const SettingsReport& report);
  [[nodiscard]] bool has_current_report(const Peer& peer) const;
  // Returns the id of the state machine in the version that should follow `current_id`.
  [[nodiscard]] std::uint64_t select_state_machine_id(std::uint64_t current_id) const;

  // log_time.cc
  void start_log_clock();
  void run_log_clock();
  void send_clock_notices();
  void adopt_clock_anchor(const ClockAnchor& anchor);
  // Returns the wall clocks' time minus log time, as far as a majority of them agree. Nullopt if too few have reported.
  [[nodiscard]] std::optional<Nanoseconds> find_clock_error_ns() const;

  const RaftOptions options_;
  ReplicatedLog& log_;
  RaftHost& host_;
  PeerTable peers_;
  Random random_;
  VoteState state_;
  VoteState saved_state_;
  bool is_first_start_ = false;  // The log was empty when this process started.
  std::uint64_t membership_version_ = 0;
  DiskState disk_;
  Role role_ = Role::kFollower;
  ReplicaId leader_id_ = 0;
  Nanoseconds monotonic_ns_ = 0;
  Nanoseconds now_ns_ = 0;
  Nanoseconds bare_majority_deadline_ns_ = 0;
  bool is_stopping_ = false;
  ResultState result_state_ = ResultState::kConsistent;
  ResultProbe result_probe_;
  LogClock log_clock_;

  // Election.
  Nanoseconds election_deadline_ns_ = 0;
  Nanoseconds vote_request_ns_ = 0;  // When to send the requests again.
  Nanoseconds leader_contact_ns_ = 0;
  ReplicaId disconnected_leader_id_ = 0;  // The leader whose connection closed, until it is known to be gone or back.
  int failed_candidacy_count_ = 0;
  Term deferred_term_ = 0;                       // The last term in which this replica deferred to a pre-candidate.
  std::optional<Term> outdated_candidate_term_;  // The last term in which it refused a pre-vote for an outdated log.
  bool is_transfer_candidacy_ = false;
  std::uint64_t election_count_ = 0;

  // Follower. `session` is reset for each term.
  struct FollowerSession {
    Index matched_index = 0;
    std::uint64_t stream_id = 0;
    std::uint64_t read_round = 0;
    Index rejoin_index = 0;
    std::uint64_t recorded_incarnation_id = 0;
    Index acknowledged_index = 0;
    bool is_response_due = false;
    Nanoseconds next_response_ns = 0;
    Nanoseconds next_report_ns = 0;
  } session_;
  bool is_fetch_needed_ = false;
  bool is_installing_ = false;
  bool is_repair_allowed_ = false;

  // Leader.
  Index term_start_index_ = 0;
  Index rejoin_index_ = 0;
  bool is_rejoin_round_needed_ = false;
  bool has_quorum_log_space_ = true;
  bool has_new_responses_ = false;
  Nanoseconds next_rejoin_round_ns_ = 0;
  Nanoseconds next_timer_ns_ = 0;
  Nanoseconds quorum_deadline_ns_ = 0;
  std::uint64_t last_stream_id_ = 0;
  std::uint64_t read_round_ = 0;
  std::uint64_t requested_read_round_ = 0;
  std::uint64_t confirmed_read_round_ = 0;
  ReplicaId transfer_target_id_ = 0;
  Nanoseconds transfer_deadline_ns_ = 0;
  Nanoseconds next_timeout_now_ns_ = 0;
  Nanoseconds next_automatic_transfer_ns_ = 0;
};

// These two are inline because admission calls them for every command.
inline Nanoseconds Raft::get_log_time_ns() const {
  return std::max(log_.get_last_timestamp_ns(), log_clock_.get_log_time_ns(monotonic_ns_));
}

inline Index Raft::append_entry(const EntryHeader& fields, Bytes payload) {
  CHECK(is_leader());
  const Index index = log_.get_last_index() + 1;
  EntryHeader header{.index = index,
                     .term = state_.term,
                     .timestamp_ns = get_log_time_ns(),
                     .session_id = fields.session_id,
                     .sequence = fields.sequence,
                     .payload_checksum = fields.payload_checksum,
                     .commit_distance = static_cast<std::uint32_t>(index - log_.get_commit_index()),
                     .mark_distance = fields.mark_distance,
                     .payload_size_bytes = static_cast<std::uint16_t>(payload.size()),
                     .type = fields.type};
  header.checksum = compute_entry_checksum(header, log_.get_last_id().checksum);
  log_.append_entry(header, payload);
  return header.index;
}

}  // namespace flatlog
