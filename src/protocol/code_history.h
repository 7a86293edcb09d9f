// Identifies the executables that have computed the state of an embedded state machine.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace flatlog {

// Zeros for a built-in state machine, whose snapshots have no CodeHistory.
struct CodeId {
  std::uint64_t executable_checksum = 0;
  std::uint64_t library_checksum = 0;  // Of all shared libraries.

  bool operator==(const CodeId&) const = default;
  [[nodiscard]] bool is_set() const { return executable_checksum != 0; }
};

// Stands for whatever computed a snapshot without a CodeHistory: one of version 0.3, or one from a backup.
inline constexpr CodeId kUnknownCodeId{1, 1};

// Distinct code ids in the order of their first use. Any bytes are a valid value.
class CodeHistory {
 public:
  static constexpr std::size_t kCapacity = 32;

  bool operator==(const CodeHistory&) const = default;

  // Does nothing if `id` is listed. A full history drops its oldest id.
  void append_id(const CodeId& id);
  // Inserts each missing id of `order` that precedes a listed one there, so that a return to it counts as a rollback.
  void insert_predecessors(const CodeHistory& order);
  // Inserts `id` before the ids of list_later_ids, or at the end. Does nothing if `id` is listed.
  void insert_id(const CodeId& id);

  [[nodiscard]] std::span<const CodeId> get_ids() const;
  [[nodiscard]] bool contains_id(const CodeId& id) const;
  // Returns the ids that a return to `id` rolls back: those after it, and the other executables after its executable,
  // since a library may have been upgraded meanwhile.
  [[nodiscard]] std::vector<CodeId> list_later_ids(const CodeId& id) const;
  [[nodiscard]] bool has_later_id(const CodeId& id) const { return !list_later_ids(id).empty(); }

 private:
  // Keeps the last kCapacity.
  void assign_ids(std::span<const CodeId> ids);

  std::array<CodeId, kCapacity> ids_{};  // Up to the first that is not set.
};

}  // namespace flatlog
