// The rules that ledger version 4 changes, beside those of version 3.
#include <gtest/gtest.h>

#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

constexpr Nanoseconds kDay = 86'400 * kSecond;

TEST(Version4Test, BatchLastsForTheTimeoutOfItsRow) {
  for (const StateMachineVersion version : {3, 4}) {
    TestCardLedger ledger({}, version);
    const auto send_row = [&](Id batch_id, std::uint32_t timeout_s) {
      ledger.execute_request({.operation = Operation::kAdjust,
                              .flags = kBatch,
                              .id = make_row_id(batch_id, 1),
                              .origin_time_s = kStartTimeS,
                              .hold_id = {1},
                              .timeout_s = timeout_s});
    };
    const auto get_code = [&](Id batch_id, Nanoseconds offset_ns) {
      ledger.set_time(offset_ns);
      ledger.apply_no_op();
      ledger.load_snapshot(ledger.save_snapshot());
      return ledger.get_batch(batch_id).code;
    };
    send_row({.high = 1}, 1);
    send_row({.high = 2}, 0xFFFF'FFFF);
    EXPECT_EQ(get_code({.high = 1}, 400 * kDay), kOk);
    EXPECT_EQ(get_code({.high = 1}, 401 * kDay), kUnknownBatch);
    EXPECT_EQ(get_code({.high = 2}, 20'000 * kDay), version == 4 ? kOk : kUnknownBatch);
  }
}

}  // namespace
}  // namespace flatlog::ledger::card
