// Appending, replication, commit, read confirmation and check-quorum.
#include "base/logging.h"
#include "base/mutation.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

// Fractions of the ring.
constexpr std::size_t kUncommittedDivisor = 8;  // Commands that may await their commit.
constexpr std::size_t kReserveDivisor = 8;      // Kept free for no-ops and membership entries.
constexpr std::size_t kFetchLagDivisor = 16;    // A follower further behind the commit index fetches.

constexpr int kMaxAppendsPerCycle = 8;
// An idle leader announces a new commit index after this fraction of the heartbeat interval.
constexpr int kCommitNoticeDivisor = 10;
// Rejoin rounds are at least this fraction of the election timeout apart.
constexpr int kRejoinIntervalDivisor = 4;

}  // namespace

void Raft::become_leader() {
  log_message(LogLevel::kInfo, "replica {} leads term {} from index {}", options_.id, state_.term,
              log_.get_last_index() + 1);
  role_ = Role::kLeader;
  leader_id_ = options_.id;
  ++election_count_;
  failed_candidacy_count_ = 0;
  is_fetch_needed_ = false;
  quorum_deadline_ns_ = now_ns_ + options_.election_timeout_ns;
  next_timer_ns_ = now_ns_ + options_.heartbeat_interval_ns;
  confirmed_read_round_ = read_round_;
  rejoin_index_ = 0;
  has_quorum_log_space_ = true;

  start_log_clock();

  peers_.get_local().progress = {.settings = options_.local_settings};
  for (Peer* peer : peers_.get_others()) reset_progress(*peer);
  send_clock_notices();
  term_start_index_ = log_.get_last_index() + 1;
  if (log_.get_last_index() == 0) {
    const Membership founding_membership = log_.get_membership();
    append_entry(EntryType::kMembership, view_bytes(founding_membership));
  }
  start_rejoin_round();
}

void Raft::reset_progress(Peer& peer) {
  peer.progress = {.next_index = log_.get_last_index() + 1, .stream_id = ++last_stream_id_};
}

// Records each replica's incarnation and then creates a no-op, whose commit verifies them.
void Raft::start_rejoin_round() {
  is_rejoin_round_needed_ = log_.get_ring().get_free_bytes() < (kMaxMembers + 1) * get_entry_size(0);
  if (is_rejoin_round_needed_) return;
  append_incarnation_records();
  fix_recovery_set();
  rejoin_index_ = append_entry(EntryType::kNoOp);
  next_rejoin_round_ns_ = now_ns_ + options_.election_timeout_ns / kRejoinIntervalDivisor;
}

// The first record makes records mandatory, which every member must understand.
bool Raft::needs_first_incarnation_record() const {
  return !log_.has_incarnation_records() && peers_.get_local().is_member && has_cluster_feature_level(1);
}

// An incarnation is recorded only after it has stored a committed round's no-op. So neither a delayed message nor a
// brief start on the wrong directory supersedes a working one, and a majority without it is known to be running.
bool Raft::needs_incarnation_record(const Peer& peer) const {
  return peer.is_member && peer.header.recovery_state != RecoveryState::kVerified && rejoin_index_ != 0 &&
         std::min(peer.progress.match_index, log_.get_commit_index()) >= rejoin_index_ &&
         log_.has_incarnation_records() && log_.find_incarnation_id(peer.id) != peer.header.incarnation_id;
}

void Raft::append_incarnation_records() {
  const auto append_record = [&](const Peer& peer) {
    append_entry(encode_incarnation_record({peer.id, peer.header.incarnation_id}), {});
  };
  if (needs_first_incarnation_record()) return append_record(peers_.get_local());
  if (needs_incarnation_record(peers_.get_local())) append_record(peers_.get_local());
  for (const Peer* peer : peers_.get_others()) {
    if (needs_incarnation_record(*peer)) append_record(*peer);
  }
}

bool Raft::can_serve() const {
  const bool has_committed = log_.get_commit_index() >= term_start_index_ || is_mutation_active("serve_before_no_op");
  return is_leader() && is_verified() && has_committed && !is_transferring() && !is_stopping_ &&
         result_state_ == ResultState::kConsistent;
}

bool Raft::is_newly_elected() const {
  return is_leader() && now_ns_ < quorum_deadline_ns_ && is_verified() && !is_transferring() && !is_stopping_ &&
         result_state_ == ResultState::kConsistent;
}

