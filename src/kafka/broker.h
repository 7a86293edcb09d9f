// The read side of the Kafka protocol, for one topic. See docs/guide/events.md.
#pragma once

#include <functional>

#include "events/event_store.h"
#include "kafka/buffer_budget.h"
#include "kafka/fetch_error_gate.h"
#include "kafka/group_coordinator.h"
#include "kafka/instance_set.h"

namespace flatlog::kafka {

struct BrokerOptions {
  std::filesystem::path directory;  // For the committed offsets.
  std::string topic;
  Address address;
  std::vector<Address> peer_addresses;
  bool allows_offset_reset = false;
  bool follows_log = true;  // Otherwise the stored events are all that it will have.
};

// What the broker knows of one connection.
struct ClientState {
  std::string host;
  std::function<bool()> is_closed;  // A waiting request checks it every kWaitSliceNs.
  // By partition: an offset that is above the log's end, and the monotonic time of its first fetch.
  std::map<std::int32_t, std::pair<events::Offset, Nanoseconds>> future_offsets;
  MemberName last_member;  // Of the last join, until it leaves.
  FetchErrorGate error_gate;
  std::int32_t skipped_partition = -1;  // The first whose events did not fit into the previous fetch.
  bool closes_after_response = false;
  std::uint64_t certificate_name_hash = 0;  // 0 without TLS.
  std::function<bool(std::string_view)> may_serve_host = [](std::string_view /*host*/) { return true; };
  // BufferReservation::reserve_records of the present response.
  std::function<std::size_t(std::size_t)> reserve_records = std::identity();
};

inline constexpr std::size_t kMaxClientConnectionCount = 1024;
// Further connections are accepted only to find out whether they are from a peer.
inline constexpr std::size_t kMaxConnectionCount = kMaxClientConnectionCount + 64;
inline constexpr Nanoseconds kWaitSliceNs = 100 * kMillisecond;

struct BrokerCounters {
  std::atomic<std::uint64_t> sent_event_count = 0;
  std::atomic<std::uint64_t> sent_bytes = 0;
  std::atomic<std::uint64_t> gap_count = 0;  // Fetches of an offset that is not retained, or not in this log.
  std::atomic<std::uint64_t> read_failure_count = 0;
};

// One request after its header, and its response.
struct Exchange {
  std::int16_t version = 0;
  std::string_view client_id;
  Reader& request;
  Writer& response;
  ClientState& client;

  void write_throttle_time(std::int16_t first_version) {
    if (version >= first_version) response.write_int32(0);
  }
};

// The array of topics that most requests have.
template <typename Partition>
using TopicList = std::vector<std::pair<std::string_view, std::vector<Partition>>>;

// `read_partition` receives the topic's name and the partition's index.
template <typename Function>
auto read_topics(Reader& request, Function read_partition) {
  return request.read_array([&] {
    const std::string_view topic = request.read_string();
    return std::pair(topic, request.read_array([&] { return read_partition(topic, request.read_int32()); }));
  });
}

// `write_partition` continues after the partition's index.
template <typename Partition, typename Function>
void write_topics(Writer& response, TopicList<Partition>& topics, Function write_partition) {
  response.write_array(topics, [&](auto& topic) {
    response.write_string(topic.first);
    response.write_array(topic.second, [&](Partition& partition) {
      response.write_int32(partition.index);
      write_partition(partition);
    });
  });
}

// The requests for the topic and its partitions.
class TopicApi {
 public:
  TopicApi(const BrokerOptions& options, const events::EventStore& store, const EventPublisher& publisher,
           const OffsetStore& offsets, InstanceSet& instances)
      : options_(options), store_(store), publisher_(publisher), offsets_(offsets), instances_(instances) {}

  void answer_metadata(Exchange& exchange);
  void answer_list_offsets(Exchange& exchange);
  void answer_fetch(Exchange& exchange);

  [[nodiscard]] bool has_partition(std::string_view topic, std::int32_t index) const;
  // Returns whether the store has had all committed entries since the monotonic `time_ns`, after a wait of up to 5 s.
  [[nodiscard]] bool wait_until_current(Nanoseconds time_ns, const ClientState& client) const;
  [[nodiscard]] const BrokerCounters& get_counters() const { return counters_; }

 private:
  struct PartitionFetch;
  struct OffsetLookup;

