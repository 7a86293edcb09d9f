// Receiving entries: from the leader, as committed entries from any node, or as a snapshot.
#include "base/mutation.h"
#include "base/prefetch.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

[[noreturn]] void throw_conflict(Index index) {
  throw_error(
      "the cluster's log conflicts with this replica's committed entry {}, so the cluster recovered from old disks and "
      "lost commands; this replica stops and preserves its data directory: examine it with `flatlog inspect`",
      index);
}

// Prefetches and removes whole blocks of `unprefetched` until it starts 2 KiB after `unread`. Both end together.
void prefetch_ahead(Bytes& unprefetched, Bytes unread) {
  while (unprefetched.size() >= kPrefetchBlockBytes && unprefetched.size() + 2 * kKibibyte > unread.size()) {
    prefetch_block<PrefetchIntent::kRead>(unprefetched.data());
    unprefetched = unprefetched.subspan(kPrefetchBlockBytes);
  }
}

}  // namespace

InputStatus Raft::handle_append_request(Peer& peer, const AppendRequest& request, Bytes entries) {
  if (request.header.term < state_.term && !is_mutation_active("accept_stale_leader")) {
    const AppendResponse response{.header = make_header(PeerMessageType::kAppendResponse, sizeof(AppendResponse)),
                                  .status = AppendStatus::kMismatch};
    host_.send_frame(peer, view_bytes(response));
    return InputStatus::kDone;
  }
  if (is_leader()) return InputStatus::kRejected;
  if (role_ != Role::kFollower || leader_id_ != peer.id) become_follower(peer.id);
  failed_candidacy_count_ = 0;
  leader_contact_ns_ = now_ns_;
  if (request.header.feature_level == 0) adopt_clock_anchor({ClockSource::kWallClocks, state_.term});
  reset_election_deadline();
  is_fetch_needed_ = request.is_fetch_needed != 0;
  session_.stream_id = request.stream_id;
  session_.is_response_due |=
      request.read_round > session_.read_round || now_ns_ >= session_.next_response_ns || entries.empty();
  session_.read_round = std::max(session_.read_round, request.read_round);
  session_.rejoin_index = request.rejoin_index;
  session_.recorded_incarnation_id = request.recipient_incarnation_id;

  const AppendStatus status = is_installing_ ? AppendStatus::kBusy : accept_entries(request, entries);
  if (!is_installing_) {
    const Index limit = is_mutation_active("commit_unmatched_entries") ? log_.get_last_index() : session_.matched_index;
    log_.advance_commit(std::min(request.commit_index, limit));
  }
  if (status != AppendStatus::kAccepted) send_append_response(peer, status);
  return InputStatus::kDone;
}

[[gnu::flatten]] AppendStatus Raft::accept_entries(const AppendRequest& request, Bytes entries) {
  const EntryId& previous_id = request.previous_id;
  // Entries below the ring are committed, and accept_entry verifies the chain that continues them.
  if (previous_id.index >= log_.get_base_index()) {
    if (!log_.contains_entry(previous_id)) {
      if (previous_id.index <= log_.get_commit_index()) throw_conflict(previous_id.index);
      return AppendStatus::kMismatch;
    }
    session_.matched_index = std::max(session_.matched_index, previous_id.index);
  }
  // Another core may have received the frame.
  Bytes unprefetched = entries;
  while (const std::optional<Entry> entry = take_entry(entries)) {
    prefetch_ahead(unprefetched, entries);
    if (entry->header.index < log_.get_base_index()) continue;
    const AppendStatus status = accept_entry(*entry);
    if (status != AppendStatus::kAccepted) return status;
    session_.matched_index = std::max(session_.matched_index, entry->header.index);
  }
  return AppendStatus::kAccepted;
}

