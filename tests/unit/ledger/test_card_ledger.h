#pragma once

#include <ostream>

#include "flatlog/ledger_card.h"
#include "test_ledger.h"

namespace flatlog::ledger::card {

inline constexpr std::uint32_t kStartTimeS = kStartTimeNs / kSecond;

inline std::ostream& operator<<(std::ostream& stream, const Result& result) {
  return stream << get_name(result.code) << " flags=" << +result.flags << " applied_amount=" << result.applied_amount
                << " posted=" << result.posted << " held=" << result.held << " available=" << result.available
                << " hold_remaining=" << result.hold_remaining << " original_index=" << result.original_index;
}

class TestCardLedger : public TestLedger {
 public:
  explicit TestCardLedger(StateMachineOptions options = {}, StateMachineVersion version = get_ledger_type().max_version,
                          const StateMachineType& type = get_ledger_type())
      : TestLedger(add_small_capacities(std::move(options)), version, type) {}

  // Sends a command or a query, as its operation says.
  Bytes execute_bytes(Bytes request) {
    return is_command(static_cast<Operation>(request[0])) ? apply_command(request) : execute_query(request);
  }
  template <typename ResultType = Result>
  ResultType execute_request(const Request& request) {
    const EncodedRequest encoded = encode_request(request);
    return decode_result<ResultType>(execute_bytes(get_bytes(encoded))).value();
  }

  AccountResult get_account(AccountId id) {
    return execute_request<AccountResult>({.operation = Operation::kGetAccount, .account_id = id});
  }
  HoldResult get_card_hold(AccountId account_id, Id hold_id) {
    return execute_request<HoldResult>(
        {.operation = Operation::kGetHold, .account_id = account_id, .hold_id = hold_id});
  }
  OutcomeResult get_outcome(std::uint32_t origin_time_s, Id id) {
    return execute_request<OutcomeResult>(
        {.operation = Operation::kGetOutcome, .id = id, .origin_time_s = origin_time_s});
  }
  BatchResult get_batch(Id id) { return execute_request<BatchResult>({.operation = Operation::kGetBatch, .id = id}); }
  [[nodiscard]] std::uint64_t get_record_count() const { return get_machine().get_occupancy()[5]; }

 private:
  static StateMachineOptions add_small_capacities(StateMachineOptions options) {
    options.insert({{"max_accounts", 100}, {"max_holds", 100}, {"max_early_releases", 10}, {"max_card_records", 200}});
    return options;
  }
};

}  // namespace flatlog::ledger::card
