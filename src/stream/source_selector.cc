#include "stream/source_selector.h"

#include <algorithm>
#include <ranges>

#include "stream/restored_index.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxObserverTimeoutCount = 3;  // Then the replicas precede the other observers.

}  // namespace

SourceSelector::SourceSelector(const Config& config, Network& network, Clock& clock, const StreamPolicy& policy,
                               SourceList sources, ReplicaId local_id)
    : network_(network),
      clock_(clock),
      timing_(config),
      policy_(policy),
      cluster_id_(config.cluster_id),
      local_id_(local_id),
      sources_(std::move(sources)) {
  CHECK(!sources_.empty());
  for (const NodeConfig& node : config.nodes) {
    states_[node.id].is_observer = node.is_observer;
    if (is_pinned() && !node.is_observer) commit_index_sources_.push_back({node.id, node.address});
  }
}

void SourceSelector::use_gap_memory(GapMemory& memory, Index first_index) {
  gap_memory_ = &memory;
  const std::optional<ReportedGap> gap =
      memory.find_gap(cluster_id_, first_index, clock_.get_monotonic_ns() - policy_.retention_timeout_ns);
  if (!gap) return;
  gap_answer_ = gap->answer;
  for (const ReportedGap::Node& node : gap->nodes) {
    const auto source = std::ranges::find(sources_, node.source.id, &StreamSource::id);
    if (source != sources_.end() && source->address != node.source.address) continue;
    SourceState& state = states_[node.source.id];
    state.wait_start_time_ns = node.wait_start_time_ns;
    if (node.first_timeout_ns) state.unresponsive_node.emplace(*node.first_timeout_ns, node.last_failure_time_ns);
    if (node.is_former_member && source != sources_.end()) state.former_source = *source;
  }
}

void SourceSelector::store_gap(Index missing_index) const {
  if (gap_memory_ == nullptr) return;
  ReportedGap gap{missing_index, clock_.get_monotonic_ns(), gap_answer_};
  for (const StreamSource& source : sources_) {
    if (!states_.contains(source.id)) continue;
    const SourceState& state = states_.at(source.id);
    gap.nodes.push_back(
        {source, state.former_source.has_value(),
         state.unresponsive_node ? std::optional(state.unresponsive_node->get_first_timeout_ns()) : std::nullopt,
         state.get_last_failure_time_ns(), state.wait_start_time_ns});
  }
  gap_memory_->store_gap(cluster_id_, std::move(gap));
}

void SourceSelector::add_members(const Membership& membership) {
  const std::size_t previous_count = sources_.size();
  add_member_sources(is_pinned() ? commit_index_sources_ : sources_, membership, local_id_);
  // No pass may conclude anything without the new members.
  for (const StreamSource& source : std::span(sources_).subspan(previous_count)) pass_.add_source(source);
}

void SourceSelector::adopt_notice(const LeaderNotice& notice, bool is_current, ReplicaId reporter_id,
                                  ReplicaId source_id) {
  if (notice.leader_id != 0) leader_id_ = notice.leader_id;
  add_members(notice.membership);
  if (is_current && local_id_ == 0 && !is_pinned() && !needs_former_members_) {
    remove_former_members(notice.membership, reporter_id, source_id);
  }
}

// Each one whose host is gone would delay every failover. A new member's id is above all earlier ones, so a lower id
// never returns. The sources that are in use stay.
void SourceSelector::remove_former_members(const Membership& membership, ReplicaId reporter_id, ReplicaId source_id) {
  ReplicaId max_id = 0;
  for (const Member& member : membership.get_members()) max_id = std::max(max_id, member.id);
  const auto is_removed = [&](const StreamSource& source) {
    return source.id < max_id && membership.find_member(source.id) == nullptr && !states_[source.id].is_observer &&
           source.id != reporter_id && source.id != source_id;
  };
  for (const StreamSource& source : sources_) {
    if (!is_removed(source)) continue;
    pass_.remove_source(source.id);
    // A later gap is not delayed again by one that stays silent.
    if (SourceState& state = states_[source.id]; !state.former_source) {
      state.former_source = source;
      state.unresponsive_node.reset();
    }
  }
  std::erase_if(sources_, is_removed);
  CHECK(!sources_.empty());
}

