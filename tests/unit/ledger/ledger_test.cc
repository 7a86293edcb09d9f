#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "test_ledger.h"

namespace flatlog::ledger {
namespace {

using enum ResultCode;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class LedgerTest : public ::testing::TestWithParam<StateMachineVersion> {
 protected:
  LedgerTest() { ledger_.apply_request(make_deposit(1, 100)); }

  void open_holds(std::uint64_t count, std::uint32_t timeout_ms = 0) {
    for (std::uint64_t id = 1; id <= count; ++id)
      ASSERT_EQ(ledger_.apply_request(make_hold(1, id, 1, timeout_ms)).code, kOk);
  }

  TestLedger ledger_{{{"max_accounts", 2},
                      {"max_holds", 20},
                      {"max_early_releases", 1},
                      {"closed_hold_retention_ms", 1000},
                      {"default_hold_timeout_ms", 5000}},
                     GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Versions, LedgerTest, ::testing::Values(1, 2));

// The rules that version 2 changed.
class LedgerVersion1Test : public LedgerTest {};
INSTANTIATE_TEST_SUITE_P(Versions, LedgerVersion1Test, ::testing::Values(1));

TEST(LedgerFormatTest, RequestAndResultHaveTheDocumentedBytes) {
  std::array<std::uint8_t, kRequestBytes> request{};
  encode_request({.operation = Operation::kHold, .timeout_ms = 0x0403, .account_id = 5, .hold_id = {6, 7}, .amount = 8},
                 std::as_writable_bytes(std::span(request)));
  EXPECT_THAT(request, ::testing::ElementsAreArray({2, 0, 0, 0, 3, 4, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 0,
                                                    0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0}));
  const std::array<std::uint8_t, kResultBytes> result{3, 1, 1, 0, 0, 0, 0, 0, 0, 2};
  EXPECT_EQ(decode_result(std::as_bytes(std::span(result))), (Result{kInsufficientFunds, 257, 2}));
}

TEST_P(LedgerTest, PartialSettleReleasesTheRemainder) {
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 7, 60)), (Result{kOk, 40, 60}));
  EXPECT_EQ(ledger_.apply_request(make_settle(7, 61)), (Result{kSettleAboveHold, 40, 60}));
  EXPECT_EQ(ledger_.apply_request(make_settle(7, 25)), (Result{kOk, 75, 0}));
}

TEST_P(LedgerVersion1Test, DeclinedHoldLeavesNoRecord) {
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 7, 101)), (Result{kInsufficientFunds, 100, 0}));
  EXPECT_EQ(ledger_.apply_request(make_hold(2, 7, 1)).code, kUnknownAccount);
  EXPECT_EQ(ledger_.apply_request(make_settle(7, 1)).code, kUnknownHold);
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 7, 100)), (Result{kOk, 0, 100}));
}

TEST_P(LedgerTest, DepositThatOverflowsAvailablePlusHeldIsDeclined) {
  ledger_.apply_request(make_hold(1, 7, 100));
  EXPECT_EQ(ledger_.apply_request(make_deposit(1, kMaxBalance - 99)), (Result{kBalanceOverflow, 0, 100}));
  EXPECT_EQ(ledger_.apply_request(make_deposit(1, kMaxBalance - 100)).code, kOk);
  EXPECT_EQ(ledger_.apply_request(make_deposit(2, kMaxBalance + 1)).code, kBalanceOverflow);
  EXPECT_EQ(ledger_.get_balance(2).code, kUnknownAccount);
}

TEST_P(LedgerTest, EarlyReleaseDeclinesTheLateHold) {
  EXPECT_EQ(ledger_.apply_request(make_release(7)).code, kOk);
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 7, 10)).code, kHoldReleased);
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, 100, 0}));
}

TEST_P(LedgerVersion1Test, ClosedHoldIsRememberedForTheRetentionTime) {
  open_holds(1);
  ledger_.apply_request(make_settle(1, 1));
  ledger_.set_time(1000 * kMillisecond);
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 1, 1)).code, kDuplicateHold);
  EXPECT_EQ(ledger_.apply_request(make_settle(1, 1)).code, kHoldSettled);
  ledger_.set_time(1001 * kMillisecond);
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 1, 1)), (Result{kOk, 98, 1}));
}

TEST_P(LedgerTest, FullTablesDeclineByTypeAndStillCloseHolds) {
  open_holds(20);
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 21, 1)), (Result{kHoldsFull, 80, 20}));
  EXPECT_EQ(ledger_.apply_request(make_release(30)).code, kOk);
  EXPECT_EQ(ledger_.apply_request(make_release(31)).code, kEarlyReleasesFull);
  EXPECT_EQ(ledger_.apply_request(make_deposit(2, 0)).code, kOk);
  EXPECT_EQ(ledger_.apply_request(make_deposit(3, 0)).code, kAccountsFull);
  for (std::uint64_t id = 1; id <= 20; ++id) EXPECT_EQ(ledger_.apply_request(make_release(id)).code, kOk);
  EXPECT_THAT(ledger_.get_machine().get_occupancy(), ::testing::ElementsAre(2, 20, 1, 0, 0, 0));
}

