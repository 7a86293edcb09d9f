// The rules that version 2 added, and the switch to it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>
#include <random>
#include <set>
#include <thread>

#include "base/checksum.h"
#include "ledger/id_generator.h"
#include "ledger/source_table.h"
#include "test_ledger.h"

namespace flatlog::ledger {
namespace {

using enum ResultCode;
using ::testing::ElementsAre;

constexpr Nanoseconds kHour = 3600 * kSecond;
constexpr Nanoseconds kYear = kHour * 24 * 365;
constexpr Amount kFunds = 10'000'000;
constexpr std::size_t kRememberedCount = 64;

template <typename T>
constexpr bool kHasBytes = requires(T&& request) { get_bytes(std::forward<T>(request)); };
static_assert(kHasBytes<Request&> && kHasBytes<const Request&> && !kHasBytes<Request> && !kHasBytes<const Request>);

HoldId make_id(Nanoseconds offset_ns, std::uint64_t source = 1) {
  return make_time_ordered_id(kStartTimeNs + offset_ns, source);
}

class LedgerIdsTest : public ::testing::Test {
 protected:
  LedgerIdsTest() { ledger_.apply_request(make_deposit(1, kFunds)); }

  ResultCode apply_request(const Request& request) { return ledger_.apply_request(request).code; }

  // Returns the first decline of a hold and its settle, which debits nothing.
  ResultCode apply_payment(HoldId id) {
    const ResultCode code = apply_request(make_hold(id, 1, 1));
    return code != kOk ? code : apply_request(make_settle(id, 1, 0));
  }

  void forget_all_ids() {
    for (std::size_t count = 0; count < kRememberedCount; ++count)
      ASSERT_EQ(apply_payment(make_id(++filler_ns_, 99)), kOk);
  }

  void reload_ledger() {
    const std::vector<std::byte> snapshot = ledger_.save_snapshot();
    ledger_.load_snapshot(snapshot);
    EXPECT_EQ(ledger_.save_snapshot(), snapshot);
  }

  TestLedger ledger_{
      {{"max_accounts", 2}, {"max_holds", 20}, {"max_early_releases", 2}, {"max_remembered_ids", kRememberedCount}}, 2};
  Nanoseconds filler_ns_ = 0;
};

// The parameter selects time-ordered ids.
class LedgerRepeatTest : public LedgerIdsTest, public ::testing::WithParamInterface<bool> {
 protected:
  static HoldId get_id(std::uint64_t number) {
    return GetParam() ? make_id(static_cast<Nanoseconds>(number)) : HoldId{number};
  }

  void pass_a_year() {
    ledger_.set_time(kYear);
    reload_ledger();
  }
};

INSTANTIATE_TEST_SUITE_P(IdKinds, LedgerRepeatTest, ::testing::Bool());

TEST_P(LedgerRepeatTest, RepeatOfAnAppliedCommandSaysSoAtAnyAge) {
  const std::array requests{make_deposit(get_id(1), 1, 500), make_hold(get_id(1), 1, 2500),
                            make_settle(get_id(1), 1, 2000), make_hold(get_id(2), 1, 70),
                            make_release(get_id(2)),         make_release(get_id(3))};
  for (const Request& request : requests) EXPECT_EQ(apply_request(request), kOk);
  pass_a_year();
  for (const Request& request : requests) {
    const ResultCode code = apply_request(request);
    EXPECT_TRUE(code != kOk && was_applied(request.operation, code)) << get_name(code);
  }
  EXPECT_EQ(apply_request(make_hold(get_id(3), 1, 5)), kHoldReleased);
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, kFunds - 1500, 0}));
}