  [[nodiscard]] ErrorCode check_leadership() const;
  void look_up_offset(OffsetLookup& lookup);
  // `member_offsets` are those of the group that the connection has joined.
  void look_up_start(OffsetLookup& lookup, std::span<const CommittedOffset> member_offsets);
  // Returns the error for a client that needs `offset`, which this instance does not retain.
  [[nodiscard]] ErrorCode report_gap(events::PartitionIndex partition, events::Offset offset);
  // Adds events while `response_bytes` stays within `max_response_bytes`.
  void read_partition(PartitionFetch& fetch, std::size_t max_response_bytes, std::size_t& response_bytes);
  void write_partition(PartitionFetch& fetch, Exchange& exchange);
  [[nodiscard]] bool is_beyond_log(const PartitionFetch& fetch, ClientState& client) const;
  void report_read_failure(const Error& error);

  const BrokerOptions& options_;
  const events::EventStore& store_;
  const EventPublisher& publisher_;
  const OffsetStore& offsets_;
  InstanceSet& instances_;
  BrokerCounters counters_;
  std::atomic<Nanoseconds> next_log_time_ns_ = 0;
};

// The requests for groups and their committed offsets.
class GroupApi {
 public:
  GroupApi(const BrokerOptions& options, const events::EventStore& store, const TopicApi& topics, OffsetStore& offsets,
           InstanceSet& instances)
      : options_(options), store_(store), topics_(topics), offsets_(offsets), instances_(instances) {}

  void answer_find_coordinator(Exchange& exchange);
  void answer_join_group(Exchange& exchange);
  void answer_sync_group(Exchange& exchange);
  void answer_heartbeat(Exchange& exchange);
  void answer_leave_group(Exchange& exchange);
  void answer_offset_commit(Exchange& exchange);
  void answer_offset_fetch(Exchange& exchange);
  void answer_describe_groups(Exchange& exchange);
  void answer_list_groups(Exchange& exchange);
  void answer_delete_groups(Exchange& exchange);

 private:
  // Calls `function` with the lock, on the primary. Otherwise it returns kNotCoordinator.
  ErrorCode call_coordinator(const std::function<ErrorCode()>& function);
  // Calls `poll_result` with the lock until it returns true. Returns kNotCoordinator if the client or the role is lost.
  ErrorCode wait_for_group(const ClientState& client, const std::function<bool()>& poll_result);
  // Discards the members that a peer may have replaced, and returns whether this instance is the primary.
  // Precondition: mutex_ is locked.
  bool update_coordinator();
  // Returns kNone once a change that is not a group's progress can be ordered after all commits that a peer has.
  [[nodiscard]] ErrorCode wait_until_ordered(const ClientState& client) const;
  // Returns kNone once the changes of the offsets are durable here, and on the reachable peers.
  [[nodiscard]] ErrorCode save_offsets(const ClientState& client);
  // Precondition: mutex_ is locked.
  [[nodiscard]] ErrorCode delete_group(const std::string& group_id, const ClientState& client);

  const BrokerOptions& options_;
  const events::EventStore& store_;
  const TopicApi& topics_;
  OffsetStore& offsets_;
  InstanceSet& instances_;
  std::mutex mutex_;
  std::condition_variable group_condition_;
  GroupCoordinator coordinator_;
  std::optional<std::uint64_t> primary_epoch_;  // In which the members joined.
};

// Thread-safe.
class Broker {
 public:
  // The references outlive it. Throws Error for an invalid topic name or damaged offsets.
  Broker(BrokerOptions options, const service::Transport& transport, events::EventStore& store,
         const EventPublisher& publisher);

  // Answers requests in order, until the connection ends. Throws ProtocolError.
  void serve_connection(service::ServiceConnection& connection);
  // May wait for events or for a group. Throws ProtocolError.
  Writer answer_request(std::string_view message, ClientState& client);

  [[nodiscard]] const BrokerCounters& get_counters() const { return topics_.get_counters(); }
  [[nodiscard]] const OffsetStore& get_offsets() const { return offsets_; }
  [[nodiscard]] InstanceSet& get_instances() { return instances_; }

 private:
  struct Api {
    ApiKey key{};
    std::int16_t min_version = 0;
    std::int16_t max_version = 0;
    std::function<void(Exchange&)> answer_request;
  };

  [[nodiscard]] std::vector<Api> list_apis();
  void answer_api_versions(Exchange& exchange) const;

  BrokerOptions options_;
  const service::Transport& transport_;
  std::atomic<std::size_t> client_count_ = 0;
  BufferBudget request_budget_{BufferBudget::kRequestCapacityBytes};
  BufferBudget response_budget_;
  OffsetStore offsets_;
  InstanceSet instances_;
  TopicApi topics_;
  GroupApi groups_;
  std::vector<Api> apis_;
};

// Returns the name under which clients and peers know the stream. It differs if the offsets or partitions could.
std::string get_stream_name(const BrokerOptions& options, const events::EventStore& store);

}  // namespace flatlog::kafka
