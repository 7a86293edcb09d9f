#include "bench/request_slot.h"

namespace flatlog::bench {

void RequestSlot::describe_request(const PreparedRequest& prepared) {
  outcome = {.subject_id = prepared.subject_id, .is_query = prepared.is_query()};
  hold_id = prepared.request.hold_id.high;
  const bool is_hold = prepared.request.operation == ledger::Operation::kHold;
  hold_amount = is_hold ? static_cast<std::uint32_t>(prepared.request.amount) : 0;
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
  outcome.result = ledger::decode_result(completion.get_result()).value_or(ledger::Result{});
  outcome.is_inconsistent = completion.has_conflicting_reply || completion.result_size_bytes != ledger::kResultBytes;
  sample.is_declined = outcome.result.code != ledger::ResultCode::kOk;
  if (hold_amount > 0 && !sample.is_declined) factory.add_open_hold({hold_id, hold_amount, sample.send_time_ns});
}

}  // namespace flatlog::bench
