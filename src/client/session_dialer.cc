#include "client/session_dialer.h"

#include <algorithm>
#include <utility>

#include "client/timer_heap.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxDialsPerReplica = 16;
// The rest stays free for the time when the replica becomes the leader, since a dial can hang until its timeout.
constexpr std::size_t kMaxStandbyDialsPerReplica = kMaxDialsPerReplica / 2;
constexpr Nanoseconds kRetryIntervalNs = 20 * kMillisecond;
// A dial to the leader that takes longer than this may hang, and then the standby connections are needed soon.
constexpr Nanoseconds kLeaderPriorityNs = 100 * kMillisecond;
constexpr Nanoseconds kReleaseIntervalNs = kMillisecond;
constexpr Nanoseconds kStandbyDeferralNs = 5 * kMillisecond;

}  // namespace

SessionDialer::SessionDialer(Network& network, Poller& poller, const LeaderTracker& tracker,
                             const EventLoopOptions& options)
    : network_(network), poller_(poller), tracker_(tracker), options_(options), slots_(tracker.get_watches().size()) {
  connected_tokens_.reserve(slots_.size() * kMaxDialsPerReplica);
}

void SessionDialer::reserve_dialers(std::size_t session_count) {
  const std::size_t dial_count = std::min(session_count, kMaxDialsPerReplica);
  for (Slot& slot : slots_) {
    while (slot.dials.size() < dial_count) slot.dials.emplace_back(network_);
  }
}

void SessionDialer::request_connection(std::size_t slot_index, SessionLink& link) {
  link.unlink();
  link.is_deferred = false;
  slots_[slot_index].waiting_links.push_back(link);
  next_deadline_ns_ = 0;
}

void SessionDialer::defer_connection(std::size_t slot_index, SessionLink& link, Nanoseconds now_ns) {
  Slot& slot = slots_[slot_index];
  link.unlink();
  link.is_deferred = true;
  slot.deferred_links.push_back(link);
  slot.release_time_ns = now_ns + kRetryIntervalNs;
  next_deadline_ns_ = std::min(next_deadline_ns_, slot.release_time_ns);
}

void SessionDialer::prioritize_connection(std::size_t slot_index, SessionLink& link) {
  if (link.is_deferred || !link.is_linked()) return;
  link.unlink();
  slots_[slot_index].waiting_links.push_front(link);
}

void SessionDialer::release_deferred_link(Slot& slot, Nanoseconds now_ns) {
  if (now_ns >= slot.release_time_ns) {
    SessionLink& link = *slot.deferred_links.pop_front();
    link.is_deferred = false;
    slot.waiting_links.push_back(link);
    slot.release_time_ns = now_ns + kReleaseIntervalNs;
  }
  next_deadline_ns_ = std::min(next_deadline_ns_, slot.release_time_ns);
}

void SessionDialer::delay_dials(std::size_t slot_index, Nanoseconds now_ns) {
  slots_[slot_index].retry_time_ns = now_ns + kRetryIntervalNs;
}

std::span<const std::uint64_t> SessionDialer::advance_time(Nanoseconds now_ns) {
  connected_tokens_.clear();
  next_deadline_ns_ = kNoDeadline;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].pending_count > 0) finish_dials(index, now_ns);
    if (!slots_[index].deferred_links.is_empty()) release_deferred_link(slots_[index], now_ns);
  }
  // The leader's slot is first, so that the others see its dials.
  const std::size_t first_index = tracker_.get_leader() ? tracker_.get_leader()->slot_index : 0;
  for (std::size_t offset = 0; offset < slots_.size(); ++offset) {
    const std::size_t index = (first_index + offset) % slots_.size();
    if (!slots_[index].waiting_links.is_empty()) start_dials(index, now_ns);
  }
  return connected_tokens_;
}

bool SessionDialer::is_standby_needed(std::size_t slot_index) const {
  return options_.uses_standby_connections && tracker_.get_watches()[slot_index].get_notice() != nullptr;
}

void SessionDialer::finish_dials(std::size_t slot_index, Nanoseconds now_ns) {
  Slot& slot = slots_[slot_index];
  for (DialAttempt& dial : slot.dials) {
    if (!dial.is_pending()) continue;
    DialResult result = dial.poll_dial();
    next_deadline_ns_ = std::min(next_deadline_ns_, dial.get_poll_deadline(now_ns));
    if (dial.is_pending()) continue;
    --slot.pending_count;
    if (dial.get_recipient_id() != tracker_.get_watches()[slot_index].get_id()) continue;
    // The key that a voter had as a learner stays valid.
    if (result.status != DialStatus::kConnected || result.connection->get_info().has_non_voter_certificate()) {
      delay_dials(slot_index, now_ns);
    } else if (SessionLink* link = slot.waiting_links.pop_front()) {
      poller_.add_connection(*result.connection, link->token);
      link->connection = std::move(result.connection);
      link->replica_id = dial.get_recipient_id();
      connected_tokens_.push_back(link->token);
    }
  }
}

bool SessionDialer::must_defer_standby_dials(Nanoseconds now_ns) const {
  const auto& leader = tracker_.get_leader();
  if (!leader) return false;
  const Slot& slot = slots_[leader->slot_index];
  return (slot.pending_count > 0 && now_ns < slot.last_dial_time_ns + kLeaderPriorityNs) ||
         network_.has_dial_backlog(leader->id);
}

void SessionDialer::start_dials(std::size_t slot_index, Nanoseconds now_ns) {
  Slot& slot = slots_[slot_index];
  const auto& leader = tracker_.get_leader();
  const bool is_leader = leader && leader->slot_index == slot_index;
  if (!is_leader && (slot.pending_count >= kMaxStandbyDialsPerReplica || !is_standby_needed(slot_index))) return;
  if (!is_leader && now_ns >= slot.standby_dial_time_ns && must_defer_standby_dials(now_ns)) {
    // At least one interval, so that the loops of a process do not all resume at once.
    slot.standby_dial_time_ns =
        compute_deadline(now_ns, std::max(kStandbyDeferralNs, options_.standby_dial_interval_ns));
  }
  const Nanoseconds start_time_ns = std::max(slot.retry_time_ns, is_leader ? 0 : slot.standby_dial_time_ns);
  if (now_ns < start_time_ns) {
    next_deadline_ns_ = std::min(next_deadline_ns_, start_time_ns);
    return;
  }

  // Each waiting link justifies one dial. Pending dials count for the first links.
  const ReplicaWatch& watch = tracker_.get_watches()[slot_index];
  const SessionLink* link = slot.waiting_links.get_first();
  for (std::size_t count = 0; count < slot.pending_count && link != nullptr; ++count) {
    link = slot.waiting_links.get_next(*link);
  }
  for (DialAttempt& dial : slot.dials) {
    if (link == nullptr) break;
    if (dial.is_pending()) continue;
    dial.start_dial(watch.get_address(), Channel::kClient, watch.get_id(), now_ns);
    ++slot.pending_count;
    slot.last_dial_time_ns = now_ns;
    slot.standby_dial_time_ns = compute_deadline(now_ns, options_.standby_dial_interval_ns);
    next_deadline_ns_ = std::min(next_deadline_ns_, dial.get_poll_deadline(now_ns));
    link = is_leader ? slot.waiting_links.get_next(*link) : nullptr;
  }
}

}  // namespace flatlog