TEST_P(LedgerRepeatTest, RepeatOfADeclinedCommandGetsTheSameDeclineAfterItsCauseIsGone) {
  apply_request(make_hold(get_id(9), 1, 100));
  const std::vector<std::pair<Request, ResultCode>> cases{
      {make_hold(get_id(1), 1, kFunds), kInsufficientFunds},
      {make_hold(get_id(2), 2, 1), kUnknownAccount},
      {make_deposit(get_id(3), 1, kMaxBalance - kFunds + 1), kBalanceOverflow},
      {make_settle(get_id(9), 1, 101), kSettleAboveHold},
      {make_release(get_id(9), 1, 99), kHoldMismatch}};
  for (const auto& [request, code] : cases) EXPECT_EQ(apply_request(request), code);
  EXPECT_EQ(apply_request(make_settle(get_id(9), 1, 100)), kOk);
  apply_request(make_deposit(1, 100));
  apply_request(make_deposit(2, 100));
  EXPECT_EQ(apply_request(make_deposit(get_id(4), 3, 1)), kAccountsFull);
  pass_a_year();
  for (const auto& [request, code] : cases) EXPECT_EQ(apply_request(request), code);
  EXPECT_EQ(apply_request(make_deposit(get_id(4), 3, 1)), kAccountsFull);
  EXPECT_EQ(apply_request(make_settle(get_id(1), 1, 1)), kUnknownHold);
  EXPECT_EQ(apply_request(make_release(get_id(1))), kOk);
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, kFunds, 0}));
}

TEST_P(LedgerRepeatTest, SameIdWithAnotherAccountOrAmountIsAConflict) {
  apply_request(make_deposit(2, 100));
  apply_request(make_deposit(get_id(1), 1, 10));
  apply_request(make_hold(get_id(1), 1, 10));  // Open.
  apply_request(make_hold(get_id(2), 1, 10));
  apply_request(make_settle(get_id(2), 0, 7));
  apply_request(make_release(get_id(3), 1, 10));
  apply_request(make_hold(get_id(4), 1, 2 * kFunds));
  reload_ledger();
  for (const std::uint64_t number : {1, 2, 3, 4}) {
    EXPECT_EQ(apply_request(make_hold(get_id(number), 1, 11)), kIdConflict) << number;
    EXPECT_EQ(apply_request(make_hold(get_id(number), 2, 10)), kIdConflict) << number;
  }
  for (const Request& request : {make_deposit(get_id(1), 2, 10), make_deposit(get_id(1), 1, 11),
                                 make_settle(get_id(2), 0, 6), make_release(get_id(3), 2)}) {
    EXPECT_EQ(apply_request(request), kIdConflict);
  }
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, kFunds - 7, 10}));
}

TEST_P(LedgerRepeatTest, FieldThatContradictsTheHoldIsDeclined) {
  apply_request(make_hold(get_id(1), 1, 1000));
  for (const Request& request :
       {make_release(get_id(1), 0, 300), make_release(get_id(1), 7), make_settle(get_id(1), 7, 5)}) {
    EXPECT_EQ(apply_request(request), kHoldMismatch);
  }
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, kFunds - 1000, 1000}));
  EXPECT_EQ(ledger_.apply_request(make_release(get_id(1), 1, 1000)), (Result{kOk, kFunds, 0}));
}

TEST_F(LedgerIdsTest, DepositWithoutAnIdIsAppliedEveryTime) {
  EXPECT_EQ(ledger_.apply_request(make_deposit(1, kFunds)), (Result{kOk, 2 * kFunds, 0}));
}

TEST_F(LedgerIdsTest, ForgottenIdIsTooOldForEveryOperation) {
  apply_request(make_deposit(make_id(1), 1, 5));
  apply_payment(make_id(2));
  apply_request(make_release(make_id(3)));
  forget_all_ids();
  reload_ledger();
  for (const Request& request :
       {make_deposit(make_id(1), 1, 5), make_hold(make_id(2), 1, 1), make_settle(make_id(2), 1, 0),
        make_release(make_id(2)), make_hold(make_id(3), 1, 1)}) {
    EXPECT_EQ(apply_request(request), kIdTooOld);
  }
  EXPECT_EQ(decode_result(ledger_.execute_query({.operation = Operation::kGetHold, .hold_id = make_id(2)})),
            Result{kIdTooOld});
  EXPECT_EQ(ledger_.get_balance(1), (Result{kOk, kFunds + 5, 0}));
  EXPECT_EQ(apply_payment(make_id(4)), kOk);
}

