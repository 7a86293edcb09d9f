#include "client/leader_tracker.h"

#include <algorithm>

namespace flatlog {
namespace {

// The longest that a new client waits for the other replicas' revocations, once one has answered.
constexpr Nanoseconds kStartTimeoutNs = 500 * kMillisecond;

}  // namespace

LeaderTracker::LeaderTracker(const Config& config, Network& network, Poller& poller,
                             const ReplicaWatch::Options& options)
    : revocation_reports_(network) {
  set_configured_members(config);
  if (configured_members_.empty()) throw_error("the configuration has no replica; create one with `flatlog init`");
  const std::size_t slot_count = configured_members_.size() + kMaxMembers;
  watches_.reserve(slot_count);
  for (std::size_t index = 0; index < slot_count; ++index) watches_.emplace_back(network, poller, index, options);
  add_new_members(configured_members_);
}

ClusterState LeaderTracker::get_cluster_state() const {
  const auto count_dials = [this](DialStatus status) {
    return std::ranges::count_if(
        watches_, [&](const ReplicaWatch& watch) { return watch.get_id() != 0 && watch.get_dial_status() == status; });
  };
  // A paused replica never finishes its first dial, so the rejections need only outnumber those dials.
  const auto rejected_count = count_dials(DialStatus::kRejected);
  const auto idle_count = count_dials(DialStatus::kIdle);
  const auto outdated_count = std::ranges::count_if(watches_, &ReplicaWatch::is_rejection_outdated);
  const bool is_rejected = count_dials(DialStatus::kConnected) == 0 && rejected_count > idle_count;
  return {.leader_id = leader_ ? leader_->id : 0,
          .term = leader_term_,
          .is_rejected = is_rejected,
          .is_rejection_recent = is_rejected && rejected_count - outdated_count > idle_count + outdated_count};
}

std::string LeaderTracker::describe_replicas() const {
  std::string description;
  for (const ReplicaWatch& watch : watches_) {
    if (watch.get_id() == 0) continue;
    if (!description.empty()) description += "; ";
    description += watch.describe_state();
  }
  return description;
}

void LeaderTracker::set_configured_members(const Config& config) {
  configured_members_.clear();
  for (const NodeConfig& node : config.nodes) {
    if (!node.is_observer) configured_members_.push_back({.id = node.id, .address = node.address});
  }
  next_deadline_ns_ = 0;
}

void LeaderTracker::advance_time(Nanoseconds now_ns) {
  if (now_ns < next_deadline_ns_) return;
  // A configured replica that was no member may have become one while the client was cut off.
  if (!leader_) add_new_members(configured_members_);
  next_deadline_ns_ = kNoDeadline;
  for (ReplicaWatch& watch : watches_) next_deadline_ns_ = std::min(next_deadline_ns_, watch.advance_time(now_ns));
  if (is_starting_)
    next_deadline_ns_ = try_finish_start(now_ns) ? now_ns : std::min(next_deadline_ns_, start_deadline_ns_);
  select_leader();
}

void LeaderTracker::read_notices(std::size_t slot_index, Nanoseconds now_ns) {
  ReplicaWatch& watch = watches_[slot_index];
  watch.read_notices(now_ns);
  next_deadline_ns_ = now_ns;
  revocation_reports_.enforce_reports(watches_, watch, now_ns);
  if (is_starting_) {
    try_finish_start(now_ns);
  } else {
    handle_notice(watch, now_ns);
  }
}

// The holder of a revoked key can answer first. Any majority includes a replica that has stored that revocation.
bool LeaderTracker::try_finish_start(Nanoseconds now_ns) {
  const auto has_notice = [](const ReplicaWatch& watch) { return watch.get_notice() != nullptr; };
  const auto first = std::ranges::find_if(watches_, has_notice);
  if (first == watches_.end()) {
    start_deadline_ns_ = kNoDeadline;
    return false;
  }
  start_deadline_ns_ = std::min(start_deadline_ns_, now_ns + kStartTimeoutNs);
  const bool has_majority = 2 * std::ranges::count_if(watches_, has_notice) > std::ssize(configured_members_);
  if (first->get_certificate().name_hash != 0 && now_ns < start_deadline_ns_ &&
      (!has_majority || has_reported_certificate(watches_)) &&
      std::ranges::any_of(watches_, &ReplicaWatch::is_first_notice_pending)) {
    return false;
  }
  is_starting_ = false;
  for (ReplicaWatch& watch : watches_) handle_notice(watch, now_ns);
  return true;
}

void LeaderTracker::handle_notice(ReplicaWatch& watch, Nanoseconds now_ns) {
  if (const LeaderNotice* latest = watch.get_notice(); latest != nullptr && latest->is_serving != 0) {
    for (const Member& member : latest->membership.get_members()) {
      if (member.is_voter != 0) highest_voter_id_ = std::max(highest_voter_id_, member.id);
    }
  }
  // Delayed notices look like a rollback too, so only new connections can confirm one.
  if (get_current_notice(watch) != nullptr && is_rolled_back(*watch.get_notice())) {
    for (ReplicaWatch& other_watch : watches_) other_watch.discard_outdated_notice(now_ns);
  }
  const LeaderNotice* notice = get_current_notice(watch);
  if (notice != nullptr && is_rolled_back(*notice)) {
    leader_term_ = notice->term;
    ++rollback_count_;
  }
  if (notice != nullptr && notice->term >= leader_term_) {
    const bool is_serving = notice->is_serving != 0;
    const bool names_new_leader = notice->term > leader_term_ && (is_serving || notice->leader_id != 0);
    if (names_new_leader) {
      leader_term_ = notice->term;
      std::ranges::for_each(watches_, &ReplicaWatch::mark_connection_outdated);
    }
    select_leader();
    if (is_serving && notice->membership.find_member(watch.get_id()) != nullptr) {
      remove_former_members(notice->membership);
    }
    if (is_serving || !leader_) add_new_members(notice->membership.get_members());
    ReplicaWatch* named_watch = names_new_leader ? find_watch(notice->leader_id) : nullptr;
    if (named_watch != nullptr) named_watch->skip_redial_delay();
  }
  select_leader();
}

void LeaderTracker::report_not_leader(std::size_t slot_index, Nanoseconds now_ns) {
  if (!leader_ || leader_->slot_index != slot_index) return;
  watches_[slot_index].invalidate_notice(now_ns);
  next_deadline_ns_ = now_ns;
  select_leader();
}

// A voter's addition is committed. Removed replicas that have forgotten it may elect a leader of any term.
const LeaderNotice* LeaderTracker::get_current_notice(const ReplicaWatch& watch) const {
  const LeaderNotice* notice = watch.get_notice();
  return notice != nullptr && notice->membership.highest_used_id >= highest_voter_id_ ? notice : nullptr;
}

// A majority voted in leader_term_, so a majority in an earlier term has returned to earlier disks.
bool LeaderTracker::is_rolled_back(const LeaderNotice& notice) const {
  if (notice.is_serving == 0 || notice.term >= leader_term_) return false;
  std::size_t voter_count = 0;
  for (const ReplicaWatch& watch : watches_) {
    if (get_current_notice(watch) == nullptr) continue;
    if (watch.get_notice()->term > notice.term) return false;
    if (notice.membership.has_voter(watch.get_id())) ++voter_count;
  }
  return voter_count >= notice.membership.get_quorum_size();
}

void LeaderTracker::select_leader() {
  std::optional<Leader> leader;
  for (std::size_t index = 0; index < watches_.size(); ++index) {
    const LeaderNotice* notice = get_current_notice(watches_[index]);
    if (notice != nullptr && notice->is_serving != 0 && notice->term == leader_term_) {
      leader = Leader{index, watches_[index].get_id()};
    }
  }
  const bool may_have_restarted = leader && watches_[leader->slot_index].is_notice_inherited();
  has_leader_changed_ |= leader != leader_ || (may_leader_have_restarted_ && !may_have_restarted);
  may_leader_have_restarted_ = may_have_restarted;
  leader_ = leader;
}

void LeaderTracker::remove_former_members(const Membership& membership) {
  for (ReplicaWatch& watch : watches_) {
    if (watch.get_id() == 0 || membership.find_member(watch.get_id()) != nullptr) continue;
    watch.assign_replica(0, {});
    has_removed_member_ = true;
  }
}

void LeaderTracker::add_new_members(std::span<const Member> members) {
  for (const Member& member : members) {
    const auto configured = std::ranges::find(configured_members_, member.id, &Member::id);
    const bool is_configured = configured != configured_members_.end();
    const Address& address = is_configured ? configured->address : member.address;
    ReplicaWatch* watch = find_watch(member.id);
    if (watch == nullptr) {
      watch = find_watch(0);
    } else if (!is_configured || watch->get_address() == address || watch->get_notice() != nullptr) {
      continue;
    }
    if (watch != nullptr) watch->assign_replica(member.id, address);
  }
}

ReplicaWatch* LeaderTracker::find_watch(ReplicaId id) {
  const auto watch = std::ranges::find(watches_, id, &ReplicaWatch::get_id);
  return watch == watches_.end() ? nullptr : &*watch;
}

void throw_rejection(const std::string& description) {
  throw_error("the cluster rejected the handshake ({}); use its own cluster.toml and a certificate with the right role",
              description);
}

}  // namespace flatlog
