// The expected checksums are those of this file, linked with the ledger of the release that each test names.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/random.h"
#include "test_card_ledger.h"

namespace flatlog::ledger {
namespace {

// Sends commands and queries of version 2 that fill every table, and computes a checksum of the results.
class Version2Workload {
 public:
  explicit Version2Workload(StateMachineVersion version)
      : ledger_({{"max_accounts", 50},
                 {"max_holds", 4000},
                 {"max_early_releases", 300},
                 {"reserved_time_ordered_holds", 100},
                 {"max_remembered_ids", 200},
                 {"closed_hold_retention_ms", 500}},
                version) {}

  TestLedger& get_ledger() { return ledger_; }

  // Returns the checksum of all results so far.
  std::uint64_t send_requests() {
    for (int count = 0; count < 20'000; ++count) {
      ledger_.set_time(++step_ * kMillisecond);
      const auto number = static_cast<std::uint64_t>(step_) / 4 + random_() % 100 + 1;
      const Request request{.operation = static_cast<Operation>(random_() % 7),
                            .timeout_ms = static_cast<std::uint32_t>(random_() % 2000),
                            .account_id = number % 53,
                            .hold_id = number % 2 == 0
                                           ? HoldId{number}
                                           : make_time_ordered_id(static_cast<Nanoseconds>(number), number % 5),
                            .amount = random_() % 200 == 0 ? kMaxBalance - random_() % 1000 : random_() % 3 * 50};
      checksum_ = compute_checksum(ledger_.apply_command(get_bytes(request)), checksum_);
      checksum_ = compute_checksum(ledger_.execute_query(request), checksum_);
    }
    return checksum_;
  }

 private:
  TestLedger ledger_;
  Random random_{1};
  Nanoseconds step_ = 0;
  std::uint64_t checksum_ = 0;
};

// Members of both releases compare results and snapshots during an upgrade.
TEST(MigrationTest, EveryVersionGivesTheResultsAndSnapshotsOfRelease030) {
  Version2Workload workload(1);
  TestLedger& ledger = workload.get_ledger();
  EXPECT_EQ(workload.send_requests(), 8794728602079055893U);
  EXPECT_EQ(compute_checksum(ledger.save_snapshot()), 13151221525502971775U);
  ledger.load_snapshot(ledger.save_snapshot());

  ledger.get_machine().apply_version(2);
  EXPECT_EQ(workload.send_requests(), 1643135692907912372U);
  EXPECT_EQ(compute_checksum(ledger.save_snapshot()), 3347964605914538678U);
  ledger.load_snapshot(ledger.save_snapshot());

  ledger.get_machine().apply_version(get_ledger_type().max_version);
  EXPECT_EQ(workload.send_requests(), 2289925827638848985U);
  ledger.load_snapshot(ledger.save_snapshot());
  EXPECT_EQ(workload.send_requests(), 12778745426810303263U);
}

card::Request draw_card_command(Random& random, std::uint32_t time_s) {
  const std::uint64_t id = 1 + (random() % 12);
  if (random() % 20 == 0) {
    return {.operation = card::Operation::kSetAccount,
            .account_id = id % 3,
            .version = time_s,
            .credit_limit = 1000,
            .status = static_cast<AccountStatus>(random() % 5 % 3)};
  }
  const bool is_post = id % 2 == 0;
  const bool is_row = random() % 10 == 0;
  return {.operation = is_post ? card::Operation::kPost : card::Operation::kHold,
          .flags = static_cast<std::uint8_t>(is_row ? card::kBatch : random() & (card::kForce | card::kReverse)),
          .id = {is_row ? 1 : id, is_row ? id : 0},
          .origin_time_s = (time_s / 4 * 4) + static_cast<std::uint32_t>(random() % 3 * 100),
          .account_id = id % 3,
          .counterparty_id = is_post ? (id + 1) % 3 : 0,
          .hold_id = {1 + (id % 5)},
          .amount = 10 * id,
          .timeout_s = is_post ? 0 : (is_row ? 40'000'000U : 5U)};
}

TEST(MigrationTest, Version3GivesTheResultsAndSnapshotsOfRelease040) {
  card::TestCardLedger ledger({{"max_card_records", 400}, {"id_retention_s", 8}}, 3);
  Random random(1);
  std::uint64_t checksum = 0;
  for (std::uint32_t step = 0; step < 20'000; ++step) {
    ledger.set_time(step / 10 * kSecond);
    if (step % 1000 == 0) ledger.get_machine().apply_wall_clock_lag(step % 3 * 100 * kSecond);
    const card::EncodedRequest command = encode_request(draw_card_command(random, card::kStartTimeS + (step / 10)));
    checksum = compute_checksum(ledger.apply_command(get_bytes(command)), checksum);
    if (step % 100 != 0) continue;
    checksum = compute_checksum(ledger.save_snapshot(), checksum);
    ledger.load_snapshot(ledger.save_snapshot());
  }
  EXPECT_EQ(checksum, 15903564814966636123U);
}

}  // namespace
}  // namespace flatlog::ledger
