#include <gmock/gmock.h>

#include "base/bytes.h"
#include "support/card_scenarios.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr AccountId kCard = 1;
constexpr AccountId kAcquirer = 2;

Request make_message(Operation operation, std::uint64_t id, std::uint64_t hold_id, Amount amount, unsigned flags = 0) {
  return {.operation = operation,
          .flags = static_cast<std::uint8_t>(flags),
          .id = {id},
          .origin_time_s = kStartTimeS,
          .account_id = kCard,
          .counterparty_id = operation == Operation::kPost ? kAcquirer : 0,
          .hold_id = {hold_id},
          .amount = amount};
}

void create_accounts(TestCardLedger& ledger) {
  for (const AccountId id : {kCard, kAcquirer}) {
    ledger.execute_request(
        {.operation = Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = 100'000});
  }
}

TEST(CardTest, PassesTheScenarios) {
  const nlohmann::json file = load_scenarios();
  ASSERT_EQ(file.at("scenarios").size(), 40);
  for (const nlohmann::json& scenario : file.at("scenarios")) {
    TestCardLedger ledger;
    std::uint32_t offset_s = 0;
    const auto execute_request = [&](Bytes request) {
      ledger.load_snapshot(ledger.save_snapshot());
      const Bytes result = ledger.execute_bytes(request);
      return std::vector(result.begin(), result.end());
    };
    const auto wait_for_step = [&](const nlohmann::json& step) {
      offset_s += step.at("duration_s").get<std::uint32_t>();
      ledger.set_time(offset_s * kSecond);
      ledger.apply_no_op();
    };
    ScenarioRun({execute_request, [&] { return kStartTimeS + offset_s; }, wait_for_step}, scenario)
        .run_scenario(file.at("setup"));
  }
}

TEST(CardTest, DeriveIdIsTheStartOfTheSha256) {
  EXPECT_EQ(derive_id("abc"), (Id{.low = 0xeacf010000000000, .high = 0x2322ae5dde404141}));
}

TEST(CardTest, BatchIdWithLowBitsGivesNoValidRow) {
  Request row = make_message(Operation::kPost, 0, 0, 1, kBatch);
  row.id = make_row_id(derive_id("file"), 7);
  EXPECT_EQ(std::pair(get_batch_id(row.id), get_row_number(row.id)), std::pair(derive_id("file"), 7U));
  row.id = make_row_id({20270110001}, 7);
  EXPECT_THAT(get_request_error(row), HasSubstr("low 32 bits"));
}

TEST(CardTest, DefaultCardTableFollowsOnlyLargeVersion2Tables) {
  const auto get_capacity = [](std::uint64_t max_holds) {
    const TestLedger ledger({{"max_holds", max_holds}, {"reserved_time_ordered_holds", max_holds}});
    return ledger.get_machine().get_local_settings().capacities[5];
  };
  EXPECT_EQ(get_capacity(1), 2'000'000);
  EXPECT_EQ(get_capacity(1'500'000), 3'000'000);
}

TEST(CardTest, RequestHasTheDocumentedLayout) {
  const Request post{.operation = Operation::kPost,
                     .flags = kForce | kFinal,
                     .id = {5, 6},
                     .origin_time_s = 0x11223344,
                     .account_id = 1,
                     .counterparty_id = 7,
                     .hold_id = {2, 3},
                     .amount = 4,
                     .currency = 0x0348};
  const EncodedRequest encoded = encode_request(post);
  EXPECT_THAT((load_struct<std::array<std::uint64_t, 8>>(get_bytes(encoded))),
              testing::ElementsAre(0x11223344'0348'05'0A, 1, 2, 3, 4, 5, 6, 7));
  EXPECT_EQ(decode_request(get_bytes(encoded)), post);
}

TEST(CardTest, MalformedRequestsChangeNothingAndKeepTheResultOfVersion2) {
  const auto edit_request = [](Operation operation, const auto& edit) {
    EncodedRequest request =
        encode_request(is_message(operation) ? make_message(operation, 1, 1, 1) : Request{operation});
    EXPECT_STREQ(get_request_error(request), nullptr);
    edit(request);
    return request;
  };
  const std::vector<std::pair<EncodedRequest, std::string>> cases{
      {edit_request(Operation::kHold, [](auto& request) { request.id = {}; }), "id is 0"},
      {edit_request(Operation::kHold, [](auto& request) { request.hold_id = {}; }), "hold_id"},
      {edit_request(Operation::kHold, [](auto& request) { request.flags = kFinal; }), "flags"},
      {edit_request(Operation::kHold, [](auto& request) { request.argument = 1ULL << 32; }), "timeout_s"},
      {edit_request(Operation::kHold, [](auto& request) { request.currency = 1000; }), "currency"},
      {edit_request(Operation::kHold, [](auto& request) { request.flags = kForce | kPartial; }), "partial"},
      {edit_request(Operation::kAdjust, [](auto& request) { request.flags = kReverse; }), "flags"},
      {edit_request(Operation::kPost, [](auto& request) { request.flags = 32; }), "flags"},
      {edit_request(Operation::kPost, [](auto& request) { request.argument = kCard; }), "counterparty_id"},
      {edit_request(Operation::kPost, [](auto& request) { request.amount_or_credit_limit = kMaxBalance + 1; }),
       "amount"},
      {edit_request(Operation::kPost, [](auto& request) { request.flags = kBatch | kReverse; }), "reverse"},
      {edit_request(Operation::kPost, [](auto& request) { request.flags = kBatch; }), "batch id"},
      {edit_request(Operation::kPost, [](auto& request) { request.flags = kBatch, request.id = {0, 1}; }),
       "row number"},
      {edit_request(Operation::kSetAccount, [](auto& request) { request.argument = 3; }), "status"},
      {edit_request(Operation::kSetAccount, [](auto& request) { request.id = {1ULL << 32}; }), "not 0"},
      {edit_request(Operation::kGetAccount, [](auto& request) { request.hold_id = {1}; }), "not 0"},
      {edit_request(Operation::kGetBatch, [](auto& request) { request.operation = Operation{15}; }), "operation"}};
  TestCardLedger ledger;
  create_accounts(ledger);
  const std::vector<std::byte> snapshot = ledger.save_snapshot();
  const auto expect_malformed = [](Bytes result) {
    EXPECT_EQ(result.size(), kResultBytes);
    EXPECT_EQ(decode_result(result), Result{.code = kMalformedRequest});
  };
  for (const auto& [request, cause] : cases) {
    EXPECT_THAT(get_request_error(request), HasSubstr(cause));
    expect_malformed(ledger.execute_bytes(get_bytes(request)));
  }
  const EncodedRequest hold = encode_request(make_message(Operation::kHold, 1, 1, 1));
  const EncodedRequest query{.operation = Operation::kGetAccount};
  expect_malformed(ledger.apply_command(get_bytes(hold).first(kRequestBytes - 1)));
  expect_malformed(ledger.execute_query(get_bytes(hold)));
  expect_malformed(ledger.apply_command(get_bytes(query)));
  EXPECT_TRUE(ledger.save_snapshot() == snapshot);
  TestCardLedger version_2({}, 2);
  expect_malformed(version_2.apply_command(get_bytes(hold)));
  expect_malformed(version_2.execute_query(get_bytes(query)));
  EXPECT_THAT(get_request_error(Request{.operation = Operation::kSetAccount, .amount = 1}), HasSubstr("not 0"));
}

TEST(CardTest, RoleFollowsTheOperationAndFlags) {
  const auto get_role = [](Operation operation, unsigned flags) {
    const EncodedRequest request = encode_request(make_message(operation, 1, 1, 1, flags));
    return get_required_role(get_bytes(request));
  };
  for (const Operation operation : {Operation::kHold, Operation::kAdjust, Operation::kPost}) {
    EXPECT_EQ(get_role(operation, kPartial | kFinal | kReverse), Role::kAuthorizer);
    EXPECT_EQ(get_role(operation, kForce), Role::kClearing);
    EXPECT_EQ(get_role(operation, kBatch), Role::kClearing);
  }
  EXPECT_EQ(get_role(Operation::kSetAccount, 0), Role::kAccountAdmin);
  const ledger::Request deposit = make_deposit(1, 1);
  const ledger::Request settle = make_settle(generate_id(), 1, 1);  // Its flag has the value of kForce.
  EXPECT_EQ(get_required_role(ledger::get_bytes(deposit)), Role::kClearing);
  EXPECT_EQ(get_required_role(ledger::get_bytes(settle)), Role::kAuthorizer);
  EXPECT_EQ(get_required_role({}), Role::kAuthorizer);
}

TEST(CardTest, OnlyAForcedReversalOverdrawsTheCounterparty) {
  TestCardLedger ledger;
  create_accounts(ledger);
  Request post = make_message(Operation::kPost, 1, 0, 100'000);
  Request return_post = make_message(Operation::kPost, 2, 0, 100'001);
  std::swap(return_post.account_id, return_post.counterparty_id);
  ASSERT_EQ(ledger.execute_request(post).code, kOk);
  ASSERT_EQ(ledger.execute_request(return_post).code, kOk);
  post.flags = kReverse;
  EXPECT_EQ(ledger.execute_request(post).code, kInsufficientFunds);
  EXPECT_EQ(ledger.get_account(kAcquirer).available, 99'999);
  post.flags = kReverse | kForce;
  EXPECT_EQ(ledger.execute_request(post).applied_amount, 100'000);
  EXPECT_EQ(ledger.get_account(kAcquirer).available, -1);
}

TEST(CardTest, InVersion3OnlyAForcedReversalDebitsAFrozenOrClosedCounterparty) {
  for (const auto& [status, code] :
       {std::pair(AccountStatus::kFrozen, kAccountFrozen), std::pair(AccountStatus::kClosed, kAccountClosed)}) {
    TestCardLedger ledger({}, 3);
    create_accounts(ledger);
    Request post = make_message(Operation::kPost, 1, 0, 100);
    ASSERT_EQ(ledger.execute_request(post).code, kOk);
    ledger.execute_request(
        {.operation = Operation::kSetAccount, .account_id = kAcquirer, .version = 2, .status = status});
    post.flags = kReverse;
    EXPECT_EQ(ledger.execute_request(post).code, code);
    EXPECT_EQ(ledger.get_account(kAcquirer).posted, 100);
    post.flags = kReverse | kForce;
    EXPECT_EQ(ledger.execute_request(post).applied_amount, 100);
  }
}

TEST(CardTest, OnlyAForcedReversalMovesFundsBetweenTwoCurrencies) {
  TestCardLedger ledger;
  create_accounts(ledger);
  Request first_post = make_message(Operation::kPost, 1, 0, 100);
  Request second_post = make_message(Operation::kPost, 2, 0, 10);
  for (const Request& post : {first_post, second_post}) ASSERT_EQ(ledger.execute_request(post).code, kOk);
  first_post.flags = second_post.flags = kReverse;

  ledger.execute_request({.operation = Operation::kSetAccount, .account_id = kCard, .currency = 840, .version = 2});
  EXPECT_EQ(ledger.execute_request(first_post).applied_amount, 100);
  ledger.execute_request({.operation = Operation::kSetAccount, .account_id = kAcquirer, .currency = 392, .version = 2});
  EXPECT_EQ(ledger.execute_request(second_post).code, kCurrencyMismatch);
  EXPECT_EQ(ledger.get_account(kCard).posted, -10);
  second_post.flags = kReverse | kForce;
  EXPECT_EQ(ledger.execute_request(second_post).applied_amount, 10);
}

TEST(CardTest, ProcessedRowIsARepeatAfterTheLagHasFallen) {
  TestCardLedger ledger;
  create_accounts(ledger);
  ledger.get_machine().apply_wall_clock_lag(3600 * kSecond);
  Request row = make_message(Operation::kPost, (std::uint64_t{1} << 32) + 1, 0, 100, kForce | kBatch);
  row.origin_time_s += 3600;
  ASSERT_EQ(ledger.execute_request(row).code, kOk);
  ledger.get_machine().apply_wall_clock_lag(0);
  EXPECT_EQ(ledger.execute_request(row).code, kRowProcessed);
  ++row.id.low;
  EXPECT_EQ(ledger.execute_request(row).code, kIdTooNew);
}

TEST(CardTest, BatchThatMovesIntoTheRecordOfItsClosedHoldKeepsItsProgress) {
  TestCardLedger ledger;
  create_accounts(ledger);
  constexpr std::uint64_t kBatchId = std::uint64_t{1} << 32;
  for (std::uint64_t id = 1; id <= 3; ++id) ledger.execute_request(make_message(Operation::kHold, id, id, 100));
  for (std::uint64_t row = 1; row <= 3; ++row) {
    const Request capture = make_message(Operation::kPost, kBatchId + row, row, 100, kForce | kBatch);
    EXPECT_EQ(ledger.execute_request(capture).code, kOk);
    EXPECT_EQ(ledger.execute_request(capture).code, kRowProcessed);
  }
  EXPECT_EQ(ledger.get_batch({kBatchId}), (BatchResult{.next_row = 4, .applied_count = 3, .applied_sum = 300}));
}

TEST(CardTest, OtherTrafficDoesNotShortenTheWindow) {
  TestCardLedger ledger({{"max_card_records", 100}});
  create_accounts(ledger);
  for (std::uint64_t id = 1; id < 1000; ++id) ledger.execute_request(make_message(Operation::kPost, id, 0, 1));
  ledger.set_time(601 * kSecond - 1);
  EXPECT_EQ(ledger.execute_request(make_message(Operation::kPost, 1, 0, 1)).original_index, 3);
  ledger.set_time(601 * kSecond);
  EXPECT_EQ(ledger.execute_request(make_message(Operation::kPost, 1, 0, 1)).code, kIdTooOld);
}

TEST(CardTest, RetentionIsTheDefaultUntilTheMembersAgreeOnOne) {
  TestCardLedger ledger({{"id_retention_s", 5}});
  StateMachineSettings settings = ledger.get_machine().get_local_settings();
  settings.parameters[2] = 0;
  ledger.get_machine().apply_settings(settings);
  create_accounts(ledger);
  ledger.set_time(600 * kSecond);
  EXPECT_EQ(ledger.execute_request(make_message(Operation::kPost, 1, 0, 1)).code, kOk);
}

TEST(CardTest, IdleLeaderLearnsTheDeadlinesOfHoldsAndOutcomes) {
  TestCardLedger ledger({{"default_hold_timeout_ms", 1001}});
  create_accounts(ledger);
  ledger.set_time(1);
  ledger.execute_request(make_message(Operation::kHold, 1, 1, 5));
  const EncodedRequest query{.operation = Operation::kGetHold, .account_id = kCard, .hold_id = {1}};
  for (const Nanoseconds deadline_ns : {3 * kSecond, 721 * kSecond}) {
    EXPECT_EQ(ledger.get_machine().get_query_deadline(get_bytes(query)),
              deadline_ns == 3 * kSecond ? kStartTimeNs + deadline_ns : kNoDeadline);
    EXPECT_EQ(ledger.get_machine().get_next_deadline(), kStartTimeNs + deadline_ns);
    ledger.set_time(deadline_ns);
    ledger.apply_no_op();
  }
  EXPECT_EQ(ledger.get_machine().get_next_deadline(), kNoDeadline);
  EXPECT_EQ(ledger.get_record_count(), 0);
}

TEST(CardTest, MessageConvertsTheVersion2HoldThatItNames) {
  TestCardLedger ledger({}, 2);
  ledger.apply_request(make_deposit(kCard, 1000));
  ledger.apply_request(make_hold(kCard, 7, 600));
  ledger.get_machine().apply_version(3);
  create_accounts(ledger);
  const Result capture = ledger.execute_request(make_message(Operation::kPost, 1, 7, 250, kForce));
  EXPECT_EQ(std::tuple(capture.posted, capture.held, capture.hold_remaining), std::tuple(750, 350, 350));
  ledger.load_snapshot(ledger.save_snapshot());
  EXPECT_EQ(ledger.get_card_hold(kCard, {7}).captured, 250);
  EXPECT_EQ(ledger.apply_request(make_settle(7, 250)).code, kHoldMismatch);
  EXPECT_EQ(ledger.apply_request(make_release(7)).code, kHoldMismatch);
  EXPECT_EQ(ledger.apply_request(make_hold(kCard, 7, 600)).code, kDuplicateHold);
  EXPECT_EQ(ledger.get_hold({7}), std::nullopt);
  EXPECT_EQ(ledger.get_account(kCard).held, 350);
}

TEST(CardTest, ExternalBalanceHoldsMoreThan64BitsAndFollowsTheCurrency) {
  TestCardLedger ledger;
  for (AccountId id = 1; id <= 4; ++id) ledger.apply_request(make_deposit(id, kMaxBalance));
  ledger.execute_request({.operation = Operation::kSetAccount, .account_id = 1, .currency = 840, .version = 1});
  ledger.apply_request(make_hold(1, 7, 600));
  ledger.apply_request(make_settle(7, 100));
  ledger.load_snapshot(ledger.save_snapshot());
  const std::vector<ExternalBalance> balances = get_external_balances(ledger.get_machine());
  ASSERT_EQ(balances.size(), 2);
  EXPECT_TRUE(balances[0].currency == 0 && balances[0].posted == -3 * __int128_t{kMaxBalance});
  EXPECT_TRUE(balances[1].currency == 840 && balances[1].posted == 100 - __int128_t{kMaxBalance});
}

TEST(CardTest, DepositAboveTheHighestAmountIsDeclinedOnAnOverdrawnAccount) {
  TestCardLedger ledger;
  create_accounts(ledger);
  ledger.execute_request(make_message(Operation::kPost, 1, 0, 200'000, kForce));
  EXPECT_EQ(ledger.apply_request(make_deposit(kCard, kMaxBalance + 1)).code, kBalanceOverflow);
  EXPECT_EQ(ledger.apply_request(make_deposit(kCard, kMaxBalance)).code, kOk);
  EXPECT_NO_THROW(ledger.load_snapshot(ledger.save_snapshot()));
}

TEST(CardTest, SnapshotWithAnUnbalancedAmountIsRefused) {
  TestCardLedger ledger;
  create_accounts(ledger);
  ledger.execute_request(make_message(Operation::kHold, 1, 1, 0x4242));
  ledger.execute_request(make_message(Operation::kPost, 2, 0, 0x5151));
  const auto load_with_edit = [&](std::uint64_t column_minimum) {
    std::vector<std::byte> snapshot = ledger.save_snapshot();
    const auto match = std::ranges::search(snapshot, view_bytes(column_minimum));
    ASSERT_FALSE(match.empty());
    match.front() ^= std::byte{1};
    TestCardLedger().load_snapshot(snapshot);
  };
  EXPECT_THAT([&] { load_with_edit(0x4242); }, ThrowsMessage<Error>(HasSubstr("not the sum of its open holds")));
  EXPECT_THAT([&] { load_with_edit(kMaxBalance - 0x5151); }, ThrowsMessage<Error>(HasSubstr("does not sum to 0")));
}

TEST(CardTest, RecordTakesAtMost48BytesUpToTheHighestCapacities) {
  const auto get_memory_bytes = [](std::uint64_t record_count, std::uint64_t account_count) {
    // Counts the allocations, which the ledger does not touch.
    struct CountingMemory final : std::pmr::memory_resource {
      void* do_allocate(std::size_t size_bytes, std::size_t /*alignment*/) override {
        total_bytes += size_bytes;
        return &total_bytes;
      }
      void do_deallocate(void* /*pointer*/, std::size_t /*size_bytes*/, std::size_t /*alignment*/) override {}
      [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
      std::size_t total_bytes = 0;
    } memory;
    get_ledger_type().create({{"max_card_records", record_count}, {"max_accounts", account_count}}, memory);
    return memory.total_bytes;
  };
  for (const std::uint64_t record_count : {10'000'000ULL, 4'290'000'000ULL}) {
    const std::uint64_t hold_count = record_count - record_count / 256 - 2;
    EXPECT_LE(get_memory_bytes(record_count, 2'000'000'000) - get_memory_bytes(1, 2'000'000'000), 48 * hold_count);
  }
  EXPECT_THAT([&] { get_memory_bytes(4'290'000'001, 1); }, ThrowsMessage<Error>(HasSubstr("max_card_records")));
  EXPECT_THAT([&] { get_memory_bytes(1, 2'000'000'001); }, ThrowsMessage<Error>(HasSubstr("max_accounts")));
}

}  // namespace
}  // namespace flatlog::ledger::card
