#include "node/apply/held_replies.h"

#include <algorithm>
#include <ranges>

namespace flatlog {

void ProbeQueue::record_probe(Term term, std::uint64_t incarnation_id, const ResultProbe& probe, Index applied_index) {
  // The probes expire with the Progress that they came from.
  if (const std::pair source(term, incarnation_id); std::exchange(source_, source) != source) {
    while (!probes_.empty()) probes_.pop();
    reached_probe_ = {};
  }
  const Index last_index = probes_.empty() ? reached_probe_.index : probes_[probes_.size() - 1].index;
  if (probe.index > last_index && probes_.size() < kCapacity) probes_.push(probe);
  while (!probes_.empty() && probes_.front().index <= applied_index) reached_probe_ = probes_.pop();
}

bool HeldReplies::push_reply(const Requester& requester, Index index, Nanoseconds commit_time_ns, Bytes payload,
                             CommandFailure failure) {
  if (replies_.size() == capacity_) return false;
  HeldReply& reply = replies_.emplace();
  reply = {state_.get_applied_results(),
           requester,
           index,
           commit_time_ns,
           failure,
           static_cast<std::uint32_t>(payload.size())};
  copy_bytes(reply.payload, payload);
  return true;
}

bool HeldReplies::confirm_term_start() {
  const Index start_index = raft_.get_term_start_index();
  agreed_index_ = released_index_ = 0;
  matching_indexes_ = {};
  if (state_.get_applied_id().index < start_index) return false;
  if (term_start_.index != start_index) term_start_ = {start_index, state_.get_result_checksum()};
  if (compute_agreed_index() < start_index) return false;
  confirmed_term_ = raft_.get_vote_state().term;
  return true;
}

Index HeldReplies::compute_agreed_index() {
  const PeerTable& peers = raft_.get_peers();
  // Any minority may have a change that no logged command has shown, whatever the other voters do.
  if (raft_.get_options().is_embedded) {
    return peers.get_quorum_value([&](const Peer& peer) -> Index {
      if (peer.header.result_state == ResultState::kDiverged) return 0;
      return &peer == &peers.get_local() ? kMaxIndex : find_confirmed_index(peer);
    });
  }
  const Nanoseconds oldest_ns = raft_.get_running_time_ns() - election_timeout_ns_;
  std::array<Index, kMaxMembers> indexes{};
  std::size_t vote_count = 0;
  std::size_t current_count = 0;
  for (const Peer* peer : peers.get_voters()) {
    if (peer->header.result_state == ResultState::kDiverged) continue;
    const Progress& progress = raft_.get_replicator().get_progress(*peer);
    indexes[vote_count++] = peer == &peers.get_local() ? kMaxIndex : find_confirmed_index(*peer);
    // A voter with another or an unknown build could contradict the results when it returns.
    if (progress.has_other_build || (progress.last_response_ns >= oldest_ns && !progress.is_fetching)) ++current_count;
  }
  // Diverged voters count for commits but have no vote, so fewer than a majority of the others may be running.
  const std::size_t diverged_count = peers.get_voters().size() - vote_count;
  const std::size_t min_count = std::max(peers.get_quorum_size(), diverged_count + 1) - diverged_count;
  const std::size_t needed_count = std::min(vote_count / 2 + 1, std::max(current_count, min_count));
  std::ranges::sort(indexes, std::greater());
  return indexes[needed_count - 1];
}

Index HeldReplies::find_confirmed_index(const Peer& peer) {
  const Progress& progress = raft_.get_replicator().get_progress(peer);
  const bool trusts_build = confirmed_term_ == raft_.get_vote_state().term;
  const std::size_t slot_index = raft_.get_peers().get_slot_index(peer);
  ProbeQueue& probes = probe_queues_[slot_index];
  probes.record_probe(raft_.get_vote_state().term, peer.header.incarnation_id, progress.applied,
                      state_.get_applied_id().index);
  matching_indexes_[slot_index] =
      std::max(find_matching_index(progress.applied), find_matching_index(probes.get_reached_probe()));
  return std::max(trusts_build ? progress.same_build_index : 0, matching_indexes_[slot_index]);
}

// The checksum is chained, so an equal one confirms every earlier result.
Index HeldReplies::find_matching_index(const ResultProbe& results) const {
  if (results.index == 0) return 0;
  if (results.checksum == state_.get_result_checksum()) return state_.get_applied_id().index;
  const auto offsets = std::views::iota(std::size_t{0}, replies_.size());
  const auto later = std::ranges::partition_point(
      offsets, [&](std::size_t offset) { return replies_[offset].applied.index <= results.index; });
  const ResultProbe& own = later == offsets.begin() ? term_start_ : replies_[later[-1]].applied;
  return own.checksum == results.checksum ? own.index : 0;
}

}  // namespace flatlog
