#include "kafka/instance_set.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/linux_clock.h"

namespace flatlog::kafka {
namespace {

constexpr Nanoseconds kPollDurationNs = 200 * kMillisecond;  // For which a poll waits for a change.
// Below the silence after which a peer takes over, which can start one poll before the pause.
constexpr Nanoseconds kMinPauseNs = 2 * kSecond;
constexpr auto kRedialDelay = std::chrono::milliseconds(100);
constexpr auto kMonitorInterval = std::chrono::milliseconds(100);

// Version 0.4 sends no such array.
std::vector<events::Offset> read_partition_offsets(Reader& reader, events::PartitionIndex partition_count) {
  if (reader.is_at_end()) return {};
  auto offsets = reader.read_array([&] { return static_cast<events::Offset>(reader.read_int64()); });
  if (offsets.empty() || offsets.size() == partition_count) return offsets;
  throw ProtocolError(fmt::format("it sends {} offsets for partition_count={}", offsets.size(), partition_count));
}

events::EntryPosition read_position(Reader& reader) {
  return {static_cast<Index>(reader.read_int64()), static_cast<std::uint64_t>(reader.read_int64()),
          reader.read_int64()};
}

// Whether `store` has an entry that cannot be in one log with `position`. Log time never decreases, and the entries
// after a rollback of all disks are later than those that they replace.
bool contradicts_position(const events::EventStore& store, const events::EntryPosition& position) {
  const events::StoreStatus status = store.get_status();
  if (!status.has_started) return false;
  if (status.last.index == position.index) return status.last != position;
  if (status.last.index < position.index) return status.last.timestamp_ns > position.timestamp_ns;
  return std::ranges::any_of(std::views::iota(0U, store.get_partition_count()), [&](events::PartitionIndex partition) {
    try {
      const std::optional<Event> event = store.find_event_by_time(partition, position.timestamp_ns + 1);
      return event && event->get_index() <= position.index;
    } catch (const events::CorruptEvents&) {
      return false;  // Damaged events must not stop the exchange of offsets.
    }
  });
}

}  // namespace

std::int32_t Instance::get_node_id() const {
  return static_cast<std::int32_t>(compute_checksum(view_bytes(address)) >> 33);
}

InstanceSet::InstanceSet(const Address& address, std::span<const Address> peer_addresses, std::string stream_name,
                         const service::Transport& transport, events::EventStore& store, OffsetStore& offsets)
    : stream_name_(std::move(stream_name)),
      transport_(transport),
      store_(store),
      offsets_(offsets),
      local_{address},
      activity_time_ns_(read_monotonic_ns()) {
  for (const Address& peer_address : peer_addresses) {
    const bool is_known =
        std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.instance.address == peer_address; });
    if (peer_address != address && !is_known) peers_.emplace_back().instance.address = peer_address;
  }
  for (Peer& peer : peers_) {
    peer.thread = std::jthread([this, &peer](const std::stop_token& stop_token) { follow_peer(peer, stop_token); });
  }
  if (!peers_.empty()) monitor_ = std::jthread([this](const std::stop_token& stop_token) { monitor_role(stop_token); });
}

InstanceSet::~InstanceSet() {
  for (Peer& peer : peers_) peer.thread.request_stop();
  for (Peer& peer : peers_) peer.thread.join();
}

void InstanceSet::detect_pause() {
  const Nanoseconds now_ns = read_monotonic_ns();
  if (peers_.empty() || now_ns - std::exchange(activity_time_ns_, now_ns) < kMinPauseNs) return;
  resume_time_ns_ = now_ns;
  local_.current_since_ns = 0;
  ++epoch_;
  for (Peer& peer : peers_) peer.was_tried = peer.was_merged = false;
}

