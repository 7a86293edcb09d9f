// How many of max_card_records a message must leave unused. journal/card-capacity.md has the design.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "flatlog/ledger_card.h"

namespace flatlog::ledger::card {

// A table that fills refuses these in order.
enum class Priority : std::uint8_t {
  kRequest,    // It asks for funds, or opens a hold.
  kAdvice,     // Any other message.
  kReduction,  // It lowers a hold that stays open, or reverses an unknown message.
  kClose,      // It closes a hold.
  kNewBatch,   // The later rows of a batch close any number of holds without a record.
};

// `hold_count` is the number of open holds without a record. Each needs one for the outcome of its close.
constexpr std::size_t count_reserved_records(Priority priority, std::size_t max_card_records, std::size_t hold_count) {
  const std::size_t step_count = (max_card_records + 1023) / 1024;
  switch (priority) {
    case Priority::kRequest:
      return std::min(hold_count, max_card_records / 4) + 4 * step_count;
    case Priority::kAdvice:
      return std::min(hold_count, max_card_records / 4) + 2 * step_count;
    case Priority::kReduction:
      return std::min(hold_count, max_card_records / 8) + step_count;
    case Priority::kClose:
      return std::min(hold_count, step_count);
    default:
      return 0;
  }
}

}  // namespace flatlog::ledger::card
