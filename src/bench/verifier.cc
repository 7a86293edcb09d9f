#include "bench/verifier.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/units.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kMaxReportedErrorCount = 10;
constexpr std::size_t kPrefetchDistance = 16;  // In records.
// In a shared cluster, the longest time for which other clients' timers may delay one of this run.
constexpr Nanoseconds kMaxTimerDelayNs = 10 * kSecond;

std::string format_result(const ledger::Result& result) {
  return fmt::format("{} (available {}, held {})", get_name(result.code), std::uint64_t{result.available},
                     std::uint64_t{result.held});
}

CapacityConditions infer_conditions(ledger::ResultCode code) {
  using enum ledger::ResultCode;
  return {.is_full = code == kAccountsFull || code == kHoldsFull, .is_too_old = code == kIdTooOld};
}

}  // namespace

void Verification::add_error(std::string message) {
  if (++error_count <= kMaxReportedErrorCount) errors.push_back(std::move(message));
}

Verifier::Verifier(const VerifierOptions& options)
    : options_(options), model_(options.model), next_index_(options.first_index) {
  if (options.card_model) card_model_.emplace(*options.card_model);
}

void Verifier::add_records(std::span<const LogRecord> records) {
  records_.insert(records_.end(), records.begin(), records.end());
}

void Verifier::add_outcomes(std::span<const Outcome> outcomes) {
  for (const Outcome& outcome : outcomes) {
    if (outcome.status == Status::kOutcomeUnknown && !outcome.is_query) unknown_command_ids_.insert(outcome.subject_id);
    if (outcome.status != Status::kOk) continue;
    if (outcome.is_inconsistent) {
      verification_.add_error(
          fmt::format("the reply at index {} is malformed or differs from that to its duplicate", outcome.index));
    }
    if (outcome.index >= next_index_) {
      ok_outcomes_.push_back(outcome);
    } else {
      verification_.add_error(fmt::format(
          "a request has index {}, although index {} was acknowledged before it was sent", outcome.index, next_index_));
    }
  }
}

void Verifier::check_records(Index end_index) {
  end_index = std::min(end_index, next_index_ + records_.size());
  if (end_index <= next_index_) return;
  const std::vector<std::size_t> end_offsets = take_sorted_outcomes(end_index);
  for (std::size_t start_offset = 0; const std::size_t end_offset : end_offsets) {
    const LogRecord& later_record = records_[std::min(kPrefetchDistance, records_.size() - 1)];
    if (const auto* request = std::get_if<ledger::Request>(&later_record.request)) model_.prefetch_account(*request);
    check_record(records_.front(), std::span(sorted_outcomes_).first(end_offset).subspan(start_offset));
    records_.pop_front();
    start_offset = end_offset;
    ++next_index_;
  }
}

// Moves the outcomes below `end_index` to sorted_outcomes_ with a counting sort: by index, and commands first.
// Returns the offset at which the outcomes of each index from next_index_ end.
std::vector<std::size_t> Verifier::take_sorted_outcomes(Index end_index) {
  std::vector<std::size_t> offsets(end_index - next_index_);
  for (const Outcome& outcome : ok_outcomes_) {
    if (outcome.index < end_index) ++offsets[outcome.index - next_index_];
  }
  sorted_outcomes_.resize(std::reduce(offsets.begin(), offsets.end()));
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
  for (const bool is_query : {false, true}) {
    for (const Outcome& outcome : ok_outcomes_) {
      if (outcome.index >= end_index || outcome.is_query != is_query) continue;
      sorted_outcomes_[offsets[outcome.index - next_index_]++] = outcome;
    }
  }
  std::erase_if(ok_outcomes_, [&](const Outcome& outcome) { return outcome.index < end_index; });
  return offsets;
}

// `outcomes` are those with this record's index, commands first.
void Verifier::check_record(const LogRecord& record, std::span<const Outcome> outcomes) {
  model_.run_timers(record.timestamp_ns - (options_.is_cluster_shared ? kMaxTimerDelayNs : 0));
  if (card_model_) card_model_->run_timers(record.timestamp_ns);
  const Outcome* acknowledgement = nullptr;
  for (; !outcomes.empty() && !outcomes.front().is_query; outcomes = outcomes.subspan(1)) {
    const Outcome& outcome = outcomes.front();
    if (acknowledgement == nullptr && outcome.subject_id == record.command_id &&
        outcome.sequence_id == record.sequence_id) {
      acknowledgement = &outcome;
    } else {
      verification_.add_error(fmt::format("a command acknowledged at index {} is not the log's entry", next_index_));
    }
    check_real_time_order(outcomes.first(1));
  }
  if (record.command_id != 0) apply_command(record, acknowledgement);
  for (const Outcome& read : outcomes) {
    if (card_model_) {
      check_card_result(ledger::card::Operation::kGetAccount, read, card_model_->read_account(read.subject_id));
    } else {
      check_result({.operation = ledger::Operation::kBalance, .account_id = read.subject_id}, read,
                   record.timestamp_ns);
    }
    ++verification_.checked_read_count;
  }
  check_real_time_order(outcomes);
}

