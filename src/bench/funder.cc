#include "bench/funder.h"

#include <algorithm>
#include <utility>

#include "bench/progress.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kRingCapacity = 1U << 17U;
constexpr Index kMaxFundingLead = 200'000;

}  // namespace

Funder::Funder(Arena& arena, const std::atomic<Index>& verifier_read_index)
    : verifier_read_index_(verifier_read_index), requests_(arena, kRingCapacity) {}

void Funder::open_session(Client& client) {
  loop_ = client.create_event_loop({.max_requests = kFundingWindowSize, .payload_pool_bytes = kMebibyte});
  session_ = loop_->open_session({.window_size = kFundingWindowSize});
}

void Funder::close_session() {
  requests_.close_ring();
  std::exchange(loop_, nullptr)->close_all_sessions(kCloseTimeoutNs);
}

void Funder::commit_requests(RequestFactory& factory, const RequestMaker& make_request, std::uint64_t item_count,
                             const std::stop_token& stop) {
  std::uint64_t next_index = 0;
  const auto has_unsent = [&] { return next_index < item_count || !retry_indexes_.empty(); };
  std::uint64_t last_funded_count = 0;
  Nanoseconds progress_time_ns = read_monotonic_ns();
  while ((has_unsent() || unfinished_count_ > 0) && !stop.stop_requested()) {
    while (has_unsent() && can_submit()) {
      if (retry_indexes_.empty()) retry_indexes_.push_back(next_index++);
      const std::uint64_t item_index = retry_indexes_.back();
      retry_indexes_.pop_back();
      if (!submit_request(factory, make_request(item_index), item_index)) break;
    }
    for (const Completion& completion : loop_->poll(kMillisecond)) finish_request(completion, factory);
    if (!retry_indexes_.empty()) sleep_for(kMillisecond);
    if (std::exchange(last_funded_count, get_funded_count()) != get_funded_count()) {
      progress_time_ns = read_monotonic_ns();
    } else if (read_monotonic_ns() - progress_time_ns > kSetupTimeoutNs || loop_->get_cluster_state().is_rejected) {
      throw_error("no deposit or initial hold was committed for {} s; check `flatlog status` and max_sessions: {}",
                  (read_monotonic_ns() - progress_time_ns) / kSecond, loop_->describe_replicas());
    }
  }
}

bool Funder::can_submit() {
  return unfinished_count_ < kFundingWindowSize / 2 && !requests_.is_full() &&
         highest_index_ < verifier_read_index_ + kMaxFundingLead;
}

// Returns false if the client library refused it.
bool Funder::submit_request(RequestFactory& factory, const PreparedRequest& prepared, std::uint64_t item_index) {
  const Nanoseconds now_ns = read_monotonic_ns();
  const std::uint64_t number = requests_.add_request(now_ns);
  RequestSlot& slot = requests_.get_slot(number);
  slot.describe_request(prepared);
  slot.item_index = item_index;
  slot.sample.send_time_ns = now_ns;
  const SubmitResult result = loop_->submit_command(
      session_, prepared.payload, {.token = number, .timeout_ns = kRequestTimeoutNs, .defers_send = true});
  ++unfinished_count_;
  if (!result.is_accepted()) finish_request({.token = number, .status = result.status}, factory);
  return result.is_accepted();
}

void Funder::finish_request(const Completion& completion, RequestFactory& factory) {
  RequestSlot& slot = requests_.get_slot(completion.token);
  slot.record_completion(completion, read_monotonic_ns(), factory);
  if (completion.status != Status::kOk) {
    retry_indexes_.push_back(slot.item_index);
  } else if (slot.sample.is_declined) {
    throw_error(
        "a setup command was declined with {}; raise ledger.max_accounts or "
        "ledger.reserved_time_ordered_holds, or lower "
        "account_count or initial_hold_count",
        get_name(slot.outcome.result.code));
  } else {
    highest_index_ = std::max(highest_index_, completion.index);
    funded_count_.add();
  }
  --unfinished_count_;
  slot.is_finished.store(true, std::memory_order_release);
}

}  // namespace flatlog::bench
