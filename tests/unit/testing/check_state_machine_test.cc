#include <gmock/gmock.h>

#include "base/bytes.h"
#include "base/random.h"
#include "base/units.h"
#include "flatlog/ledger_card.h"
#include "flatlog/table.h"
#include "flatlog/testing.h"

namespace flatlog {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using ByteVector = std::vector<std::byte>;

enum class Bug : std::uint8_t {
  kNone,
  kUsesReservedCapacity,
  kUnwrittenResultByte,
  kOversizedResult,
  kThrowsOnShortCommand,
  kAllocatesOnHeap,
  kAllocatesFromMemory,
  kThreadLocalState,
  kQueryChangesState,
  kPrefetchChangesState,
  kLoadForgetsValue,
  kLoadKeepsOldRows,
  kLoadLeavesBytes,
  kSaveReadsMember,
  kWriteBypassesEdit,
  kOldVersionSavesAddress,
};

ByteVector make_vector(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

// A command increments the counter with its number. The snapshot has the counters that are not 0.
class Counters final : public TableStateMachine {
 public:
  Counters(Bug bug, std::uint64_t capacity, std::pmr::memory_resource& memory)
      : TableStateMachine(memory), bug_(bug), rows_(capacity, get_tables()) {
    get_tables().add_value(total_);
    get_tables().add_value(limit_);
  }

  std::size_t apply_command(const CommandContext& /*context*/, Bytes command, ResultBuffer result) override {
    if (command.size() < 2 && bug_ == Bug::kThrowsOnShortCommand) throw std::out_of_range("short command");
    const auto index = load_extended_struct<std::uint16_t>(command);
    if (index >= (bug_ == Bug::kUsesReservedCapacity ? rows_.get_capacity() : limit_)) return 0;
    if (bug_ == Bug::kAllocatesOnHeap) history_.push_back(index);
    if (bug_ == Bug::kAllocatesFromMemory && total_ == 500) std::ignore = get_tables().get_memory().allocate(8);
    thread_local std::uint64_t call_count = 0;
    total_ += bug_ == Bug::kThreadLocalState ? ++call_count : 1;
    ++(bug_ == Bug::kWriteBypassesEdit ? const_cast<std::uint64_t&>(rows_[index]) : rows_.edit_row(index));
    store_struct(result, rows_[index] + total_);
    if (bug_ == Bug::kOversizedResult) return kMaxResultBytes + 1;
    return sizeof(std::uint64_t) + (bug_ == Bug::kUnwrittenResultByte ? 1 : 0);
  }

  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer result) const override {
    if (bug_ == Bug::kQueryChangesState) ++total_;
    store_struct(result, limit_);
    return sizeof(limit_);
  }

  void prefetch_commands(std::span<const Bytes> /*commands*/) const override {
    if (bug_ == Bug::kPrefetchChangesState) ++total_;
  }

  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    const auto write_number = [&](std::uint64_t number) { output.write_bytes(view_bytes(number)); };
    write_number(bug_ == Bug::kOldVersionSavesAddress && version_ == 1 ? std::bit_cast<std::uintptr_t>(this) : 0);
    write_number(bug_ == Bug::kSaveReadsMember ? total_ : view.read_value(total_));
    RowScanner scanner(view, rows_);
    for (std::uint64_t index = 0; index < view.read_value(limit_); ++index) write_number(scanner.read_row());
    if (bug_ == Bug::kLoadLeavesBytes) write_number(0);
  }

  void load_snapshot(SnapshotInput& input) override {
    const auto read_number = [&] {
      std::uint64_t number = 0;
      input.read_bytes(view_mutable_bytes(number));
      return number;
    };
    read_number();
    if (const std::uint64_t total = read_number(); bug_ != Bug::kLoadForgetsValue) total_ = total;
    for (std::uint64_t& row : rows_.edit_rows(0, limit_))
      row = read_number() + (bug_ == Bug::kLoadKeepsOldRows ? row : 0);
  }

  [[nodiscard]] StateMachineSettings get_local_settings() const override { return {{rows_.get_capacity()}}; }
  void apply_settings(const StateMachineSettings& settings) override { limit_ = settings.capacities[0]; }
  void apply_version(StateMachineVersion version) override { version_ = version; }

 private:
  Bug bug_;
  Table<std::uint64_t> rows_;
  mutable std::uint64_t total_ = 0;
  std::uint64_t limit_ = 0;
  StateMachineVersion version_ = 0;
  std::vector<std::uint16_t> history_;
};

void check_counters(Bug bug, const testing::CheckOptions& options = {.command_count = 4000}) {
  const StateMachineType type{.name = "counters",
                              .default_options = {{"max_counters", 100}},
                              .capacity_names = {"max_counters"},
                              .create =
                                  [bug](const StateMachineOptions& values, std::pmr::memory_resource& memory) {
                                    return std::make_unique<Counters>(bug, values.at("max_counters"), memory);
                                  },
                              .max_version = 2};
  const auto generate_command = [](Random& random, Nanoseconds /*timestamp_ns*/) {
    return make_vector(view_bytes(draw_uniform<std::uint16_t>(random, 0, 250)));
  };
  testing::check_state_machine(type, {generate_command}, options);
}

TEST(CheckStateMachineTest, CorrectStateMachinePasses) { EXPECT_NO_THROW(check_counters(Bug::kNone)); }

