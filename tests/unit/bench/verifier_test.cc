#include "bench/verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/arena.h"
#include "bench/sampling.h"

namespace flatlog::bench {
namespace {

using ledger::Operation;
using ledger::Request;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kAccountCount = 4;
constexpr std::uint32_t kHoldTimeoutMs = 20;
constexpr LedgerModelOptions kModel{.first_account_id = 1,
                                    .account_count = kAccountCount,
                                    .max_accounts = 3,
                                    .max_open_holds = 12,
                                    .max_remembered_ids = 30};

// Ids of different factories have different sources.
ledger::HoldId make_id(std::uint64_t number, std::size_t factory_index = 0) {
  return ledger::make_time_ordered_id(static_cast<Nanoseconds>(1 + number), make_run_source(1, 0, factory_index));
}

// Records a correct history by running requests, one at a time, on the real ledger.
class VerifierTest : public testing::Test {
 protected:
  VerifierTest()
      : ledger_(get_ledger_type().create({{"max_accounts", kModel.max_accounts},
                                          {"max_holds", kModel.max_open_holds / 2},
                                          {"max_remembered_ids", kModel.max_remembered_ids}},
                                         arena_)) {
    ledger_->apply_version(2);
    ledger_->apply_settings(ledger_->get_local_settings());
  }

  // The verifier sees another client's command as an entry with only a timestamp.
  ledger::Result execute_foreign_command(const Request& request) {
    records_.push_back({time_ns_});
    ledger_->advance_time(time_ns_);
    std::array<std::byte, kMaxResultBytes> result{};
    ledger_->apply_command({.index = records_.size(), .timestamp_ns = time_ns_}, ledger::get_bytes(request), result);
    return ledger::decode_result(result).value_or(ledger::Result{});
  }

  void execute_command(const Request& request) {
    const ledger::Result result = execute_foreign_command(request);
    const std::uint64_t id = records_.size();
    records_.back() = {time_ns_, id, id, request};
    add_outcome({.subject_id = id, .sequence_id = id, .result = result});
  }

  void execute_read(ledger::AccountId account_id) {
    const Request query{.operation = Operation::kBalance, .account_id = account_id};
    std::array<std::byte, kMaxResultBytes> result{};
    EXPECT_EQ(ledger_->execute_query(ledger::get_bytes(query), result), ledger::kResultBytes);
    add_outcome({.subject_id = account_id,
                 .result = ledger::decode_result(result).value_or(ledger::Result{}),
                 .is_query = true});
  }

  void add_outcome(Outcome outcome) {
    outcome.index = records_.size();
    outcome.send_time_ns = 2 * std::ssize(outcomes_);
    outcome.finish_time_ns = outcome.send_time_ns + 1;
    outcomes_.push_back(outcome);
  }

  // Outcomes: deposit at index 1, read at 1, hold at 2, read at 2, settle at 3.
  void execute_short_history() {
    execute_command(ledger::make_deposit(make_id(0), 1, 100));
    execute_read(1);
    execute_command({Operation::kHold, 0, 0, kHoldTimeoutMs, 1, make_id(7), 30});
    execute_read(1);
    execute_command({.operation = Operation::kSettle, .hold_id = make_id(7), .amount = 10});
  }

  void execute_random_command(FastRandom& random) {
    constexpr std::array kOperations{Operation::kDeposit, Operation::kHold,    Operation::kHold,
                                     Operation::kHold,    Operation::kRelease, Operation::kSettle};
    time_ns_ +=
        static_cast<Nanoseconds>(random.draw_below(50) == 0 ? 25 * kMillisecond : random.draw_below(kMillisecond));
    Request request{kOperations.at(random.draw_below(kOperations.size())), 0, 0, kHoldTimeoutMs};
    const bool is_closing = request.operation > Operation::kHold;
    request.account_id = is_closing && random.draw_below(4) != 0 ? 0 : 1 + random.draw_below(kAccountCount);
    request.hold_id = make_id((records_.size() / 4) + random.draw_below(20), random.draw_below(2));
    request.amount =
        random.draw_below(100) == 0 ? ledger::kMaxBalance + 1 : random.draw_below(3) * random.draw_below(3);
    if (request.operation == Operation::kHold && random.draw_below(20) == 0) request.amount = 1'000'000;
    execute_command(request);
    execute_read(1 + random.draw_below(kAccountCount));
  }

  [[nodiscard]] std::vector<std::string> find_errors(bool is_cluster_shared = false) const {
    Verifier verifier({.model = kModel, .is_cluster_shared = is_cluster_shared});
    verifier.add_records(records_);
    verifier.add_outcomes(outcomes_);
    return verifier.finish_verification().errors;
  }

