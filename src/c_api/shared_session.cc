#include "c_api/shared_session.h"

#include <poll.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/units.h"
#include "c_api/errors.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kRejectionCheckIntervalNs = 20 * kMillisecond;
constexpr Nanoseconds kCloseTimeoutNs = 250 * kMillisecond;
// Shorter than the timers that a request usually starts, so that submitting rarely has to wake the polling thread.
constexpr Nanoseconds kMaxSleepNs = 100 * kMillisecond;
constexpr Nanoseconds kTimerToleranceNs = 50 * kMicrosecond;
constexpr Nanoseconds kMinWriteIntervalNs = 10 * kMicrosecond;
constexpr Nanoseconds kMaxSpinNs = 20 * kMicrosecond;
// A full window of the largest ledger commands fits in the pool.
constexpr std::size_t kPoolBytesPerRequest = 512;

std::uint32_t get_window_size(const flatlog_client_options& options) {
  return options.window_size == 0 ? SessionOptions().window_size : options.window_size;
}

EventLoopOptions make_loop_options(const flatlog_client_options& options) {
  // Commands and queries have separate windows. open_session refuses a window_size above the maximum.
  const std::size_t max_requests = 2 * std::size_t{std::min(get_window_size(options), kMaxWindowSize)};
  return {.max_requests = max_requests, .payload_pool_bytes = std::max(max_requests * kPoolBytesPerRequest, kMebibyte)};
}

}  // namespace

SharedSession::SharedSession(const std::filesystem::path& config_path, const flatlog_client_options& options)
    : client_(config_path,
              options.certificate_name == nullptr ? ClientOptions{} : ClientOptions{options.certificate_name}),
      loop_(client_.create_event_loop(make_loop_options(options))),
      session_(loop_->open_session({.window_size = get_window_size(options)})),
      wait_descriptor_(loop_->get_wait_descriptor()) {}

bool SharedSession::wait_until_ready(Nanoseconds timeout_ns) {
  for (; timeout_ns > 0 && !loop_->get_cluster_state().is_rejected; timeout_ns -= kRejectionCheckIntervalNs) {
    // A missing standby connection is no reason to wait longer.
    loop_->wait_until_ready(std::min(timeout_ns, kRejectionCheckIntervalNs));
    if (loop_->get_session_state(session_) == SessionState::kReady) return true;
  }
  return false;
}

std::int32_t SharedSession::submit_request(Bytes payload, std::uint64_t token, Nanoseconds timeout_ns,
                                           std::uint32_t flags) {
  const std::unique_lock lock = acquire_mutex();
  if (is_shut_down_) return FLATLOG_SHUT_DOWN;

  const RequestOptions options{
      .token = token, .timeout_ns = timeout_ns == 0 ? kDefaultRequestTimeoutNs : timeout_ns, .defers_send = true};
  const SubmitResult result = (flags & FLATLOG_SUBMIT_QUERY) != 0 ? loop_->submit_query(session_, payload, options)
                                                                  : loop_->submit_command(session_, payload, options);
  if (result.is_accepted()) ++unfinished_count_;

  // One write per request would limit a thread to about 120,000 requests/s.
  const bool is_coalesced =
      (flags & FLATLOG_SUBMIT_COALESCED) != 0 && read_monotonic_ns() - last_write_time_ns_ < kMinWriteIntervalNs;
  if (is_coalesced || (flags & FLATLOG_SUBMIT_DEFERRED) != 0) {
    wake_poller();
  } else {
    is_flush_due_ = true;
  }
  // Of the threads that contend for the mutex, the last writes for all.
  if (is_flush_due_ && contender_count_.load() == 0) {
    is_flush_due_ = false;
    loop_->flush_requests();
    last_write_time_ns_ = read_monotonic_ns();
  }
  if (wake_time_ns_ != 0 && loop_->get_wait_timeout_ns() < wake_time_ns_ - read_monotonic_ns() - kTimerToleranceNs) {
    wake_poller();
  }
  return static_cast<std::int32_t>(result.reason);
}

std::int32_t SharedSession::poll_completions(std::span<flatlog_completion> completions, Nanoseconds timeout_ns) {
  const Nanoseconds start_ns = timeout_ns > 0 ? read_monotonic_ns() : 0;
  std::unique_lock lock = acquire_mutex();
  for (;;) {
    if (std::exchange(is_flush_due_, false) || !untaken_.empty()) loop_->flush_requests();
    if (untaken_.empty()) untaken_ = loop_->poll(0);
    if (!untaken_.empty()) return take_completions(completions);
    if (is_shut_down_ && unfinished_count_ == 0) return FLATLOG_SHUT_DOWN;
    if (timeout_ns <= 0) return 0;
    const Nanoseconds now_ns = read_monotonic_ns();
    const Nanoseconds remaining_ns = timeout_ns - (now_ns - start_ns);
    if (remaining_ns <= 0) return 0;

    const Nanoseconds sleep_ns = std::min({remaining_ns, loop_->get_wait_timeout_ns(), kMaxSleepNs});
    wake_time_ns_ = now_ns + sleep_ns;
    lock.unlock();
    const bool is_interrupted = !sleep_until_readable(sleep_ns);
    lock = acquire_mutex();
    wake_time_ns_ = 0;
    if (is_interrupted) timeout_ns = 0;
  }
}

void SharedSession::describe_cluster(flatlog_error* error) {
  const std::scoped_lock lock(mutex_);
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
  const std::scoped_lock lock(mutex_);
  is_shut_down_ = true;
  loop_->flush_requests();
  wake_poller();
}

void SharedSession::close_session() { loop_->close_all_sessions(kCloseTimeoutNs); }

std::int32_t SharedSession::take_completions(std::span<flatlog_completion> completions) {
  const std::size_t count = std::min(completions.size(), untaken_.size());
  std::ranges::transform(untaken_.first(count), completions.begin(), [](const Completion& source) {
    flatlog_completion completion{.token = source.token,
                                  .index = source.index,
                                  .status = static_cast<std::uint8_t>(source.status),
                                  .reason = static_cast<std::uint8_t>(source.reason),
                                  .result_size_bytes = static_cast<std::uint16_t>(source.result_size_bytes)};
    std::memcpy(completion.result, source.result.data(), sizeof(completion.result));
    return completion;
  });
  untaken_ = untaken_.subspan(count);
  unfinished_count_ -= count;
  return static_cast<std::int32_t>(count);
}

// The holder makes a few system calls at most, which is shorter than a sleep and a wake-up.
std::unique_lock<std::mutex> SharedSession::acquire_mutex() {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock) return lock;
  ++contender_count_;
  const Nanoseconds end_ns = read_monotonic_ns() + kMaxSpinNs;
  while (!lock.try_lock() && read_monotonic_ns() < end_ns) continue;
  if (!lock) lock.lock();
  --contender_count_;
  return lock;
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
