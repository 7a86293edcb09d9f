#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "bench/arrival_schedule.h"
#include "bench/events.h"
#include "bench/request_batch.h"
#include "bench/request_ring.h"

namespace flatlog::bench {

// A few sessions on one event loop, with their share of the load. One thread at a time uses it, and it may be a
// different one for each call. After start_load it does not allocate, lock or touch new pages.
class alignas(2 * kCacheLineBytes) GatewayGroup {
 public:
  // `workload` and `arena` outlive the group.
  GatewayGroup(const Workload& workload, GroupPlan plan, const RunIdentity& identity, Arena& arena);

  // Sizes the pools of `options` for the group's load.
  void create_loop(Client& client, EventLoopOptions options);
  void open_sessions();
  [[nodiscard]] bool are_sessions_ready() const;
  // Does not wait for the leader's replies.
  void close_sessions();

  void start_load(Nanoseconds warmup_start_ns);
  // Sends the due requests and reads replies. Without a reply, it waits up to `max_wait_ns` or until the next request
  // is due. Returns when to call it again. `thread_index` is for the report.
  Nanoseconds run_step(std::size_t thread_index, Nanoseconds max_wait_ns);
  // Returns whether every request has its final reply.
  [[nodiscard]] bool is_finished() const { return !next_due_ && unfinished_count_ == 0; }

  [[nodiscard]] const GroupPlan& get_plan() const { return plan_; }
  [[nodiscard]] EventLoop& get_loop() { return *loop_; }
  [[nodiscard]] RequestFactory& get_factory() { return factory_; }
  [[nodiscard]] RequestRing& get_requests() { return requests_; }

 private:
  enum class SendMode : std::uint8_t { kImmediate, kDeferred };

  struct Session {
    SessionHandle handle;
    Nanoseconds reconnection_end_ns = 0;  // Its first reply since it last reconnected, or kEndOfTime before that.
    bool has_sent_since_reconnect = true;
  };

  BatchedRequest add_next_request();
  const PreparedRequest& make_request(const BatchedRequest& request, Nanoseconds now_ns);
  void prepare_request(Nanoseconds now_ns);
  [[nodiscard]] Nanoseconds get_next_due_time_ns() const;
  Nanoseconds find_next_poll_time_ns(Nanoseconds now_ns);
  bool advance_schedule(Nanoseconds now_ns);
  std::size_t send_due_requests(Nanoseconds now_ns);
  void reconnect_session_if_due(Nanoseconds now_ns);
  void receive_replies(std::size_t sent_count, Nanoseconds timeout_ns);
  void submit_request(const BatchedRequest& request, const PreparedRequest& prepared, SendMode mode);
  void finish_request(const Completion& completion, Nanoseconds now_ns);

  std::unique_ptr<EventLoop> loop_;
  Nanoseconds warmup_start_ns_ = 0;
  std::optional<DueRequest> next_due_;         // Empty after the last request was sent.
  const PreparedRequest* prepared_ = nullptr;  // For next_due_; null while the ring is full.
  std::size_t unfinished_count_ = 0;
  Nanoseconds min_response_time_ns_ = kEndOfTime;  // From a send to the arrival of its reply.
  Nanoseconds next_reconnect_ns_ = 0;
  BatchedRequest prepared_request_;
  std::uint8_t thread_index_ = 0;
  std::vector<Session> sessions_;

  const Workload& workload_;
  GroupPlan plan_;
  RequestRing requests_;
  RequestBatch batch_;
  RequestFactory factory_;
  ArrivalSchedule schedule_;
  FastRandom random_;
};

}  // namespace flatlog::bench
