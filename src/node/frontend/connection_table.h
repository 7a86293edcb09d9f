#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/arena.h"
#include "base/units.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// Tells the sequencer which client connections are open. It has one slot for each connection slot of the client
// agents, and only that agent closes it. A connection's token is a generation above its slot index, and is never 0.
class ConnectionTable {
 public:
  ConnectionTable(Arena& arena, std::size_t slot_count) : slots_(arena.allocate_array<Slot>(slot_count)) {}

  static std::size_t get_slot_index(std::uint64_t token) { return static_cast<std::uint32_t>(token); }

  // Returns the token of the slot's open connection, or else of its next one.
  [[nodiscard]] std::uint64_t get_token(std::size_t slot_index) const {
    return std::uint64_t{slots_[slot_index].close_count.load() % UINT32_MAX + 1} << 32U | slot_index;
  }

  void close_connection(std::size_t slot_index) {
    slots_[slot_index].close_time_ns = time_ns_.load();
    ++slots_[slot_index].close_count;
  }

  // Sets the time of the closes that follow. The agents cannot read the sequencer's clock, which omits its pauses.
  void set_time(Nanoseconds time_ns) { time_ns_ = time_ns; }

  // Returns kNoDeadline while the connection is open, and then the time of the latest close in its slot.
  [[nodiscard]] Nanoseconds get_close_time(std::uint64_t token) const {
    if (token == 0) return 0;
    const std::size_t slot_index = get_slot_index(token);
    return get_token(slot_index) == token ? kNoDeadline : slots_[slot_index].close_time_ns.load();
  }

 private:
  struct Slot {
    std::atomic<std::uint64_t> close_count;
    std::atomic<Nanoseconds> close_time_ns;
  };

  std::span<Slot> slots_;
  std::atomic<Nanoseconds> time_ns_ = 0;
};

}  // namespace flatlog
