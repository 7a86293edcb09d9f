#include <algorithm>
#include <ranges>

#include "kafka/broker.h"
#include "os/linux_clock.h"

namespace flatlog::kafka {
namespace {

using enum ErrorCode;

constexpr std::string_view kConsumerProtocolType = "consumer";

MemberName read_member_name(Reader& request) {
  MemberName name{.group_id = std::string(request.read_string())};
  name.generation = request.read_int32();
  name.member_id = request.read_string();
  return name;
}

NamedBytes read_named_bytes(Reader& request) {
  return request.read_array([&] {
    std::string name(request.read_string());
    return std::pair(std::move(name), std::string(request.read_bytes()));
  });
}

std::vector<std::string> read_group_ids(Reader& request) {
  return request.read_array([&] { return std::string(request.read_string()); });
}

const std::string& get_protocol_type(const Group& group) { return group.members.begin()->second.request.protocol_type; }

void write_group(Writer& response, const Group& group) {
  constexpr std::array kStateNames = {"PreparingRebalance", "CompletingRebalance", "Stable"};
  const bool is_stable = group.state == GroupState::kStable;
  response.write_string(kStateNames.at(static_cast<std::size_t>(group.state)));
  response.write_string(get_protocol_type(group));
  response.write_string(is_stable ? group.protocol : "");
  response.write_array(group.members, [&](const auto& item) {
    const GroupMember& member = item.second;
    response.write_string(item.first);
    response.write_string(member.request.client_id);
    response.write_string(member.request.client_host);
    response.write_bytes(is_stable ? *member.find_metadata(group.protocol) : "");
    response.write_bytes(is_stable ? member.assignment : "");
  });
}

}  // namespace

ErrorCode GroupApi::call_coordinator(const std::function<ErrorCode()>& function) {
  const bool is_primary = instances_.is_primary();
  const std::scoped_lock lock(mutex_);
  coordinator_.set_time(read_monotonic_ns());
  group_condition_.notify_all();
  return is_primary ? function() : kNotCoordinator;
}

ErrorCode GroupApi::wait_for_group(const ClientState& client, const std::function<bool()>& poll_result) {
  for (std::unique_lock lock(mutex_);; group_condition_.wait_for(lock, std::chrono::nanoseconds(kWaitSliceNs))) {
    coordinator_.set_time(read_monotonic_ns());
    if (poll_result()) break;
    if (client.is_closed() || !instances_.is_primary()) return kNotCoordinator;
  }
  group_condition_.notify_all();
  return kNone;
}

void GroupApi::save_offsets() { instances_.wait_for_replication(offsets_.sync_offsets()); }

void GroupApi::answer_find_coordinator(Exchange& exchange) {
  exchange.request.read_string();  // The primary coordinates every group.
  const bool is_transaction = exchange.version >= 1 && exchange.request.read_int8() != 0;
  const std::vector<Instance> instances = instances_.list_instances();
  const bool is_found = !is_transaction && !instances.empty();
  const ErrorCode failure = is_transaction ? kTransactionalIdAuthorizationFailed : kCoordinatorNotAvailable;
  Writer& response = exchange.response;
  exchange.write_throttle_time(1);
  response.write_error(is_found ? kNone : failure);
  if (exchange.version >= 1) response.write_null_string();  // Error message.
  response.write_int32(is_found ? instances.front().get_node_id() : -1);
  response.write_string(is_found ? instances.front().address.get_host() : "");
  response.write_int32(is_found ? instances.front().address.port : -1);
}

void GroupApi::answer_join_group(Exchange& exchange) {
  Reader& request = exchange.request;
  MemberName name{.group_id = std::string(request.read_string())};
  JoinRequest join{std::string(exchange.client_id), exchange.client.host, request.read_int32() * kMillisecond};
  join.rebalance_timeout_ns = exchange.version >= 1 ? request.read_int32() * kMillisecond : join.session_timeout_ns;
  name.member_id = request.read_string();
  join.protocol_type = request.read_string();
  join.protocols = read_named_bytes(request);

  const bool is_new_member = name.member_id.empty();
  std::optional<JoinResult> result;
  MemberName& last_member = exchange.client.last_member;
  ErrorCode error = call_coordinator([&] {
    // A late kUnknownMemberId makes librdkafka discard a newer id too. The group would wait for that member's timeout.
    if (is_new_member && last_member.group_id == name.group_id) coordinator_.remove_member(last_member);
    return coordinator_.start_join(name, std::move(join));
  });
  last_member = name;
  if (error == kNone) {
    error = wait_for_group(exchange.client, [&] { return (result = coordinator_.poll_join(name)).has_value(); });
  }
  if (!result) {
    result = JoinResult{error};
    // The client does not learn the new id, so the group need not wait for that member.
    if (is_new_member) {
      call_coordinator([&] { return coordinator_.remove_member(name); });
      name.member_id.clear();
    }
  }
  Writer& response = exchange.response;
  exchange.write_throttle_time(2);
  response.write_error(result->error);
  response.write_int32(result->generation);
  response.write_string(result->protocol);
  response.write_string(result->leader_id);
  response.write_string(name.member_id);
  response.write_array(result->members, [&](const auto& member) {
    response.write_string(member.first);
    response.write_bytes(member.second);
  });
}

void GroupApi::answer_sync_group(Exchange& exchange) {
  const MemberName name = read_member_name(exchange.request);
  const NamedBytes assignments = read_named_bytes(exchange.request);
  std::optional<SyncResult> result;
  ErrorCode error = call_coordinator([&] { return coordinator_.start_sync(name, assignments); });
  if (error == kNone) {
    error = wait_for_group(exchange.client, [&] { return (result = coordinator_.poll_sync(name)).has_value(); });
  }
  exchange.write_throttle_time(1);
  exchange.response.write_error(result ? result->error : error);
  exchange.response.write_bytes(result ? result->assignment : "");
}

void GroupApi::answer_heartbeat(Exchange& exchange) {
  const MemberName name = read_member_name(exchange.request);
  exchange.write_throttle_time(1);
  exchange.response.write_error(call_coordinator([&] { return coordinator_.handle_heartbeat(name); }));
}

void GroupApi::answer_leave_group(Exchange& exchange) {
  const MemberName name{std::string(exchange.request.read_string()), std::string(exchange.request.read_string())};
  exchange.write_throttle_time(1);
  exchange.response.write_error(call_coordinator([&] { return coordinator_.remove_member(name); }));
}

void GroupApi::answer_offset_commit(Exchange& exchange) {
  Reader& request = exchange.request;
  const MemberName name = read_member_name(request);
  if (exchange.version >= 2 && exchange.version <= 4) request.read_int64();  // Retention. Offsets never expire.
  struct Partition {
    std::int32_t index = 0;
    ErrorCode error = kNone;
  };
  std::vector<CommittedOffset> offsets;
  auto topics = read_topics(request, [&](std::string_view topic, std::int32_t index) {
    const std::int64_t offset = std::max(request.read_int64(), kNoOffset);
    if (exchange.version >= 6) request.read_int32();  // Leader epoch.
    if (exchange.version == 1) request.read_int64();  // Commit time.
    const std::string_view metadata = request.read_string();
    if (!topics_.has_partition(topic, index)) return Partition{index, kUnknownTopicOrPartition};
    if (metadata.size() > kMaxOffsetMetadataBytes) return Partition{index, kOffsetMetadataTooLarge};
    if (!is_valid_group_id(name.group_id)) return Partition{index, kInvalidGroupId};
    offsets.push_back({name.group_id, index, offset, std::string(metadata)});
    return Partition{index};
  });
  // Under the lock, so that the member cannot lose its partitions between the check and the change.
  const ErrorCode error = call_coordinator([&] {
    if (const ErrorCode refusal = coordinator_.check_commit(name); refusal != kNone) return refusal;
    return offsets_.commit_offsets(std::move(offsets)) ? kNone : kInvalidCommitOffsetSize;
  });
  if (error == kNone) save_offsets();
  exchange.write_throttle_time(3);
  write_topics(exchange.response, topics,
               [&](Partition& partition) { exchange.response.write_error(error != kNone ? error : partition.error); });
}

void GroupApi::answer_offset_fetch(Exchange& exchange) {
  const std::string_view group_id = exchange.request.read_string();
  const ErrorCode error = instances_.is_primary() ? kNone : kNotCoordinator;
  const std::vector<CommittedOffset> offsets =
      error == kNone ? offsets_.list_offsets(group_id) : std::vector<CommittedOffset>();
  struct Partition {
    std::int32_t index = 0;
    const CommittedOffset* committed = nullptr;
  };
  const bool asks_for_all = Reader(exchange.request).read_int32() == -1;
  auto topics = read_topics(exchange.request, [&](std::string_view topic, std::int32_t index) {
    const auto committed = std::ranges::find(offsets, index, &CommittedOffset::partition);
    return Partition{index, topic == options_.topic && committed != offsets.end() ? &*committed : nullptr};
  });
  if (asks_for_all && !offsets.empty()) {
    topics.push_back({options_.topic, {}});
    for (const CommittedOffset& offset : offsets) topics.back().second.push_back({offset.partition, &offset});
  }
  Writer& response = exchange.response;
  exchange.write_throttle_time(3);
  write_topics(response, topics, [&](Partition& partition) {
    response.write_int64(partition.committed != nullptr ? partition.committed->offset : kNoOffset);
    if (exchange.version >= 5) response.write_int32(-1);  // Leader epoch.
    response.write_string(partition.committed != nullptr ? partition.committed->metadata : "");
    response.write_error(error);
  });
  if (exchange.version >= 2) response.write_error(error);
}

void GroupApi::answer_describe_groups(Exchange& exchange) {
  Writer& response = exchange.response;
  exchange.write_throttle_time(1);
  response.write_array(read_group_ids(exchange.request), [&](const std::string& group_id) {
    std::optional<Group> group;
    response.write_error(call_coordinator([&] {
      if (const Group* found = coordinator_.find_group(group_id)) group = *found;
      return kNone;
    }));
    response.write_string(group_id);
    if (group) return write_group(response, *group);
    const bool has_offsets = !offsets_.list_offsets(group_id).empty();
    response.write_string(has_offsets ? "Empty" : "Dead");
    response.write_string(has_offsets ? kConsumerProtocolType : "");
    response.write_string("");  // Protocol.
    response.write_int32(0);    // Members.
  });
}

// Clients ask every broker, so only the primary lists any.
void GroupApi::answer_list_groups(Exchange& exchange) {
  std::map<std::string, std::string> protocol_types;
  call_coordinator([&] {
    for (const CommittedOffset& offset : offsets_.list_offsets())
      protocol_types[offset.group_id] = kConsumerProtocolType;
    for (const auto& [group_id, group] : coordinator_.get_groups()) protocol_types[group_id] = get_protocol_type(group);
    return kNone;
  });
  exchange.write_throttle_time(1);
  exchange.response.write_error(kNone);
  exchange.response.write_array(protocol_types, [&](const auto& item) {
    exchange.response.write_string(item.first);
    exchange.response.write_string(item.second);
  });
}

void GroupApi::answer_delete_groups(Exchange& exchange) {
  exchange.write_throttle_time(0);
  exchange.response.write_array(read_group_ids(exchange.request), [&](const std::string& group_id) {
    exchange.response.write_string(group_id);
    exchange.response.write_error(call_coordinator([&] {
      if (coordinator_.find_group(group_id) != nullptr) return kNonEmptyGroup;
      std::vector<CommittedOffset> offsets = offsets_.list_offsets(group_id);
      if (offsets.empty()) return kGroupIdNotFound;
      for (CommittedOffset& offset : offsets) offset = {group_id, offset.partition};
      CHECK(offsets_.commit_offsets(std::move(offsets)));
      return kNone;
    }));
  });
  save_offsets();
}

}  // namespace flatlog::kafka
