// Consensus, without I/O, clocks or threads. docs/internals/consensus.md describes the protocol.
//
// The comments in this directory cite the Raft paper (Ongaro and Ousterhout, "In Search of an Understandable Consensus
// Algorithm", extended version) and the dissertation (Ongaro, "Consensus: Bridging Theory and Practice").
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <variant>

#include "protocol/admin_messages.h"
#include "protocol/seal.h"
#include "protocol/status_details.h"
#include "raft/availability/election_timer.h"
#include "raft/availability/silence_detector.h"
#include "raft/candidate.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/recovery/commit_notices.h"

namespace flatlog {

// Holds one role at a time, passes input to it, and makes every transition between roles. A role's state is destroyed
// with it. The owner calls begin_cycle, then passes input, then calls end_cycle, and saves get_vote_state whenever it
// differs from the saved one.
class Raft {
 public:
  Raft(const RaftOptions& options, ReplicatedLog& log, RaftHost& host) : context_(options, log, host) {}

  // ---- Cycle and messages (raft.cc) ----

  // Precondition: the log holds the recovered entries, and `state` is durable. `restored_id` is the last entry of
  // the state that this replica was restored from, or zeros.
  void start(const VoteState& state, const EntryId& restored_id = {});
  // Call after start if this replica's host formatted or restored it, and has not rebooted since.
  void record_format_marker();
  void begin_cycle(Nanoseconds monotonic_ns, const DiskState& disk);
  // Runs timers, advances the commit index and sends what is due.
  void end_cycle();
  // Throws Error if the leader's log conflicts with a committed entry, or if the sender was restored from another
  // state and this replica has no entry after its own restored state.
  InputStatus handle_frame(ReplicaId sender_id, Bytes frame,
                           SenderCertificate certificate = SenderCertificate::kUnrestricted);
  [[nodiscard]] const VoteState& get_vote_state() const { return context_.state; }
  [[nodiscard]] const VoteState& get_saved_state() const { return context_.saved_state; }
  void handle_state_saved(const VoteState& state);

  // The monotonic clock without this replica's own pauses. All failure detection uses it.
  [[nodiscard]] Nanoseconds get_running_time_ns() const { return context_.now_ns; }
  [[nodiscard]] ReplicaId get_leader_id() const;
  // Returns whether this replica follows a leader that sends result notices.
  [[nodiscard]] bool expects_result_notices() const;
  [[nodiscard]] const RaftOptions& get_options() const { return context_.options; }
  [[nodiscard]] const Timing& get_timing() const { return context_.timing; }
  [[nodiscard]] PeerTable& get_peers() { return context_.peers; }
  [[nodiscard]] const PeerTable& get_peers() const { return context_.peers; }
  // Returns whether all other members, learners included, were running with at least `feature_level` at one recent
  // time. Only a leader hears all members.
  // A drained replica reports the lowest leader priority.
  void set_drained(bool is_drained) {
    context_.peers.get_local().placement.leader_priority =
        is_drained ? 0 : context_.host.get_configured_placement(context_.options.id).leader_priority;
  }
  [[nodiscard]] bool has_cluster_feature_level(std::uint8_t feature_level) const {
    return context_.has_cluster_feature_level(feature_level);
  }
  // The smallest ring of all members, or 0 if unknown. A leader assumes it for members that it has not heard.
  [[nodiscard]] std::size_t get_min_ring_size_bytes() const {
    const std::uint8_t size_log2 = std::min(context_.min_ring_size_log2, get_peers().get_local().header.ring_size_log2);
    return size_log2 == 0 ? 0 : std::size_t{1} << size_log2;
  }
  void restore_min_ring_size(std::size_t size_bytes) {
    context_.min_ring_size_log2 = static_cast<std::uint8_t>(size_bytes == 0 ? 0 : std::countr_zero(size_bytes));
  }
  void fill_status(ReplicaStatus& status) const;
  // Returns the shortest round trip within which a leader reaches a majority, or 0.
  [[nodiscard]] Nanoseconds get_quorum_round_trip_ns() const;
  [[nodiscard]] HandoverStatus get_handover_status() const;

  // A replica serves only while it is kConsistent. From kOutvoted on, it hands over leadership and avoids it.
  void set_result_state(ResultState state);
  [[nodiscard]] ResultState get_result_state() const { return context_.result_state; }
  // A follower sends a new probe in its next cycle.
  void report_result_probe(const ResultProbe& probe);
  void report_state(const StateReport& report) {
    auto* follower = std::get_if<Follower>(&role_);
    if (std::exchange(context_.state_report, report) != report && follower != nullptr)
      follower->request_prompt_report();
  }
  void report_applied_results(const ResultProbe& results) { context_.applied_results = results; }
  [[nodiscard]] std::uint64_t get_agreed_result_checksum() const { return context_.agreed_result_checksum; }
  // A transfer of leadership waits while a reply awaits the results of other voters.
  void report_awaiting_results(bool is_awaiting) { context_.is_awaiting_results = is_awaiting; }
  void restore_clock_anchors(const ClockAnchors& anchors) { context_.log_clock.restore_anchors(anchors); }
  [[nodiscard]] const LogClock& get_log_clock() const { return context_.log_clock; }

