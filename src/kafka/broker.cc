#include "kafka/broker.h"

#include <algorithm>

namespace flatlog::kafka {
namespace {

constexpr Nanoseconds kIdleTimeoutNs = 600 * kSecond;  // Kafka's default, below which clients close idle connections.
constexpr Nanoseconds kTransferTimeoutNs = 60 * kSecond;  // Of one message.
constexpr std::int16_t kMaxApiVersionsVersion = 3;

BrokerOptions validate_options(BrokerOptions options) {
  constexpr std::size_t kMaxTopicBytes = 249;
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("._-").find(static_cast<char>(character)) != std::string::npos;
  };
  if (options.topic.empty() || options.topic.size() > kMaxTopicBytes ||
      !std::ranges::all_of(options.topic, is_allowed)) {
    throw_error("topic \"{}\" is not valid; use 1 to {} letters, digits, '.', '_' and '-'", options.topic,
                kMaxTopicBytes);
  }
  return options;
}

void refuse_produce(Exchange& exchange) {
  Reader& request = exchange.request;
  if (exchange.version >= 3) request.read_string();  // Transactional id.
  if (request.read_int16() == 0)
    throw ProtocolError("the topic is read-only, and a Produce with acks=0 has no response");
  request.read_int32();  // Timeout.
  struct Partition {
    std::int32_t index;
  };
  auto topics = read_topics(request, [&](std::string_view /*topic*/, std::int32_t index) {
    request.read_bytes();
    return Partition{index};
  });
  write_topics(exchange.response, topics, [&](Partition& /*partition*/) {
    exchange.response.write_error(ErrorCode::kTopicAuthorizationFailed);
    exchange.response.write_int64(-1);                             // Base offset.
    if (exchange.version >= 2) exchange.response.write_int64(-1);  // Append time.
    if (exchange.version >= 5) exchange.response.write_int64(-1);  // Start offset.
  });
  exchange.write_throttle_time(1);
}

void refuse_producer_id(Exchange& exchange) {
  exchange.write_throttle_time(0);
  exchange.response.write_error(ErrorCode::kClusterAuthorizationFailed);
  exchange.response.write_int64(-1);  // Producer id,
  exchange.response.write_int16(-1);  // and its epoch.
}

}  // namespace

std::string get_stream_name(const BrokerOptions& options, const events::EventStore& store) {
  return fmt::format("flatlog-{}-{}-{}", store.get_identity().cluster_id, options.topic, store.get_partition_count());
}

Broker::Broker(BrokerOptions options, const service::Transport& transport, events::EventStore& store,
               const EventPublisher& publisher)
    : options_(validate_options(std::move(options))),
      transport_(transport),
      offsets_(options_.directory),
      instances_(options_.address, options_.peer_addresses, get_stream_name(options_, store), transport, store,
                 offsets_),
      topics_(options_, store, publisher, offsets_, instances_),
      groups_(options_, store, topics_, offsets_, instances_),
      apis_(list_apis()) {}

// The highest versions are the last without tagged fields, leader epochs or static members. Clients negotiate them.
std::vector<Broker::Api> Broker::list_apis() {
  using enum ApiKey;
  return {{kProduce, 0, 7, refuse_produce},
          {kFetch, 4, 11, std::bind_front(&TopicApi::answer_fetch, &topics_)},
          {kListOffsets, 1, 3, std::bind_front(&TopicApi::answer_list_offsets, &topics_)},
          {kMetadata, 0, 6, std::bind_front(&TopicApi::answer_metadata, &topics_)},
          {kOffsetCommit, 1, 6, std::bind_front(&GroupApi::answer_offset_commit, &groups_)},
          {kOffsetFetch, 1, 5, std::bind_front(&GroupApi::answer_offset_fetch, &groups_)},
          {kFindCoordinator, 0, 2, std::bind_front(&GroupApi::answer_find_coordinator, &groups_)},
          {kJoinGroup, 0, 4, std::bind_front(&GroupApi::answer_join_group, &groups_)},
          {kHeartbeat, 0, 2, std::bind_front(&GroupApi::answer_heartbeat, &groups_)},
          {kLeaveGroup, 0, 2, std::bind_front(&GroupApi::answer_leave_group, &groups_)},
          {kSyncGroup, 0, 2, std::bind_front(&GroupApi::answer_sync_group, &groups_)},
          {kDescribeGroups, 0, 2, std::bind_front(&GroupApi::answer_describe_groups, &groups_)},
          {kListGroups, 0, 2, std::bind_front(&GroupApi::answer_list_groups, &groups_)},
          {kApiVersions, 0, kMaxApiVersionsVersion, std::bind_front(&Broker::answer_api_versions, this)},
          {kInitProducerId, 0, 1, refuse_producer_id},
          {kDeleteGroups, 0, 1, std::bind_front(&GroupApi::answer_delete_groups, &groups_)}};
}

