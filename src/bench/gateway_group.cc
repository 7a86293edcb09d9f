#include "bench/gateway_group.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

// Without an unfinished request, a loop has only leader notices, dials and keep-alives to handle.
constexpr Nanoseconds kIdlePollIntervalNs = kMillisecond;
// Far below the shortest retransmission timeout.
constexpr Nanoseconds kMaxPollDelayNs = 100 * kMicrosecond;
// A batch with more requests per session would save few writes, and leave the cache before its replies arrive.
constexpr std::size_t kBatchSizePerSession = 32;
constexpr std::size_t kMinBatchSize = 256;
constexpr std::size_t kMaxBatchSize = 4096;
// Sessions stand for independent gateways, so no reply waits for the whole batch of the others.
constexpr std::size_t kMaxWritesPerPoll = 16;
// The datagrams of fewer requests wait for those of the next sessions, so that they share a system call.
constexpr std::size_t kMinSendCount = 16;
constexpr std::size_t kSpareRequestCount = 512;
constexpr double kRingSeconds = 2;
constexpr double kPoolSeconds = 0.6;

std::size_t count_requests(const GroupPlan& plan, double duration_s) {
  return static_cast<std::size_t>(plan.peak_rate * duration_s) + plan.max_burst_size + kSpareRequestCount;
}

}  // namespace

GatewayGroup::GatewayGroup(const Workload& workload, GroupPlan plan, const RunIdentity& identity, Arena& arena)
    : workload_(workload),
      plan_(std::move(plan)),
      requests_(arena, count_requests(plan_, kRingSeconds)),
      batch_(std::clamp(kBatchSizePerSession * plan_.window_sizes.size(), kMinBatchSize, kMaxBatchSize),
             plan_.window_sizes.size()),
      factory_(workload, plan_, identity, arena),
      schedule_(workload, plan_),
      random_(derive_seed(workload.seed, plan_.group_index, 0)) {}

void GatewayGroup::create_loop(Client& client, EventLoopOptions options) {
  options.max_requests = count_requests(plan_, kPoolSeconds);
  options.payload_pool_bytes = options.max_requests * ledger::kMaxRequestBytes;
  loop_ = client.create_event_loop(options);
}

void GatewayGroup::open_sessions() {
  for (const std::uint32_t window_size : plan_.window_sizes) {
    sessions_.push_back({loop_->open_session({.window_size = window_size})});
  }
}

bool GatewayGroup::are_sessions_ready() const {
  return std::ranges::all_of(sessions_, [this](const Session& session) {
    return loop_->get_session_state(session.handle) == SessionState::kReady;
  });
}

void GatewayGroup::close_sessions() {
  for (const Session& session : sessions_) loop_->close_session(session.handle);
}

void GatewayGroup::start_load(Nanoseconds warmup_start_ns) {
  warmup_start_ns_ = warmup_start_ns;
  advance_schedule(0);
}

Nanoseconds GatewayGroup::run_step(std::size_t thread_index, Nanoseconds max_wait_ns) {
  const Nanoseconds now_ns = read_monotonic_ns();
  prepare_request(now_ns);
  std::size_t sent_count = 0;
  if (get_next_due_time_ns() <= now_ns) {
    thread_index_ = static_cast<std::uint8_t>(thread_index);
    sent_count = send_due_requests(now_ns);
  }
  if (now_ns >= next_reconnect_ns_) reconnect_session_if_due(now_ns);
  if (max_wait_ns == 0 && sent_count == 1 && unfinished_count_ == 1)
    return std::min(get_next_due_time_ns(), find_next_poll_time_ns(now_ns));
  receive_replies(
      sent_count,
      max_wait_ns == 0 ? 0 : std::clamp<Nanoseconds>(get_next_due_time_ns() - read_monotonic_ns(), 0, max_wait_ns));
  return std::min(get_next_due_time_ns(), find_next_poll_time_ns(read_monotonic_ns()));
}

// Polls for a reply that cannot have arrived yet would only delay the thread's other groups. But polling also reads
// refusals and leader notices, and runs the retransmission timers.
Nanoseconds GatewayGroup::find_next_poll_time_ns(Nanoseconds now_ns) {
  if (unfinished_count_ == 0) return now_ns + kIdlePollIntervalNs;
  if (min_response_time_ns_ == kEndOfTime) return now_ns;
  const Nanoseconds send_time_ns = requests_.find_oldest_unfinished().sample.send_time_ns;
  return std::clamp(send_time_ns + min_response_time_ns_, now_ns, now_ns + kMaxPollDelayNs);
}

BatchedRequest GatewayGroup::add_next_request() {
  return {.number = requests_.add_request(warmup_start_ns_ + next_due_->offset_ns),
          .phase_index = next_due_->phase_index,
          .session_index = factory_.draw_session_index(next_due_->phase_index)};
}

const PreparedRequest& GatewayGroup::make_request(const BatchedRequest& request, Nanoseconds now_ns) {
  RequestSlot& slot = requests_.get_slot(request.number);
  const PreparedRequest& prepared =
      factory_.make_request(request.phase_index, std::max(slot.sample.due_time_ns, now_ns));
  slot.describe_request(prepared);
  slot.session_index = static_cast<std::uint32_t>(request.session_index);
  return prepared;
}

