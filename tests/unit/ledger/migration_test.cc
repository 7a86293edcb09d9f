// The expected checksums are those of this file, linked with the ledger of release 0.3.0.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/random.h"
#include "test_ledger.h"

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

}  // namespace
}  // namespace flatlog::ledger
