// The packed rows of docs/internals/ledger-tables.md, on maps.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/units.h"
#include "flatlog/ledger_card.h"

namespace flatlog::ledger::card {

// Returns nullopt if `id` has no packed form.
inline std::optional<std::uint64_t> find_partition(std::uint64_t account_rank, Id id) {
  const __uint128_t value = static_cast<__uint128_t>(id.high) << 64 | id.low;
  const __uint128_t source = value % (1ULL << 40);
  if (source != 0 && value >> 88 != 0 && !is_time_ordered(id)) return std::nullopt;
  const __uint128_t number = source == 0 ? value >> 40 : (value >> 88 == 0 ? value : value >> 64 << 40 | source);
  const std::uint64_t sum = static_cast<std::uint64_t>(number >> 16) + account_rank * 0x9e3779b97f4a7c15;
  return static_cast<std::uint16_t>(number + ((sum ^ sum >> 32) * 0x9e3779b97f4a7c15 >> 48));
}

inline bool has_packed_time(Id id, std::int64_t deadline_s) {
  if (!is_time_ordered(id) || id.low % (1ULL << 40) == 0 || id.high >> 24 == 0) return true;
  const __int128_t lead_ns = __int128_t{id.high} - __int128_t{deadline_s} * kSecond;
  return lead_ns <= 86'400 * kSecond && -lead_ns <= 50 * 86'400 * kSecond;
}

// Assigns the addresses.
class PartitionModel {
 public:
  [[nodiscard]] bool has_space(std::uint64_t partition, std::uint64_t capacity) {
    return !partitions_[partition].freed.empty() || partitions_[partition].used_count * 65'536 < capacity;
  }
  std::uint64_t take_address(std::uint64_t partition) {
    auto& [used_count, freed] = partitions_[partition];
    if (freed.empty()) {
      const std::uint64_t position = used_count++;
      return (position / 16 * 65'536 + partition) * 16 + position % 16;
    }
    const std::uint64_t address = freed.back();
    freed.pop_back();
    return address;
  }
  void free_address(std::uint64_t address) { partitions_[address / 16 % 65'536].freed.push_back(address); }

 private:
  struct Partition {
    std::uint64_t used_count = 0;
    std::vector<std::uint64_t> freed;
  };

  std::map<std::uint64_t, Partition> partitions_;
};

}  // namespace flatlog::ledger::card