TEST_F(LedgerIdsTest, OldOpenHoldNeitherBlocksForgettingNorIsForgotten) {
  apply_request(make_hold(make_id(0), 1, 100));
  for (Nanoseconds offset_ns = 1; offset_ns < 1000; ++offset_ns) ASSERT_EQ(apply_payment(make_id(offset_ns)), kOk);
  EXPECT_EQ(apply_request(make_hold(make_id(0), 1, 100)), kDuplicateHold);
  EXPECT_EQ(apply_request(make_settle(make_id(0), 1, 100)), kOk);
  EXPECT_EQ(apply_request(make_settle(make_id(0), 1, 100)), kHoldSettled);
}

TEST_F(LedgerIdsTest, NoWrongClockStopsAnyGateway) {
  // The last two are a log time that lags or leads all the gateways.
  for (const Nanoseconds log_error_ns : {Nanoseconds{0}, -kYear, kYear}) {
    TestLedger ledger({{"max_holds", 20}}, 2);
    ledger.set_time(log_error_ns);
    ledger.apply_request(make_deposit(1, kFunds));
    const std::array clock_errors_ns{kYear, kHour, kSecond, Nanoseconds{0}, -kHour, -50 * kYear};
    for (Nanoseconds offset_ns = 0; offset_ns < 2 * kHour; offset_ns += 10 * kSecond) {
      ledger.set_time(offset_ns + log_error_ns);
      for (std::size_t source = 0; source < clock_errors_ns.size(); ++source) {
        ASSERT_EQ(
            ledger.apply_request(make_deposit(make_id(offset_ns + clock_errors_ns.at(source), source), 1, 1)).code,
            kOk);
      }
    }
  }
}

TEST_F(LedgerIdsTest, FloodOfSourcesAheadOfLogTimeStopsOnlyThem) {
  std::map<ResultCode, std::size_t> counts;
  for (std::uint64_t source = 100; source < 3 * SourceTable::kSlotCount; ++source)
    ++counts[apply_payment(make_id(kYear, source))];
  EXPECT_THAT(counts, ElementsAre(std::pair(kOk, SourceTable::kSlotCount), ::testing::Key(kIdTooNew)));
  for (Nanoseconds offset_ns = 1; offset_ns < 1000; ++offset_ns)
    ASSERT_EQ(apply_payment(make_id(offset_ns, offset_ns % 7)), kOk);
  reload_ledger();
  EXPECT_EQ(apply_payment(make_id(1, 1)), kIdTooOld);
  EXPECT_EQ(apply_payment(make_id(kYear, 100)), kIdTooOld);
}

TEST_F(LedgerIdsTest, IdsOfReplacedSourcesStayTooOld) {
  constexpr Nanoseconds kSourceCount = 3 * SourceTable::kSlotCount;
  for (Nanoseconds source = 0; source < kSourceCount; ++source) {
    ledger_.set_time(source * kSecond);
    ASSERT_EQ(apply_request(make_deposit(make_id(source * kSecond, source), 1, 1)), kOk);
  }
  reload_ledger();
  for (Nanoseconds source = 0; source < kSourceCount; ++source) {
    const bool is_remembered = kSourceCount - source <= Nanoseconds{kRememberedCount};
    ASSERT_EQ(apply_request(make_deposit(make_id(source * kSecond, source), 1, 1)),
              is_remembered ? kDuplicateDeposit : kIdTooOld);
  }
  EXPECT_EQ(apply_payment(make_id((kSourceCount * kSecond) - kHour, kSourceCount)), kOk)
      << "a new source an hour behind";
}

TEST_F(LedgerIdsTest, MaxHoldsIsNotReportedFullWhileTheReserveHasSpace) {
  for (Nanoseconds offset_ns = 0; offset_ns < 25; ++offset_ns)
    ASSERT_EQ(apply_request(make_hold(make_id(offset_ns), 1, 1)), kOk);
  ASSERT_EQ(apply_request(make_hold(1, 1, 1)), kOk);
  EXPECT_THAT(ledger_.get_machine().get_occupancy(), ElementsAre(1, 13, 0, 13, 0, 0));
}