void InstanceSet::update_local_instance() {
  detect_pause();
  knows_peer_states_ = std::ranges::all_of(peers_, &Peer::was_tried);
  local_.has_started = knows_peer_states_ && store_.get_status().has_started;
  if (!local_.has_started || !store_.is_current() || offsets_.get_write_duration_ns() > kPeerTimeoutNs) {
    local_.current_since_ns = 0;
  } else if (local_.current_since_ns == 0) {
    // Above the others' times, so that a clock that is behind does not move the groups.
    local_.current_since_ns = LinuxClock().get_wall_ns();
    for (const Peer& peer : peers_) {
      local_.current_since_ns = std::max(local_.current_since_ns, peer.instance.current_since_ns + 1);
    }
  }
}

std::vector<Instance> InstanceSet::rank_instances() {
  update_local_instance();
  std::vector instances{local_};
  for (const Peer& peer : peers_) {
    if (peer.is_reachable) instances.push_back(peer.instance);
  }
  std::ranges::sort(instances, {}, [](const Instance& instance) {
    return std::tuple(!instance.has_started, instance.current_since_ns == 0, instance.current_since_ns,
                      instance.get_node_id());
  });
  if (!knows_peer_states_) instances.clear();
  return instances;
}

std::vector<Instance> InstanceSet::list_instances() {
  const std::scoped_lock lock(mutex_);
  return rank_instances();
}

std::optional<std::uint64_t> InstanceSet::find_primary_epoch() {
  const std::scoped_lock lock(mutex_);
  const std::vector<Instance> instances = rank_instances();
  if (!instances.empty() && instances.front().address == local_.address) return epoch_;
  ++epoch_;
  return std::nullopt;
}

// Notices a pause, and a role that leaves and returns between two requests.
void InstanceSet::monitor_role(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "kafka-role");
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kMonitorInterval)) std::ignore = is_primary();
}

events::Offset InstanceSet::find_peer_start_offset(events::PartitionIndex partition) const {
  const std::scoped_lock lock(mutex_);
  events::Offset offset = std::numeric_limits<events::Offset>::max();
  for (const Peer& peer : peers_) {
    if (peer.is_reachable && peer.instance.current_since_ns != 0 && partition < peer.start_offsets.size()) {
      offset = std::min(offset, peer.start_offsets[partition]);
    }
  }
  return offset;
}

bool InstanceSet::hand_over_to_retaining_peer(events::PartitionIndex partition, events::Offset offset) {
  if (find_peer_start_offset(partition) > offset) return false;
  const std::scoped_lock lock(mutex_);
  local_.current_since_ns = 0;
  return true;
}

bool InstanceSet::has_merged_all_peers() {
  const std::scoped_lock lock(mutex_);
  detect_pause();
  return std::ranges::all_of(peers_, &Peer::was_merged);
}

std::size_t InstanceSet::count_unreachable_peers() const {
  const std::scoped_lock lock(mutex_);
  return static_cast<std::size_t>(std::ranges::count_if(peers_, [](const Peer& peer) {
    return !peer.is_reachable || peer.acknowledged_sequence < peer.overdue_sequence;
  }));
}

// The sequence number of a poll is that of an earlier answer on its connection, whose offsets the peer has stored.
void InstanceSet::answer_poll(Reader& request, Writer& response,
                              const std::function<bool(std::string_view)>& may_serve_host) {
  const std::int32_t node_id = request.read_int32();
  auto sequence = static_cast<std::uint64_t>(request.read_int64());
  const bool is_first_poll = request.read_int8() != 0;
  const Index origin_index = request.is_at_end() ? 0 : static_cast<Index>(request.read_int64());
  std::unique_lock lock(mutex_);
  const auto peer = std::ranges::find_if(peers_, [&](const Peer& item) {
    return item.instance.get_node_id() == node_id && !item.has_other_history &&
           may_serve_host(item.instance.address.get_host());
  });
  if (peer != peers_.end()) {
    peer->acknowledged_sequence = sequence;
    if (!is_first_poll) {
      peer->has_polled = true;
      // A peer behind a one-way link accepts commits unless this instance ranks first. Its current_since_ns only rises.
      // This instance keeps its role, since consumers may be unable to reach that peer too.
      const Nanoseconds peer_since_ns = peer->instance.current_since_ns;
      const bool ranks_first =
          local_.current_since_ns != 0 && (peer_since_ns == 0 || local_.current_since_ns < peer_since_ns);
      if (!peer->is_reachable && !ranks_first) peer->was_merged = false;
    }
  }
  peer_condition_.notify_all();
  lock.unlock();
  const std::vector<CommittedOffset> changes = offsets_.wait_for_changes(sequence, is_first_poll ? 0 : kPollDurationNs);
  lock.lock();
  update_local_instance();
  response.write_string(stream_name_);
  response.write_int32(local_.get_node_id());
  response.write_int8(peer != peers_.end() ? 1 : 0);
  response.write_int8(local_.has_started ? 1 : 0);
  response.write_int64(local_.current_since_ns);
  lock.unlock();
  response.write_int64(static_cast<std::int64_t>(sequence));
  write_offsets(response, changes);
  write_partition_offsets(origin_index, response);
  const events::EntryPosition last = store_.get_status().last;
  response.write_int64(static_cast<std::int64_t>(last.index));
  response.write_int64(static_cast<std::int64_t>(last.checksum));
  response.write_int64(last.timestamp_ns);
}

