// The instances that serve one stream. Each polls every other for its status and its committed offsets.
#pragma once

#include <list>
#include <thread>

#include "events/event_store.h"
#include "kafka/offset_store.h"

namespace flatlog::kafka {

inline constexpr Nanoseconds kPeerTimeoutNs = 3 * kSecond;

struct Instance {
  Address address;
  bool has_started = false;          // Its store has, and it has tried all peers.
  Nanoseconds current_since_ns = 0;  // The wall time since which it has been current and could write offsets, or 0.

  // The same on every instance.
  [[nodiscard]] std::int32_t get_node_id() const;
};

// A process that was paused counts as newly started, since a peer may have taken over. Thread-safe.
class InstanceSet {
 public:
  // The references outlive it. `stream_name` must be equal on all instances.
  InstanceSet(const Address& address, std::span<const Address> peer_addresses, std::string stream_name,
              const service::Transport& transport, events::EventStore& store, OffsetStore& offsets);

  ~InstanceSet();
  InstanceSet(const InstanceSet&) = delete;
  InstanceSet& operator=(const InstanceSet&) = delete;

  // Returns the reachable instances. The first is the primary, which leads all partitions and coordinates all groups:
  // the one that has been current for longest. Empty until each peer has been tried once.
  [[nodiscard]] std::vector<Instance> list_instances();
  // Returns nullopt unless this instance is the primary. The value changes whenever it has not been in between.
  [[nodiscard]] std::optional<std::uint64_t> find_primary_epoch();
  [[nodiscard]] bool is_primary() { return find_primary_epoch().has_value(); }
  // Returns the lowest start offset of `partition` among the current peers, or the maximum if there is none.
  [[nodiscard]] events::Offset find_peer_start_offset(events::PartitionIndex partition) const;
  // Gives up the primary's role if a current peer retains `offset` of `partition`, and returns whether one does.
  bool hand_over_to_retaining_peer(events::PartitionIndex partition, events::Offset offset);
  // Whether it has merged the offsets of every peer since its start, and since that peer may have been the primary
  // behind a one-way link. Until then, a peer may have any commit.
  [[nodiscard]] bool has_merged_all_peers();
  // Includes those that answer, but have not stored a commit in time.
  [[nodiscard]] std::size_t count_unreachable_peers() const;

  // Answers ApiKey::kPollPeer. `may_serve_host` tells whether the sender's certificate names a host.
  void answer_poll(Reader& request, Writer& response, const std::function<bool(std::string_view)>& may_serve_host);
  // Returns once each running peer has stored the changes up to `sequence`, or after a timeout.
  void wait_for_replication(std::uint64_t sequence);

 private:
  struct Peer {
    Instance instance;
    std::vector<events::Offset> start_offsets;  // By partition. Version 0.4 sends none.
    bool was_tried = false;
    bool was_merged = false;
    bool is_reachable = false;
    bool has_polled = false;  // Since the last failed attempt to reach it.
    bool has_other_history = false;
    Nanoseconds request_time_ns = 0;  // Of the last dial or poll to it.
    std::uint64_t acknowledged_sequence = 0;
    std::uint64_t overdue_sequence = 0;
    std::jthread thread;
  };

  // Precondition for these three: mutex_ is locked.
  void detect_pause();
  void update_local_instance();
  std::vector<Instance> rank_instances();
  void monitor_role(const std::stop_token& stop_token);
  void follow_peer(Peer& peer, const std::stop_token& stop_token);
  void poll_peer(Peer& peer, const std::stop_token& stop_token);
  void start_request(Peer& peer);
  // Returns whether the offsets of `peer`, whose events end at `last`, can be merged now. Throws Error if they never
  // can.
  bool check_history(Peer& peer, bool is_current, const events::EntryPosition& last);
  void write_partition_offsets(Index origin_index, Writer& response) const;

  std::string stream_name_;
  const service::Transport& transport_;
  events::EventStore& store_;
  OffsetStore& offsets_;
  const bool is_new_store_ = !store_.get_status().has_started;
  mutable std::mutex mutex_;
  std::condition_variable_any peer_condition_;
  Instance local_;
  bool knows_peer_states_ = false;
  std::uint64_t epoch_ = 0;
  Nanoseconds activity_time_ns_;    // Of the last detect_pause.
  Nanoseconds resume_time_ns_ = 0;  // The end of the last pause.
  std::list<Peer> peers_;
  std::jthread monitor_;
};

}  // namespace flatlog::kafka
