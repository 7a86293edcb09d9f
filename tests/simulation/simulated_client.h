// The real client library and stream consumer on simulated hosts. Both report to a History.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/event_loop.h"
#include "simulation/history.h"
#include "support/fiber.h"
#include "support/simulated_clock.h"
#include "support/simulated_network.h"

namespace flatlog {

struct SimulatedClientOptions {
  std::size_t session_count = 1;
  std::uint32_t window_size = 64;
  bool uses_standby_connections = true;
  Nanoseconds request_timeout_ns = 20 * kSecond;
  std::uint32_t channel_number_limit = kDefaultChannelNumberLimit;
  bool shares_datagrams = true;
  bool paces_requests = true;
};

// Polls one EventLoop whenever it may have work. No method blocks.
class SimulatedClient {
 public:
  using QueryId = std::uint64_t;
  enum class SendMode : std::uint8_t { kDeferred, kImmediate };

  SimulatedClient(HostId host_id, const Config& config, SimulatedNetwork& network, History& history,
                  const SimulatedClientOptions& options);

  // Each uses a session chosen at random. The outcome of a command is in the History.
  CommandId submit_command(std::size_t size_bytes = 64, SendMode mode = SendMode::kDeferred);
  void submit_query();
  // Sends the session's last command once more.
  void duplicate_command();
  void reconnect_session();
  void replace_session();

  void flush_requests() { loop_->flush_requests(); }
  void pause_process(Nanoseconds duration_ns);

  [[nodiscard]] HostId get_host_id() const { return host_id_; }
  [[nodiscard]] std::size_t get_unfinished_count() const { return unfinished_count_; }
  // Of the finished queries.
  [[nodiscard]] std::size_t get_query_attempt_count() const { return query_attempt_count_; }

 private:
  struct Session {
    SessionHandle handle;
    Sequence last_sequence = 0;
  };

  struct Query {
    std::uint64_t observed_count_at_start = 0;
  };

  Session& draw_session();
  Session open_session();
  void request_poll();
  void poll_loop();
  void record_datagram(std::size_t socket_index, Bytes datagram);
  void record_completion(const Completion& completion);

  HostId host_id_;
  Config config_;
  SimulatedClientOptions options_;
  Scheduler& scheduler_;
  History& history_;
  SimulatedClock clock_;
  Timer poll_timer_;
  SimulatedEndpoint endpoint_;
  std::unique_ptr<EventLoop> loop_;
  std::vector<Session> sessions_;
  std::vector<Query> queries_;
  std::size_t unfinished_count_ = 0;
  std::size_t query_attempt_count_ = 0;
  Nanoseconds pause_end_ns_ = 0;
};

// Reads the log from index 1, and skips only what no node retains.
class SimulatedSubscriber {
 public:
  SimulatedSubscriber(HostId host_id, const Config& config, SimulatedNetwork& network, History& history);

  void pause_process(Nanoseconds duration_ns) { fiber_.pause_until(clock_.get_monotonic_ns() + duration_ns); }
  [[nodiscard]] Index get_next_index() const { return next_index_; }

 private:
  void read_log(std::uint64_t random_seed);

  Config config_;
  History& history_;
  SimulatedClock clock_;
  SimulatedEndpoint endpoint_;
  Index next_index_ = 1;
  Fiber fiber_;
};

}  // namespace flatlog
