#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/units.h"
#include "io/network.h"

namespace flatlog {

// What the other client agents know of one agent.
struct alignas(kCacheLineBytes) AgentShare {
  std::atomic<double> busy_fraction = 0;
  std::atomic<std::size_t> connection_count = 0;
  alignas(kCacheLineBytes) std::atomic<bool> is_inbox_reserved = false;
  std::atomic<Connection*> inbox = nullptr;  // The agent takes ownership.
};

// Moves idle connections from a busy client agent to the least busy one. Traffic is uneven and CPUs differ
// in speed, and the busiest agent determines the latency tail. See journal/connection-balancing.md.
class ConnectionBalancer {
 public:
  // `shares` outlives this object. No connection moves to an agent that has `max_connections`, or a quarter of
  // that more than the emptiest agent.
  ConnectionBalancer(std::span<AgentShare> shares, std::size_t agent_index, std::size_t max_connections)
      : shares_(shares), own_(shares[agent_index]), max_connections_(max_connections) {}
  ~ConnectionBalancer() { take_connection().reset(); }
  ConnectionBalancer(const ConnectionBalancer&) = delete;
  ConnectionBalancer& operator=(const ConnectionBalancer&) = delete;

  [[nodiscard]] std::size_t get_connection_count() const {
    return own_.connection_count.load(std::memory_order_relaxed);
  }
  void set_connection_count(std::size_t count) { own_.connection_count.store(count, std::memory_order_relaxed); }

  // Call after each poll, with its start time.
  void record_poll(Nanoseconds start_ns, std::size_t work_count);

  // Returns whether the agent must now call move_connection.
  [[nodiscard]] bool reserve_move();
  // `connection` is in no Poller, and has no unanswered request or unsent reply.
  void move_connection(ConnectionPointer connection);
  // Returns a connection that another agent has moved here, or null.
  ConnectionPointer take_connection();

 private:
  void plan_moves(Nanoseconds now_ns);

  std::span<AgentShare> shares_;
  AgentShare& own_;
  std::size_t max_connections_;
  AgentShare* target_ = nullptr;
  std::size_t target_count_limit_ = 0;
  std::size_t planned_move_count_ = 0;
  Nanoseconds period_start_ns_ = 0;
  Nanoseconds busy_ns_ = 0;        // In this period.
  Nanoseconds work_start_ns_ = 0;  // Of the last poll, or 0 if it had no work.
};

}  // namespace flatlog
