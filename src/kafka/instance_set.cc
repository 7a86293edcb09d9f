#include "kafka/instance_set.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/linux_clock.h"

namespace flatlog::kafka {
namespace {

constexpr Nanoseconds kPollDurationNs = 200 * kMillisecond;  // For which a poll waits for a change.
constexpr Nanoseconds kPeerTimeoutNs = 3 * kSecond;
constexpr auto kRedialDelay = std::chrono::milliseconds(100);

}  // namespace

std::int32_t Instance::get_node_id() const {
  return static_cast<std::int32_t>(compute_checksum(view_bytes(address)) >> 33);
}

InstanceSet::InstanceSet(const Address& address, std::span<const Address> peer_addresses, std::string stream_name,
                         const service::Transport& transport, const events::EventStore& store, OffsetStore& offsets)
    : stream_name_(std::move(stream_name)), transport_(transport), store_(store), offsets_(offsets), local_{address} {
  for (const Address& peer_address : peer_addresses) {
    const bool is_known =
        std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.instance.address == peer_address; });
    if (peer_address != address && !is_known) peers_.emplace_back().instance.address = peer_address;
  }
  for (Peer& peer : peers_) {
    peer.thread = std::jthread([this, &peer](const std::stop_token& stop_token) { follow_peer(peer, stop_token); });
  }
}

InstanceSet::~InstanceSet() {
  for (Peer& peer : peers_) peer.thread.request_stop();
  for (Peer& peer : peers_) peer.thread.join();
}

bool InstanceSet::has_tried_all_peers() const { return std::ranges::all_of(peers_, &Peer::was_tried); }

void InstanceSet::update_local_instance() {
  local_.has_started = has_tried_all_peers() && store_.get_status().has_started;
  if (!local_.has_started || !store_.is_current()) {
    local_.current_since_ns = 0;
  } else if (local_.current_since_ns == 0) {
    // Above the others' times, so that a clock that is behind does not move the groups.
    local_.current_since_ns = LinuxClock().get_wall_ns();
    for (const Peer& peer : peers_) {
      local_.current_since_ns = std::max(local_.current_since_ns, peer.instance.current_since_ns + 1);
    }
  }
}

std::vector<Instance> InstanceSet::list_instances() {
  const std::scoped_lock lock(mutex_);
  if (!has_tried_all_peers()) return {};
  update_local_instance();
  std::vector instances{local_};
  for (const Peer& peer : peers_) {
    if (peer.is_reachable) instances.push_back(peer.instance);
  }
  std::ranges::sort(instances, {}, [](const Instance& instance) {
    return std::tuple(!instance.has_started, instance.current_since_ns == 0, instance.current_since_ns,
                      instance.get_node_id());
  });
  return instances;
}

bool InstanceSet::is_primary() {
  const std::vector<Instance> instances = list_instances();
  return !instances.empty() && instances.front().address == local_.address;
}

std::size_t InstanceSet::count_unreachable_peers() const {
  const std::scoped_lock lock(mutex_);
  return static_cast<std::size_t>(std::ranges::count(peers_, false, &Peer::is_reachable));
}

// The sequence number of a poll is that of the previous answer on its connection, and acknowledges that answer.
void InstanceSet::answer_poll(Reader& request, Writer& response) {
  const std::int32_t node_id = request.read_int32();
  auto sequence = static_cast<std::uint64_t>(request.read_int64());
  const bool is_first_poll = request.read_int8() != 0;
  std::unique_lock lock(mutex_);
  const auto peer = std::ranges::find(peers_, node_id, [](const Peer& item) { return item.instance.get_node_id(); });
  if (peer != peers_.end()) peer->acknowledged_sequence = sequence;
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
  response.write_int64(static_cast<std::int64_t>(sequence));
  write_offsets(response, changes);
}

void InstanceSet::wait_for_replication(std::uint64_t sequence) {
  std::unique_lock lock(mutex_);
  peer_condition_.wait_for(lock, std::chrono::nanoseconds(kPeerTimeoutNs), [&] {
    return std::ranges::all_of(
        peers_, [&](const Peer& peer) { return !peer.is_reachable || peer.acknowledged_sequence >= sequence; });
  });
}

void InstanceSet::follow_peer(Peer& peer, const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "kafka-peer");
  for (std::string logged_cause; !stop_token.stop_requested();) {
    try {
      poll_peer(peer, stop_token);
    } catch (const std::exception& error) {
      if (stop_token.stop_requested()) return;
      std::unique_lock lock(mutex_);
      if (std::exchange(logged_cause, error.what()) != error.what() || peer.is_reachable) {
        log_message(LogLevel::kWarning, "peer {}:{} is unavailable: {}", peer.instance.address.get_host(),
                    peer.instance.address.port, error.what());
      }
      peer.was_tried = true;
      peer.is_reachable = false;
      peer_condition_.notify_all();
      peer_condition_.wait_for(lock, stop_token, kRedialDelay, [] { return false; });
    }
  }
}

void InstanceSet::poll_peer(Peer& peer, const std::stop_token& stop_token) {
  const std::unique_ptr<service::ServiceConnection> connection =
      transport_.dial_server(peer.instance.address, kPeerTimeoutNs);
  const std::stop_callback interruption(stop_token, [&] { connection->interrupt_connection(); });
  std::int64_t sequence = 0;
  for (bool is_first_poll = true;; is_first_poll = false) {
    Writer request;
    request.write_int16(static_cast<std::int16_t>(ApiKey::kPollPeer));
    request.write_int16(0);  // Version.
    request.write_int32(0);  // Correlation id.
    request.write_null_string();
    request.write_int32(local_.get_node_id());
    request.write_int64(sequence);
    request.write_int8(is_first_poll ? 1 : 0);
    connection->set_timeout(kPeerTimeoutNs);
    request.send_frame(*connection);

    const std::string message = receive_message(*connection, kMaxResponseBytes);
    Reader response(message, message.size());
    response.read_int32();
    if (const std::string_view name = response.read_string(); name != stream_name_) {
      throw_error("it serves {}, not {}; use the same cluster, --topic and --partitions", name, stream_name_);
    }
    if (response.read_int32() != peer.instance.get_node_id() || response.read_int8() == 0) {
      throw_error("each instance needs the other's --kafka-address as a --peer, with the same spelling");
    }
    const bool has_started = response.read_int8() != 0;
    const Nanoseconds current_since_ns = response.read_int64();
    sequence = response.read_int64();
    offsets_.merge_offsets(read_offsets(response));
    offsets_.sync_offsets();

    const std::scoped_lock lock(mutex_);
    peer.instance.has_started = has_started;
    peer.instance.current_since_ns = current_since_ns;
    peer.was_tried = true;
    if (!std::exchange(peer.is_reachable, true)) {
      log_message(LogLevel::kInfo, "peer {}:{} is available", peer.instance.address.get_host(),
                  peer.instance.address.port);
    }
  }
}

}  // namespace flatlog::kafka
