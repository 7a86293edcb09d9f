#pragma once

#include <memory>
#include <vector>

#include "client/datagram_endpoint.h"
#include "client/leader_tracker.h"
#include "client/request_pool.h"
#include "client/request_throttle.h"
#include "client/session_dialer.h"
#include "client/watch_loans.h"

namespace flatlog {

// A Poller token is a slot index of the LeaderTracker in its low half. Its high half is 0 for a watch
// connection, and otherwise the session's index plus 1. For a datagram socket they are its value and kDatagramSockets.
struct PollerToken {
  static constexpr std::uint32_t kDatagramSockets = UINT32_MAX;

  std::uint32_t slot_index = 0;
  std::uint32_t session_number = 0;
};

class DatagramChannel;

// A session's element in LoopContext::paced_sessions.
struct PacedSession : ListNode {
  ClientSession* session = nullptr;
};

// What the sessions of one event loop share.
struct LoopContext {
  LoopContext(const Config& config, Network& network, const EventLoopOptions& loop_options, std::uint32_t number_limit)
      : options(loop_options),
        channel_number_limit(number_limit),
        poller(network.create_poller()),
        tracker(config, network, *poller, {.idle_timeout_ns = options.retransmission_timeout_ns, .listener = &loans}),
        dialer(network, *poller, tracker, options),
        datagrams(network, *poller, std::bit_cast<std::uint64_t>(PollerToken{0, PollerToken::kDatagramSockets}),
                  now_ns),
        pool(options.max_requests, options.payload_pool_bytes) {
    request_timers.reserve_timers(options.max_requests);
  }

  [[nodiscard]] OpenChannelRequest make_channel_request(std::uint32_t session_index) const {
    return {session_index, options.shares_datagrams ? kAcceptsBundlesFlag : 0};
  }

  EventLoopOptions options;
  std::uint32_t channel_number_limit;
  Nanoseconds now_ns = 0;  // The loop's latest reading of the clock.
  std::unique_ptr<Poller> poller;
  WatchLoans loans;
  LeaderTracker tracker;
  SessionDialer dialer;
  DatagramEndpoint datagrams;
  RequestPool pool;
  RequestThrottle throttle;
  IntrusiveList<Request> finished_requests;
  IntrusiveList<PacedSession> paced_sessions;  // Includes every session in which pacing delays a request.
  TimerHeap<Request> request_timers;
  TimerHeap<ClientSession> session_timers;
  TimerHeap<DatagramChannel> datagram_timers;
  std::vector<std::uint32_t> closed_session_indexes;  // Has capacity for all sessions.
};

}  // namespace flatlog
