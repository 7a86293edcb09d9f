#include <algorithm>
#include <utility>

#include "client/event_loop.h"
#include "client/leader_tracker.h"
#include "client/timer_heap.h"
#include "flatlog/client.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

// An application that only queries never registers. The smallest window costs the cluster the least.
constexpr SessionOptions kSessionOptions{.window_size = 1, .registers_on_open = false};
constexpr Nanoseconds kRejectionCheckIntervalNs = 20 * kMillisecond;
constexpr Nanoseconds kCloseTimeoutNs = 250 * kMillisecond;

}  // namespace

BlockingClient::BlockingClient(const std::filesystem::path& config_path, const ClientOptions& options)
    : owned_client_(std::make_unique<Client>(config_path, options)),
      loop_(owned_client_->create_event_loop(kBlockingLoopOptions)),
      session_(loop_->open_session(kSessionOptions)) {}

BlockingClient::BlockingClient(Client& client) : BlockingClient(client.create_event_loop(kBlockingLoopOptions)) {}

BlockingClient::BlockingClient(std::unique_ptr<EventLoop> loop)
    : loop_(std::move(loop)), session_(loop_->open_session(kSessionOptions)) {}

BlockingClient::~BlockingClient() { loop_->close_all_sessions(kCloseTimeoutNs); }

Completion BlockingClient::execute_command(Bytes command, Nanoseconds timeout_ns) {
  const Nanoseconds deadline_ns = compute_deadline(read_monotonic_ns(), timeout_ns);
  Completion completion = execute_request(&EventLoop::submit_command, command, timeout_ns);
  // kSessionExpired guarantees that the command was not applied, so a new session may submit it.
  if (completion.status != Status::kSessionExpired) return completion;
  const Nanoseconds remaining_ns = deadline_ns - read_monotonic_ns();
  if (remaining_ns <= 0) return completion;
  return execute_request(&EventLoop::submit_command, command, remaining_ns);
}

Completion BlockingClient::execute_query(Bytes query, Nanoseconds timeout_ns) {
  return execute_request(&EventLoop::submit_query, query, timeout_ns);
}

Completion BlockingClient::execute_request(SubmitMethod submit, Bytes payload, Nanoseconds timeout_ns) {
  if (payload.size() > kMaxCommandBytes) return {.status = Status::kInvalidRequest, .reason = Reason::kCommandTooLarge};
  const Nanoseconds deadline_ns = compute_deadline(read_monotonic_ns(), timeout_ns);
  while (!loop_->wait_until_ready(std::min(timeout_ns, kRejectionCheckIntervalNs))) {
    const ClusterState state = loop_->get_cluster_state();
    const bool has_timed_out = timeout_ns <= kRejectionCheckIntervalNs || read_monotonic_ns() >= deadline_ns;
    // The cause of an older rejection may have been corrected, so the new dials get the whole timeout.
    if (has_timed_out ? state.is_rejected : state.is_rejection_recent) throw_rejection(loop_->describe_replicas());
    if (has_timed_out) return {.status = Status::kNotLeader};
    timeout_ns -= kRejectionCheckIntervalNs;
  }
  const Nanoseconds remaining_ns = deadline_ns - read_monotonic_ns();
  if (remaining_ns <= 0) return {.status = Status::kNotLeader};
  const SubmitResult submitted = (*loop_.*submit)(session_, payload, {.timeout_ns = remaining_ns});
  if (!submitted.is_accepted()) return {.status = submitted.status, .reason = submitted.reason};
  return loop_->poll(kNoDeadline).front();
}

}  // namespace flatlog