void Broker::serve_connection(service::ServiceConnection& connection) {
  ClientState client{connection.get_remote_host(), [&] { return connection.is_closed(); }};
  client.certificate_name_hash = connection.get_remote_name_hash();
  client.may_serve_host = [&](std::string_view host) { return connection.may_serve_host(host); };
  const bool is_above_limit = ++client_count_ > kMaxClientConnectionCount;
  const auto decrement_count = [](std::atomic<std::size_t>* count) { --*count; };
  std::unique_ptr<std::atomic<std::size_t>, decltype(decrement_count)> client_slot(&client_count_);
  BufferReservation request_reservation(request_budget_);
  BufferReservation response_reservation(response_budget_);
  client.reserve_records = std::bind_front(&BufferReservation::reserve_records, &response_reservation);
  const auto receive_request = [&](Nanoseconds timeout_ns) {
    connection.set_timeout(timeout_ns);
    const std::size_t size_bytes = receive_size(connection, kMaxRequestBytes);
    connection.set_timeout(std::min(timeout_ns, kTransferTimeoutNs));
    // The buffer doubles, so that a request takes memory and budget in proportion to the bytes that have arrived.
    std::string message;
    while (message.size() < size_bytes) {
      const std::size_t received_bytes = message.size();
      const std::size_t buffer_bytes =
          std::min(size_bytes, std::max(2 * received_bytes, BufferBudget::kUnreservedBytes / 2));
      request_reservation.reserve_message(buffer_bytes);
      std::string buffer(buffer_bytes, '\0');  // A resize of `message` could allocate more than the reservation.
      std::ranges::copy(message, buffer.begin());
      std::ignore = std::exchange(message, std::move(buffer));  // An assignment would leave the old memory in `buffer`.
      connection.read_bytes(std::as_writable_bytes(std::span(message).subspan(received_bytes)));
    }
    return message;
  };
  std::string message = receive_request(is_above_limit ? kPeerTimeoutNs : kIdleTimeoutNs);
  if (static_cast<ApiKey>(Reader(message).read_int16()) == ApiKey::kPollPeer) {
    client_slot.reset();
  } else if (is_above_limit && transport_.has_access_control()) {
    // Without access control, the ConnectionServer replaces the oldest connection instead.
    throw ProtocolError(fmt::format("the limit of {} connections is reached", kMaxClientConnectionCount));
  }
  for (;; message = receive_request(kIdleTimeoutNs)) {
    Writer response = answer_request(std::exchange(message, {}), client);
    request_reservation.reserve_message(0);
    response_reservation.reserve_message(response.get_message().size());
    connection.set_timeout(kTransferTimeoutNs);
    response.send_frame(connection);
    response_reservation.reserve_message(0);
    if (client.closes_after_response) return;
  }
}

Writer Broker::answer_request(std::string_view message, ClientState& client) {
  Reader request(message);
  Writer response;
  const auto key = static_cast<ApiKey>(request.read_int16());
  const std::int16_t version = request.read_int16();
  response.write_int32(request.read_int32());  // Correlation id.
  Exchange exchange{version, request.read_string(), request, response, client};
  const auto api = std::ranges::find(apis_, key, &Api::key);
  if (key == ApiKey::kPollPeer && version == 0) {
    instances_.answer_poll(request, response, client.may_serve_host);
  } else if (key == ApiKey::kApiVersions ||
             (api != apis_.end() && version >= api->min_version && version <= api->max_version)) {
    api->answer_request(exchange);
  } else {
    throw ProtocolError(
        fmt::format("api_key={} with api_version={} is not supported; use a client that sends ApiVersions",
                    static_cast<int>(key), version));
  }
  return response;
}

// An unknown version gets the layout of version 0, from which the client selects another.
void Broker::answer_api_versions(Exchange& exchange) const {
  Writer& response = exchange.response;
  const bool is_supported = exchange.version >= 0 && exchange.version <= kMaxApiVersionsVersion;
  const bool has_tagged_fields = exchange.version == kMaxApiVersionsVersion;
  response.write_error(is_supported ? ErrorCode::kNone : ErrorCode::kUnsupportedVersion);
  if (has_tagged_fields) {
    response.write_int8(std::ssize(apis_) + 1);
  } else {
    response.write_int32(std::ssize(apis_));
  }
  for (const Api& api : apis_) {
    response.write_int16(static_cast<std::int16_t>(api.key));
    response.write_int16(api.min_version);
    response.write_int16(api.max_version);
    if (has_tagged_fields) response.write_int8(0);
  }
  if (is_supported) exchange.write_throttle_time(1);
  if (has_tagged_fields) response.write_int8(0);
}

}  // namespace flatlog::kafka
