#include "client/request_outcome.h"

#include <algorithm>

namespace flatlog {
namespace {

bool conflicts_with_result(const Completion& completion, const ReplyHeader& header, Bytes payload) {
  if (header.status == Status::kOk) {
    return header.index != completion.index || !std::ranges::equal(payload, completion.get_result());
  }
  return header.status == Status::kInvalidRequest || header.status == Status::kResultDiscarded;
}

}  // namespace

void abandon_attempts(Request& request) {
  if (request.attempts.unanswered_count == 0) return;
  request.attempts.unanswered_count = 0;
  request.attempts.may_be_appended = true;
  if (request.completion.status != Status::kOk) request.completion.status = Status::kNotLeader;
}

void record_reply(Request& request, const ReplyHeader& header, Bytes payload) {
  Completion& completion = request.completion;
  if (completion.status == Status::kOk) {
    // Each attempt of a query reads another state.
    completion.has_conflicting_reply |= !completion.is_query && conflicts_with_result(completion, header, payload);
    return;
  }
  request.attempts.may_be_appended |=
      header.status == Status::kOutcomeUnknown || header.reason == Reason::kResultTooLarge;
  completion.status = needs_other_leader(header.status) ? Status::kNotLeader : header.status;
  completion.reason = header.reason;
  completion.timing = {header.read_time_ns, header.append_delay_ns, header.commit_delay_ns, header.send_delay_ns};
  if (header.status != Status::kOk) return;
  completion.index = header.index;
  if (payload.size() > kMaxResultBytes) [[unlikely]] {
    completion.long_result = std::make_shared<const std::vector<std::byte>>(payload.begin(), payload.end());
    return;
  }
  completion.result_size_bytes = static_cast<std::uint32_t>(payload.size());
  copy_bytes(completion.result, payload);
}

bool is_outcome_unknown(const Request& request) {
  return request.attempts.may_be_appended && !request.completion.is_query && request.completion.status != Status::kOk;
}

}  // namespace flatlog
