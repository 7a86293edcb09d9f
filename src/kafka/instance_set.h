// The instances that serve one stream. Each polls every other for its status and its committed offsets.
#pragma once

#include <list>
#include <thread>

#include "events/event_store.h"
#include "kafka/offset_store.h"

namespace flatlog::kafka {

struct Instance {
  Address address;
  bool has_started = false;          // Its store has.
  Nanoseconds current_since_ns = 0;  // The wall time since which it has been current, or 0.

  // The same on every instance.
  [[nodiscard]] std::int32_t get_node_id() const;
};

// Thread-safe.
class InstanceSet {
 public:
  // The references outlive it. `stream_name` must be equal on all instances.
  InstanceSet(const Address& address, std::span<const Address> peer_addresses, std::string stream_name,
              const service::Transport& transport, const events::EventStore& store, OffsetStore& offsets);

  ~InstanceSet();
  InstanceSet(const InstanceSet&) = delete;
  InstanceSet& operator=(const InstanceSet&) = delete;

  // Returns the reachable instances. The first is the primary, which leads all partitions and coordinates all groups:
  // the one that has been current for longest. Empty until each peer has been tried once.
  [[nodiscard]] std::vector<Instance> list_instances();
  [[nodiscard]] bool is_primary();
  [[nodiscard]] std::size_t count_unreachable_peers() const;

  // Answers ApiKey::kPollPeer.
  void answer_poll(Reader& request, Writer& response);
  // Returns once each reachable peer has stored the changes up to `sequence`, or after a timeout.
  void wait_for_replication(std::uint64_t sequence);

 private:
  struct Peer {
    Instance instance;
    bool was_tried = false;
    bool is_reachable = false;
    std::uint64_t acknowledged_sequence = 0;
    std::jthread thread;
  };

  // Precondition for both: mutex_ is locked.
  void update_local_instance();
  [[nodiscard]] bool has_tried_all_peers() const;
  void follow_peer(Peer& peer, const std::stop_token& stop_token);
  void poll_peer(Peer& peer, const std::stop_token& stop_token);

  std::string stream_name_;
  const service::Transport& transport_;
  const events::EventStore& store_;
  OffsetStore& offsets_;
  mutable std::mutex mutex_;
  std::condition_variable_any peer_condition_;
  Instance local_;
  std::list<Peer> peers_;
};

}  // namespace flatlog::kafka