TEST_F(LedgerIdsTest, EveryTimeOrderedHoldCountsInATable) {
  for (Nanoseconds hold_count = 1; hold_count <= 40; ++hold_count) {
    ASSERT_EQ(apply_request(make_hold(make_id(hold_count), 1, 1)), kOk);
    EXPECT_THAT(ledger_.get_machine().get_occupancy(), ElementsAre(1, hold_count / 2, 0, (hold_count + 1) / 2, 0, 0));
  }
}

TEST_F(LedgerIdsTest, OtherIdsAreNeverForgottenAndLeaveTheReserveFree) {
  for (std::uint64_t id = 1; id <= 20; ++id)
    ASSERT_EQ(id % 2 == 0 ? apply_payment({id}) : apply_request(make_hold(1, id, 1)), kOk);
  EXPECT_EQ(apply_request(make_hold(1, 21, 1)), kHoldsFull);
  EXPECT_EQ(apply_request(make_deposit({21}, 1, 1)), kDepositsFull);
  for (const std::uint64_t id : {30, 31, 32})
    EXPECT_EQ(apply_request(make_release(id)), id < 32 ? kOk : kEarlyReleasesFull);
  forget_all_ids();
  for (std::uint64_t id = 1; id <= 20; ++id) EXPECT_EQ(apply_request(make_hold(1, id, 1)), kDuplicateHold);
  for (Nanoseconds offset_ns = 0; offset_ns < 20; ++offset_ns)
    ASSERT_EQ(apply_request(make_hold(make_id(offset_ns), 1, 1)), kOk);
  EXPECT_EQ(apply_request(make_hold(make_id(20), 1, 1)), kHoldsFull);
  reload_ledger();
  EXPECT_THAT(ledger_.get_machine().get_occupancy(), ElementsAre(1, 20, 2, 20, kRememberedCount, 0));
  EXPECT_EQ(apply_request(make_release(make_id(0))), kOk);
  EXPECT_EQ(apply_request(make_hold(make_id(20), 1, 1)), kHoldsFull) << "the decline is remembered";
  EXPECT_EQ(apply_request(make_hold(make_id(21), 1, 1)), kOk);
}

TEST(LedgerDefaultsTest, CarryThePeakBeyondEveryCapacity) {
  TestLedger ledger({}, 2);
  ledger.apply_request(make_deposit(1, kFunds));
  constexpr Nanoseconds kIntervalNs = kSecond / 150'000;
  for (Nanoseconds number = 0; number < 3'200'000; ++number) {
    ledger.set_time(number * kIntervalNs);
    const HoldId id = make_id(number * kIntervalNs, number % 2000);
    ASSERT_TRUE(ledger.apply_request(make_hold(id, 1, 1)).code == kOk &&
                ledger.apply_request(make_settle(id, 1, 1)).code == kOk)
        << number;
  }
  EXPECT_LT(ledger.save_snapshot().size(), 2'000'000 * 7);
}

