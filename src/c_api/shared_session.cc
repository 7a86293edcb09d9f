#include "c_api/shared_session.h"

#include <poll.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <utility>

#include "base/units.h"
#include "c_api/errors.h"
#include "flatlog/state_machine.h"
#include "os/linux_clock.h"
#include "tls/openssl_cleanup.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kRejectionCheckIntervalNs = 20 * kMillisecond;
constexpr Nanoseconds kCloseTimeoutNs = 250 * kMillisecond;
// Shorter than the timers that a request usually starts, so that submitting rarely has to wake the polling thread.
constexpr Nanoseconds kMaxSleepNs = 100 * kMillisecond;
constexpr Nanoseconds kTimerToleranceNs = 50 * kMicrosecond;
constexpr Nanoseconds kMinWriteIntervalNs = 10 * kMicrosecond;
constexpr std::size_t kMaxBurstWriteCount = 3;  // The first submits of a burst have their own writes.
constexpr Nanoseconds kFlushTimerIntervalNs = 100 * kMicrosecond;
constexpr Nanoseconds kBackgroundPollIntervalNs = 50 * kMillisecond;
constexpr std::size_t kSubmissionQueueBytes = 64 * kKibibyte;
// A full window of the largest ledger commands fits in the pool.
constexpr std::size_t kPoolBytesPerRequest = 512;

std::uint32_t get_window_size(const flatlog_client_options& options) {
  return options.window_size == 0 ? SessionOptions().window_size : options.window_size;
}

EventLoopOptions make_loop_options(const flatlog_client_options& options) {
  // Commands and queries have separate windows. open_session refuses a window_size above the maximum.
  const std::size_t max_requests = 2 * std::size_t{std::min(get_window_size(options), kMaxWindowSize)};
  return {.max_requests = max_requests,
          .payload_pool_bytes = std::max(max_requests * kPoolBytesPerRequest, kMebibyte),
          .uses_standby_connections = (options.flags & FLATLOG_CLIENT_NO_STANDBY) == 0,
          .min_batch_bytes = 64 * kKibibyte,
          .paces_requests = true};
}

flatlog_completion convert_completion(const Completion& source) {
  flatlog_completion completion{.token = source.token,
                                .index = source.index,
                                .status = static_cast<std::uint8_t>(source.status),
                                .reason = static_cast<std::uint8_t>(source.reason),
                                .result_size_bytes = static_cast<std::uint16_t>(source.result_size_bytes)};
  std::memcpy(completion.result, source.result.data(), sizeof(completion.result));
  if (source.long_result) {
    completion.long_result_size_bytes = static_cast<std::uint32_t>(source.long_result->size());
    completion.long_result = reinterpret_cast<const std::uint8_t*>(source.long_result->data());
  }
  return completion;
}

}  // namespace

SharedSession::SharedSession(const std::filesystem::path& config_path, const flatlog_client_options& options)
    : client_(config_path,
              options.certificate_name == nullptr ? ClientOptions{} : ClientOptions{options.certificate_name}),
      loop_(client_.create_event_loop(make_loop_options(options))),
      session_(loop_->open_session({.window_size = get_window_size(options),
                                    .registers_on_open = (options.flags & FLATLOG_CLIENT_LAZY) == 0,
                                    .waits_in_overload = (options.flags & FLATLOG_CLIENT_WAIT_IN_OVERLOAD) != 0})),
      window_size_(get_window_size(options)),
      wait_descriptor_(loop_->get_wait_descriptor()),
      polls_in_background_((options.flags & FLATLOG_CLIENT_BACKGROUND_POLL) != 0),
      submissions_(kSubmissionQueueBytes),
      is_connecting_allowed_((options.flags & FLATLOG_CLIENT_LAZY) == 0),
      background_task_([this] { return run_background_work(); }) {
  const Lock lock(*this);
  // The queue's limit lags by one drain, so it can take two windows of submissions that are all refused.
  refusals_.reserve(2 * window_size_);
}

