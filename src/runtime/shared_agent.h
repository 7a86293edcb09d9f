#pragma once

#include <atomic>

#include "base/agent.h"
#include "base/units.h"

namespace flatlog {

// Shows other threads that a spinning thread is still running.
class alignas(kCacheLineBytes) Heartbeat {
 public:
  // Longer than a receive and a send, so that a thread that is only busy keeps its agents.
  static constexpr Nanoseconds kTimeoutNs = 24 * kMicrosecond;

  // Its own thread only. Most calls store nothing, so that the readers keep the cache line.
  void record_progress(Nanoseconds now_ns) {
    if (now_ns - published_ns_ < kTimeoutNs / 3) return;
    published_ns_ = now_ns;
    time_ns_.store(now_ns, std::memory_order_relaxed);
  }
  [[nodiscard]] bool has_expired(Nanoseconds now_ns) const {
    return now_ns - time_ns_.load(std::memory_order_relaxed) > kTimeoutNs;
  }

 private:
  std::atomic<Nanoseconds> time_ns_ = 0;
  alignas(kCacheLineBytes) Nanoseconds published_ns_ = 0;
};

// An agent that several threads may poll, one at a time. The lock is never taken from its holder.
class SharedAgent {
 public:
  explicit SharedAgent(Agent& agent) : agent_(agent) {}

  [[nodiscard]] Agent& get_agent() const { return agent_; }

  bool try_lock() { return !is_locked() && !is_locked_.exchange(true, std::memory_order_acquire); }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

  // Locks the agent for a standby thread, if it has work and the thread that usually polls it is stalled or busy
  // elsewhere. That thread records progress before it unlocks, so a long poll does not move the agent to another cache.
  bool try_take_over(const Heartbeat& owner, Nanoseconds now_ns) {
    if (!owner.has_expired(now_ns) || is_locked() || !agent_.has_work(now_ns) || !try_lock()) return false;
    if (owner.has_expired(now_ns)) return true;
    unlock();
    return false;
  }

 private:
  [[nodiscard]] bool is_locked() const { return is_locked_.load(std::memory_order_relaxed); }

  Agent& agent_;
  alignas(kCacheLineBytes) std::atomic<bool> is_locked_ = false;
};

}  // namespace flatlog
