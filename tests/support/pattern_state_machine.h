// A state machine with long query results.
#pragma once

#include <charconv>
#include <memory>

#include "flatlog/state_machine.h"

namespace flatlog {

// Each command adds 1 to a counter. A query is a size in decimal, and byte N of its result is (N + counter) % 251.
class Pattern final : public StateMachine {
 public:
  std::size_t apply_command(const CommandContext& /*context*/, Bytes /*command*/, ResultBuffer /*result*/) override {
    ++counter_;
    return 0;
  }

  [[nodiscard]] std::size_t execute_long_query(Bytes query, MutableBytes result) const override {
    const auto* text = reinterpret_cast<const char*>(query.data());
    std::size_t size_bytes = 0;
    std::from_chars(text, text + query.size(), size_bytes);
    fill_pattern(result.first(std::min(size_bytes, result.size())), counter_);
    return size_bytes;
  }

  void save_snapshot(SnapshotOutput& output) const override {
    output.write_bytes(std::as_bytes(std::span(&counter_, 1)));
  }
  void load_snapshot(SnapshotInput& input) override {
    input.read_bytes(std::as_writable_bytes(std::span(&counter_, 1)));
  }

  static void fill_pattern(MutableBytes bytes, std::uint64_t counter) {
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(counter++ % 251);
  }

 private:
  std::uint64_t counter_ = 0;
};

inline StateMachineType make_pattern_type() {
  return {.name = "pattern",
          .create = [](const auto& /*options*/, auto& /*memory*/) { return std::make_unique<Pattern>(); },
          .max_query_result_bytes = kMaxQueryResultBytes};
}

}  // namespace flatlog
