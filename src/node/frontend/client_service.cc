#include "node/frontend/client_service.h"

#include "config/shared_keys.h"

namespace flatlog {
namespace {

// Of all agents. They use the descriptors that a node reserves beyond max_connections.
constexpr std::size_t kMinExcessCount = 32;
constexpr std::size_t kMaxExcessCount = 192;

// Connections go to the agents in turn, but do not close in turn, so each has twice its share.
ClientAgent::Limits get_agent_limits(const Config& config, std::size_t agent_count) {
  const std::size_t excess_count = std::clamp(config.max_connections, kMinExcessCount, kMaxExcessCount);
  return {.admitted_count = std::min(config.max_connections, 2 * config.max_connections / agent_count + 1),
          .excess_count = std::max<std::size_t>(excess_count / agent_count, 4)};
}

}  // namespace

ClientService::ClientService(const ReplicaView& replica, const StateMachineType& type, const StatusSource& status,
                             std::size_t worker_count, std::uint64_t random_seed, Arena& arena)
    : sockets_(replica.network.create_node_sockets(worker_count)),
      channels_(arena, worker_count * get_agent_limits(replica.config, worker_count).get_slot_count(), random_seed),
      datagram_replies_(arena, replica.config.queue_size_bytes / sizeof(DatagramReply)),
      connections_(arena, channels_.get_slot_count()),
      queues_{.connections = connections_,
              .datagram_replies = datagram_replies_,
              .request_interval = request_interval_,
              .repeat_count = repeat_count_,
              .channel_slot_count = channels_.get_slot_count()} {
  const ClientAgent::SharedParts shared{
      status,
      connections_,
      admitted_connection_count_,
      active_connection_count_,
      request_interval_,
      sockets_ == nullptr ? nullptr : &channels_,
      [this] { return count_requests().datagram_count; },
      format_shared_keys(replica.config, type.default_options, kMaxReplyBytes - sizeof(ReplyHeader))};
  const std::span<SocketReadTime> read_times = arena.allocate_array<SocketReadTime>(worker_count);
  for (std::uint32_t index = 0; index < worker_count; ++index) {
    client_agents_.push_back(
        std::make_unique<ClientAgent>(replica, shared, get_agent_limits(replica.config, worker_count), index, arena));
    ClientChannel& channel = client_agents_.back()->get_channel();
    queues_.channels.push_back(&channel);
    queues_.requests.push_back(&channel.requests);
    if (sockets_ == nullptr) continue;
    workers_.push_back(std::make_unique<DatagramWorker>(
        replica, DatagramService{*sockets_, channels_, datagram_replies_, request_interval_, read_times}, index,
        arena));
    queues_.requests.push_back(&workers_.back()->get_request_queue());
  }
}

std::size_t ClientService::count_connections() const {
  std::size_t count = 0;
  for (const auto& agent : client_agents_) count += agent->get_connection_count();
  return count;
}

RequestCounts ClientService::count_requests() const {
  RequestCounts counts{.repeat_count = repeat_count_.get()};
  for (const auto& agent : client_agents_) counts.connection_count += agent->get_request_count();
  for (const auto& worker : workers_) counts.datagram_count += worker->get_request_count();
  return counts;
}

ReplyCounts ClientService::count_replies() const {
  ReplyCounts counts{};
  for (const auto& agent : client_agents_) agent->get_reply_counters().add_to(counts);
  for (const auto& worker : workers_) worker->get_reply_counters().add_to(counts);
  return counts;
}

}  // namespace flatlog