// Writes the start offsets, and the end offsets at `origin_index`. An array is empty if its offsets are unknown.
void InstanceSet::write_partition_offsets(Index origin_index, Writer& response) const {
  const events::StoreStatus status = store_.get_status();
  const auto write_offset = [&](events::Offset offset) { response.write_int64(static_cast<std::int64_t>(offset)); };
  response.write_array(
      std::views::iota(0U, status.has_started ? store_.get_partition_count() : 0U),
      [&](events::PartitionIndex partition) { write_offset(store_.get_range(partition).start_offset); });
  std::vector<events::Offset> end_offsets;
  try {
    if (origin_index != 0 && origin_index <= status.last.index) end_offsets = store_.find_end_offsets(origin_index);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): damaged events must not stop the exchange of offsets.
  }
  response.write_array(end_offsets, write_offset);
}

void InstanceSet::wait_for_replication(std::uint64_t sequence) {
  const auto is_awaited = [&](const Peer& peer) {
    return (peer.is_reachable || peer.has_polled) && peer.acknowledged_sequence < sequence;
  };
  std::unique_lock lock(mutex_);
  peer_condition_.wait_for(lock, std::chrono::nanoseconds(kPeerTimeoutNs),
                           [&] { return std::ranges::none_of(peers_, is_awaited); });
  for (Peer& peer : peers_) {
    if (is_awaited(peer)) peer.overdue_sequence = sequence;
  }
}

void InstanceSet::follow_peer(Peer& peer, const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "kafka-peer");
  for (std::string logged_cause; !stop_token.stop_requested();) {
    try {
      poll_peer(peer, stop_token);
    } catch (const std::exception& error) {
      if (stop_token.stop_requested()) return;
      std::unique_lock lock(mutex_);
      detect_pause();
      if (peer.request_time_ns < resume_time_ns_) continue;  // The pause may have caused the failure.
      if (std::exchange(logged_cause, error.what()) != error.what() || peer.is_reachable || !peer.was_tried) {
        log_message(
            LogLevel::kWarning, "peer {}:{} is unavailable: {}{}", peer.instance.address.get_host(),
            peer.instance.address.port, error.what(),
            peer.was_merged ? "" : "; a group that lacks an offset waits until it returns, or its --peer is removed");
      }
      peer.was_tried = true;
      peer.is_reachable = peer.has_polled = false;
      peer_condition_.notify_all();
      peer_condition_.wait_for(lock, stop_token, kRedialDelay, [] { return false; });
    }
  }
}

void InstanceSet::start_request(Peer& peer) {
  const std::scoped_lock lock(mutex_);
  detect_pause();
  peer.request_time_ns = read_monotonic_ns();
}