TEST_P(LedgerTest, HoldExpiresExactlyAtItsDeadline) {
  EXPECT_EQ(ledger_.get_machine().get_next_deadline(), kNoDeadline);
  open_holds(1);
  EXPECT_EQ(ledger_.get_machine().get_next_deadline(), kStartTimeNs + 5 * kSecond);
  ledger_.set_time(5 * kSecond - 1);
  ledger_.apply_no_op();
  EXPECT_EQ(ledger_.get_hold({1}), (HoldDetails{HoldState::kOpen, 1, 1, kStartTimeNs + 5 * kSecond}));
  ledger_.set_time(5 * kSecond);
  ledger_.apply_no_op();
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, 100, 0}));
  EXPECT_EQ(ledger_.get_machine().get_next_deadline(), kNoDeadline);
}

TEST_P(LedgerTest, QueryHasOnlyTheDeadlineOfItsOwnHold) {
  open_holds(1);
  const auto get_deadline = [&](const Request& query) {
    return ledger_.get_machine().get_query_deadline(get_bytes(query));
  };
  EXPECT_EQ(get_deadline({.operation = Operation::kGetHold, .hold_id = {1}}), kStartTimeNs + (5 * kSecond));
  EXPECT_EQ(get_deadline({.operation = Operation::kGetHold, .hold_id = {2}}), kNoDeadline);
  EXPECT_EQ(get_deadline({.operation = Operation::kBalance, .account_id = 1}), kNoDeadline);
}

TEST_P(LedgerTest, OverdueHoldIsExpiredBeforeTheBoundedSweepReachesIt) {
  open_holds(20, 10);
  ledger_.set_time(kSecond);
  ledger_.apply_no_op();
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, 80 + kMaxTimersPerEntry, 20 - kMaxTimersPerEntry}));
  EXPECT_EQ(ledger_.get_hold({20}), HoldDetails{.state = HoldState::kExpired});
  EXPECT_EQ(ledger_.apply_request(make_settle(20, 1)).code, kHoldExpired);
  EXPECT_EQ(ledger_.apply_request(make_release(19)).code, kHoldExpired);
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, 94, 6}));
}

TEST_P(LedgerVersion1Test, TimersKeepUpWhenEveryCommandOpensAHold) {
  for (std::uint64_t id = 1; id <= 10'000; ++id) {
    ledger_.set_time(static_cast<Nanoseconds>(id / 5) * 600 * kMillisecond);
    ASSERT_EQ(ledger_.apply_request(make_hold(1, id, 1, 1)).code, kOk) << "id=" << id;
  }
}

TEST_P(LedgerTest, MalformedRequestsAreDeclined) {
  std::vector<std::byte> bytes(kMaxRequestBytes + 1, std::byte{0xab});
  encode_request(make_deposit(1, 1), bytes);
  for (const std::size_t size_bytes : {std::size_t{0}, kRequestBytes - 1, kMaxRequestBytes + 1}) {
    EXPECT_EQ(ledger_.apply_bytes(Bytes(bytes).first(size_bytes)).code, kMalformedRequest);
  }
  for (const Request& request :
       {Request{}, Request{.operation = Operation::kBalance}, Request{.operation = Operation::kDeposit, .flags = 2},
        Request{.operation = Operation::kDeposit, .reserved_word = 1}}) {
    EXPECT_EQ(ledger_.apply_request(request).code, kMalformedRequest);
  }
  EXPECT_EQ(decode_result(ledger_.execute_query(make_deposit(1, 1))), Result{kMalformedRequest});
  EXPECT_EQ(ledger_.apply_bytes(Bytes(bytes).first(kMaxRequestBytes)), (Result{kOk, 101, 0}));
}

TEST_P(LedgerTest, SettingsOfTheLogOverrideTheLocalOnes) {
  ledger_.get_machine().apply_settings({.capacities = {1, 1, 1}, .parameters = {1, 2}});
  EXPECT_EQ(ledger_.apply_request(make_deposit(2, 1)).code, kAccountsFull);
  open_holds(1);
  EXPECT_EQ(ledger_.apply_request(make_hold(1, 2, 1)).code, kHoldsFull);
  EXPECT_EQ(ledger_.get_machine().get_next_deadline(), kStartTimeNs + 2 * kMillisecond);
}

