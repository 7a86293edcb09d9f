#include "bench/request_slot.h"

namespace flatlog::bench {
namespace {

// Returns false if `result` has the wrong size.
template <typename ResultType>
bool record_card_result(Bytes result, Outcome& outcome) {
  const std::optional<ResultType> decoded = ledger::card::decode_result<ResultType>(result);
  outcome.result = summarize_card_result(decoded.value_or(ResultType{}));
  return result.size() == sizeof(ResultType);
}

bool record_result(Bytes result, bool is_card_request, Outcome& outcome) {
  if (is_card_request) {
    return outcome.is_query ? record_card_result<ledger::card::AccountResult>(result, outcome)
                            : record_card_result<ledger::card::Result>(result, outcome);
  }
  outcome.result = ledger::decode_result(result).value_or(ledger::Result{});
  return result.size() == ledger::kResultBytes;
}

}  // namespace

void RequestSlot::describe_request(const PreparedRequest& prepared) {
  outcome = {.subject_id = prepared.subject_id, .is_query = prepared.is_query()};
  is_card_request = prepared.card_operation != ledger::card::Operation{};
  const bool is_hold = prepared.request.operation == ledger::Operation::kHold;
  hold_id = is_hold ? prepared.request.hold_id.high : prepared.next_hold.hold_id;
  account_id = prepared.next_hold.account_id;
  hold_amount = static_cast<std::uint32_t>(is_hold ? prepared.request.amount : prepared.next_hold.amount);
}

void RequestSlot::record_completion(const Completion& completion, Nanoseconds now_ns, RequestFactory& factory) {
  outcome.send_time_ns = sample.send_time_ns;
  outcome.finish_time_ns = sample.finish_time_ns = now_ns;
  sample.arrival_time_ns = completion.arrival_time_ns == 0 ? now_ns : completion.arrival_time_ns;
  outcome.status = sample.status = completion.status;
  sample.reason = completion.reason;
  sample.is_retransmitted = completion.attempt_count > (sample.is_duplicated ? 2U : 1U);
  sample.read_time_ns = completion.timing.read_time_ns;
  sample.append_delay_ns = completion.timing.append_delay_ns;
  sample.commit_delay_ns = completion.timing.commit_delay_ns;
  sample.send_delay_ns = completion.timing.send_delay_ns;
  if (completion.status != Status::kOk) return;
  outcome.index = completion.index;
  outcome.sequence_id = compute_sequence_id(completion.session_id, completion.sequence);
  outcome.is_inconsistent =
      !record_result(completion.get_result(), is_card_request, outcome) || completion.has_conflicting_reply;
  sample.is_declined = outcome.result.code != ledger::ResultCode::kOk;
  if (hold_amount > 0 && !sample.is_declined) {
    factory.add_open_hold({hold_id, hold_amount, sample.send_time_ns, account_id});
  }
}

}  // namespace flatlog::bench