// After a rollback of all disks, an old directory's offsets name other events. A current peer has verified its
// directory against the log. Any other can be compared only with a store that has the cluster's entries.
bool InstanceSet::check_history(Peer& peer, bool is_current, const events::EntryPosition& last) {
  const bool needs_comparison = !is_current && last.index != 0;
  if (needs_comparison && is_new_store_ && store_.get_up_to_date_time_ns() == 0) return false;
  const bool has_other_history = needs_comparison && contradicts_position(store_, last);
  const std::scoped_lock lock(mutex_);
  peer.has_other_history = has_other_history;
  if (!has_other_history) return true;
  peer.was_merged = true;  // It has no offset that applies.
  throw_error("its events up to index {} are of another history; give the outdated instance a new directory",
              last.index);
}

void InstanceSet::poll_peer(Peer& peer, const std::stop_token& stop_token) {
  start_request(peer);
  const std::unique_ptr<service::ServiceConnection> connection =
      transport_.dial_server(peer.instance.address, kPeerTimeoutNs);
  const std::stop_callback interruption(stop_token, [&] { connection->interrupt_connection(); });
  std::int64_t stored_sequence = 0;
  bool has_end_offsets = false;
  bool has_same_history = false;
  for (bool is_first_poll = true;; is_first_poll = false) {
    const Index origin_index = has_end_offsets ? 0 : store_.find_origin_index();
    Writer request;
    request.write_int16(static_cast<std::int16_t>(ApiKey::kPollPeer));
    request.write_int16(0);  // Version.
    request.write_int32(0);  // Correlation id.
    request.write_null_string();
    request.write_int32(local_.get_node_id());
    request.write_int64(stored_sequence);
    request.write_int8(is_first_poll ? 1 : 0);
    request.write_int64(static_cast<std::int64_t>(origin_index));
    start_request(peer);
    connection->set_timeout(kPeerTimeoutNs);
    request.send_frame(*connection);

    const std::string message = receive_message(*connection, receive_size(*connection, kMaxEncodedOffsetBytes));
    Reader response(message, message.size());
    response.read_int32();
    if (const std::string_view name = response.read_string(); name != stream_name_) {
      throw_error("it serves {}, not {}; use the same cluster, --topic and --partitions", name, stream_name_);
    }
    if (response.read_int32() != peer.instance.get_node_id() || response.read_int8() == 0) {
      throw_error(
          "each instance needs the other's --kafka-address as a --peer, with the same spelling, and events of the same "
          "history");
    }
    const bool has_started = response.read_int8() != 0;
    const Nanoseconds current_since_ns = response.read_int64();
    const std::int64_t sequence = response.read_int64();
    const std::vector<CommittedOffset> offsets = read_offsets(response);
    std::vector<events::Offset> start_offsets = read_partition_offsets(response, store_.get_partition_count());
    const std::vector<events::Offset> end_offsets = read_partition_offsets(response, store_.get_partition_count());
    // Version 0.4 sends no position.
    has_same_history =
        has_same_history || response.is_at_end() || check_history(peer, current_since_ns != 0, read_position(response));
    const bool is_merged = has_same_history && offsets_.merge_offsets(offsets);
    if (has_same_history && !end_offsets.empty()) {
      store_.lower_start_offsets(origin_index, end_offsets);
      has_end_offsets = true;
    }

    std::unique_lock lock(mutex_);
    detect_pause();
    peer.instance.has_started = has_started;
    peer.instance.current_since_ns = current_since_ns;
    peer.start_offsets = std::move(start_offsets);
    if (peer.request_time_ns >= resume_time_ns_) {
      peer.was_tried = true;
      peer.was_merged = is_merged;
    }
    if (!std::exchange(peer.is_reachable, true)) {
      log_message(LogLevel::kInfo, "peer {}:{} is available", peer.instance.address.get_host(),
                  peer.instance.address.port);
    }
    lock.unlock();
    // Otherwise the next answer repeats the offsets.
    if (!is_merged) {
      std::this_thread::sleep_for(kRedialDelay);
    } else if (offsets_.wait_until_durable(offsets_.get_sequence(), kPollDurationNs)) {
      stored_sequence = sequence;
    }
  }
}

}  // namespace flatlog::kafka