  Arena arena_{kGibibyte};
  std::unique_ptr<StateMachine> ledger_;
  Nanoseconds time_ns_ = 100 * kSecond;
  std::vector<LogRecord> records_;
  std::vector<Outcome> outcomes_;
};

TEST_F(VerifierTest, ModelAgreesWithTheLedgerOnEveryResultCode) {
  FastRandom random(1);
  for (int count = 0; count < 50'000; ++count) execute_random_command(random);
  EXPECT_THAT(find_errors(), IsEmpty());
  std::set<ledger::ResultCode> codes;
  for (const Outcome& outcome : outcomes_) codes.insert(outcome.result.code);
  EXPECT_EQ(codes.size(), static_cast<std::size_t>(ledger::ResultCode::kDepositsFull) + 1 - 4)
      << "all codes of version 2 except malformed_request, early_releases_full, deposits_full and id_too_new";
}

TEST_F(VerifierTest, ChecksIncrementally) {
  execute_short_history();
  Verifier verifier({.model = kModel});
  verifier.add_records(records_);
  for (const Outcome& outcome : outcomes_) {
    verifier.add_outcomes({&outcome, 1});
    verifier.check_records(outcome.index);
  }
  const Verification verification = verifier.finish_verification();
  EXPECT_THAT(verification.errors, IsEmpty());
  EXPECT_EQ(verification.checked_command_count, 3);
  EXPECT_EQ(verification.checked_read_count, 2);
}

TEST_F(VerifierTest, DetectsWrongCommandResult) {
  execute_short_history();
  outcomes_[4].result.available += 1;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("the settle at index 3 returned ok (available 91")));
  EXPECT_THAT(find_errors(true), Contains(HasSubstr("the settle at index 3")));
}

TEST_F(VerifierTest, DetectsWrongReadResult) {
  execute_short_history();
  outcomes_[3].result = outcomes_[1].result;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("the balance at index 2")));
}

TEST_F(VerifierTest, DetectsStaleRead) {
  execute_short_history();
  outcomes_[3].result = outcomes_[1].result;
  outcomes_[3].index = 1;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("has index 1, although index 2 was acknowledged before")));
}

TEST_F(VerifierTest, DetectsStaleReadBelowTheCheckedIndex) {
  execute_short_history();
  Verifier verifier({.model = kModel});
  verifier.add_records(records_);
  verifier.add_outcomes(outcomes_);
  verifier.check_records(3);
  verifier.add_outcomes({&outcomes_[1], 1});
  EXPECT_THAT(verifier.finish_verification().errors, Contains(HasSubstr("has index 1, although index 3")));
}

TEST_F(VerifierTest, DetectsAcknowledgedCommandThatWasReplaced) {
  execute_short_history();
  records_[2] = {time_ns_};
  EXPECT_THAT(find_errors(), Contains(HasSubstr("acknowledged at index 3 is not the log's entry")));
}

TEST_F(VerifierTest, DetectsAcknowledgedCommandUnderAnotherSequenceNumber) {
  execute_short_history();
  ++records_[2].sequence_id;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("acknowledged at index 3 is not the log's entry")));
}

TEST_F(VerifierTest, DetectsAcknowledgedCommandBeyondTheLog) {
  execute_short_history();
  records_.pop_back();
  EXPECT_THAT(find_errors(), Contains(HasSubstr("acknowledged at index 3, but the log ends at 2")));
}

TEST_F(VerifierTest, DetectsAcknowledgedCommandAppliedTwice) {
  execute_short_history();
  records_.push_back(records_[0]);
  EXPECT_THAT(find_errors(), Contains(HasSubstr("index 4 was refused, or was acknowledged at another index")));
}

TEST_F(VerifierTest, DetectsRefusedCommandThatWasApplied) {
  execute_short_history();
  outcomes_[4].status = Status::kBusy;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("the command at index 3 was refused")));
}

TEST_F(VerifierTest, AllowsUnknownOutcomeAtMostOnce) {
  execute_short_history();
  outcomes_[4].status = Status::kOutcomeUnknown;
  EXPECT_THAT(find_errors(), IsEmpty());
  records_.push_back(records_[2]);
  EXPECT_THAT(find_errors(), Contains(HasSubstr("the command at index 3 is also at index 4")));
  records_.resize(2);
  EXPECT_THAT(find_errors(), IsEmpty());
}

