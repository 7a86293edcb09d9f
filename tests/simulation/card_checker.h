// Draws the card commands of a random run, and checks each replica's ledger against one model.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "base/random.h"
#include "flatlog/state_machine.h"
#include "support/card_generator.h"
#include "support/card_model.h"

namespace flatlog {

// An entry's number counts the calls of advance_time. The first replica to reach one advances the model.
class CardChecker {
 public:
  static constexpr std::uint64_t kMaxOldHoldCount = 200;  // The model of version 2 has no capacity.

  CardChecker(std::uint64_t seed, bool has_packed_holds);

  // Returns a card command or a command of version 2. Its origin time is near the latest log time, or that plus the
  // lag.
  ledger::card::EncodedRequest draw_command();

  void record_entry(std::uint64_t entry_number, Nanoseconds timestamp_ns);
  void record_settings(std::uint64_t entry_number, const StateMachineSettings& settings);
  void record_lag(std::uint64_t entry_number, Nanoseconds lag_ns);
  // Throws Violation unless `result`, and the state of `ledger` after `command`, are the model's.
  void check_command(std::uint64_t entry_number, Index index, Bytes command, Bytes result, const StateMachine& ledger);

 private:
  struct Observation {
    std::vector<std::byte> result;
    std::vector<std::byte> answers;  // To the queries of list_queries.
    std::pair<std::uint64_t, std::uint64_t> occupancy;
  };

  struct MessageState {
    bool is_applied = false;  // Also after a declined replacement.
    bool is_reversed = false;
    bool is_replaced = false;
    bool had_forced_post = false;
  };

  Observation predict_observation(Index index, Bytes command);
  void check_single_application(Index index, Bytes command, Bytes result);

  Random random_;
  ledger::card::CardModel model_{{}};
  ledger::card::CardGenerator generator_;
  std::uint64_t entry_count_ = 0;
  Nanoseconds time_ns_ = 0;
  Nanoseconds lag_ns_ = 0;
  std::map<std::uint64_t, Observation> observations_;                                         // By entry number.
  std::map<std::tuple<std::uint32_t, std::uint64_t, std::uint64_t>, MessageState> messages_;  // By origin time and id.
};

}  // namespace flatlog
