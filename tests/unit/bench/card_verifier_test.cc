#include <gmock/gmock.h>

#include <set>

#include "bench/request_slot.h"
#include "bench/verifier.h"

namespace flatlog::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr RunIdentity kIdentity{.run_id = 7, .start_time_ns = 100 * kSecond};
constexpr std::uint64_t kRetentionS = 2;

constexpr std::uint64_t kMaxPackedHolds = 1;  // One row per partition, so that some are full.

// Runs the requests of card-day.toml on the real ledger. Some are delayed, so they are overtaken or become too old.
class CardVerifierTest : public testing::Test {
 protected:
  CardVerifierTest()
      : workload_(load_small_workload()),
        factory_(workload_, plan_groups(workload_, 1, 1U << 20U).front(), kIdentity, arena_),
        ledger_(get_ledger_type().create({{"max_accounts", 100},
                                          {"max_holds", 100'000},
                                          {"max_packed_holds", kMaxPackedHolds},
                                          {"id_retention_s", kRetentionS}},
                                         arena_)) {
    ledger_->apply_version(get_ledger_type().max_version);
    ledger_->apply_settings(ledger_->get_local_settings());
    for (std::uint64_t index = 0; index < workload_.account_count; ++index) {
      execute_request(factory_.make_deposit(index));
    }
    FastRandom random(1);
    for (int count = 0; count < 20'000; ++count) {
      time_ns_ += kMillisecond;
      PreparedRequest delayed = factory_.make_request(0, time_ns_);
      const std::vector payload(delayed.payload.begin(), delayed.payload.end());
      delayed.payload = payload;
      if (random.draw_below(3) == 0) execute_request(factory_.make_request(0, time_ns_));
      if (random.draw_below(2000) == 0) time_ns_ += 4 * kSecond;
      execute_request(delayed);
    }
  }

  static Workload load_small_workload() {
    Workload workload = load_workload(FLATLOG_WORKLOAD_DIRECTORY "/card-day.toml");
    workload.account_count = 100;
    workload.phases.front().rate = 1000;
    workload.phases.front().mix.at(static_cast<std::size_t>(Operation::kHold)) *= 2;
    return workload;
  }

  void execute_request(const PreparedRequest& prepared) {
    Completion completion{.status = Status::kOk};
    if (prepared.is_query()) {
      completion.result_size_bytes = ledger_->execute_query(prepared.payload, completion.result);
    } else {
      completion.sequence = records_.size();
      const EntryHeader header{.timestamp_ns = time_ns_,
                               .sequence = completion.sequence,
                               .payload_checksum = compute_payload_checksum(prepared.payload),
                               .type = EntryType::kCommand};
      records_.push_back(make_log_record({header, prepared.payload}, kIdentity.run_id));
      ledger_->advance_time(time_ns_);
      completion.result_size_bytes =
          ledger_->apply_command({records_.size(), time_ns_}, prepared.payload, completion.result);
    }
    completion.index = records_.size();
    RequestSlot slot;
    slot.describe_request(prepared);
    slot.sample.send_time_ns = time_ns_;
    slot.record_completion(completion, time_ns_, factory_);
    outcomes_.push_back(slot.outcome);
  }

  [[nodiscard]] std::vector<std::string> find_errors() const {
    Verifier verifier({.card_model = CardModelOptions{1, workload_.account_count, kRetentionS, kMaxPackedHolds}});
    verifier.add_records(records_);
    verifier.add_outcomes(outcomes_);
    return verifier.finish_verification().errors;
  }

  Arena arena_{kGibibyte};
  Workload workload_;
  RequestFactory factory_;
  std::unique_ptr<StateMachine> ledger_;
  Nanoseconds time_ns_ = kIdentity.start_time_ns;
  std::vector<LogRecord> records_;
  std::vector<Outcome> outcomes_;
};

TEST_F(CardVerifierTest, ModelAgreesWithTheLedger) {
  using enum ledger::ResultCode;
  EXPECT_THAT(find_errors(), IsEmpty());
  std::set<ledger::ResultCode> codes;
  for (const Outcome& outcome : outcomes_) codes.insert(outcome.result.code);
  EXPECT_EQ(codes, std::set({kOk, kInsufficientFunds, kIdTooOld, kReversed}));
}

TEST_F(CardVerifierTest, DetectsAPostThatWasBookedWithAnotherAmount) {
  const auto post = std::ranges::find_if(records_, [](const LogRecord& record) {
    return std::get<ledger::card::EncodedRequest>(record.request).operation == ledger::card::Operation::kPost;
  });
  ++std::get<ledger::card::EncodedRequest>(post->request).amount_or_credit_limit;
  EXPECT_THAT(find_errors(), Contains(HasSubstr("the post at index")));
}

TEST_F(CardVerifierTest, DetectsAWrongRead) {
  std::ranges::find_if(outcomes_, &Outcome::is_query)->result = summarize_card_result(ledger::card::AccountResult{});
  EXPECT_THAT(find_errors(), Contains(HasSubstr("the get_account at index")));
}

}  // namespace
}  // namespace flatlog::bench
