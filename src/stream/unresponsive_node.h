#pragma once

#include <array>
#include <memory>

#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

// A node whose last attempt timed out. Its connection stays open in the background, so that a slow or distant node can
// still answer, and a dead one delays no later pass.
class UnresponsiveNode {
 public:
  enum class PollResult : std::uint8_t {
    kNoInput,
    kHasInput,  // take_connection returns it.
    kRefused,   // A dial failed promptly. That is an answer, so the node is no longer silent.
  };

  explicit UnresponsiveNode(Nanoseconds first_timeout_ns) : first_timeout_ns_(first_timeout_ns) {}

  UnresponsiveNode(Nanoseconds first_timeout_ns, Nanoseconds last_failure_time_ns)
      : first_timeout_ns_(first_timeout_ns), last_failure_time_ns_(last_failure_time_ns) {}

  // `connection` is the one that has timed out, or else a new attempt.
  void add_connection(std::unique_ptr<StreamConnection> connection, bool has_timed_out, Nanoseconds now_ns);
  // Closes a connection that has failed or expired. Does not block.
  PollResult poll_connection(const StreamTiming& timing, Nanoseconds now_ns);
  std::unique_ptr<StreamConnection> take_connection() { return std::move(connection_); }

  [[nodiscard]] bool has_connection() const { return connection_ != nullptr; }
  // The first and the last time at which an attempt showed that the node was silent.
  [[nodiscard]] Nanoseconds get_first_timeout_ns() const { return first_timeout_ns_; }
  [[nodiscard]] Nanoseconds get_last_failure_time_ns() const { return last_failure_time_ns_; }

 private:
  // TCP, TLS, the hello and the request. Each needs a poll, however long ago the node answered the previous one.
  static constexpr std::size_t kRoundTripCount = 4;

  void record_empty_poll(const StreamTiming& timing, Nanoseconds now_ns);

  Nanoseconds first_timeout_ns_;
  Nanoseconds last_failure_time_ns_ = first_timeout_ns_;
  Nanoseconds attempt_time_ns_ = 0;                           // When connection_ was added.
  bool has_attempt_timed_out_ = false;                        // Before attempt_time_ns_.
  std::size_t poll_count_ = 0;                                // Of connection_. Polls in quick succession count once.
  std::array<Nanoseconds, kRoundTripCount> poll_times_ns_{};  // Indexed by poll_count_ modulo the size.
  std::unique_ptr<StreamConnection> connection_;
};

}  // namespace flatlog