TEST_F(VerifierTest, DetectsDifferentReplyToDuplicate) {
  execute_short_history();
  outcomes_[2].is_inconsistent = true;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("differs from that to its duplicate")));
}

TEST_F(VerifierTest, SharedClusterAllowsOldBalancesFullTablesAndDelayedExpiry) {
  execute_foreign_command({.operation = Operation::kDeposit, .account_id = 1, .amount = 500});
  execute_foreign_command({.operation = Operation::kDeposit, .account_id = 99, .amount = 500});
  execute_command(ledger::make_deposit(make_id(0), 1, 100));
  for (std::uint64_t id = 0; id < kModel.max_open_holds - 1; ++id) {
    execute_foreign_command({Operation::kHold, 0, 0, kHoldTimeoutMs, 99, make_id(id, 1), 1});
  }
  execute_command({Operation::kHold, 0, 0, kHoldTimeoutMs, 1, make_id(1), 30});
  execute_command({Operation::kHold, 0, 0, kHoldTimeoutMs, 1, make_id(2), 30});
  EXPECT_EQ(outcomes_.back().result.code, ledger::ResultCode::kHoldsFull);
  time_ns_ += kSecond;
  for (int count = 0; count < 10; ++count) execute_command(ledger::make_deposit(make_id(10 + count), 1, 0));
  EXPECT_EQ(std::uint64_t{outcomes_.back().result.available}, 600);
  EXPECT_THAT(find_errors(true), IsEmpty());
  EXPECT_THAT(find_errors(false), testing::Not(IsEmpty()));
}

TEST_F(VerifierTest, SharedClusterMayForgetOnlyAHoldThatIsNotOpen) {
  execute_command(ledger::make_deposit(make_id(0), 1, 100));
  execute_command(ledger::make_hold(make_id(7), 1, 30, kHoldTimeoutMs));
  time_ns_ += (kHoldTimeoutMs + 1) * kMillisecond;
  for (std::uint64_t id = 0; id < kModel.max_remembered_ids; ++id)
    execute_foreign_command(ledger::make_release(make_id(id, 1)));
  execute_command(ledger::make_settle(make_id(7), 1, 30));
  EXPECT_EQ(outcomes_.back().result.code, ledger::ResultCode::kIdTooOld);
  EXPECT_THAT(find_errors(true), IsEmpty());
  records_.back().timestamp_ns -= 2 * kMillisecond;
  EXPECT_THAT(find_errors(true), Contains(HasSubstr("the settle at index 33")));
}

TEST_F(VerifierTest, DetectsAppliedRepeatOfARememberedOrForgottenId) {
  for (const std::uint64_t other_id_count : {std::uint64_t{0}, kModel.max_remembered_ids}) {
    const Request deposit = ledger::make_deposit(make_id(records_.size()), 1, 0);
    execute_command(deposit);
    for (std::uint64_t count = 0; count < other_id_count; ++count)
      execute_command(ledger::make_release(make_id(count, 1)));
    execute_command(deposit);
    EXPECT_THAT(find_errors(), IsEmpty());
    const ledger::Result result = std::exchange(outcomes_.back().result, {});
    EXPECT_THAT(find_errors(), Contains(HasSubstr(other_id_count == 0 ? "has duplicate_deposit" : "has id_too_old")));
    outcomes_.back().result = result;
  }
}

TEST_F(VerifierTest, SharedClusterDetectsEarlyExpiry) {
  execute_short_history();
  outcomes_[3].result = outcomes_[1].result;
  EXPECT_THAT(find_errors(true), Contains(HasSubstr("the balance at index 2")));
}

TEST(CompareChecksumsTest, DetectsEachDifferentChecksumAtTheSameIndex) {
  const auto find_errors = [](const ReplicaStatus& third) {
    Verification verification;
    compare_checksums(std::array{ReplicaStatus{.id = 1}, ReplicaStatus{.id = 2}, third}, verification);
    return verification.errors;
  };
  EXPECT_THAT(find_errors({.id = 3}), IsEmpty());
  EXPECT_THAT(find_errors({.id = 3, .applied_index = 1, .log_checksum = 1}), IsEmpty());
  EXPECT_THAT(find_errors({.id = 3, .log_checksum = 1}), Contains(HasSubstr("1 and 3 have different log")));
  EXPECT_THAT(find_errors({.id = 3, .result_checksum = 1}), Contains(HasSubstr("2 and 3 have different result")));
  EXPECT_THAT(find_errors({.id = 3, .state_checksum = 1}), Contains(HasSubstr("different state")));
}

}  // namespace
}  // namespace flatlog::bench
