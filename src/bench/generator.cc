#include "bench/generator.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "bench/events.h"
#include "bench/progress.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kRequestTimeoutNs = 10 * kSecond;
constexpr Nanoseconds kSetupTimeoutNs = 120 * kSecond;
constexpr Nanoseconds kCloseTimeoutNs = 5 * kSecond;
constexpr Nanoseconds kIdleWaitNs = kMillisecond;
// A batch with more requests per session would save few writes, and leave the cache before its replies arrive.
constexpr std::size_t kBatchSizePerSession = 32;
constexpr std::size_t kMinBatchSize = 256;
constexpr std::size_t kMaxBatchSize = 4096;
// Sessions stand for independent gateways, so no reply waits for the whole batch of the others.
constexpr std::size_t kMaxWritesPerPoll = 16;
constexpr std::size_t kMinRingCapacity = 1U << 17U;
constexpr double kRingSeconds = 2;
constexpr double kPoolSeconds = 0.6;
constexpr Index kMaxFundingLead = 200'000;

std::size_t count_requests(const ThreadPlan& plan, double duration_s) {
  return static_cast<std::size_t>(plan.peak_rate * duration_s) + plan.max_burst_size;
}

std::size_t compute_ring_capacity(Arena& arena, const ThreadPlan& plan) {
  arena.request_huge_pages();
  return std::max(count_requests(plan, kRingSeconds), kMinRingCapacity);
}

}  // namespace

Generator::Generator(const GeneratorContext& context, ThreadPlan plan)
    : context_(context),
      plan_(std::move(plan)),
      arena_(64 * kGibibyte),
      requests_(arena_, compute_ring_capacity(arena_, plan_)),
      batch_(std::clamp(kBatchSizePerSession * plan_.window_sizes.size(), kMinBatchSize, kMaxBatchSize),
             plan_.window_sizes.size()),
      factory_(context.workload, plan_, context.identity, arena_),
      schedule_(context.workload, plan_),
      random_(derive_seed(context.workload.seed, plan_.thread_index, 0)) {}

void Generator::run_load(const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 1UL);
  // Shortens the preemptions of this thread. Without the privilege it fails, which only adds to the reported lag.
  if (context_.is_spinning) setpriority(PRIO_PROCESS, 0, PRIO_MIN);
  arena_.commit_memory();
  const std::size_t max_requests = count_requests(plan_, kPoolSeconds) + kFundingWindowSize;
  loop_ = context_.client.create_event_loop({.max_requests = max_requests,
                                             .payload_pool_bytes = max_requests * ledger::kMaxRequestBytes,
                                             .uses_standby_connections = context_.uses_standby_connections});
  fund_accounts(stop);
  stage_ = GeneratorStage::kConnecting;
  open_sessions(stop);
  stage_ = GeneratorStage::kReady;
  while (context_.warmup_start_ns == 0 && !stop.stop_requested()) loop_->poll(kIdleWaitNs);
  send_scheduled_requests(stop);
  stage_ = GeneratorStage::kFinished;
  // Closing sessions loads the leader, so it waits for the last replies of the other threads.
  while (!stop.stop_requested()) loop_->poll(kIdleWaitNs);
  loop_->close_all_sessions(kCloseTimeoutNs);
}

void Generator::fund_accounts(const std::stop_token& stop) {
  const SessionHandle session = loop_->open_session({.window_size = kFundingWindowSize});
  const std::uint64_t account_count = context_.workload.account_count;
  const std::uint64_t end_index = account_count * (plan_.thread_index + 1) / plan_.thread_count;
  std::uint64_t next_index = account_count * plan_.thread_index / plan_.thread_count;
  std::vector<std::uint64_t> retry_indexes;
  std::uint64_t last_funded_count = 0;
  Nanoseconds progress_time_ns = read_monotonic_ns();
  while ((next_index < end_index || !retry_indexes.empty() || unfinished_count_ > 0) && !stop.stop_requested()) {
    while ((next_index < end_index || !retry_indexes.empty()) && unfinished_count_ < kFundingWindowSize / 2 &&
           !requests_.is_full() && highest_index_ < context_.verifier_read_index + kMaxFundingLead) {
      if (retry_indexes.empty()) retry_indexes.push_back(next_index++);
      const PreparedRequest& deposit = factory_.make_deposit(retry_indexes.back());
      const std::uint64_t number = requests_.add_request(read_monotonic_ns());
      describe_request(number, deposit, 0);
      requests_.get_slot(number).subject_number = retry_indexes.back();
      if (!submit_request(number, deposit, session, SendMode::kDeferred)) break;
      retry_indexes.pop_back();
    }
    for (const Completion& completion : loop_->poll(kIdleWaitNs)) handle_deposit(completion, retry_indexes);
    if (!retry_indexes.empty()) sleep_for(kIdleWaitNs);
    if (std::exchange(last_funded_count, get_funded_count()) != get_funded_count()) {
      progress_time_ns = read_monotonic_ns();
    } else if (read_monotonic_ns() - progress_time_ns > kSetupTimeoutNs || loop_->get_cluster_state().is_rejected) {
      throw_error("no deposit was committed for {} s; check `flatlog status` and max_sessions: {}",
                  (read_monotonic_ns() - progress_time_ns) / kSecond, loop_->describe_replicas());
    }
  }
  loop_->close_all_sessions(kCloseTimeoutNs);
}

