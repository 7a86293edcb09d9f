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

bool is_member_certificate(const std::vector<CommittedOffset>& stored, std::uint64_t name_hash) {
  return std::ranges::any_of(stored, [&](const CommittedOffset& offset) {
    return offset.owner.is_member && offset.owner.name_hash == name_hash;
  });
}

// Whether a certificate may change `partition` from outside the group. The members of a group own all its partitions.
// Consumers that assign partitions themselves can share a group id, and each owns those that it has committed.
bool may_change_partition(const std::vector<CommittedOffset>& stored, std::int32_t partition, std::uint64_t name_hash) {
  return name_hash == 0 || is_member_certificate(stored, name_hash) ||
         std::ranges::none_of(stored, [&](const CommittedOffset& offset) {
           const OffsetOwner& owner = offset.owner;
           return owner.name_hash != 0 && owner.name_hash != name_hash &&
                  (owner.is_member || offset.partition == partition);
         });
}

// Whether `offset` continues a stored commit.
bool is_progress(const std::vector<CommittedOffset>& stored, const CommittedOffset& offset) {
  const auto previous = std::ranges::find(stored, offset.partition, &CommittedOffset::partition);
  return previous != stored.end() && previous->offset <= offset.offset;
}

}  // namespace

bool GroupApi::update_coordinator() {
  const std::optional<std::uint64_t> epoch = instances_.find_primary_epoch();
  if (std::exchange(primary_epoch_, epoch) != epoch) coordinator_.discard_all_groups();
  for (const std::string& group_id : offsets_.take_merged_group_ids()) coordinator_.discard_group(group_id);
  coordinator_.set_time(read_monotonic_ns());
  return epoch.has_value();
}

ErrorCode GroupApi::call_coordinator(const std::function<ErrorCode()>& function) {
  const std::scoped_lock lock(mutex_);
  group_condition_.notify_all();
  return update_coordinator() ? function() : kNotCoordinator;
}

ErrorCode GroupApi::wait_for_group(const ClientState& client, const std::function<bool()>& poll_result) {
  for (std::unique_lock lock(mutex_);; group_condition_.wait_for(lock, std::chrono::nanoseconds(kWaitSliceNs))) {
    if (!update_coordinator()) return kNotCoordinator;
    if (poll_result()) break;
    if (client.is_closed()) return kNotCoordinator;
  }
  group_condition_.notify_all();
  return kNone;
}

// Commits are ordered by the instance's last index, so one on an instance that is behind can lose against an earlier
// one of an absent peer. That is harmless only if it is progress: the group has processed the events up to both.
ErrorCode GroupApi::wait_until_ordered(const ClientState& client) const {
  if (!instances_.is_primary()) return kNotCoordinator;
  const bool has_all_commits = instances_.count_unreachable_peers() == 0;
  return has_all_commits || topics_.wait_until_current(read_monotonic_ns(), client) ? kNone
                                                                                    : kCoordinatorLoadInProgress;
}

ErrorCode GroupApi::save_offsets(const ClientState& client) {
  const std::uint64_t sequence = offsets_.get_sequence();
  while (!offsets_.wait_until_durable(sequence, kWaitSliceNs)) {
    if (offsets_.has_write_failure() || client.is_closed() || !instances_.is_primary()) return kNotCoordinator;
  }
  instances_.wait_for_replication(sequence);
  return kNone;
}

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
  if (exchange.client.last_member.group_id == name.group_id) exchange.client.last_member = {};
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
  const std::uint64_t name_hash = exchange.client.certificate_name_hash;
  ErrorCode error = std::ranges::all_of(offsets, std::bind_front(is_progress, offsets_.list_offsets(name.group_id)))
                        ? kNone
                        : wait_until_ordered(exchange.client);
  // Under the lock, so that the member cannot lose its partitions between the check and the change.
  const auto store_offsets = [&] {
    if (const ErrorCode refusal = coordinator_.check_commit(name); refusal != kNone) return refusal;
    const std::vector<CommittedOffset> stored = offsets_.list_offsets(name.group_id);
    const bool is_member = name.generation >= 0 || is_member_certificate(stored, name_hash);
    for (CommittedOffset& offset : offsets) {
      if (!is_member && !may_change_partition(stored, offset.partition, name_hash)) return kGroupAuthorizationFailed;
      offset.owner = {name_hash, is_member};
    }
    return offsets_.commit_offsets(std::move(offsets), store_.get_status().last.index) ? kNone
                                                                                       : kInvalidCommitOffsetSize;
  };
  if (error == kNone) error = call_coordinator(store_offsets);
  if (error == kNone) error = save_offsets(exchange.client);
  exchange.write_throttle_time(3);
  write_topics(exchange.response, topics,
               [&](Partition& partition) { exchange.response.write_error(error != kNone ? error : partition.error); });
}

