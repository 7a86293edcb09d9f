#pragma once

#include <memory>
#include <vector>

#include "client/leader_tracker.h"
#include "client/request_pool.h"
#include "client/session_dialer.h"

namespace flatlog {

// A Poller token is a slot index of the LeaderTracker in its low half. Its high half is 0 for a watch
// connection, and otherwise the session's index plus 1.
struct PollerToken {
  std::uint32_t slot_index = 0;
  std::uint32_t session_number = 0;
};

// What the sessions of one event loop share.
struct LoopContext {
  LoopContext(const Config& config, Network& network, const EventLoopOptions& loop_options)
      : options(loop_options),
        poller(network.create_poller()),
        tracker(config, network, *poller, {.silence_timeout_ns = options.retransmission_timeout_ns}),
        dialer(network, *poller, tracker, options),
        pool(options.max_requests, options.payload_pool_bytes) {
    request_timers.reserve_timers(options.max_requests);
  }

  EventLoopOptions options;
  Nanoseconds now_ns = 0;  // The loop's latest reading of the clock.
  std::unique_ptr<Poller> poller;
  LeaderTracker tracker;
  SessionDialer dialer;
  RequestPool pool;
  IntrusiveList<Request> finished_requests;
  TimerHeap<Request> request_timers;
  TimerHeap<ClientSession> session_timers;
  std::vector<std::uint32_t> closed_session_indexes;  // Has capacity for all sessions.
};

}  // namespace flatlog