bool Raft::has_room_for(std::size_t payload_size_bytes, std::size_t preceding_bytes) const {
  const EntryRing& ring = log_.get_ring();
  const std::size_t capacity_bytes = ring.get_capacity_bytes();
  return ring.get_bytes_after(log_.get_commit_index()) + preceding_bytes < capacity_bytes / kUncommittedDivisor &&
         ring.get_free_bytes() >=
             preceding_bytes + get_entry_size(payload_size_bytes) + capacity_bytes / kReserveDivisor;
}

Index Raft::append_entry(EntryType type, Bytes payload) {
  return append_entry({.payload_checksum = compute_payload_checksum(payload), .type = type}, payload);
}

void Raft::handle_append_response(Peer& peer, const AppendResponse& response) {
  // A response without a stream id answers a request of an earlier term.
  if (response.stream_id == 0 || response.received_index > log_.get_last_index() ||
      response.match_index > response.received_index || response.read_round > read_round_) {
    return;
  }
  Peer::Progress& progress = peer.progress;
  has_new_responses_ = true;
  progress.last_response_ns = now_ns_;
  progress.match_index = std::max(progress.match_index, response.match_index);
  if (peer.is_verified() || is_mutation_active("count_unverified_acknowledgements")) {
    progress.verified_response_ns = now_ns_;
    progress.verified_match_index = std::max(progress.verified_match_index, response.match_index);
    progress.verified_read_round = std::max(progress.verified_read_round, response.read_round);
  }
  if (response.stream_id != progress.stream_id) return;
  const std::size_t resume_lag_bytes = log_.get_ring().get_capacity_bytes() / kFetchLagDivisor / 2;
  const bool needs_rewind = progress.is_fetching ? is_lag_below(response.received_index, resume_lag_bytes)
                                                 : response.status != AppendStatus::kAccepted;
  if (!needs_rewind) return;
  progress.is_fetching = false;
  progress.next_index = response.received_index + 1;
  progress.stream_id = ++last_stream_id_;
  if (response.status == AppendStatus::kBusy) progress.resume_ns = now_ns_ + options_.heartbeat_interval_ns;
}

void Raft::run_leader() {
  if (has_new_responses_) advance_commit();
  if (now_ns_ >= next_timer_ns_) run_leader_timers();
  if (!is_leader()) return;
  if (is_rejoin_round_needed_ && now_ns_ >= next_rejoin_round_ns_) start_rejoin_round();
  if (requested_read_round_ > read_round_) {
    read_round_ = requested_read_round_;
    has_new_responses_ = true;
  }
  for (Peer* peer : peers_.get_others()) replicate_to(*peer);
  if (is_transferring()) run_transfer();
}

void Raft::advance_commit() {
  has_new_responses_ = false;
  Peer::Progress& local = peers_.get_local().progress;
  local.match_index = is_mutation_active("count_own_unsynced_entries") ? log_.get_last_index() : disk_.durable_index;
  if (is_verified()) {
    local.verified_match_index = local.match_index;
    local.verified_read_round = read_round_;
  }
  const Index quorum_index =
      peers_.get_quorum_value([](const Peer& peer) { return peer.progress.verified_match_index; });
  // Counting replicas commits only an entry of the current term (Raft paper, section 5.4.2).
  if (quorum_index >= term_start_index_ || is_mutation_active("commit_earlier_term")) log_.advance_commit(quorum_index);

  const auto has_acknowledged_round = [&](const Peer& peer) {
    const bool is_as_recorded = peer.header.incarnation_id == peer.recorded_incarnation_id ||
                                is_mutation_active("count_unrecorded_incarnation");
    return is_as_recorded && peer.progress.match_index >= rejoin_index_;
  };
  if (log_.get_commit_index() < rejoin_index_ &&
      has_recovery_quorum([](const Peer& peer) { return peer.is_in_recovery_set; }, has_acknowledged_round)) {
    log_.advance_commit(rejoin_index_);
  }
  if (log_.get_commit_index() >= rejoin_index_) verify_at(rejoin_index_, state_.incarnation_id, disk_.durable_index);

  if (confirmed_read_round_ == read_round_) return;
  confirmed_read_round_ =
      std::max(confirmed_read_round_,
               peers_.get_quorum_value([](const Peer& peer) { return peer.progress.verified_read_round; }));
  if (is_mutation_active("read_without_quorum")) confirmed_read_round_ = read_round_;
}