bool SharedSession::wait_until_ready(Nanoseconds timeout_ns) {
  const Lock lock(*this);
  for (; timeout_ns > 0 && !loop_->get_cluster_state().is_rejected; timeout_ns -= kRejectionCheckIntervalNs) {
    // A missing standby connection is no reason to wait longer.
    loop_->wait_until_ready(std::min(timeout_ns, kRejectionCheckIntervalNs));
    if (loop_->get_session_state(session_) == SessionState::kReady) return true;
  }
  return false;
}

std::int32_t SharedSession::submit_request(const Submission& submission) {
  std::unique_lock attempt = try_acquire_mutex();
  if (!attempt && submission.payload.size() <= kMaxCommandBytes && submissions_.try_push(submission)) {
    serve_submissions();
    return FLATLOG_REASON_NONE;
  }
  const Lock lock(*this, attempt ? std::move(attempt) : acquire_mutex());
  if (is_shut_down_) return FLATLOG_SHUT_DOWN;
  return static_cast<std::int32_t>(submit_and_schedule_write(submission));
}

std::int32_t SharedSession::submit_batch(const std::byte* payloads, std::span<const std::uint64_t> offsets,
                                         std::uint64_t first_token, Nanoseconds timeout_ns, std::uint32_t flags,
                                         std::size_t& accepted_count) {
  const Lock lock(*this);
  if (is_shut_down_) return FLATLOG_SHUT_DOWN;
  // A command that is sent to a leader whose exit is still unread would have an unknown outcome.
  if (unfinished_count_ == 0 && !is_poller_waiting_) loop_->wait_until_ready(0);
  Reason reason = Reason::kNone;
  for (std::size_t index = 0; index + 1 < offsets.size() && reason == Reason::kNone; ++index) {
    const Bytes payload(payloads + offsets[index], offsets[index + 1] - offsets[index]);
    reason = pass_to_loop({payload, first_token + index, timeout_ns, flags}).reason;
    if (reason == Reason::kNone) ++accepted_count;
  }
  burst_submit_count_ = 0;
  schedule_write(flags);
  return static_cast<std::int32_t>(reason);
}

void SharedSession::expire_requests() {
  const Lock lock(*this);
  loop_->expire_requests(session_);
  wake_poller();
}

std::int32_t SharedSession::poll_completions(std::span<flatlog_completion> completions, Nanoseconds timeout_ns) {
  const Nanoseconds start_ns = timeout_ns > 0 ? read_monotonic_ns() : 0;
  for (Nanoseconds sleep_ns = 0;;) {
    {
      const Lock lock(*this);
      has_polled_ = true;
      is_poller_waiting_ = false;
      wake_time_ns_ = 0;
      flush_requests();
      if (untaken_.empty()) untaken_ = loop_->poll(0);
      if (!untaken_.empty() || !refusals_.empty()) return static_cast<std::int32_t>(take_completions(completions));
      if (is_shut_down_ && unfinished_count_ == 0) return FLATLOG_SHUT_DOWN;
      if (timeout_ns <= 0) return 0;
      const Nanoseconds now_ns = read_monotonic_ns();
      const Nanoseconds remaining_ns = timeout_ns - (now_ns - start_ns);
      if (remaining_ns <= 0) return 0;
      sleep_ns = std::min({remaining_ns, loop_->get_wait_timeout_ns(), kMaxSleepNs});
      wake_time_ns_ = now_ns + sleep_ns;
      is_poller_waiting_ = true;
    }
    if (!sleep_until_readable(sleep_ns)) timeout_ns = 0;
  }
}

void SharedSession::describe_cluster(flatlog_error* error) {
  const Lock lock(*this);
  const ClusterState state = loop_->get_cluster_state();
  const char* summary = "no leader is reachable";
  if (state.is_rejected) {
    summary = "the replicas reject this client's certificate or cluster id";
  } else if (state.leader_id != 0 && loop_->get_session_state(session_) == SessionState::kConnecting) {
    summary = "the leader has not granted a session; unless it refused one, check the network and max_connections";
  } else if (state.leader_id != 0) {
    summary = "a leader is reachable now";
  }
  set_error(error, state.is_rejected ? FLATLOG_ERROR_REJECTED : FLATLOG_ERROR_UNAVAILABLE,
            fmt::format("{}: {}", summary, loop_->describe_replicas()));
}