void GroupApi::answer_offset_fetch(Exchange& exchange) {
  const std::string_view group_id = exchange.request.read_string();
  const bool has_all_offsets = instances_.has_merged_all_peers();
  ErrorCode error = kNone;
  if (!instances_.is_primary()) {
    // After kNotCoordinator, librdkafka never starts the partitions of an assign(). It repeats the request after
    // kCoordinatorLoadInProgress, and looks up the coordinator after a disconnect. It uses a version above 1.
    exchange.client.closes_after_response = exchange.version > 1;
    error = exchange.version > 1 || instances_.list_instances().empty() ? kCoordinatorLoadInProgress : kNotCoordinator;
  }
  const std::vector<CommittedOffset> offsets =
      error == kNone ? offsets_.list_offsets(group_id) : std::vector<CommittedOffset>();
  struct Partition {
    std::int32_t index = 0;
    const CommittedOffset* committed = nullptr;
  };
  const bool asks_for_all = Reader(exchange.request).read_int32() == -1;
  bool lacks_offset = asks_for_all && offsets.size() < store_.get_partition_count();
  auto topics = read_topics(exchange.request, [&](std::string_view topic, std::int32_t index) {
    const auto committed = std::ranges::find(offsets, index, &CommittedOffset::partition);
    if (committed == offsets.end() && topics_.has_partition(topic, index)) lacks_offset = true;
    return Partition{index, topic == options_.topic && committed != offsets.end() ? &*committed : nullptr};
  });
  // Without an offset, a consumer skips to the end by default.
  if (error == kNone && lacks_offset && !has_all_offsets) error = kCoordinatorLoadInProgress;
  if (asks_for_all && error == kNone && !offsets.empty()) {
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

ErrorCode GroupApi::delete_group(const std::string& group_id, const ClientState& client) {
  if (coordinator_.find_group(group_id) != nullptr) return kNonEmptyGroup;
  const std::vector<CommittedOffset> stored = offsets_.list_offsets(group_id);
  if (stored.empty()) return instances_.has_merged_all_peers() ? kGroupIdNotFound : kCoordinatorLoadInProgress;
  std::vector<CommittedOffset> deletions;
  for (const CommittedOffset& offset : stored) {
    if (!may_change_partition(stored, offset.partition, client.certificate_name_hash)) return kGroupAuthorizationFailed;
    deletions.push_back({group_id, offset.partition});
  }
  CHECK(offsets_.commit_offsets(std::move(deletions), store_.get_status().last.index));
  return kNone;
}

void GroupApi::answer_delete_groups(Exchange& exchange) {
  const ErrorCode order_error = wait_until_ordered(exchange.client);
  std::vector<std::pair<std::string, ErrorCode>> results;
  for (const std::string& group_id : read_group_ids(exchange.request)) {
    results.emplace_back(group_id, order_error != kNone ? order_error : call_coordinator([&] {
                           return delete_group(group_id, exchange.client);
                         }));
  }
  const ErrorCode save_error = save_offsets(exchange.client);
  exchange.write_throttle_time(0);
  exchange.response.write_array(results, [&](const auto& result) {
    exchange.response.write_string(result.first);
    exchange.response.write_error(result.second != kNone ? result.second : save_error);
  });
}

}  // namespace flatlog::kafka
