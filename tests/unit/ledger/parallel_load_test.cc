#include <gmock/gmock.h>

#include "session/parallel_input.h"
#include "test_card_ledger.h"

namespace flatlog::ledger {
namespace {

constexpr std::uint64_t kAccountCount = 10'000;
constexpr std::uint64_t kHoldCount = 70'000;  // More than one task of an index takes.

class ParallelLoadTest : public testing::TestWithParam<StateMachineVersion> {
 protected:
  static StateMachineOptions get_options() {
    return {{"max_accounts", kAccountCount}, {"max_holds", kHoldCount}, {"max_card_records", 3 * kHoldCount}};
  }

  static std::vector<std::byte> create_snapshot() {
    card::TestCardLedger ledger(get_options(), GetParam());
    for (AccountId id = 1; id <= kAccountCount; ++id) ledger.apply_request(make_deposit(id, 1'000'000));
    for (std::uint64_t id = 1; id <= kHoldCount; ++id) {
      ledger.apply_request(make_hold(id % kAccountCount + 1, id, id % 100 + 1, 1000 + id * 7919 % 100'000));
      if (id % 5 == 0) ledger.apply_request(make_release(id / 5));
    }
    return ledger.save_snapshot();
  }

  static void load_in_parallel(const TestLedger& ledger, std::vector<std::byte> bytes) {
    MemorySnapshot snapshot(std::move(bytes));
    ProgressLog progress("loading");
    ParallelInput input(snapshot, progress);
    ledger.get_machine().load_snapshot(input);
  }
};

// Recovery loads an older snapshot into the instance that a corrupt one has partly filled.
TEST_P(ParallelLoadTest, LoadAfterFailedLoadsEqualsASerialLoad) {
  const std::vector<std::byte> snapshot = create_snapshot();
  card::TestCardLedger serial(get_options(), GetParam());
  serial.load_snapshot(snapshot);
  card::TestCardLedger parallel(get_options(), GetParam());
  for (const std::size_t percent : {99, 60, 1, 30}) {
    const Bytes prefix = Bytes(snapshot).first(snapshot.size() * percent / 100);
    EXPECT_THROW(load_in_parallel(parallel, {prefix.begin(), prefix.end()}), Error);
  }
  load_in_parallel(parallel, snapshot);
  ASSERT_EQ(parallel.save_snapshot(), snapshot);
  // These use the indexes and the deadlines, which the snapshot does not have.
  for (TestLedger* ledger : {&serial, &parallel}) {
    ledger->set_time(50 * kSecond);
    for (std::uint64_t id = 1; id <= kHoldCount; id += 3) ledger->apply_request(make_settle(id, 1));
  }
  EXPECT_EQ(parallel.save_snapshot(), serial.save_snapshot());
  EXPECT_EQ(parallel.apply_request(make_hold(1, kHoldCount, 1, 1)).code,
            serial.apply_request(make_hold(1, kHoldCount, 1, 1)).code);
}

INSTANTIATE_TEST_SUITE_P(Versions, ParallelLoadTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace flatlog::ledger
