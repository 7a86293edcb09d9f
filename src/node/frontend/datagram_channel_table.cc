#include "node/frontend/datagram_channel_table.h"

#include "base/prefetch.h"

namespace flatlog {
namespace {

constexpr std::uint32_t kReplayWindowSize = 32;

}  // namespace

// The first generation is below half of the range, so that it does not wrap.
DatagramChannelTable::DatagramChannelTable(Arena& arena, std::size_t slot_count, std::uint64_t random_value)
    : slots_(arena.allocate_array<Slot>(slot_count)) {
  CHECK_LE(slot_count, std::size_t{1} << kSlotIndexBits);
  for (Slot& slot : slots_) slot.generation = random_value >> (kSlotIndexBits + 1);
}

std::uint64_t DatagramChannelTable::open_channel(std::size_t slot_index, const Connection& connection,
                                                 std::uint64_t connection_token, const OpenChannelRequest& request) {
  Slot& slot = slots_[slot_index];
  const std::uint64_t generation = ++slot.generation;
  const std::uint64_t channel_id = generation << kSlotIndexBits | slot_index;
  const ConnectionInfo& info = connection.get_info();
  slot.replay_window = std::bit_cast<std::uint64_t>(ReplayWindow{static_cast<std::uint8_t>(generation), 0, 1});
  slot.info.store({channel_id,
                   connection_token,
                   info.identity,
                   request.client_token,
                   info.withheld_roles,
                   static_cast<std::uint8_t>(request.flags & kAcceptsBundlesFlag),
                   {},
                   info.remote.host,
                   info.local.host,
                   connection.derive_packet_keys(channel_id)});
  return channel_id;
}

// Both copies of the keys are erased.
void DatagramChannelTable::close_channel(std::size_t slot_index) {
  slots_[slot_index].info.store({});
  slots_[slot_index].info.store({});
}

void DatagramChannelTable::prefetch_channel(std::uint64_t channel_id) const {
  const std::size_t slot_index = get_slot_index(channel_id);
  if (slot_index >= slots_.size()) return;
  const Bytes bytes = std::as_bytes(slots_.subspan(slot_index, 1));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) prefetch_for_read(&bytes[offset]);
}

std::optional<DatagramChannelInfo> DatagramChannelTable::find_channel(std::uint64_t channel_id) const {
  const std::size_t slot_index = get_slot_index(channel_id);
  if (channel_id == 0 || slot_index >= slots_.size()) return std::nullopt;
  const DatagramChannelInfo info = slots_[slot_index].info.load();
  if (info.channel_id != channel_id) return std::nullopt;
  return info;
}

bool DatagramChannelTable::accept_packet_number(std::uint64_t channel_id, std::uint64_t packet_number) {
  if (packet_number >= kChannelNumberLimit) return false;
  const auto number = static_cast<std::uint32_t>(packet_number);
  const std::uint64_t generation = channel_id >> kSlotIndexBits;
  Slot& slot = slots_[get_slot_index(channel_id)];
  std::atomic<std::uint64_t>& shared = slot.replay_window;
  prefetch_for_write(&shared);
  for (std::uint64_t expected = shared.load();;) {
    auto window = std::bit_cast<ReplayWindow>(expected);
    // The channel was replaced while this thread held the packet. A later replacement fails the exchange.
    if (slot.generation != generation) return false;
    if (number > window.highest_number) {
      const std::uint32_t distance = number - window.highest_number;
      window.received_bits = distance < kReplayWindowSize ? window.received_bits << distance : 0;
      window.highest_number = number;
    }
    const std::uint32_t age = window.highest_number - number;
    if (age >= kReplayWindowSize || (window.received_bits >> age & 1U) != 0) return false;
    window.received_bits |= 1U << age;
    if (shared.compare_exchange_weak(expected, std::bit_cast<std::uint64_t>(window))) return true;
  }
}

}  // namespace flatlog