void Generator::handle_deposit(const Completion& completion, std::vector<std::uint64_t>& retry_indexes) {
  const std::uint64_t account_index = requests_.get_slot(completion.token).subject_number;
  finish_request(completion, read_monotonic_ns());
  if (completion.status != Status::kOk) {
    retry_indexes.push_back(account_index);
    return;
  }
  const ledger::Result result = ledger::decode_result(completion.get_result()).value_or(ledger::Result{});
  if (result.code != ledger::ResultCode::kOk) {
    throw_error("a deposit was declined with {}; raise ledger.max_accounts or lower account_count = {}",
                get_name(result.code), context_.workload.account_count);
  }
  funded_count_.add();
}

void Generator::open_sessions(const std::stop_token& stop) {
  for (const std::uint32_t window_size : plan_.window_sizes) {
    sessions_.push_back(loop_->open_session({.window_size = window_size}));
  }
  const Nanoseconds deadline_ns = read_monotonic_ns() + kSetupTimeoutNs;
  while (!loop_->wait_until_ready(100 * kMillisecond) && !stop.stop_requested()) {
    if (read_monotonic_ns() < deadline_ns) continue;
    throw_error("cannot open connection_count = {} sessions in {} s; check max_connections and max_sessions: {}",
                context_.workload.connection_count, kSetupTimeoutNs / kSecond, loop_->describe_replicas());
  }
}

void Generator::send_scheduled_requests(const std::stop_token& stop) {
  warmup_start_ns_ = context_.warmup_start_ns;
  next_due_ = schedule_.draw_request(random_);
  while (next_due_ && next_due_->offset_ns < context_.workload.warmup_ns && !stop.stop_requested()) {
    send_and_receive();
  }
  usage_ = measure_thread_usage([this, &stop] {
    while ((next_due_ || unfinished_count_ > 0) && !stop.stop_requested()) send_and_receive();
  });
}

void Generator::send_and_receive() {
  const Nanoseconds now_ns = read_monotonic_ns();
  prepare_request(now_ns);
  const std::size_t sent_count = get_next_due_time_ns() <= now_ns ? send_due_requests(now_ns) : 0;
  if (now_ns >= next_reconnect_ns_) reconnect_session_if_due(now_ns);
  receive_replies(
      sent_count,
      context_.is_spinning ? 0 : std::clamp<Nanoseconds>(get_next_due_time_ns() - read_monotonic_ns(), 0, kIdleWaitNs));
}

BatchedRequest Generator::add_next_request() {
  return {.number = requests_.add_request(warmup_start_ns_ + next_due_->offset_ns),
          .phase_index = next_due_->phase_index,
          .session_index = factory_.draw_session_index(next_due_->phase_index)};
}

const PreparedRequest& Generator::make_request(const BatchedRequest& request, Nanoseconds now_ns) {
  const Nanoseconds due_time_ns = requests_.get_slot(request.number).sample.due_time_ns;
  const PreparedRequest& prepared = factory_.make_request(request.phase_index, std::max(due_time_ns, now_ns));
  describe_request(request.number, prepared, request.session_index);
  return prepared;
}

void Generator::prepare_request(Nanoseconds now_ns) {
  if (!next_due_ || prepared_ != nullptr || requests_.is_full()) return;
  prepared_request_ = add_next_request();
  prepared_ = &make_request(prepared_request_, now_ns);
}

Nanoseconds Generator::get_next_due_time_ns() const {
  return prepared_ == nullptr ? kEndOfTime : warmup_start_ns_ + next_due_->offset_ns;
}

// Sends the prepared request, and then the other due ones in one write per session. Returns the number of requests
// that it sent after its last poll.
std::size_t Generator::send_due_requests(Nanoseconds now_ns) {
  submit_request(prepared_request_.number, *std::exchange(prepared_, nullptr),
                 sessions_[prepared_request_.session_index], SendMode::kImmediate);
  for (;;) {
    next_due_ = schedule_.draw_request(random_);
    if (!next_due_ || warmup_start_ns_ + next_due_->offset_ns > now_ns || batch_.is_full() || requests_.is_full())
      break;
    batch_.add_request(add_next_request());
  }
  std::size_t sent_count = 1;
  std::size_t write_count = 1;
  while (const std::optional<BatchedRequest> request = batch_.take_request()) {
    submit_request(request->number, make_request(*request, now_ns), sessions_[request->session_index],
                   SendMode::kDeferred);
    ++sent_count;
    if (!request->is_last_of_session) continue;
    loop_->flush_requests();
    if (++write_count % kMaxWritesPerPoll == 0) receive_replies(std::exchange(sent_count, 0), 0);
  }
  prepare_request(now_ns);
  return sent_count;
}