// Also checks that neither the reserved capacity nor reloading changes a result or a snapshot.
TEST(LedgerRandomTest, NoIdIsAppliedTwiceAcrossTheSwitch) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TestLedger exact({{"max_accounts", 3}, {"max_holds", 300}, {"max_early_releases", 40}, {"max_remembered_ids", 50}});
  TestLedger reloaded({{"max_accounts", 30}, {"max_holds", 3000}});
  reloaded.get_machine().apply_settings(exact.get_machine().get_local_settings());
  std::set<std::tuple<Operation, std::uint64_t, std::uint64_t>> applied_commands;
  std::set<ResultCode> codes;
  for (std::uint64_t step = 0; step < 100'000; ++step) {
    const std::uint64_t number = 1 + (step / 8) - std::min(step / 8, random() % (random() % 10 == 0 ? 1000 : 10));
    const HoldId id =
        number % 16 == 0
            ? HoldId{number}
            : make_id(static_cast<Nanoseconds>(number) + (kYear * static_cast<Nanoseconds>(number % 3)), number % 3);
    const auto operation = static_cast<Operation>(1 + (random() % 4));
    const Request request{operation, get_flags(operation, id), 0, 1, random() % 4, id, random() % 3};
    for (TestLedger* ledger : {&exact, &reloaded}) {
      if (step == 1000) ledger->get_machine().apply_version(2);
      ledger->set_time(static_cast<Nanoseconds>(step) * 20 * kMicrosecond);
      if (step == 0) ledger->apply_request(make_deposit(1, 100));
    }
    const Result result = exact.apply_request(request);
    ASSERT_EQ(reloaded.apply_request(request), result) << "step=" << step;
    codes.insert(result.code);
    const bool moves_money = result.code == kOk && (operation != Operation::kRelease || result.available != 0);
    ASSERT_TRUE(!moves_money ||
                applied_commands.emplace(std::min(operation, Operation::kRelease), id.low, id.high).second)
        << "step=" << step;
    if (step % 333 != 0) continue;
    ASSERT_EQ(reloaded.save_snapshot(), exact.save_snapshot()) << "step=" << step;
    reloaded.load_snapshot(exact.save_snapshot());
  }
  EXPECT_EQ(codes.size(), 18) << "every code of version 2 but balance_overflow and id_too_new";
}

TEST(LedgerSwitchTest, Version2KeepsTheHoldsOfVersion1ForEver) {
  TestLedger ledger({{"max_holds", 20}, {"max_remembered_ids", 1}});
  const Request unflagged_hold{.operation = Operation::kHold, .account_id = 1, .hold_id = make_id(kYear), .amount = 1};
  for (const Request& request : {make_deposit(1, 100), make_hold(1, 1, 10), make_hold(1, 2, 20), make_settle(2, 15),
                                 make_release(3), unflagged_hold}) {
    ASSERT_EQ(ledger.apply_request(request).code, kOk);
  }
  EXPECT_EQ(ledger.apply_request(make_deposit({5}, 1, 1)).code, kMalformedRequest);
  EXPECT_EQ(ledger.apply_request(make_hold(make_id(0), 1, 1)).code, kMalformedRequest);
  const std::vector<std::byte> old_snapshot = ledger.save_snapshot();

  ledger.get_machine().apply_version(2);
  EXPECT_EQ(ledger.apply_request(make_release({1}, 1, 9)).code, kHoldMismatch);
  ledger.set_time(kYear);
  for (const Nanoseconds offset_ns : {0, 1, 2})
    EXPECT_EQ(ledger.apply_request(make_deposit(make_id(offset_ns), 1, 0)).code, kOk);
  ledger.load_snapshot(ledger.save_snapshot());
  for (const Request& request : {make_hold(1, 1, 10), make_hold(1, 2, 20), unflagged_hold})
    EXPECT_EQ(ledger.apply_request(request).code, kDuplicateHold);
  EXPECT_EQ(ledger.apply_request(make_settle(2, 15)).code, kHoldSettled);
  EXPECT_EQ(ledger.apply_request(make_hold(1, 3, 1)).code, kHoldReleased);
  EXPECT_EQ(ledger.get_balance(1), (Result{kOk, 85, 0}));

  EXPECT_THROW(ledger.load_snapshot(old_snapshot), Error);
  ledger.get_machine().apply_version(1);
  ledger.load_snapshot(old_snapshot);
  EXPECT_EQ(ledger.save_snapshot(), old_snapshot);
}

