#include "bench/group_scheduler.h"

#include <algorithm>

#include "base/check.h"

namespace flatlog::bench {

GroupScheduler::GroupScheduler(std::size_t thread_count, std::size_t group_count) : threads_(thread_count) {
  CHECK(std::max(thread_count, group_count) <= kMaxGroupCount);
  for (std::size_t group_index = 0; group_index < group_count; ++group_index) {
    ThreadState& owner = threads_[group_index % thread_count];
    owner.deadlines_ns[owner.group_count++] = kHeld;
  }
}

GroupScheduler::Candidate GroupScheduler::find_earliest_group(std::size_t thread_index) const {
  const ThreadState& owner = threads_[thread_index];
  Candidate earliest;
  for (std::size_t slot_index = 0; slot_index < owner.group_count; ++slot_index) {
    const Nanoseconds deadline_ns = owner.deadlines_ns[slot_index].load(std::memory_order_relaxed);
    if (deadline_ns < earliest.deadline_ns) earliest = {thread_index, slot_index, deadline_ns};
  }
  return earliest;
}

std::optional<std::size_t> GroupScheduler::acquire_group(std::size_t thread_index, Nanoseconds now_ns) {
  const std::size_t thread_count = threads_.size();
  Candidate candidate = find_earliest_group(thread_index);
  // Under a general backlog all threads are about equally late, and moving groups would only add cache misses.
  const Nanoseconds own_delay_ns = now_ns - std::min(candidate.deadline_ns, now_ns);
  for (std::size_t count = 1; count < thread_count; ++count) {
    const std::size_t offset = 1 + (threads_[thread_index].rotation_count++ % (thread_count - 1));
    Nanoseconds& next_scan_ns = threads_[thread_index].next_scan_times_ns[offset];
    if (now_ns < next_scan_ns) break;
    const Candidate other = find_earliest_group((thread_index + offset) % thread_count);
    next_scan_ns = std::min(other.deadline_ns, now_ns) + kTakeoverDelayNs;
    if (other.deadline_ns <= now_ns - kTakeoverDelayNs - (2 * own_delay_ns)) candidate = other;
    if (candidate.deadline_ns <= now_ns) break;
  }
  if (candidate.deadline_ns > now_ns) return std::nullopt;
  std::atomic<Nanoseconds>& deadline_ns = threads_[candidate.thread_index].deadlines_ns[candidate.slot_index];
  if (!deadline_ns.compare_exchange_strong(candidate.deadline_ns, kHeld, std::memory_order_acquire))
    return std::nullopt;
  return (candidate.slot_index * thread_count) + candidate.thread_index;
}

void GroupScheduler::release_group(std::size_t group_index, Nanoseconds deadline_ns) {
  threads_[group_index % threads_.size()].deadlines_ns[group_index / threads_.size()].store(deadline_ns,
                                                                                            std::memory_order_release);
}

}  // namespace flatlog::bench