void GatewayGroup::prepare_request(Nanoseconds now_ns) {
  if (!next_due_ || prepared_ != nullptr || requests_.is_full()) return;
  prepared_request_ = add_next_request();
  prepared_ = &make_request(prepared_request_, now_ns);
}

Nanoseconds GatewayGroup::get_next_due_time_ns() const {
  return prepared_ == nullptr ? kEndOfTime : warmup_start_ns_ + next_due_->offset_ns;
}

// Draws next_due_, and returns whether it is due at `now_ns`.
bool GatewayGroup::advance_schedule(Nanoseconds now_ns) {
  next_due_ = schedule_.draw_request(random_);
  if (!next_due_) requests_.close_ring();
  return next_due_ && warmup_start_ns_ + next_due_->offset_ns <= now_ns;
}

// Sends the prepared request and the other due ones, in one write per session. Returns the number of requests that it
// sent after its last poll.
std::size_t GatewayGroup::send_due_requests(Nanoseconds now_ns) {
  bool has_backlog = false;
  for (; advance_schedule(now_ns) && !batch_.is_full() && !requests_.is_full(); has_backlog = true) {
    batch_.add_request(add_next_request());
  }
  submit_request(prepared_request_, *std::exchange(prepared_, nullptr),
                 has_backlog ? SendMode::kDeferred : SendMode::kImmediate);
  std::size_t sent_count = 1;
  std::size_t deferred_count = 1;
  std::size_t write_count = 1;
  while (const std::optional<BatchedRequest> request = batch_.take_request()) {
    // An undeferred submit sends the deferred requests too. flush_requests would also end the pacing of every session.
    const bool ends_batch = ++deferred_count >= kMinSendCount && request->is_last_of_session;
    submit_request(*request, make_request(*request, now_ns), ends_batch ? SendMode::kImmediate : SendMode::kDeferred);
    if (ends_batch) deferred_count = 0;
    ++sent_count;
    if (!request->is_last_of_session) continue;
    if (++write_count % kMaxWritesPerPoll == 0) receive_replies(std::exchange(sent_count, 0), 0);
  }
  prepare_request(now_ns);
  return sent_count;
}

// Reconnections are a Poisson process. In a phase without them, next_reconnect_ns_ stays 0.
void GatewayGroup::reconnect_session_if_due(Nanoseconds now_ns) {
  const double total_rate = next_due_ ? workload_.phases[next_due_->phase_index].reconnects_per_s : 0;
  if (total_rate == 0) {
    if (next_reconnect_ns_ != 0) next_reconnect_ns_ = 0;
    return;
  }
  if (next_reconnect_ns_ == 0) {
    next_reconnect_ns_ = now_ns;
  } else {
    Session& session = sessions_[random_.draw_below(sessions_.size())];
    loop_->reconnect_session(session.handle);
    session.reconnection_end_ns = kEndOfTime;
    session.has_sent_since_reconnect = false;
  }
  const double rate =
      total_rate * static_cast<double>(sessions_.size()) / static_cast<double>(workload_.connection_count);
  next_reconnect_ns_ += static_cast<Nanoseconds>(std::min(-std::log1p(-random_.draw_fraction()) / rate, 1e6) * kSecond);
}

// Polls until no reply is waiting or twice `sent_count` have arrived, so that a backlog of replies shrinks.
void GatewayGroup::receive_replies(std::size_t sent_count, Nanoseconds timeout_ns) {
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

void GatewayGroup::submit_request(const BatchedRequest& request, const PreparedRequest& prepared, SendMode mode) {
  Session& session = sessions_[request.session_index];
  Sample& sample = requests_.get_slot(request.number).sample;
  sample.thread_index = thread_index_;
  sample.is_first_after_reconnect = !std::exchange(session.has_sent_since_reconnect, true);
  sample.send_time_ns = read_monotonic_ns();
  const RequestOptions options{
      .token = request.number, .timeout_ns = kRequestTimeoutNs, .defers_send = mode == SendMode::kDeferred};
  const SubmitResult result = prepared.is_query() ? loop_->submit_query(session.handle, prepared.payload, options)
                                                  : loop_->submit_command(session.handle, prepared.payload, options);
  ++unfinished_count_;
  if (!result.is_accepted()) {
    finish_request({.token = request.number, .status = result.status, .reason = result.reason}, sample.send_time_ns);
  } else if (prepared.is_duplicated) {
    sample.is_duplicated = loop_->duplicate_command(session.handle, result.sequence);
  }
}

void GatewayGroup::finish_request(const Completion& completion, Nanoseconds now_ns) {
  RequestSlot& slot = requests_.get_slot(completion.token);
  slot.record_completion(completion, now_ns, factory_);
  // A step of the wall clock can falsify the kernel's timestamp.
  if (completion.status == Status::kOk && completion.arrival_time_ns > slot.sample.send_time_ns)
    min_response_time_ns_ = std::min(min_response_time_ns_, completion.arrival_time_ns - slot.sample.send_time_ns);
  Nanoseconds& reconnection_end_ns = sessions_[slot.session_index].reconnection_end_ns;
  slot.sample.is_reconnecting = slot.sample.send_time_ns < reconnection_end_ns;
  if (reconnection_end_ns == kEndOfTime) reconnection_end_ns = now_ns;
  --unfinished_count_;
  slot.is_finished.store(true, std::memory_order_release);
}

}  // namespace flatlog::bench
