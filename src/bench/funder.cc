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

void Funder::fund_accounts(Client& client, RequestFactory& factory, std::uint64_t first_index, std::uint64_t end_index,
                           const std::stop_token& stop) {
  const std::unique_ptr<EventLoop> loop =
      client.create_event_loop({.max_requests = kFundingWindowSize, .payload_pool_bytes = kMebibyte});
  const SessionHandle session = loop->open_session({.window_size = kFundingWindowSize});
  std::uint64_t next_index = first_index;
  const auto has_unsent = [&] { return next_index < end_index || !retry_indexes_.empty(); };
  std::uint64_t last_funded_count = 0;
  Nanoseconds progress_time_ns = read_monotonic_ns();
  while ((has_unsent() || unfinished_count_ > 0) && !stop.stop_requested()) {
    while (has_unsent() && can_submit()) {
      if (retry_indexes_.empty()) retry_indexes_.push_back(next_index++);
      const std::uint64_t account_index = retry_indexes_.back();
      retry_indexes_.pop_back();
      if (!submit_deposit(*loop, session, factory, account_index)) break;
    }
    for (const Completion& completion : loop->poll(kMillisecond)) finish_deposit(completion, factory);
    if (!retry_indexes_.empty()) sleep_for(kMillisecond);
    if (std::exchange(last_funded_count, get_funded_count()) != get_funded_count()) {
      progress_time_ns = read_monotonic_ns();
    } else if (read_monotonic_ns() - progress_time_ns > kSetupTimeoutNs || loop->get_cluster_state().is_rejected) {
      throw_error("no deposit was committed for {} s; check `flatlog status` and max_sessions: {}",
                  (read_monotonic_ns() - progress_time_ns) / kSecond, loop->describe_replicas());
    }
  }
  requests_.close_ring();
  loop->close_all_sessions(kCloseTimeoutNs);
}

bool Funder::can_submit() {
  return unfinished_count_ < kFundingWindowSize / 2 && !requests_.is_full() &&
         highest_index_ < verifier_read_index_ + kMaxFundingLead;
}

// Returns false if the client library refused it.
bool Funder::submit_deposit(EventLoop& loop, SessionHandle session, RequestFactory& factory,
                            std::uint64_t account_index) {
  const PreparedRequest& deposit = factory.make_deposit(account_index);
  const Nanoseconds now_ns = read_monotonic_ns();
  const std::uint64_t number = requests_.add_request(now_ns);
  RequestSlot& slot = requests_.get_slot(number);
  slot.describe_request(deposit);
  slot.subject_number = account_index;
  slot.sample.send_time_ns = now_ns;
  const SubmitResult result = loop.submit_command(
      session, deposit.payload, {.token = number, .timeout_ns = kRequestTimeoutNs, .defers_send = true});
  ++unfinished_count_;
  if (!result.is_accepted()) finish_deposit({.token = number, .status = result.status}, factory);
  return result.is_accepted();
}

void Funder::finish_deposit(const Completion& completion, RequestFactory& factory) {
  RequestSlot& slot = requests_.get_slot(completion.token);
  slot.record_completion(completion, read_monotonic_ns(), factory);
  if (completion.status != Status::kOk) {
    retry_indexes_.push_back(slot.subject_number);
  } else if (slot.sample.is_declined) {
    throw_error("a deposit was declined with {}; raise ledger.max_accounts or lower account_count",
                get_name(slot.outcome.result.code));
  } else {
    highest_index_ = std::max(highest_index_, completion.index);
    funded_count_.add();
  }
  --unfinished_count_;
  slot.is_finished.store(true, std::memory_order_release);
}

}  // namespace flatlog::bench
