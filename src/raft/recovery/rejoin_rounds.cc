#include "raft/recovery/rejoin_rounds.h"

#include "raft/commit_limit.h"

namespace flatlog {

void RejoinRounds::start_round() {
  is_round_needed_ = context_.log.get_ring().get_free_bytes() < (kMaxMembers + 1) * get_entry_size(0);
  if (is_round_needed_) return;
  append_records();
  // The ids are recorded first, so the no-op is younger than each of those incarnations.
  recovery_.start_round();
  rejoin_index_ = context_.append_entry(EntryType::kNoOp);
  CHECK_GT(rejoin_index_, completed_index_);
  round_start_ns_ = context_.now_ns;
  next_round_ns_ = context_.now_ns + context_.timing.rejoin_round_interval_ns;
}

void RejoinRounds::handle_message(const Peer& peer) {
  is_round_needed_ |= peer.is_member && !peer.is_verified() &&
                      peer.header.incarnation_id != recovery_.get_recorded_incarnation_id(peer);
}

void RejoinRounds::run_timer() {
  // After a reboot, only a later entry shows that the move is complete.
  if (has_recorded_move_ && !is_round_pending() && context_.log.get_ring().get_free_bytes() >= get_entry_size(0)) {
    has_recorded_move_ = false;
    context_.append_entry(EntryType::kNoOp);
  }
  if (is_round_pending() && !is_round_needed_) replace_outdated_round();
  if (needs_first_record() || needs_record(context_.peers.get_local()) ||
      std::ranges::any_of(context_.peers.get_others(), [&](const Peer* peer) { return needs_record(*peer); })) {
    is_round_needed_ = true;
    if (!is_round_pending()) next_round_ns_ = context_.now_ns;
  }
  if (!is_round_pending() && !is_round_needed_) replacement_backoff_ns_ = 0;
}

// A voter with a slow disk can leave and reenter the set with each write, and each new round causes another write.
// The exponential backoff lets a round outlast those writes. A postponed replacement is not remembered, because it
// would replace a complete round before the members learn of its commit.
void RejoinRounds::replace_outdated_round() {
  if (context_.now_ns < next_round_ns_ || !recovery_.has_set_changed() || recovery_.is_blocked_by_stalled_disk())
    return;
  if (!recovery_.has_availability_changed()) {
    if (context_.now_ns - round_start_ns_ < replacement_backoff_ns_) return;
    replacement_backoff_ns_ = std::max(2 * replacement_backoff_ns_, context_.options.disk_stall_timeout_ns);
  }
  start_round();
}

// A later incarnation may have forgotten a vote that the recorded one gave after the round started.
bool RejoinRounds::has_stored_round(const Peer& peer) const {
  return peer.header.incarnation_id == recovery_.get_recorded_incarnation_id(peer) &&
         replicator_.get_progress(peer).match_index >= rejoin_index_;
}

void RejoinRounds::handle_acknowledgement(const Peer& peer) {
  if (replicator_.get_progress(peer).match_index >= rejoin_index_) recovery_.record_completion(peer);
}

void RejoinRounds::complete_round(Index stored_index) {
  if (stored_index >= rejoin_index_) completed_index_ = rejoin_index_;
  if (is_round_pending() && recovery_.has_quorum([&](const Peer& peer) { return has_stored_round(peer); })) {
    completed_index_ = rejoin_index_;
    context_.log.advance_commit(limit_commit_index(context_, replicator_, rejoin_index_));
  }
  CHECK_LE(completed_index_, rejoin_index_);
  if (context_.is_verified()) return;
  context_.verify_incarnation(get_committed_index(), context_.state.incarnation_id, context_.disk.durable_index);
}

// The first incarnation record makes records mandatory.
bool RejoinRounds::needs_first_record() const {
  return !context_.log.has_incarnation_records() && context_.peers.get_local().is_member;
}

// An incarnation is recorded only after it has stored a committed round's no-op. So neither a delayed message nor a
// brief start on the wrong directory supersedes a working one, and a quorum without it is known to be running.
bool RejoinRounds::needs_record(const Peer& peer) const {
  const ReplicatedLog& log = context_.log;
  // A verified member may have moved before records started. One that is superseded takes a new id first.
  if (peer.header.recovery_state == RecoveryState::kVerified && log.find_incarnation_id(peer.id) != 0) return false;
  return peer.is_member && rejoin_index_ != 0 &&
         std::min(replicator_.get_progress(peer).match_index, completed_index_) >= rejoin_index_ &&
         log.has_incarnation_records() && log.find_incarnation_id(peer.id) != peer.header.incarnation_id;
}

void RejoinRounds::append_records() {
  const auto append_record = [&](const Peer& peer) {
    CHECK(peer.is_member && peer.header.incarnation_id != 0);
    has_recorded_move_ |= context_.log.has_other_location(peer.id, peer.header.incarnation_id);
    context_.append_entry(encode_incarnation_record({peer.id, peer.header.incarnation_id}), {});
  };
  const Peer& local = context_.peers.get_local();
  if (needs_first_record()) return append_record(local);
  if (needs_record(local)) append_record(local);
  for (const Peer* peer : context_.peers.get_others()) {
    if (needs_record(*peer)) append_record(*peer);
  }
}

}  // namespace flatlog
