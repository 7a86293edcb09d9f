// The time-ordered ids of a run. Each request factory is one source, whose 40 bits are 27 of the run id, 5 for a
// shift and 8 for the factory's index. Its times are consecutive multiples of 2^shift ns, so that they advance about
// as fast as a clock, as a gateway's do, and are still dense keys for the model.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/check.h"
#include "base/units.h"
#include "bench/sampling.h"
#include "flatlog/ledger.h"

namespace flatlog::bench {

inline constexpr unsigned kFactoryIndexBits = 8;
inline constexpr unsigned kShiftBits = 5;
inline constexpr std::size_t kMaxFactoryCount = std::size_t{1} << kFactoryIndexBits;

// The ids that belong to one run.
struct RunIdentity {
  std::uint64_t run_id = 0;  // Random, and never 0.
  ledger::AccountId first_account_id = 1;
  Nanoseconds start_time_ns = 0;   // Wall time, from which the ids count.
  Nanoseconds wall_offset_ns = 0;  // Wall time minus monotonic time.
};

struct OpenHold {
  std::uint64_t hold_id = 0;  // HoldId::high. The other half is the same for all ids of a factory.
  ledger::Amount amount = 0;
  Nanoseconds send_time_ns = 0;
  ledger::AccountId account_id = 0;
};

inline std::uint64_t make_run_source(std::uint64_t run_id, unsigned shift, std::size_t factory_index) {
  return ((run_id << kShiftBits | shift) << kFactoryIndexBits | factory_index) & ledger::kSourceMask;
}

inline bool is_id_of_run(ledger::HoldId id, std::uint64_t run_id) {
  const std::uint64_t run_low = ledger::make_time_ordered_id(1, make_run_source(run_id, 0, 0)).low;
  return (id.low ^ run_low) >> (kShiftBits + kFactoryIndexBits) == 0;
}

inline std::size_t get_factory_index(ledger::HoldId id) { return id.low % kMaxFactoryCount; }

// Returns a number that is unique within the run, and consecutive for the consecutive ids of one factory.
// Its top bit is 0.
inline std::uint64_t get_dense_key(ledger::HoldId id) {
  constexpr unsigned kStepBits = 63 - kFactoryIndexBits;
  const std::uint64_t step = id.high >> ((id.low >> kFactoryIndexBits) % (1U << kShiftBits));
  return std::uint64_t{get_factory_index(id)} << kStepBits | step % (std::uint64_t{1} << kStepBits);
}

// A permutation of the ids. Card ids are hashes, so a snapshot cannot compress them.
inline ledger::HoldId scramble_id(ledger::HoldId id) {
  id.low ^= FastRandom(id.high).draw_word();
  id.high ^= FastRandom(id.low).draw_word();
  return id;
}
inline ledger::HoldId unscramble_id(ledger::HoldId id) {
  id.high ^= FastRandom(id.low).draw_word();
  id.low ^= FastRandom(id.high).draw_word();
  return id;
}

class RunIdGenerator {
 public:
  // `rate` is the expected number of ids per second.
  RunIdGenerator(std::uint64_t run_id, std::size_t factory_index, Nanoseconds start_time_ns, double rate)
      : step_ns_(std::bit_floor(static_cast<std::uint64_t>(std::max(kSecond / std::max(rate, 1.0), 1.0)))),
        last_id_(ledger::make_time_ordered_id(start_time_ns + 1,
                                              make_run_source(run_id, std::countr_zero(step_ns_), factory_index))) {
    CHECK_LT(factory_index, kMaxFactoryCount);
  }

  ledger::HoldId generate_id() {
    last_id_.high += step_ns_;
    return last_id_;
  }

 private:
  std::uint64_t step_ns_;
  ledger::HoldId last_id_;
};

}  // namespace flatlog::bench
