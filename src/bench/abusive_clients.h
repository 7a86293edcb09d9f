// Clients that misbehave beside the measured load. Their requests change no ledger state.
#pragma once

#include <functional>

#include "config/config.h"
#include "flatlog/client.h"
#include "io/network.h"

namespace flatlog::bench {

using StopCondition = std::function<bool()>;

// Keeps the largest window of one session full of the largest commands.
void flood_leader(Client& client, const StopCondition& is_finished);

// Opens `session_count` sessions at once, without standby connections, and then closes them. Returns the time until all
// were open.
Nanoseconds run_session_storm(Client& client, std::size_t session_count);

// Sends queries to `node` as fast as its socket accepts them and reads no reply. Reconnects if it is disconnected.
void send_without_reading(Network& network, const NodeConfig& node, const StopCondition& is_finished);

}  // namespace flatlog::bench
