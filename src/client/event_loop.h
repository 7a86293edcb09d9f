#pragma once

#include <memory>

#include "config/config.h"
#include "flatlog/client.h"
#include "io/clock.h"
#include "io/network.h"

namespace flatlog {

// The smallest pool that holds any one request, and no standby connections.
inline constexpr EventLoopOptions kBlockingLoopOptions{
    .max_requests = 1, .payload_pool_bytes = kMaxCommandBytes, .uses_standby_connections = false};

// `network` and `clock` outlive the loop, which blocks only in its Poller. Throws Error for invalid options.
std::unique_ptr<EventLoop> create_event_loop(const Config& config, Network& network, Clock& clock,
                                             const EventLoopOptions& options = {});

}  // namespace flatlog