  // ---- Catch-up (raft.cc) ----

  [[nodiscard]] bool is_fetch_needed() const { return context_.options.is_observer || context_.is_fetch_needed; }
  // Zeros unless this replica follows a leader.
  [[nodiscard]] LeaderCommit get_leader_commit() const {
    const auto* follower = std::get_if<Follower>(&role_);
    return follower == nullptr ? LeaderCommit() : follower->get_leader_commit();
  }
  // Appends committed entries from any node whose durable term is `term`.
  InputStatus handle_committed_entries(Term term, Bytes entries);
  // kDone freezes the log until one of the next two. kRejected means that the log has reached the snapshot.
  InputStatus begin_install(Term term, const EntryId& last_id);
  void abandon_install() { context_.is_installing = false; }
  // Precondition: the whole log is durable.
  void finish_install(const SnapshotBase& base) { std::get<Follower>(role_).finish_install(base); }
  // True once a leader has shown that the cluster does not need this replica's read-only directory.
  [[nodiscard]] bool is_repair_allowed() const { return is_repair_allowed_; }
  // The leader that allowed the repair knows of no earlier directory of this replica.
  [[nodiscard]] bool is_new_member() const { return is_new_member_; }

  // ---- Election (election.cc) ----

  // The connection from `id` was closed. If `id` leads, pre-votes start, but a candidacy waits for handle_peer_exit.
  void handle_peer_disconnect(ReplicaId id);
  // A connection to `id` was closed and the next one refused, so its process is gone.
  void handle_peer_exit(ReplicaId id);
  // A leader also stops serving, and starts a transfer in this cycle.
  void stop_campaigning();
  // This replica's removal is committed, whatever its log says. It refuses all further requests. Call repeatedly.
  void handle_removal();
  // A sealed replica follows no leader, sends no frame and discards those that it receives. Call repeatedly.
  void set_sealed(bool is_sealed);
  // Returns the replicas that have sent a frame within the last two election timeouts.
  [[nodiscard]] PeerContacts list_contacts() const;
  // `record` is durable. Call before the first cycle, and after each save.
  void handle_membership_recorded(const MembershipRecord& record);
  void allow_bare_majority(Nanoseconds duration_ns, Permission permission = Permission::kCurrentDisk);

  // ---- Leading. Leader and its parts document these. ----

  [[nodiscard]] bool is_leader() const { return std::holds_alternative<Leader>(role_); }
  [[nodiscard]] bool can_serve() const { return is_leader() && get_leader().can_serve(); }
  [[nodiscard]] bool is_transferring() const { return is_leader() && get_leader().is_transferring(); }

  // The rest have the precondition is_leader().
  [[nodiscard]] bool is_isolated() const { return get_leader().is_isolated(); }
  [[nodiscard]] Index get_term_start_index() const { return get_leader().get_term_start_index(); }
  [[nodiscard]] bool has_room_for(std::size_t payload_size_bytes, std::size_t preceding_bytes = 0) const {
    return get_leader().has_room_for(payload_size_bytes, preceding_bytes);
  }
  void record_overload() { get_leader().record_overload(); }
  [[nodiscard]] bool has_quorum_log_space() const { return get_leader().has_quorum_log_space(); }
  std::uint64_t request_read_round() { return get_leader().request_read_round(); }
  [[nodiscard]] std::uint64_t get_confirmed_read_round() const { return get_leader().get_confirmed_read_round(); }
  void announce_agreed_results(std::uint64_t checksum) { get_leader().announce_agreed_results(checksum); }
  Reason start_transfer(ReplicaId target_id) { return get_leader().start_transfer(target_id); }
  Reason add_learner(ReplicaId id, const Address& address) { return get_leader().add_learner(id, address); }
  Reason promote_learner(ReplicaId id) { return get_leader().promote_learner(id); }
  Reason remove_member(ReplicaId id) { return get_leader().remove_member(id); }
  Reason freeze_membership() { return get_leader().freeze_membership(); }
  [[nodiscard]] const Replicator& get_replicator() const { return get_leader().get_replicator(); }
  [[nodiscard]] const MemberReport& get_report(const Peer& peer) const {
    return get_leader().get_reports().get_report(peer).member;
  }
  [[nodiscard]] std::optional<ClusterSettings> find_new_settings(const ClusterSettings& current) const {
    return get_leader().get_reports().find_new_settings(current);
  }
  Reason adopt_wall_clocks(bool is_cancellation) {
    return get_leader().get_clock_steering().adopt_wall_clocks(is_cancellation);
  }
  Nanoseconds find_wall_clock_lag_ns(Nanoseconds logged_lag_ns) {
    return get_leader().get_clock_steering().find_lag_ns(logged_lag_ns);
  }
  [[nodiscard]] Nanoseconds get_log_time_ns() const { return context_.get_log_time_ns(); }
  // Completes `fields`, whose type, session fields and payload_checksum are set, and appends the entry.
  Index append_entry(const EntryHeader& fields, Bytes payload) {
    CHECK(is_leader());
    return context_.append_entry(fields, payload);
  }
  Index append_entry(EntryType type, Bytes payload = {});
  // The same for commands in wire format that have the same `mark`, and take at most EntryRing::kMaxAppendedBytes.
  void append_commands(Bytes entries, Sequence mark) {
    CHECK(is_leader());
    context_.append_commands(entries, mark);
  }