// The members may all have started from a later snapshot.
void SourceSelector::restore_former_members() {
  needs_former_members_ = true;
  for (const auto& [id, state] : states_) {
    if (!state.former_source || std::ranges::count(sources_, id, &StreamSource::id) > 0) continue;
    sources_.push_back(*state.former_source);
    pass_.append_source(*state.former_source);
  }
}

void SourceSelector::select_source(ReplicaId first_id, ReplicaId last_id) {
  restart_pass(first_id, last_id);
  if (first_id == leader_id_) pass_.accept_leader();
}

std::unique_ptr<StreamConnection> SourceSelector::take_ready_connection() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (auto& [id, state] : states_) {
    if (!state.unresponsive_node) continue;
    const UnresponsiveNode::PollResult result = state.unresponsive_node->poll_connection(timing_, now_ns);
    if (result == UnresponsiveNode::PollResult::kHasInput) return state.unresponsive_node->take_connection();
    if (result == UnresponsiveNode::PollResult::kRefused) state.unresponsive_node.reset();  // The next pass reports it.
  }
  return nullptr;
}

bool SourceSelector::has_finished_pass() {
  if (pass_.is_finished() &&
      (outage_.first_available_index || count_reason(list_failures(states_), DisconnectReason::kUnreadable) > 0)) {
    restore_former_members();
  }
  return pass_.is_finished();
}

std::optional<EntryId> SourceSelector::conclude_pass(const EntryId& previous) {
  using enum OutageDecision::Action;
  CHECK(pass_.is_finished());
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  retry_time_ns_ = now_ns + timing_.get_retry_delay_ns(outage_.pass_count++);
  const Index next_index = previous.index + 1;
  const Index restored_index = compute_restored_first_index(next_index, cluster_id_);
  const OutageDecision decision = classify_outage(states_, outage_, policy_, sources_.size(),
                                                  outage_.resume_index.value_or(restored_index), now_ns);
  Disconnects failures = list_failures(states_);
  for (auto& [id, state] : states_) {
    state.answers.failure.reset();
    if (decision.restarts_waits) state.wait_start_time_ns.reset();
  }
  for (const ReplicaId id : decision.awaited_ids)
    states_[id].wait_start_time_ns = states_[id].get_wait_start_ns(now_ns);
  outage_.first_available_index.reset();
  previous_available_index_ = decision.first_available_index;
  restart_pass(0, 0);

  if (decision.action == kReportConflict) throw LogConflict(next_index - 1);
  if (decision.action == kReportUnavailable) {
    outage_.start_time_ns.reset();
    throw_unavailable(failures, sources_.size());
  }
  if (decision.action == kRetry) return std::nullopt;
  CHECK(decision.first_available_index.has_value());
  if (decision.action == kContinueAfterRestore) {
    // The checksum chain continues from the restored index, and not from an earlier resume point.
    if (decision.first_available_index == restored_index)
      return EntryId{restored_index - 1, previous.term, previous.checksum};
    return EntryId{.index = *decision.first_available_index - 1};
  }
  store_gap(next_index);
  std::erase_if(failures, [&](const auto& pair) { return std::ranges::count(decision.awaited_ids, pair.first) == 0; });
  throw IndexNotRetained(next_index, select_resume_index(next_index, *decision.first_available_index, now_ns),
                         decision.awaited_ids, describe_disconnects(failures));
}

// If a ring retains more than the log, its first index advances during each pass, and a reader would never reach it.
// One miss can be the recycling of a segment, so only further ones add a margin.
Index SourceSelector::select_resume_index(Index next_index, Index first_available_index, Nanoseconds now_ns) {
  const bool is_miss = policy_.is_subscriber() && next_index == last_resume_.index &&
                       first_available_index > next_index && now_ns - last_resume_.time_ns < timing_.probe_interval_ns;
  const std::size_t miss_count = is_miss ? last_resume_.miss_count + 1 : 0;
  Index index = first_available_index;
  if (miss_count > 1 && gap_commit_index_ > index) {
    index += std::min(miss_count * (index - next_index), gap_commit_index_ - index);
  }
  last_resume_ = {index, now_ns, miss_count};
  return index;
}