TEST_P(LedgerTest, CorruptSnapshotIsRejectedOrLoadsAConsistentLedger) {
  ledger_.apply_request(make_deposit(2, 5));
  open_holds(4);
  ledger_.apply_request(make_release(2));
  ledger_.apply_request(make_release(9));
  const std::vector<std::byte> original = ledger_.save_snapshot();
  std::size_t rejected_count = 0;
  for (std::size_t bit = 0; bit < original.size() * 8; ++bit) {
    std::vector<std::byte> corrupt = original;
    corrupt[bit / 8] ^= std::byte{1} << (bit % 8);
    try {
      ledger_.load_snapshot(corrupt);
    } catch (const Error&) {
      ++rejected_count;
      continue;
    }
    ledger_.set_time(kNoDeadline - kStartTimeNs);
    ledger_.apply_no_op();
    ASSERT_EQ(ledger_.get_balance(1).held + ledger_.get_balance(2).held, 0) << "bit=" << bit;
  }
  EXPECT_GT(rejected_count, 0);
  ledger_.load_snapshot(original);
  EXPECT_EQ(ledger_.save_snapshot(), original);
}

TEST_P(LedgerTest, SnapshotAboveTheCapacityIsRejected) {
  open_holds(3);
  TestLedger small({{"max_accounts", 1}, {"max_holds", 2}}, GetParam());
  EXPECT_THAT(
      [&] { small.load_snapshot(ledger_.save_snapshot()); },
      ThrowsMessage<Error>(HasSubstr(GetParam() == 1 ? "open_hold_count=3 is above 2" : "hold_count=3 is above 2")));
}

TEST_P(LedgerTest, SnapshotOfManyBlocksRoundTripsAndIsCompact) {
  constexpr std::uint64_t kCount = 20'000;
  TestLedger source({{"max_accounts", kCount}, {"max_holds", kCount}}, GetParam());
  for (std::uint64_t id = 0; id < kCount; ++id) source.apply_request(make_deposit(id, 1000 + id));
  EXPECT_LT(source.save_snapshot().size(), 5 * kCount);
  for (std::uint64_t id = 0; id < kCount; ++id) source.apply_request(make_hold(id, id << 40, 10));
  for (std::uint64_t id = 0; id < kCount; id += 2) source.apply_request(make_settle(id << 40, 3));

  TestLedger copy({}, GetParam());
  copy.load_snapshot(source.save_snapshot());
  EXPECT_EQ(copy.save_snapshot(), source.save_snapshot());
  for (std::uint64_t id = 0; id < kCount; ++id) {
    const Result expected = id % 2 == 0 ? Result{kHoldSettled} : Result{kOk, 1000 + id, 0};
    ASSERT_EQ(copy.apply_request(make_release(id << 40)), expected);
  }
}

TEST(LedgerMemoryTest, MemoryIsProportionalToTheCapacities) {
  EXPECT_LT(TestLedger({}).get_memory_bytes(), 523 * kMebibyte);
  EXPECT_LT(TestLedger({{"max_accounts", 8}, {"max_holds", 8}, {"max_early_releases", 8}, {"max_card_records", 16}})
                .get_memory_bytes(),
            kMebibyte + 804 * kKibibyte);
}

TEST(LedgerMemoryTest, CreationDoesNotTouchTheTables) {
  void* inaccessible = mmap(nullptr, kGibibyte, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(inaccessible, MAP_FAILED);
  std::pmr::monotonic_buffer_resource memory(inaccessible, kGibibyte, std::pmr::null_memory_resource());
  EXPECT_EQ(get_ledger_type().create({}, memory)->get_local_settings().capacities[1], 2'000'000);
  munmap(inaccessible, kGibibyte);
}

TEST(LedgerOptionsTest, ValueOutOfRangeIsRejectedByName) {
  EXPECT_THAT([] { TestLedger({{"max_holds", 0}}); }, ThrowsMessage<Error>(HasSubstr("ledger.max_holds=0")));
  EXPECT_THAT([] { TestLedger({{"max_holds", 500'000'001}}); }, ThrowsMessage<Error>(HasSubstr("1 to 500000000")));
}

TEST(SequencerTest, ResultIsTheIndexAndSurvivesASnapshot) {
  Arena arena(kMebibyte);
  const auto source = get_sequencer_type().create({}, arena);
  std::array<Index, kMaxResultBytes / sizeof(Index)> result{};
  EXPECT_EQ(source->apply_command({.index = 42}, {}, std::as_writable_bytes(std::span(result))), sizeof(Index));
  EXPECT_EQ(result[0], 42);

  MemorySnapshot snapshot;
  source->save_snapshot(snapshot);
  const auto copy = get_sequencer_type().create({}, arena);
  copy->load_snapshot(snapshot);
  result = {};
  EXPECT_EQ(copy->execute_query({}, std::as_writable_bytes(std::span(result))), sizeof(Index));
  EXPECT_EQ(result[0], 42);
}

}  // namespace
}  // namespace flatlog::ledger