void SharedSession::shut_down() {
  const Lock lock(*this);
  is_shut_down_ = true;
  submissions_.set_max_count(0);
  drain_submissions();
  flush_requests();
  wake_poller();
}

void SharedSession::close_session() {
  const Lock lock(*this);
  if (is_connecting_allowed_) loop_->close_all_sessions(kCloseTimeoutNs);
}

// ---- Locking ----

SharedSession::Lock::Lock(SharedSession& session, std::unique_lock<std::mutex> lock)
    : session_(session), lock_(std::move(lock)) {
  if (!session_.submissions_.is_empty()) session_.drain_submissions();
}

SharedSession::Lock::~Lock() {
  session_.prepare_unlock();
  lock_.unlock();
  session_.serve_submissions();
}

std::unique_lock<std::mutex> SharedSession::acquire_mutex() {
  if (std::unique_lock lock = try_acquire_mutex()) return lock;
  ++contender_count_;
  std::unique_lock lock = spin_or_wait_for_mutex(mutex_);
  --contender_count_;
  return lock;
}

std::unique_lock<std::mutex> SharedSession::try_acquire_mutex() {
  return contender_count_ == 0 ? std::unique_lock(mutex_, std::try_to_lock) : std::unique_lock<std::mutex>();
}

// A caller drains only once for others, since their submissions may never stop.
void SharedSession::serve_submissions() {
  if (submissions_.is_empty()) return;
  std::unique_lock lock = try_acquire_mutex();
  if (!lock) return;
  drain_submissions();
  prepare_unlock();
  lock.unlock();
  if (!submissions_.is_empty()) background_task_.wake_thread();
}

void SharedSession::prepare_unlock() {
  const std::size_t free_count =
      std::min(loop_->count_free_window_slots(session_), window_size_ - std::min(unfinished_count_, window_size_));
  submissions_.set_max_count(is_shut_down_ ? 0 : free_count);
  if (is_flush_due_ && contender_count_ == 0) {
    flush_requests();
    last_submit_time_ns_ = last_write_time_ns_ = read_monotonic_ns();
  }
  if (wake_time_ns_ != 0 && loop_->get_wait_timeout_ns() < wake_time_ns_ - read_monotonic_ns() - kTimerToleranceNs) {
    wake_poller();
  }
}

// ---- Sending ----

// Only the caller of a coalesced submit has promised to keep polling, so every other request ends in a flush.
Reason SharedSession::submit_and_schedule_write(const Submission& submission) {
  if ((submission.flags & (FLATLOG_SUBMIT_COALESCED | FLATLOG_SUBMIT_DEFERRED)) == FLATLOG_SUBMIT_COALESCED &&
      !has_deferred_requests_ && contender_count_ == 0 &&
      read_monotonic_ns() - last_write_time_ns_ >= kMinWriteIntervalNs) {
    const Reason reason = pass_to_loop(submission, SendMode::kPaced).reason;
    last_write_time_ns_ = read_monotonic_ns();
    return reason;
  }
  const Reason reason = pass_to_loop(submission).reason;
  schedule_write(submission.flags);
  return reason;
}

SubmitResult SharedSession::pass_to_loop(const Submission& submission, SendMode mode) {
  const auto& [payload, token, timeout_ns, flags] = submission;
  const RequestOptions options{.token = token,
                               .timeout_ns = timeout_ns == 0 ? kDefaultRequestTimeoutNs : timeout_ns,
                               .defers_send = mode == SendMode::kDeferred};
  has_deferred_requests_ |= options.defers_send;
  const SubmitResult result = (flags & FLATLOG_SUBMIT_QUERY) != 0 ? loop_->submit_query(session_, payload, options)
                                                                  : loop_->submit_command(session_, payload, options);
  if (result.is_accepted()) ++unfinished_count_;
  is_connecting_allowed_ = true;
  return result;
}

