#pragma once

#include <memory>
#include <vector>

#include "node/frontend/client_agent.h"
#include "node/frontend/datagram_worker.h"

namespace flatlog {

// Everything between the clients and the sequencer: `worker_count` datagram workers, and as many client agents.
class ClientService {
 public:
  ClientService(const ReplicaView& replica, const StateMachineType& type, const StatusSource& status,
                std::size_t worker_count, std::uint64_t random_seed, Arena& arena);

  [[nodiscard]] const ClientQueues& get_queues() const { return queues_; }
  [[nodiscard]] std::vector<Agent*> get_client_agents() const { return list_agents(client_agents_); }
  // Empty if the UDP port is in use.
  [[nodiscard]] std::vector<Agent*> get_datagram_workers() const { return list_agents(workers_); }

  // ---- Any thread ----
  [[nodiscard]] std::size_t count_connections() const;
  [[nodiscard]] RequestCounts count_requests() const;
  [[nodiscard]] ReplyCounts count_replies() const;

 private:
  template <typename T>
  static std::vector<Agent*> list_agents(const std::vector<std::unique_ptr<T>>& agents) {
    std::vector<Agent*> pointers;
    pointers.reserve(agents.size());
    for (const auto& agent : agents) pointers.push_back(agent.get());
    return pointers;
  }

  std::unique_ptr<DatagramSockets> sockets_;
  DatagramChannelTable channels_;
  SharedReplyQueue datagram_replies_;
  SharedRequestInterval request_interval_;
  Counter repeat_count_;
  ConnectionTable connections_;
  std::atomic<std::size_t> admitted_connection_count_ = 0;
  std::atomic<std::size_t> active_connection_count_ = 0;
  std::vector<std::unique_ptr<ClientAgent>> client_agents_;
  std::vector<std::unique_ptr<DatagramWorker>> workers_;
  ClientQueues queues_;
};

}  // namespace flatlog
