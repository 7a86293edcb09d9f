#pragma once

#include <array>
#include <map>
#include <memory>

#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

// The nodes whose last attempt timed out. Their connections stay open in the background, so that a slow or distant node
// can still answer, and a dead one delays no later pass.
class SilentNodes {
 public:
  explicit SilentNodes(const StreamTiming& timing) : timing_(timing) {}

  // `connection` has timed out, or is a new attempt at a silent node.
  void add_connection(std::unique_ptr<StreamConnection> connection, Nanoseconds now_ns);
  // Returns a connection that has received input, or null. Closes those that failed or expired. Does not block.
  std::unique_ptr<StreamConnection> take_ready_connection(Nanoseconds now_ns);
  // For a stream whose next index has changed.
  void close_connections();
  void remove_node(ReplicaId id) { nodes_.erase(id); }
  void remove_all_nodes();
  // The reader itself may have been partitioned before the first not_retained answer, and during an interruption of
  // those answers. If `failure` is the answer after either, restarts each node's silence and attempt, and returns true.
  bool record_failure(const StreamFailure& failure, Nanoseconds now_ns);

  [[nodiscard]] bool contains_node(ReplicaId id) const { return nodes_.contains(id); }
  // Precondition: contains_node(id).
  [[nodiscard]] bool has_connection(ReplicaId id) const { return nodes_.at(id).connection != nullptr; }
  // Returns the time since the first timeout of node `id`, or 0 if it is not silent.
  [[nodiscard]] Nanoseconds get_silence_ns(ReplicaId id, Nanoseconds now_ns) const {
    return contains_node(id) ? now_ns - nodes_.at(id).first_timeout_ns : 0;
  }
  // Return the first and last time at which an attempt showed that node `id` was silent. Precondition:
  // contains_node(id).
  [[nodiscard]] Nanoseconds get_first_timeout_ns(ReplicaId id) const { return nodes_.at(id).first_timeout_ns; }
  [[nodiscard]] Nanoseconds get_last_failure_time_ns(ReplicaId id) const { return nodes_.at(id).last_failure_time_ns; }

 private:
  // TCP, TLS, the hello and the request. Each needs a poll, however long ago the node answered the previous one.
  static constexpr std::size_t kRoundTripCount = 4;

  struct Node {
    Nanoseconds first_timeout_ns = 0;
    Nanoseconds attempt_time_ns = 0;     // When `connection` was added.
    bool has_attempt_timed_out = false;  // Before attempt_time_ns.
    Nanoseconds last_failure_time_ns = first_timeout_ns;
    std::size_t poll_count = 0;                                // Of `connection`. Polls in quick succession count once.
    std::array<Nanoseconds, kRoundTripCount> poll_times_ns{};  // Indexed by poll_count modulo the size.
    std::unique_ptr<StreamConnection> connection;
  };

  struct GapAnswer {
    ReplicaId node_id = 0;  // 0 before the first answer.
    Nanoseconds time_ns = 0;
    // Doubles at each restart, so that a node that always answers late cannot prevent the report of a gap.
    Nanoseconds min_interruption_ns = kSecond;
    bool has_node_failed = false;  // A later attempt got no answer from node_id.
  };

  void record_empty_poll(Node& node, Nanoseconds now_ns) const;

  StreamTiming timing_;
  std::map<ReplicaId, Node> nodes_;
  GapAnswer gap_answer_;  // The last one.
};

}  // namespace flatlog