std::unique_ptr<StreamConnection> SourceSelector::start_attempt(StreamConnectionOptions options) {
  CHECK(!pass_.is_finished());
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const StreamSource source = pass_.take_source();
  if (source.is_fallback && policy_.is_node() && outage_.first_available_index) return nullptr;
  if (source.is_commit_index_source) options.first_index = options.last_index = kMaxIndex;
  SourceState& state = states_[source.id];
  // A distant node would otherwise time out before each answer, which looks like a partition and restarts the waits.
  if (policy_.is_subscriber()) {
    options.first_input_timeout_ns = std::min(2 * state.answers.delay_ns, timing_.max_idle_timeout_ns);
  }
  const auto connect = [&] { return std::make_unique<StreamConnection>(network_, clock_, source, options); };
  if (!state.unresponsive_node) return connect();

  if (!state.unresponsive_node->has_connection())
    state.unresponsive_node->add_connection(connect(), /*has_timed_out=*/false, now_ns);
  const Nanoseconds idle_time_ns = timing_.idle_timeout_ns + state.get_idle_time_ns(now_ns);
  if (!outage_.start_time_ns) outage_.start_time_ns = now_ns;
  state.answers.failure =
      StreamFailure(source, DisconnectReason::kTimeout, fmt::format("no input for {} ms", idle_time_ns / kMillisecond))
          .get_disconnect();
  return nullptr;
}

bool SourceSelector::record_failure(const StreamFailure& failure, std::unique_ptr<StreamConnection> connection,
                                    const StreamCursor& cursor, Nanoseconds attempt_time_ns, bool was_healthy) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const StreamSource source = connection->get_source();
  CHECK(failure.get_disconnect().node_id == source.id);
  if (failure.get_reason() == DisconnectReason::kNotRetained &&
      timing_.is_current(connection->get_last_header().staleness_ns)) {
    gap_commit_index_ = connection->get_last_header().commit_index;
    outage_.membership = connection->get_notice().value_or(LeaderNotice()).membership;
    if (cursor.has_conflict(connection->get_term_starts())) record_conflict();
  }
  if (policy_.needs_only_commands && !outage_.resume_index) {
    outage_.resume_index = connection->get_term_starts().find_resume_index(cursor.get_previous_id());
  }
  SourceState& state = states_[source.id];
  state.answers.delay_ns = connection->get_first_input_delay_ns();
  if (failure.get_reason() == DisconnectReason::kTimeout) {
    const bool is_first_timeout = !state.unresponsive_node;
    if (is_first_timeout) state.unresponsive_node.emplace(now_ns);
    state.unresponsive_node->add_connection(std::move(connection), is_first_timeout, now_ns);
  } else {
    state.unresponsive_node.reset();
    state.answers.attempt_time_ns = attempt_time_ns;
  }
  const bool is_answer = update_pass(failure, source, was_healthy);
  if (is_answer) record_answer(failure);
  if (policy_.retention_timeout_ns > 0 && has_partition_ended(failure)) restart_waits();
  return is_answer;
}

bool SourceSelector::update_pass(const StreamFailure& failure, const StreamSource& source, bool was_healthy) {
  if (failure.get_reason() == DisconnectReason::kNodeIsLeader) {
    leader_id_ = source.id;
    if (!was_healthy && source.avoids_leader) {
      pass_.defer_leader(source);
      return false;
    }
  }
  if (failure.get_reason() == DisconnectReason::kStale && behind_time_ns_ && !source.is_commit_index_source) {
    for (const StreamSource& replica : commit_index_sources_) {
      if (replica.id != source.id) pass_.add_commit_index_source(replica);
    }
  }
  count_observer_timeout(source.id, failure.get_reason(), outage_.observer_timeout_count, pass_);
  if (!outage_.start_time_ns) outage_.start_time_ns = clock_.get_monotonic_ns();
  return !source.is_commit_index_source;
}