// Reconnections are a Poisson process. In a phase without them, next_reconnect_ns_ stays 0.
void Generator::reconnect_session_if_due(Nanoseconds now_ns) {
  const double total_rate = next_due_ ? context_.workload.phases[next_due_->phase_index].reconnects_per_s : 0;
  if (total_rate == 0) {
    next_reconnect_ns_ = 0;
    return;
  }
  if (next_reconnect_ns_ == 0) {
    next_reconnect_ns_ = now_ns;
  } else {
    const std::size_t session_index = random_.draw_below(sessions_.size());
    loop_->reconnect_session(sessions_[session_index]);
    reconnection_end_times_ns_[static_cast<std::uint16_t>(session_index)] = kEndOfTime;
  }
  const double interval_s =
      -std::log1p(-random_.draw_fraction()) * static_cast<double>(plan_.thread_count) / total_rate;
  next_reconnect_ns_ += static_cast<Nanoseconds>(std::min(interval_s, 1e6) * kSecond);
}

// Polls until no reply is waiting or twice `sent_count` have arrived, so that a backlog of replies shrinks.
void Generator::receive_replies(std::size_t sent_count, Nanoseconds timeout_ns) {
  std::size_t count = 0;
  do {
    const std::span<const Completion> completions = loop_->poll(std::exchange(timeout_ns, 0));
    if (completions.empty()) return;
    const Nanoseconds now_ns = read_monotonic_ns();
    for (const Completion& completion : completions) requests_.prefetch_slot(completion.token);
    for (const Completion& completion : completions) finish_request(completion, now_ns);
    count += completions.size();
  } while (count + 1 < 2 * sent_count);
}

void Generator::describe_request(std::uint64_t number, const PreparedRequest& prepared, std::size_t session_index) {
  RequestSlot& slot = requests_.get_slot(number);
  slot.sample.thread_index = static_cast<std::uint8_t>(plan_.thread_index);
  slot.outcome = {.subject_id = prepared.subject_id, .is_query = prepared.is_query()};
  slot.reconnection_slot = static_cast<std::uint16_t>(session_index);
  slot.subject_number = prepared.request.hold_id.low;
  const bool is_hold = prepared.request.operation == ledger::Operation::kHold;
  slot.hold_amount = is_hold ? static_cast<std::uint32_t>(prepared.request.amount) : 0;
}

// Returns false, and finishes the request, if the client library refused it.
bool Generator::submit_request(std::uint64_t number, const PreparedRequest& prepared, SessionHandle session,
                               SendMode mode) {
  Sample& sample = requests_.get_slot(number).sample;
  sample.send_time_ns = read_monotonic_ns();
  const RequestOptions options{
      .token = number, .timeout_ns = kRequestTimeoutNs, .defers_send = mode == SendMode::kDeferred};
  const SubmitResult result = prepared.is_query() ? loop_->submit_query(session, prepared.payload, options)
                                                  : loop_->submit_command(session, prepared.payload, options);
  ++unfinished_count_;
  if (!result.is_accepted()) {
    finish_request({.token = number, .status = result.status, .reason = result.reason}, sample.send_time_ns);
  } else if (prepared.is_duplicated) {
    loop_->duplicate_command(session, result.sequence);
  }
  return result.is_accepted();
}

void Generator::finish_request(const Completion& completion, Nanoseconds now_ns) {
  RequestSlot& slot = requests_.get_slot(completion.token);
  Outcome& outcome = slot.outcome;
  Sample& sample = slot.sample;
  outcome.send_time_ns = sample.send_time_ns;
  outcome.finish_time_ns = sample.finish_time_ns = now_ns;
  sample.arrival_time_ns = completion.arrival_time_ns == 0 ? now_ns : completion.arrival_time_ns;
  outcome.status = sample.status = completion.status;
  sample.reason = completion.reason;
  Nanoseconds& reconnection_end_ns = reconnection_end_times_ns_[slot.reconnection_slot];
  sample.is_reconnecting = sample.send_time_ns < reconnection_end_ns;
  if (reconnection_end_ns == kEndOfTime) reconnection_end_ns = now_ns;
  sample.read_time_ns = completion.timing.read_time_ns;
  sample.append_delay_ns = completion.timing.append_delay_ns;
  sample.commit_delay_ns = completion.timing.commit_delay_ns;
  sample.send_delay_ns = completion.timing.send_delay_ns;
  if (completion.status == Status::kOk) {
    outcome.index = completion.index;
    outcome.sequence_id = compute_sequence_id(completion.session_id, completion.sequence);
    outcome.result = ledger::decode_result(completion.get_result()).value_or(ledger::Result{});
    outcome.is_inconsistent = completion.has_conflicting_reply || completion.result_size_bytes != ledger::kResultBytes;
    sample.is_declined = outcome.result.code != ledger::ResultCode::kOk;
    highest_index_ = std::max(highest_index_, completion.index);
    if (slot.hold_amount > 0 && !sample.is_declined) {
      factory_.add_open_hold({slot.subject_number, slot.hold_amount, sample.send_time_ns});
    }
  }
  --unfinished_count_;
  slot.is_finished.store(true, std::memory_order_release);
}

}  // namespace flatlog::bench