 private:
  [[nodiscard]] Leader& get_leader() { return std::get<Leader>(role_); }
  [[nodiscard]] const Leader& get_leader() const { return std::get<Leader>(role_); }

  // raft.cc
  void check_invariants() const;
  void synchronize_with_log();
  void retire_superseded_incarnation();
  // Returns whether this is the first refusal of the sender's incarnation.
  bool record_refusal(ReplicaId sender_id, const PeerHeader& header);
  void report_unsupported_version(ReplicaId sender_id, const PeerHeader& header);
  [[nodiscard]] bool is_from_other_restore(const PeerHeader& header, Bytes frame) const;
  void report_learner_certificate(ReplicaId sender_id, const PeerHeader& header);
  void report_restore_mismatch(ReplicaId sender_id, const PeerHeader& header);
  [[nodiscard]] bool has_missed_first_election(const PeerHeader& header, Bytes frame) const;
  void record_announcement(Peer& peer, const VoteRequest& request);
  void record_message(Peer& peer, const PeerHeader& header);
  InputStatus dispatch_frame(const Peer& peer, const PeerHeader& header, Bytes frame);
  InputStatus handle_append_request(const Peer& peer, const AppendRequest& request, Bytes entries);
  // Adopts `term` if it is higher. Returns whether the term and the vote are durable.
  bool observe_term(Term term);
  // Keeps the role if it already is the follower of `leader_id`.
  Follower& follow_leader(ReplicaId leader_id);
  void become_follower(ReplicaId leader_id);
  InputStatus prepare_catch_up(Term source_term);
  [[nodiscard]] std::uint8_t get_status_flags(const Peer& peer, Index match_index) const;

  // election.cc
  void run_election();
  void handle_long_pause();
  // Precondition: this replica follows `leader`.
  void handle_timeout_now(const Peer& leader, Bytes frame);
  void campaign_for_confirmation(Follower& follower);
  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] bool has_live_leader() const;
  [[nodiscard]] bool is_awaiting_recovery_set() const;
  void become_pre_candidate();
  void become_candidate(CandidacyCause cause, Nanoseconds slowdown_ns = 0);
  void run_leader_cycle();
  void count_votes();
  InputStatus handle_vote_request(const Peer& peer, const VoteRequest& request);
  bool grant_pre_vote(const Peer& peer, const VoteRequest& request);
  bool grant_vote(const VoteRequest& request);
  [[nodiscard]] bool is_log_current(const VoteRequest& request) const;
  void handle_vote_response(const Peer& peer, const VoteResponse& response);

  // handover.cc
  void measure_host_noise(Nanoseconds elapsed_ns);
  void run_handover();
  InputStatus handle_silence_frame(ReplicaId sender_id, Bytes frame);
  void handle_missing_entries(Bytes entries);
  void assist_successor(const Peer& successor, const VoteRequest& request);

  RaftContext context_;
  RecoveryQuorum recovery_{context_};
  ElectionTimer timer_{context_};
  SilenceDetector silence_detector_{context_};
  CommitNotices commit_notices_{context_};
  std::variant<Follower, PreCandidate, Candidate, Leader> role_{std::in_place_type<Follower>, context_, 0};
  std::uint64_t log_version_ = 0;  // The sum of the log's two versions when the peer table last matched it.
  std::uint64_t election_count_ = 0;
  std::uint64_t handover_count_ = 0;  // Of those elections.
  Term charged_term_ = 0;             // Of the last handover that this replica has added to its budget.
  Term postponed_term_ = 0;           // The last term in which it postponed its own election for the successor's.
  Term deferred_term_ = 0;            // The last term in which this replica deferred to a pre-candidate.
  std::optional<Term> outdated_candidate_term_;     // The last term in which it refused a pre-vote for an outdated log.
  std::uint64_t refused_voter_incarnation_id_ = 0;  // The last one whose learner's certificate was logged.
  bool is_repair_allowed_ = false;
  bool is_new_member_ = false;
  bool is_sealed_ = false;
};

}  // namespace flatlog