// Makes the log contain `entry`, truncating it only at a real conflict.
AppendStatus Raft::accept_entry(const Entry& entry) {
  const Index index = entry.header.index;
  if (index > log_.get_last_index()) {
    if (!verify_entry(entry, log_.get_last_id())) return AppendStatus::kMismatch;
  } else {
    if (log_.contains_entry(entry.get_id())) return AppendStatus::kAccepted;
    if (index <= log_.get_base_index() || !verify_entry(entry, log_.get_ring().get_entry_id(index - 1))) {
      return AppendStatus::kMismatch;
    }
    if (index <= log_.get_commit_index()) throw_conflict(index);
    // With no write in flight, no completion can refer to a truncated entry.
    if (!is_writer_idle()) return AppendStatus::kBusy;
    log_.truncate_entries(index - 1);
    host_.restart_writer(index - 1);
    disk_.durable_index = index - 1;
    session_.matched_index = std::min(session_.matched_index, index - 1);
  }
  if (log_.get_ring().get_free_bytes() < get_entry_size(entry.payload.size())) return AppendStatus::kBusy;
  log_.append_entry(entry.header, entry.payload);
  return AppendStatus::kAccepted;
}

void Raft::run_follower() {
  if (leader_id_ == 0 || disk_.is_read_only) return;
  session_.matched_index = std::max(session_.matched_index, log_.get_commit_index());
  const Index match_index = std::min(session_.matched_index, disk_.durable_index);
  verify_at(session_.rejoin_index, session_.recorded_incarnation_id, match_index);
  if (session_.is_response_due || match_index > session_.acknowledged_index) {
    send_append_response(peers_.get_or_add_peer(leader_id_), AppendStatus::kAccepted);
  }
}

void Raft::send_append_response(const Peer& peer, AppendStatus status) {
  if (now_ns_ >= session_.next_report_ns) send_settings_report(peer);
  // Committed entries match the log of every leader of this term or a later one.
  const Index received_index = std::max(session_.matched_index, log_.get_commit_index());
  const Index match_index =
      is_mutation_active("acknowledge_before_sync") ? received_index : std::min(received_index, disk_.durable_index);
  const AppendResponse response{make_header(PeerMessageType::kAppendResponse, sizeof(AppendResponse)),
                                session_.stream_id,
                                session_.read_round,
                                received_index,
                                match_index,
                                status};
  host_.send_frame(peer, view_bytes(response));
  session_.acknowledged_index = match_index;
  session_.is_response_due = false;
  session_.next_response_ns = now_ns_ + options_.heartbeat_interval_ns;
}

// Adopting the source's term first keeps a deposed leader from replacing or contradicting these entries.
InputStatus Raft::handle_committed_entries(Term term, Bytes entries) {
  if (!observe_term(term) || is_installing_) return InputStatus::kRetry;
  if (role_ == Role::kCandidate || is_leader()) return InputStatus::kRejected;
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->header.index < log_.get_base_index()) continue;
    const AppendStatus status = entry->header.term > term ? AppendStatus::kMismatch : accept_entry(*entry);
    if (status == AppendStatus::kBusy) return InputStatus::kRetry;
    if (status == AppendStatus::kMismatch) return InputStatus::kRejected;
    log_.advance_commit(entry->header.index);
  }
  return entries.empty() ? InputStatus::kDone : InputStatus::kRejected;
}

InputStatus Raft::begin_install(Term term, const EntryId& last_id) {
  if (!observe_term(term)) return InputStatus::kRetry;
  if (role_ == Role::kCandidate || is_leader() || last_id.index <= log_.get_commit_index()) {
    return InputStatus::kRejected;
  }
  if (log_.contains_entry(last_id)) {
    // The entries after it may have been acknowledged, so the log must stay.
    log_.advance_commit(last_id.index);
    return InputStatus::kRejected;
  }
  // A writer that waits for log space needs a local snapshot, which a pending install prevents.
  if (!is_writer_idle()) return disk_.is_log_full ? InputStatus::kRejected : InputStatus::kRetry;
  role_ = Role::kFollower;
  is_installing_ = true;
  return InputStatus::kDone;
}

void Raft::finish_install(const SnapshotBase& base) {
  log_.reset_to_snapshot(base);
  host_.restart_writer(base.last_id.index);
  disk_.durable_index = base.last_id.index;
  session_.matched_index = base.last_id.index;
  is_installing_ = false;
}

}  // namespace flatlog