// Each silent observer costs a timeout, and a lost site can have hundreds. The probes return to one that answers.
void SourceSelector::count_observer_timeout(ReplicaId id, DisconnectReason reason, std::size_t& observer_timeout_count,
                                            SourcePass& pass) const {
  if (reason != DisconnectReason::kTimeout || !is_observer(id)) return;
  if (++observer_timeout_count != kMaxObserverTimeoutCount) return;
  for (const StreamSource& replica : sources_ | std::views::reverse) {
    if (is_observer(replica.id)) continue;
    pass.remove_source(replica.id);
    pass.add_source(replica);
  }
}

void SourceSelector::record_answer(const StreamFailure& failure) {
  using enum DisconnectReason;
  const Disconnect disconnect = failure.get_disconnect();
  const DisconnectReason reason = disconnect.reason;
  SourceAnswers& answers = states_[disconnect.node_id].answers;
  answers.failure = disconnect;
  answers.cannot_send_entry = reason == kUnreadable || reason == kStale || reason == kCorrupt;
  if (reason != kNotRetained) return;
  if (failure.get_first_available_index() < outage_.first_available_index.value_or(kMaxIndex)) {
    outage_.first_available_index = failure.get_first_available_index();
    retaining_id_ = disconnect.node_id;
  }
  if (std::exchange(answers.has_recycled_entry, true)) return;
  // These nodes may have fetched the entry after their answer and before this node recycled it.
  for (const StreamSource& source : sources_) {
    const SourceAnswers& other = states_[source.id].answers;
    if (policy_.retention_timeout_ns > 0 && other.cannot_send_entry && other.failure) pass_.append_source(source);
  }
  for (auto& [id, state] : states_) state.answers.cannot_send_entry = false;
}

bool SourceSelector::has_partition_ended(const StreamFailure& failure) {
  using enum DisconnectReason;
  const ReplicaId id = failure.get_disconnect().node_id;
  const DisconnectReason reason = failure.get_reason();
  if (id == gap_answer_.node_id && (reason == kTimeout || reason == kUnreachable || reason == kClosed)) {
    gap_answer_.has_node_failed = true;
  }
  if (reason != kNotRetained) return false;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const GapAnswer previous = gap_answer_;
  const bool was_interrupted = previous.has_node_failed && now_ns - previous.time_ns >= previous.min_interruption_ns;
  gap_answer_ = {id, now_ns, previous.min_interruption_ns * (was_interrupted ? 2 : 1)};
  return previous.node_id == 0 || was_interrupted;
}

void SourceSelector::restart_waits() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (auto& [id, state] : states_) {
    if (state.unresponsive_node) state.unresponsive_node.emplace(now_ns);
    state.wait_start_time_ns.reset();
  }
  // The longer timeout restarts too, so that it does not preempt the report of a gap.
  if (policy_.retention_timeout_ns < policy_.unavailable_timeout_ns) outage_.start_time_ns = now_ns;
}

Nanoseconds SourceSelector::record_lagging_node() {
  if (!behind_time_ns_) behind_time_ns_ = clock_.get_monotonic_ns();
  return *behind_time_ns_;
}

void SourceSelector::record_success(ReplicaId id) {
  states_[id].unresponsive_node.reset();
  states_[id].wait_start_time_ns.reset();
  end_outage();
}

ReplicaId SourceSelector::record_seek(bool has_source) {
  end_outage();
  retry_time_ns_ = 0;
  return has_source ? 0 : std::exchange(retaining_id_, 0);
}

void SourceSelector::end_outage() {
  outage_ = {};
  needs_former_members_ = false;
  behind_time_ns_.reset();
  previous_available_index_.reset();
  for (auto& [id, state] : states_) state.answers = {};
  close_connections();
}

void SourceSelector::forget_failures() {
  for (auto& [id, state] : states_) {
    state.unresponsive_node.reset();
    state.wait_start_time_ns.reset();
  }
  gap_answer_ = {};
}

void SourceSelector::close_connections() {
  for (auto& [id, state] : states_) {
    if (state.unresponsive_node) state.unresponsive_node->take_connection();
  }
}

}  // namespace flatlog
