#include "simulation/card_checker.h"

#include "base/bytes.h"
#include "simulation/history.h"

namespace flatlog {
namespace {

namespace card = ledger::card;
using enum ledger::ResultCode;

void append_bytes(std::vector<std::byte>& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

// Every account, and the hold, outcome and batch that `command` names.
std::vector<card::Request> list_queries(Bytes command) {
  std::vector<card::Request> queries;
  for (ledger::AccountId id = 1; id <= card::CardGenerator::kAccountCount; ++id) {
    queries.push_back({.operation = card::Operation::kGetAccount, .account_id = id});
  }
  const card::Request request = card::decode_request(command).value_or(card::Request{});
  if (!is_message(request.operation)) return queries;
  queries.push_back(
      {.operation = card::Operation::kGetHold, .account_id = request.account_id, .hold_id = request.hold_id});
  queries.push_back(
      {.operation = card::Operation::kGetOutcome, .id = request.id, .origin_time_s = request.origin_time_s});
  queries.push_back({.operation = card::Operation::kGetBatch, .id = request.id});
  return queries;
}

}  // namespace

CardChecker::CardChecker(std::uint64_t seed, bool has_packed_holds)
    : random_(seed),
      generator_(random_, model_,
                 {.has_large_amounts = seed % 3 == 0,
                  .has_packed_holds = has_packed_holds,
                  .hold_id_count = seed % 4 == 0 ? 60U : 4U,
                  .max_timeout_s = 3,
                  .max_old_hold_count = kMaxOldHoldCount}) {}

card::EncodedRequest CardChecker::draw_command() {
  if (random_() % 12 == 0) return load_extended_struct<card::EncodedRequest>(view_bytes(generator_.draw_old_command()));
  return card::encode_request(generator_.draw_command(time_ns_, lag_ns_));
}

void CardChecker::record_entry(std::uint64_t entry_number, Nanoseconds timestamp_ns) {
  if (entry_number <= entry_count_) return;
  ++entry_count_;
  model_.advance_time(time_ns_ = timestamp_ns);
}

void CardChecker::record_settings(std::uint64_t entry_number, const StateMachineSettings& settings) {
  if (entry_number == entry_count_) model_.apply_settings(settings);
}

void CardChecker::record_lag(std::uint64_t entry_number, Nanoseconds lag_ns) {
  if (entry_number == entry_count_) model_.apply_lag(lag_ns_ = lag_ns);
}

void CardChecker::check_command(std::uint64_t entry_number, Index index, Bytes command, Bytes result,
                                const StateMachine& ledger) {
  if (!observations_.contains(entry_number)) {
    check_single_application(index, command, result);
    observations_.emplace(entry_number, predict_observation(index, command));
  }
  const Observation& expected = observations_.at(entry_number);
  require_property(std::ranges::equal(result.first(std::min(result.size(), expected.result.size())), expected.result),
                   "the card model has another result: index={} code={} expected_code={}", index,
                   get_name(static_cast<ledger::ResultCode>(result[0])),
                   get_name(static_cast<ledger::ResultCode>(expected.result[0])));
  std::vector<std::byte> answers;
  for (const card::Request& query : list_queries(command)) {
    std::array<std::byte, kMaxResultBytes> buffer{};
    append_bytes(answers, Bytes(buffer).first(ledger.execute_query(view_bytes(encode_request(query)), buffer)));
  }
  require_property(answers == expected.answers &&
                       expected.occupancy == std::pair(ledger.get_occupancy()[5], ledger.get_extra_occupancy()),
                   "the card model has another state: index={}", index);
}

CardChecker::Observation CardChecker::predict_observation(Index index, Bytes command) {
  Observation observation;
  if (const std::optional<card::Request> request = card::decode_request(command)) {
    append_bytes(observation.result, view_bytes(model_.apply_command(*request, index)));
  } else {
    append_bytes(observation.result, view_bytes(model_.apply_old_command(ledger::decode_request(command).value())));
  }
  std::vector<std::byte>& answers = observation.answers;
  for (const card::Request& query : list_queries(command)) {
    using enum card::Operation;
    if (query.operation == kGetAccount) append_bytes(answers, view_bytes(model_.get_account(query.account_id)));
    if (query.operation == kGetHold) append_bytes(answers, view_bytes(model_.get_hold(query)));
    if (query.operation == kGetOutcome) append_bytes(answers, view_bytes(model_.get_outcome(query)));
    if (query.operation == kGetBatch) append_bytes(answers, view_bytes(model_.get_batch(query.id)));
  }
  observation.occupancy = {model_.get_record_count(), model_.get_packed_count()};
  return observation;
}

// This check does not depend on the model, which could share a wrong rule with the ledger.
void CardChecker::check_single_application(Index index, Bytes command, Bytes result) {
  const card::Request request = card::decode_request(command).value_or(card::Request{});
  if (!is_message(request.operation)) return;
  const card::Result decoded = card::decode_result(result).value();
  const bool is_reversal = request.has_flag(card::kReverse);
  const bool is_conflict = decoded.code == kIdConflict && !is_reversal;
  if (decoded.code != kOk && decoded.original_index == 0 && !is_conflict) return;
  const std::uint32_t origin_time_s = request.has_flag(card::kBatch) ? 0 : request.origin_time_s;
  MessageState& state = messages_[{origin_time_s, request.id.low, request.id.high}];
  const bool is_repeat = decoded.has_flag(card::kIsRepeat);
  const bool is_forced_post = request.operation == card::Operation::kPost && request.has_flag(card::kForce);
  // Only the first forced post of an id may follow its reversal, and only its forced reversal may follow that.
  if (is_forced_post && !is_reversal && !is_repeat && !is_conflict && state.is_reversed && !state.had_forced_post) {
    state = {.is_applied = decoded.code != kOk, .is_replaced = true};
  }
  state.had_forced_post |= is_forced_post;
  if (decoded.code != kOk || is_repeat) return;
  require_property(!state.is_reversed && (is_reversal || !state.is_applied) && (is_forced_post || !state.is_replaced),
                   "card message applied twice: index={}", index);
  (is_reversal ? state.is_reversed : state.is_applied) = true;
}

}  // namespace flatlog