void Verifier::apply_command(const LogRecord& record, const Outcome* outcome) {
  if (outcome != nullptr) {
    ++verification_.checked_command_count;
  } else if (const auto [earlier, is_first] = unacknowledged_commands_.emplace(record.command_id, next_index_);
             !is_first) {
    verification_.add_error(fmt::format("the command at index {} is also at index {}", earlier->second, next_index_));
  }
  if (const auto* request = std::get_if<ledger::Request>(&record.request)) {
    apply_version_2_command(*request, outcome, record.timestamp_ns);
  } else {
    apply_card_command(std::get<ledger::card::EncodedRequest>(record.request), outcome);
  }
}

void Verifier::apply_version_2_command(const ledger::Request& request, const Outcome* outcome, Nanoseconds time_ns) {
  const bool has_unknown_balance = options_.is_cluster_shared && request.operation == ledger::Operation::kDeposit &&
                                   !model_.has_account(request.account_id);
  if (outcome != nullptr) {
    if (has_unknown_balance && outcome->result.code == ledger::ResultCode::kOk) {
      model_.adopt_account(request.account_id, outcome->result.available - request.amount);
    }
    model_.apply_result(request, check_result(request, *outcome, time_ns), time_ns);
  } else if (!has_unknown_balance) {
    model_.apply_result(request, model_.compute_result(request, model_.get_conditions(request), time_ns), time_ns);
  }
}

void Verifier::apply_card_command(const ledger::card::EncodedRequest& request, const Outcome* outcome) {
  CHECK(card_model_.has_value());
  if (outcome != nullptr && options_.is_cluster_shared && !is_message(request.operation)) {
    card_model_->adopt_balance(request.account_id, static_cast<ledger::Balance>(outcome->result.available));
  }
  const ledger::card::Result expected = card_model_->apply_command(request, next_index_);
  if (outcome != nullptr) check_card_result(request.operation, *outcome, expected);
}

template <typename ResultType>
void Verifier::check_card_result(ledger::card::Operation operation, const Outcome& outcome,
                                 const ResultType& expected) {
  if (summarize_card_result(expected) == outcome.result) return;
  verification_.add_error(fmt::format(
      "the {} at index {} returned {} (posted {}), which differs in some field from the model's {} (posted {}, held "
      "{})",
      get_name(operation), outcome.index, get_name(outcome.result.code),
      static_cast<ledger::Balance>(outcome.result.available), get_name(expected.code), expected.posted, expected.held));
}

// Returns the model's result.
ledger::Result Verifier::check_result(const ledger::Request& request, const Outcome& outcome, Nanoseconds time_ns) {
  const bool is_shared = options_.is_cluster_shared;
  const CapacityConditions conditions =
      is_shared ? infer_conditions(outcome.result.code) : model_.get_conditions(request);
  ledger::Result expected = model_.compute_result(request, conditions, time_ns);
  while (expected != outcome.result && is_shared && model_.expire_next_hold(time_ns)) {
    expected = model_.compute_result(request, conditions, time_ns);
  }
  if (expected != outcome.result) {
    verification_.add_error(fmt::format("the {} at index {} returned {}; the model has {}", get_name(request.operation),
                                        outcome.index, format_result(outcome.result), format_result(expected)));
  }
  return expected;
}

// `outcomes` are unordered among themselves, and follow all that were checked before.
void Verifier::check_real_time_order(std::span<const Outcome> outcomes) {
  for (const Outcome& outcome : outcomes) {
    if (outcome.finish_time_ns >= last_sent_.send_time_ns) continue;
    verification_.add_error(fmt::format("a request has index {}, although index {} was acknowledged before it was sent",
                                        last_sent_.index, outcome.index));
  }
  for (const Outcome& outcome : outcomes) {
    if (outcome.send_time_ns > last_sent_.send_time_ns) last_sent_ = outcome;
  }
}

Verification Verifier::finish_verification() {
  check_records(next_index_ + records_.size());
  for (const Outcome& outcome : ok_outcomes_) {
    verification_.add_error(
        fmt::format("a request was acknowledged at index {}, but the log ends at {}", outcome.index, next_index_ - 1));
  }
  for (const auto& [command_id, index] : unacknowledged_commands_) {
    if (unknown_command_ids_.contains(command_id)) continue;
    verification_.add_error(
        fmt::format("the command at index {} was refused, or was acknowledged at another index", index));
  }
  return verification_;
}

void compare_checksums(std::span<const ReplicaStatus> statuses, Verification& verification) {
  for (std::size_t position = 0; position < statuses.size(); ++position) {
    const ReplicaStatus& left = statuses[position];
    for (const ReplicaStatus& right : statuses.subspan(position + 1)) {
      const auto compare_field = [&](const char* name, auto index_field, auto checksum_field) {
        if (left.*index_field != right.*index_field || left.*checksum_field == right.*checksum_field) return;
        verification.add_error(fmt::format("replicas {} and {} have different {} checksums at index {}", left.id,
                                           right.id, name, left.*index_field));
      };
      compare_field("log", &ReplicaStatus::applied_index, &ReplicaStatus::log_checksum);
      compare_field("result", &ReplicaStatus::applied_index, &ReplicaStatus::result_checksum);
      compare_field("state", &ReplicaStatus::state_checksum_index, &ReplicaStatus::state_checksum);
    }
  }
}

}  // namespace flatlog::bench
