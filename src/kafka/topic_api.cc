#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "kafka/broker.h"
#include "kafka/record_batch.h"
#include "os/linux_clock.h"

namespace flatlog::kafka {
namespace {

using enum ErrorCode;
using events::Offset;
using events::PartitionIndex;

constexpr std::int64_t kLatestTimestamp = -1;
constexpr std::int64_t kEarliestTimestamp = -2;
constexpr std::int32_t kMaxFetchBytes = 8 * kMebibyte;
constexpr std::size_t kPartitionHeaderBytes = 42;
constexpr Nanoseconds kMaxFetchWaitNs = 60 * kSecond;
// Covers the error of EventStore::get_up_to_date_time_ns, which is a few network delays.
constexpr Nanoseconds kBeyondLogMarginNs = 5 * kSecond;
constexpr Nanoseconds kCurrentTimeoutNs = 5 * kSecond;
// An earlier end skips no event. librdkafka asks for one partition at a time, and would otherwise wait for a
// heartbeat of the stream each time.
constexpr Nanoseconds kMaxEndOffsetAgeNs = kSecond;

// Clients pass these to the application, and handle the others themselves.
bool is_data_error(ErrorCode error) { return error == kOffsetOutOfRange || error == kCorruptMessage; }

void separate_errors_from_records(auto& fetches, FetchErrorGate& gate) {
  for (auto& fetch : fetches) {
    if (fetch.event_count != 0) fetch.error = kNone;  // The next fetch reports it.
    if (fetch.error != kUnknownTopicOrPartition)
      gate.add_partition(fetch.index, fetch.event_count, is_data_error(fetch.error));
  }
  const FetchContent content = gate.select_content();
  for (auto& fetch : fetches) {
    if (content != FetchContent::kErrors && is_data_error(fetch.error)) fetch.error = kNone;
    if (content != FetchContent::kRecords) fetch.records = {};
  }
}

}  // namespace

struct TopicApi::PartitionFetch {
  std::int32_t index = 0;
  ErrorCode error = kNone;
  Offset next_offset = 0;
  std::size_t max_bytes = 0;
  RecordWriter records;
  std::uint64_t event_count = 0;
  bool is_full = false;
};

struct TopicApi::OffsetLookup {
  std::int32_t index = 0;
  ErrorCode error = kNone;
  std::int64_t requested_timestamp_ms = 0;
  std::int64_t timestamp_ms = -1;
  std::int64_t offset = kNoOffset;
};

bool TopicApi::has_partition(std::string_view topic, std::int32_t index) const {
  return topic == options_.topic && index >= 0 && std::cmp_less(index, store_.get_partition_count());
}

// Clients look for another leader only after this error.
ErrorCode TopicApi::check_leadership() const {
  return store_.get_status().has_started && instances_.is_primary() ? kNone : kNotLeaderOrFollower;
}

bool TopicApi::wait_until_current(Nanoseconds time_ns, const ClientState& client) const {
  const Nanoseconds deadline_ns = read_monotonic_ns() + kCurrentTimeoutNs;
  while (options_.follows_log && store_.get_up_to_date_time_ns() < std::max<Nanoseconds>(time_ns, 1)) {
    if (read_monotonic_ns() >= deadline_ns || client.is_closed()) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

ErrorCode TopicApi::report_gap(PartitionIndex partition, Offset offset) {
  return instances_.hand_over_to_retaining_peer(partition, offset) ? kNotLeaderOrFollower : kOffsetOutOfRange;
}

void TopicApi::answer_metadata(Exchange& exchange) {
  Writer& response = exchange.response;
  std::vector<std::string_view> topics;
  const bool has_list = exchange.request.visit_array([&] { topics.push_back(exchange.request.read_string()); });
  if (!has_list || (exchange.version == 0 && topics.empty())) topics = {options_.topic};
  std::ranges::sort(topics);
  topics.erase(std::ranges::unique(topics).begin(), topics.end());
  std::vector<Instance> instances = instances_.list_instances();
  if (instances.empty()) instances.push_back({options_.address});
  const Instance& primary = instances.front();
  const auto write_node_id = [&](const Instance& instance) { response.write_int32(instance.get_node_id()); };

  exchange.write_throttle_time(3);
  response.write_array(instances, [&](const Instance& instance) {
    write_node_id(instance);
    response.write_string(instance.address.get_host());
    response.write_int32(instance.address.port);
    if (exchange.version >= 1) response.write_null_string();  // Rack.
  });
  if (exchange.version >= 2) response.write_string(get_stream_name(options_, store_));
  if (exchange.version >= 1) write_node_id(primary);  // Controller.
  response.write_array(topics, [&](std::string_view topic) {
    const bool is_known = topic == options_.topic;
    response.write_error(is_known ? kNone : kUnknownTopicOrPartition);
    response.write_string(topic);
    if (exchange.version >= 1) response.write_int8(0);  // Not internal.
    response.write_array(std::views::iota(0U, is_known ? store_.get_partition_count() : 0U), [&](PartitionIndex index) {
      response.write_error(primary.has_started ? kNone : kLeaderNotAvailable);
      response.write_int32(index);
      response.write_int32(primary.has_started ? primary.get_node_id() : -1);
      response.write_array(instances, write_node_id);      // Replicas.
      response.write_array(instances, write_node_id);      // Those in sync.
      if (exchange.version >= 5) response.write_int32(0);  // Those that are offline.
    });
  });
}

void TopicApi::look_up_start(OffsetLookup& lookup, std::span<const CommittedOffset> member_offsets) {
  const auto partition = static_cast<PartitionIndex>(lookup.index);
  // Only a fetch of a peer's offset hands over, so that a monitoring tool's lookups move no group.
  const auto offset = static_cast<std::int64_t>(
      std::min(store_.get_range(partition).start_offset, instances_.find_peer_start_offset(partition)));
  // A member that uses sarama skips to the end without a fetch if its committed offset is below this answer.
  const auto committed = std::ranges::find(member_offsets, lookup.index, &CommittedOffset::partition);
  if (committed != member_offsets.end() && committed->offset < offset && !options_.allows_offset_reset) {
    ++counters_.gap_count;
    lookup.error = kPolicyViolation;
  } else {
    lookup.offset = offset;
  }
}

void TopicApi::look_up_offset(OffsetLookup& lookup) {
  const auto partition = static_cast<PartitionIndex>(lookup.index);
  const std::int64_t timestamp_ms = lookup.requested_timestamp_ms;
  if (timestamp_ms == kLatestTimestamp) {
    lookup.offset = static_cast<std::int64_t>(store_.get_range(partition).end_offset);
    return;
  }
  if (timestamp_ms < 0) {
    lookup.error = kInvalidRequest;
    return;
  }
  try {
    const Nanoseconds timestamp_ns = std::min(timestamp_ms, kNoDeadline / kMillisecond) * kMillisecond;
    const std::optional<Event> event = store_.find_event_by_time(partition, timestamp_ns);
    // After the search, during which the retention may have deleted events.
    const Offset start_offset = store_.get_range(partition).start_offset;
    if (start_offset != 0 && timestamp_ns <= store_.get_status().first.timestamp_ns) {
      lookup.error = report_gap(partition, start_offset - 1);
    }
    if (lookup.error == kOffsetOutOfRange) {
      ++counters_.gap_count;
      lookup.error = options_.allows_offset_reset ? kNone : kPolicyViolation;
    }
    if (!event || lookup.error != kNone) return;
    lookup.timestamp_ms = event->timestamp_ns / kMillisecond;
    lookup.offset = static_cast<std::int64_t>(event->offset);
  } catch (const Error& error) {
    report_read_failure(error);
    lookup.error = kCorruptMessage;
  }
}

void TopicApi::answer_list_offsets(Exchange& exchange) {
  const Nanoseconds arrival_time_ns = read_monotonic_ns();
  Reader& request = exchange.request;
  request.read_int32();                            // Replica id.
  if (exchange.version >= 2) request.read_int8();  // Isolation level. All events are committed.
  const ErrorCode role_error = check_leadership();
  auto topics = read_topics(request, [&](std::string_view topic, std::int32_t index) {
    return OffsetLookup{index, has_partition(topic, index) ? role_error : kUnknownTopicOrPartition,
                        request.read_int64()};
  });
  const std::vector<CommittedOffset> member_offsets = offsets_.list_offsets(exchange.client.last_member.group_id);
  // The end of a partition, and the absence of an event, are known only on an instance that is current.
  bool has_timed_out = false;
  for (OffsetLookup& lookup : topics | std::views::values | std::views::join) {
    const bool is_latest = lookup.requested_timestamp_ms == kLatestTimestamp;
    if (lookup.error == kNone && lookup.requested_timestamp_ms == kEarliestTimestamp) {
      look_up_start(lookup, member_offsets);
    } else if (lookup.error == kNone && !is_latest) {
      look_up_offset(lookup);
    }
    if (lookup.error != kNone || lookup.offset != kNoOffset) continue;
    has_timed_out =
        has_timed_out || !wait_until_current(arrival_time_ns - (is_latest ? kMaxEndOffsetAgeNs : 0), exchange.client);
    if (has_timed_out) {
      lookup.error = kLeaderNotAvailable;
    } else {
      look_up_offset(lookup);
    }
  }
  exchange.write_throttle_time(2);
  write_topics(exchange.response, topics, [&](OffsetLookup& lookup) {
    exchange.response.write_error(lookup.error);
    exchange.response.write_int64(lookup.timestamp_ms);
    exchange.response.write_int64(lookup.offset);
  });
}

void TopicApi::answer_fetch(Exchange& exchange) {
  Reader& request = exchange.request;
  const auto read_size = [&] { return static_cast<std::size_t>(std::clamp(request.read_int32(), 0, kMaxFetchBytes)); };
  request.read_int32();  // Replica id.
  const Nanoseconds deadline_ns = read_monotonic_ns() + std::min(request.read_int32() * kMillisecond, kMaxFetchWaitNs);
  const std::size_t min_bytes = read_size();
  const std::size_t max_bytes = read_size();
  request.read_int8();                              // Isolation level.
  if (exchange.version >= 7) request.read_int64();  // Session id and epoch. No session is ever created.
  auto topics = read_topics(request, [&](std::string_view topic, std::int32_t index) {
    if (exchange.version >= 9) request.read_int32();  // Leader epoch.
    const std::int64_t offset = request.read_int64();
    if (exchange.version >= 5) request.read_int64();  // A follower's start offset.
    const ErrorCode error = offset < 0 ? kOffsetOutOfRange : kNone;
    return PartitionFetch{index, has_partition(topic, index) ? error : kUnknownTopicOrPartition,
                          static_cast<Offset>(offset), read_size()};
  });
  auto fetches = topics | std::views::values | std::views::join;
  const auto fetch_count = static_cast<std::size_t>(std::ranges::distance(fetches));
  // Clients need not rotate the order of the partitions, and a response may lack the space for one event of each.
  std::vector<std::reference_wrapper<PartitionFetch>> read_order(fetches.begin(), fetches.end());
  std::ranges::rotate(read_order, std::ranges::find(read_order, exchange.client.skipped_partition,
                                                    [](const PartitionFetch& fetch) { return fetch.index; }));

  std::size_t response_bytes = 0;
  for (;;) {
    const Index last_index = store_.get_status().last.index;
    const ErrorCode role_error = check_leadership();
    const std::size_t reserved_bytes = exchange.client.reserve_records(max_bytes);
    bool is_final = false;
    for (PartitionFetch& fetch : read_order) {
      fetch.max_bytes = std::min(fetch.max_bytes, reserved_bytes / fetch_count);
      if (fetch.error == kNone) fetch.error = role_error;
      if (fetch.error == kNone) read_partition(fetch, reserved_bytes, response_bytes);
      if (fetch.error == kNone && fetch.next_offset > events::get_offset_after(last_index) &&
          is_beyond_log(fetch, exchange.client)) {
        fetch.error = kOffsetOutOfRange;
      }
      is_final |= fetch.error != kNone || fetch.is_full;
    }
    exchange.client.reserve_records(response_bytes);
    const Nanoseconds remaining_ns = deadline_ns - read_monotonic_ns();
    if (is_final || response_bytes >= min_bytes || remaining_ns <= 0 || exchange.client.is_closed()) break;
    store_.wait_for_entry_after(last_index, std::min(remaining_ns, kWaitSliceNs));
  }

  const auto skipped = std::ranges::find_if(
      read_order, [](const PartitionFetch& fetch) { return fetch.is_full && fetch.event_count == 0; });
  exchange.client.skipped_partition = skipped == read_order.end() ? -1 : skipped->get().index;
  separate_errors_from_records(fetches, exchange.client.error_gate);

  Writer& response = exchange.response;
  response.reserve_bytes(response_bytes + ((fetch_count + 1) * kPartitionHeaderBytes) + options_.topic.size());
  exchange.write_throttle_time(1);
  if (exchange.version >= 7) {
    response.write_error(kNone);
    response.write_int32(0);  // Session id.
  }
  write_topics(response, topics, [&](PartitionFetch& fetch) { write_partition(fetch, exchange); });
}

void TopicApi::write_partition(PartitionFetch& fetch, Exchange& exchange) {
  Writer& response = exchange.response;
  const std::string_view records = fetch.records.finish_records();
  if (!records.empty()) {
    counters_.sent_event_count += fetch.event_count;
    counters_.sent_bytes += records.size();
  }
  if (fetch.error == kOffsetOutOfRange) {
    ++counters_.gap_count;
    // By default, clients answer kOffsetOutOfRange by skipping to the end.
    if (!options_.allows_offset_reset) fetch.error = kPolicyViolation;
  }
  events::PartitionRange range{~Offset{0}, ~Offset{0}};
  if (fetch.error == kNone && store_.get_status().has_started) {
    range = store_.get_range(static_cast<PartitionIndex>(fetch.index));
    // Clients detect the end by an offset that equals the high watermark.
    range.end_offset = std::max(range.end_offset,
                                std::min(fetch.next_offset, events::get_offset_after(store_.get_status().last.index)));
    // An instance that is not current may lack events.
    if (range.end_offset == fetch.next_offset && options_.follows_log && !store_.is_current()) ++range.end_offset;
  }
  response.write_error(fetch.error);
  response.write_int64(static_cast<std::int64_t>(range.end_offset));  // High watermark.
  response.write_int64(static_cast<std::int64_t>(range.end_offset));  // Last stable offset.
  if (exchange.version >= 5) response.write_int64(static_cast<std::int64_t>(range.start_offset));
  response.write_int32(0);                               // Aborted transactions.
  if (exchange.version >= 11) response.write_int32(-1);  // Preferred replica.
  response.write_bytes(records);
  std::ignore = std::exchange(fetch.records, {});  // An assignment would keep its memory.
}

// A partition's first event may exceed its share, and a response's first event may exceed both limits.
void TopicApi::read_partition(PartitionFetch& fetch, std::size_t max_response_bytes, std::size_t& response_bytes) {
  std::string value;
  const auto append_event = [&](const Event& event, const events::EventLocation& /*location*/) {
    value.clear();
    publisher_.format_value(event, value);
    const std::size_t previous_bytes = fetch.records.get_size_bytes();
    const std::size_t record_bytes = RecordWriter::get_max_record_bytes(event, value);
    fetch.is_full = (response_bytes != 0 && response_bytes + record_bytes > max_response_bytes) ||
                    (previous_bytes != 0 && previous_bytes + record_bytes > fetch.max_bytes);
    if (fetch.is_full) return false;
    fetch.records.append_record(event, value);
    fetch.next_offset = event.offset + 1;
    response_bytes += fetch.records.get_size_bytes() - previous_bytes;
    ++fetch.event_count;
    return true;
  };
  try {
    const auto partition = static_cast<PartitionIndex>(fetch.index);
    if (!store_.read_events(partition, fetch.next_offset, append_event))
      fetch.error = report_gap(partition, fetch.next_offset);
  } catch (const Error& error) {
    report_read_failure(error);
    fetch.error = kCorruptMessage;
  }
}

// Another instance, or this one before a restart, may have been ahead. So the offset is from another log only if this
// instance has since been up to date without reaching it.
bool TopicApi::is_beyond_log(const PartitionFetch& fetch, ClientState& client) const {
  auto& [offset, first_time_ns] = client.future_offsets[fetch.index];
  if (std::exchange(offset, fetch.next_offset) != fetch.next_offset) first_time_ns = read_monotonic_ns();
  return store_.get_up_to_date_time_ns() > first_time_ns + kBeyondLogMarginNs &&
         offset > events::get_offset_after(store_.get_status().last.index);
}

void TopicApi::report_read_failure(const Error& error) {
  ++counters_.read_failure_count;
  const Nanoseconds now_ns = read_monotonic_ns();
  if (now_ns < next_log_time_ns_) return;
  next_log_time_ns_ = now_ns + kSecond;
  log_message(LogLevel::kError, "cannot serve a consumer: {}", error.what());
}

}  // namespace flatlog::kafka
