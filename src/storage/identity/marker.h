// What this host remembers about its disk across process restarts.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>
#include <optional>

#include "storage/disk_format.h"

namespace flatlog {

struct MarkerState {
  std::uint64_t incarnation_id = 0;
  std::uint64_t metadata_sequence = 0;
  LogPosition log_position = 0;
  RecoveryState recovery_state = RecoveryState::kDamaged;
  // The last index of the batch that ends at log_position, or 0 if it is unknown, as before version 0.3.
  std::array<std::byte, 7> last_index_bytes{};

  void set_last_index(Index index) {
    const Index stored_index = index >> (8 * last_index_bytes.size()) == 0 ? index : 0;
    std::memcpy(last_index_bytes.data(), &stored_index, last_index_bytes.size());
  }
  [[nodiscard]] Index get_last_index() const {
    Index index = 0;
    std::memcpy(&index, last_index_bytes.data(), last_index_bytes.size());
    return index;
  }
};

// From `kOffsetBytes` on, the page holds a store count and two alternating states, so a kill never leaves a partial
// state.
template <FixedLayout State, std::size_t kOffsetBytes>
class MarkerRecord {
 public:
  explicit MarkerRecord(MarkerPage& page) : bytes_(page.get_bytes().subspan(kOffsetBytes)) {}

  // Returns nullopt after a reboot.
  [[nodiscard]] std::optional<State> load_state() const {
    const std::uint64_t store_count = get_store_count().load(std::memory_order_acquire);
    if (store_count == 0) return std::nullopt;
    return load_struct<State>(get_copy(store_count));
  }

  [[nodiscard]] std::uint64_t load_store_count() const { return get_store_count().load(std::memory_order_relaxed); }

  void store_state(const State& state) {
    const std::uint64_t store_count = load_store_count() + 1;
    // This copy was current until the previous call stored the count, so its stores must not move above that one.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    store_struct(get_copy(store_count), state);
    get_store_count().store(store_count, std::memory_order_release);
  }

 private:
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_store_count() const {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(bytes_.data()));
  }
  [[nodiscard]] MutableBytes get_copy(std::uint64_t store_count) const {
    return bytes_.subspan(sizeof(store_count) + (store_count % 2 * sizeof(State)));
  }

  MutableBytes bytes_;
};

using Marker = MarkerRecord<MarkerState, 0>;
// Has a state if the replica was formatted or restored on this host since it booted.
using FormatMarker = MarkerRecord<std::uint64_t, MarkerPage::kSizeBytes / 4>;

}  // namespace flatlog
