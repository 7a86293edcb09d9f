#pragma once

#include <atomic>
#include <cstdint>

#include "bench/history.h"
#include "bench/request_factory.h"
#include "bench/sample.h"
#include "flatlog/client.h"

namespace flatlog::bench {

inline constexpr Nanoseconds kRequestTimeoutNs = 10 * kSecond;

// One request, from its creation until the collector has taken it.
struct alignas(kCacheLineBytes) RequestSlot {
  void describe_request(const PreparedRequest& prepared);
  // Fills in the sample and the outcome, and offers an accepted hold to `factory`. Does not set is_finished.
  void record_completion(const Completion& completion, Nanoseconds now_ns, RequestFactory& factory);

  Sample sample;
  Outcome outcome;
  std::uint64_t item_index = 0;  // Of a funder's request, such as the account of a deposit.
  std::uint64_t hold_id = 0;     // See OpenHold.
  ledger::AccountId account_id = 0;
  std::uint32_t hold_amount = 0;    // 0 unless the request leaves a hold open.
  std::uint32_t session_index = 0;  // In its group.
  bool is_card_request = false;
  std::atomic<bool> is_finished = false;
};

}  // namespace flatlog::bench