void Raft::run_leader_timers() {
  next_timer_ns_ = now_ns_ + options_.heartbeat_interval_ns;
  run_log_clock();
  Peer::Progress& local = peers_.get_local().progress;
  local.last_response_ns = now_ns_;
  if (is_verified()) local.verified_response_ns = now_ns_;
  if (now_ns_ >= quorum_deadline_ns_ && !has_responding_quorum()) {
    log_message(LogLevel::kWarning, "replica {} has no quorum for {} ms", options_.id,
                options_.election_timeout_ns / kMillisecond);
    become_follower(0);
    return;
  }
  if (log_.get_commit_index() < rejoin_index_ && has_recovery_set_changed()) is_rejoin_round_needed_ = true;
  if (needs_first_incarnation_record() || needs_incarnation_record(peers_.get_local()) ||
      std::ranges::any_of(peers_.get_others(), [&](const Peer* peer) { return needs_incarnation_record(*peer); })) {
    is_rejoin_round_needed_ = true;
    // The previous round is committed, so these rounds cannot accumulate.
    if (log_.get_commit_index() >= rejoin_index_) next_rejoin_round_ns_ = now_ns_;
  }
  // Voters that do not answer are no reason to refuse commands, unless the log of another one is full.
  const auto is_full = [&](const Peer& peer) { return peer.id != options_.id && peer.header.is_log_full != 0; };
  const auto has_space = [&](const Peer& peer) {
    return peer.id == options_.id || (!is_full(peer) && is_answering(peer));
  };
  has_quorum_log_space_ =
      peers_.count_voters(is_full) == 0 || peers_.count_voters(has_space) >= peers_.get_quorum_size();
  transfer_if_unfit();
}

bool Raft::has_responding_quorum() const {
  const Nanoseconds oldest_ns = now_ns_ - options_.election_timeout_ns;
  return peers_.get_quorum_value([](const Peer& peer) { return peer.progress.verified_response_ns; }) >= oldest_ns ||
         has_recovery_quorum([&](const Peer& peer) { return belongs_in_recovery_set(peer); },
                             [&](const Peer& peer) { return peer.progress.last_response_ns >= oldest_ns; });
}

// Returns whether the ring holds the entries after `index`, and the committed ones among them are
// at most `size_bytes`.
bool Raft::is_lag_below(Index index, std::size_t size_bytes) const {
  if (index >= log_.get_commit_index()) return true;
  const EntryRing& ring = log_.get_ring();
  return index >= log_.get_base_index() &&
         ring.get_bytes_after(index) - ring.get_bytes_after(log_.get_commit_index()) <= size_bytes;
}

void Raft::replicate_to(Peer& peer) {
  Peer::Progress& progress = peer.progress;
  const EntryRing& ring = log_.get_ring();
  if (!progress.is_fetching && !is_lag_below(progress.next_index - 1, ring.get_capacity_bytes() / kFetchLagDivisor)) {
    progress.is_fetching = true;
    progress.stream_id = ++last_stream_id_;
    progress.last_send_ns = 0;
  }
  if (progress.is_fetching) progress.next_index = log_.get_last_index() + 1;
  if (now_ns_ >= progress.resume_ns) {
    for (int count = 0; count < kMaxAppendsPerCycle && progress.next_index <= log_.get_last_index(); ++count) {
      const Index last_index =
          ring.find_last_fitting(progress.next_index, log_.get_last_index(), options_.max_append_bytes);
      if (!send_append(peer, last_index)) return;
    }
  }
  const bool has_new_commit = progress.sent_commit_index < log_.get_commit_index() && !progress.is_fetching;
  const Nanoseconds interval_ns = options_.heartbeat_interval_ns / (has_new_commit ? kCommitNoticeDivisor : 1);
  if (progress.sent_read_round < read_round_ || now_ns_ - progress.last_send_ns >= interval_ns) {
    send_append(peer, progress.next_index - 1);
  }
}

bool Raft::send_append(Peer& peer, Index last_index) {
  Peer::Progress& progress = peer.progress;
  const bool is_round_committed =
      log_.get_commit_index() >= rejoin_index_ || is_mutation_active("verify_before_commit");
  const AppendRequest request{.header = make_header(PeerMessageType::kAppendRequest, sizeof(AppendRequest)),
                              .previous_id = log_.get_ring().get_entry_id(progress.next_index - 1),
                              .commit_index = log_.get_commit_index(),
                              .stream_id = progress.stream_id,
                              .read_round = read_round_,
                              .rejoin_index = is_round_committed ? rejoin_index_ : 0,
                              .recipient_incarnation_id = peer.recorded_incarnation_id,
                              .is_fetch_needed = progress.is_fetching ? 1U : 0U};
  record_request(peer);
  if (!host_.send_append(peer, request, last_index)) return false;
  progress.next_index = last_index + 1;
  progress.last_send_ns = now_ns_;
  progress.sent_commit_index = request.commit_index;
  progress.sent_read_round = read_round_;
  return true;
}

}  // namespace flatlog