TEST(CheckStateMachineTest, EachBugIsReportedWithItsCause) {
  const std::map<Bug, std::string> expected_messages{
      {Bug::kUsesReservedCapacity, "the results of two instances differ"},
      {Bug::kUnwrittenResultByte, "the results of two instances differ from byte 8 on: 55 (1 bytes) and aa (1 bytes)"},
      {Bug::kOversizedResult, "apply_command returns 65 bytes, above the limit of 64"},
      {Bug::kThrowsOnShortCommand, "apply_command threw an exception: short command"},
      {Bug::kAllocatesOnHeap, "apply_command allocates memory"},
      {Bug::kAllocatesFromMemory, "apply_command allocates memory"},
      {Bug::kThreadLocalState, "the results of two instances differ"},
      {Bug::kQueryChangesState, "the results of two instances differ"},
      {Bug::kPrefetchChangesState, "the results of two instances differ"},
      {Bug::kLoadForgetsValue, "before and after load_snapshot differ from byte 8"},
      {Bug::kLoadKeepsOldRows, "before and after load_snapshot differ"},
      {Bug::kLoadLeavesBytes, "load_snapshot leaves 8 of the snapshot's"},
      {Bug::kSaveReadsMember, "read every value through the view"},
      {Bug::kWriteBypassesEdit, "write every row through edit_row"},
      {Bug::kOldVersionSavesAddress, "version=1 at index 0: the snapshots of two instances differ"}};
  for (const auto& expected : expected_messages) {
    EXPECT_THAT([&] { check_counters(expected.first); },
                ThrowsMessage<Error>(AllOf(HasSubstr("\"counters\" fails with seed=1"), HasSubstr(expected.second))))
        << "bug " << static_cast<int>(expected.first);
  }
}

TEST(CheckStateMachineTest, InvalidOptionsAreNamed) {
  EXPECT_THAT([] { check_counters(Bug::kNone, {.state_machine_options = {{"max_rows", 1}}}); },
              ThrowsMessage<Error>(HasSubstr("has no option \"max_rows\"")));
  EXPECT_THAT([] { check_counters(Bug::kNone, {.command_count = 0}); },
              ThrowsMessage<Error>(HasSubstr("command_count=0")));
  EXPECT_THAT([] { check_counters(Bug::kNone, {.max_time_step_ns = kNoDeadline}); },
              ThrowsMessage<Error>(HasSubstr("max_time_step_ns=")));
}

ByteVector generate_ledger_command(Random& random, Nanoseconds timestamp_ns) {
  namespace card = ledger::card;
  const auto draw = [&](std::uint64_t maximum) { return draw_uniform<std::uint64_t>(random, 1, maximum); };
  const ledger::AccountId account_id = draw(12);
  if (draw(3) == 1) {
    const auto operation = static_cast<ledger::Operation>(draw(4));
    const ledger::Request request{.operation = operation,
                                  .account_id = account_id,
                                  .hold_id = {draw(200), 0},
                                  .amount = operation == ledger::Operation::kRelease ? 0 : draw(100)};
    return make_vector(get_bytes(request));
  }
  card::Request request{
      .operation = static_cast<card::Operation>(6 + draw(4)), .account_id = account_id, .currency = 840};
  if (request.operation == card::Operation::kSetAccount) {
    request.version = static_cast<std::uint32_t>(draw(1000));
    request.credit_limit = draw(100'000);
  } else {
    request.id = {draw(400), 0};
    request.origin_time_s = static_cast<std::uint32_t>(timestamp_ns / kSecond / 4 * 4);
    request.hold_id = {draw(20), 0};
    request.amount = draw(100);
    if (request.operation == card::Operation::kPost) {
      request.counterparty_id = draw(12);
      request.flags = std::array{std::uint8_t{0}, card::kForce, card::kFinal, card::kReverse}[draw(4) - 1];
    } else {
      request.timeout_s = static_cast<std::uint32_t>(draw(30));
    }
  }
  return make_vector(view_bytes(encode_request(request)));
}

ByteVector generate_ledger_query(Random& random, Nanoseconds /*timestamp_ns*/) {
  const ledger::card::EncodedRequest query{.operation = ledger::card::Operation::kGetAccount,
                                           .account_id = draw_uniform<ledger::AccountId>(random, 1, 12)};
  return make_vector(get_bytes(query));
}

TEST(CheckStateMachineTest, BuiltInStateMachinesPass) {
  const testing::RequestGenerator generator{generate_ledger_command, generate_ledger_query};
  EXPECT_NO_THROW(testing::check_state_machine(get_sequencer_type(), generator, {.command_count = 2000}));
  const StateMachineOptions options{{"max_accounts", 10},       {"max_holds", 64},
                                    {"max_early_releases", 16}, {"max_card_records", 600},
                                    {"id_retention_s", 60},     {"default_hold_timeout_ms", 20'000}};
  EXPECT_NO_THROW(testing::check_state_machine(get_ledger_type(), generator,
                                               {.state_machine_options = options, .command_count = 10'000}));
  StateMachineOptions packed_options = options;
  packed_options["max_packed_holds"] = 100'000;
  EXPECT_NO_THROW(testing::check_state_machine(get_ledger_type(), generator,
                                               {.state_machine_options = packed_options, .command_count = 3000}));
}

}  // namespace
}  // namespace flatlog
