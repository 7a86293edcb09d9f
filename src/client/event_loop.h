#pragma once

#include <memory>

#include "client/config_reloader.h"
#include "config/config.h"
#include "flatlog/client.h"
#include "io/clock.h"
#include "io/network.h"

namespace flatlog {

// A datagram channel is replaced after this many packets or requests. Its retransmissions then stay within the 2^23
// packets that RFC 9001 section 6.6 allows for one AES-GCM key.
inline constexpr std::uint32_t kDefaultChannelNumberLimit = 1U << 22U;

// The smallest pool that holds any one request, and no standby connections.
inline constexpr EventLoopOptions kBlockingLoopOptions{
    .max_requests = 1, .payload_pool_bytes = kMaxCommandBytes, .uses_standby_connections = false};

// `network` and `clock` outlive the loop, which blocks only in its Poller. Throws Error for invalid options.
std::unique_ptr<EventLoop> create_event_loop(const Config& config, Network& network, Clock& clock,
                                             const EventLoopOptions& options = {},
                                             std::uint32_t channel_number_limit = kDefaultChannelNumberLimit,
                                             const ConfigReloader& config_reloader = {});

}  // namespace flatlog