// The expected checksum is that of the same commands on release 0.1.2.
TEST(LedgerSwitchTest, Version1HasTheResultsAndSnapshotsOfRelease012) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TestLedger ledger(
      {{"max_accounts", 5}, {"max_holds", 40}, {"max_early_releases", 8}, {"closed_hold_retention_ms", 30}});
  std::uint64_t checksum = 0;
  Nanoseconds offset_ns = 0;
  for (int step = 0; step < 100'000; ++step) {
    offset_ns += random() % 100 == 0 ? 20 * kMillisecond : 100 * kMicrosecond;
    ledger.set_time(offset_ns);
    const Request request{static_cast<Operation>(1 + (random() % 5)),
                          static_cast<std::uint8_t>(random() % 50 == 0),
                          0,
                          static_cast<std::uint32_t>(1 + (random() % 20)),
                          random() % 6,
                          {random() % 40 | 0xF1A71D0000000000, random() % 2},
                          random() % 50 == 0 ? kMaxBalance : random() % 100};
    const Result result = ledger.apply_request(request);
    checksum = compute_checksum(std::as_bytes(std::span(&result, 1)), checksum);
    if (step % 1000 == 0) checksum = compute_checksum(ledger.save_snapshot(), checksum);
  }
  EXPECT_EQ(checksum, 0x99E0477F1C097869U);
}

TEST(LedgerObserverTest, ReportsEachExpiryAndListsTheState) {
  std::vector<Amount> expired_amounts;
  TestLedger ledger({{"max_holds", 20}}, 2,
                    make_observed_type([&](const Expiry& expiry) { expired_amounts.push_back(expiry.hold.amount); }));
  ledger.apply_request(make_deposit(7, 100));
  for (std::uint64_t id = 1; id <= 6; ++id) ledger.apply_request(make_hold(7, id, id, 1));
  ledger.set_time(kSecond);
  EXPECT_EQ(ledger.apply_request(make_settle(6, 1)).code, kHoldExpired);
  EXPECT_THAT(expired_amounts, ElementsAre(1, 2, 3, 4, 6));
  std::vector<std::uint64_t> values;
  visit_accounts(ledger.get_machine(),
                 [&](const AccountRecord& account) { values = {account.account_id, account.available, account.held}; });
  visit_open_holds(ledger.get_machine(), [&](const HoldRecord& hold) { values.push_back(hold.hold_id.low); });
  EXPECT_THAT(values, ElementsAre(7, 95, 5, 5));
}

TEST(GenerateIdTest, IdsIncreaseAndAreUniqueAcrossThreads) {
  std::array<std::vector<std::uint64_t>, 4> times;
  {
    std::vector<std::jthread> threads;
    threads.reserve(times.size());
    for (std::vector<std::uint64_t>& each : times) {
      threads.emplace_back(
          [&each] { std::generate_n(std::back_inserter(each), 10'000, [] { return generate_id().high; }); });
    }
  }
  std::set<std::uint64_t> distinct;
  for (const std::vector<std::uint64_t>& each : times) {
    EXPECT_TRUE(std::ranges::is_sorted(each));
    distinct.insert(each.begin(), each.end());
  }
  EXPECT_EQ(distinct.size(), 40'000);
  EXPECT_TRUE(is_time_ordered(generate_id()));
}

TEST(GenerateIdTest, ResumedProcessImageHasAnotherSource) {
  IdGenerator generator;
  const std::uint64_t saved_low = generator.generate_id(1000 * kSecond, kSecond).low;
  EXPECT_EQ(generator.generate_id(2000 * kSecond, 1001 * kSecond + 100 * kMillisecond).low, saved_low);
  const std::uint64_t resumed_low = generator.generate_id(2002 * kSecond, 1002 * kSecond).low;
  EXPECT_NE(resumed_low, saved_low);
  EXPECT_EQ(generator.generate_id(2003 * kSecond, 1003 * kSecond).low, resumed_low);
}

TEST(GenerateIdTest, ForkedChildHasAnotherSource) {
  const std::uint64_t parent_low = generate_id().low;
  const pid_t child = fork();
  if (child == 0) _exit(generate_id().low == parent_low ? 1 : 0);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(generate_id().low, parent_low);
}

TEST(GenerateIdTest, ChildThatRanNoForkHandlerHasAnotherSource) {
  const std::uint64_t parent_low = generate_id().low;
  const pid_t child = _Fork();
  if (child == 0) _exit(generate_id().low == parent_low ? 1 : 0);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace flatlog::ledger