void SharedSession::drain_submissions() {
  std::uint32_t common_flags = FLATLOG_SUBMIT_DEFERRED | FLATLOG_SUBMIT_COALESCED;
  submissions_.drain_submissions([&](const Submission& submission) {
    // A deferred request may also be coalesced.
    if ((submission.flags & FLATLOG_SUBMIT_DEFERRED) == 0) common_flags &= submission.flags;
    if (const SubmitResult result = pass_to_loop(submission); !result.is_accepted()) {
      refusals_.push_back({submission.token, result.status, result.reason});
      ++unfinished_count_;
      wake_poller();
    }
  });
  schedule_write(common_flags);
}

// One write per request would limit a thread to about 120,000 requests/s.
void SharedSession::schedule_write(std::uint32_t flags) {
  const Nanoseconds now_ns = read_monotonic_ns();
  burst_submit_count_ = now_ns - last_submit_time_ns_ < kMinWriteIntervalNs ? burst_submit_count_ + 1 : 1;
  last_submit_time_ns_ = now_ns;
  const bool is_write_recent = now_ns - last_write_time_ns_ < kMinWriteIntervalNs;
  if ((flags & FLATLOG_SUBMIT_DEFERRED) != 0 || (is_write_recent && (flags & FLATLOG_SUBMIT_COALESCED) != 0)) {
    wake_poller();
  } else if (is_write_recent && burst_submit_count_ > kMaxBurstWriteCount) {
    has_burst_requests_ = true;
    wake_poller();
    if (!std::exchange(is_flush_timer_running_, true)) background_task_.wake_thread();
  } else {
    is_flush_due_ = true;
  }
}

void SharedSession::flush_requests() {
  is_flush_due_ = false;
  has_burst_requests_ = false;
  if (std::exchange(has_deferred_requests_, false)) loop_->flush_requests();
}

Nanoseconds SharedSession::run_background_work() {
  // Taken after the mutex, so that a fork does not wait for a connection, and released after the last write.
  std::optional<OpensslCleanupGuard> guard;
  std::unique_lock mutex_lock = acquire_mutex();
  guard.emplace();
  if (has_openssl_cleanup_started()) return kNoDeadline;
  const Lock lock(*this, std::move(mutex_lock));
  if (is_flush_timer_running_) {
    // While the burst lasts, its submits make the writes.
    if (read_monotonic_ns() - last_write_time_ns_ < kFlushTimerIntervalNs / 2) return kFlushTimerIntervalNs;
    is_flush_timer_running_ = false;
    is_flush_due_ |= has_burst_requests_;
  } else if (polls_in_background_ && is_connecting_allowed_ && !is_poller_waiting_ &&
             !std::exchange(has_polled_, false)) {
    loop_->wait_until_ready(0);
  }
  return polls_in_background_ ? kBackgroundPollIntervalNs : kNoDeadline;
}

// ---- Receiving ----

std::size_t SharedSession::take_completions(std::span<flatlog_completion> completions) {
  std::size_t count = std::min(completions.size(), untaken_.size());
  std::ranges::transform(untaken_.first(count), completions.begin(), convert_completion);
  if (!completions.empty()) long_results_.clear();
  for (const Completion& completion : untaken_.first(count)) {
    if (completion.long_result) long_results_.push_back(completion.long_result);
  }
  untaken_ = untaken_.subspan(count);
  for (; count < completions.size() && !refusals_.empty(); refusals_.pop_back()) {
    const auto [token, status, reason] = refusals_.back();
    completions[count++] = {
        .token = token, .status = static_cast<std::uint8_t>(status), .reason = static_cast<std::uint8_t>(reason)};
  }
  unfinished_count_ -= count;
  return count;
}

void SharedSession::wake_poller() {
  if (std::exchange(wake_time_ns_, 0) != 0) wake_signal_.increment();
}

bool SharedSession::sleep_until_readable(Nanoseconds timeout_ns) {
  std::array<pollfd, 2> descriptors{
      {{.fd = wait_descriptor_, .events = POLLIN}, {.fd = wake_signal_.get_descriptor(), .events = POLLIN}}};
  const timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
  if (ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) < 0) return false;
  if (descriptors[1].revents != 0) static_cast<void>(wake_signal_.try_decrement());
  return true;
}

}  // namespace flatlog
