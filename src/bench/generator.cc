#include "bench/generator.h"

#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "bench/progress.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kIdleWaitNs = kMillisecond;
constexpr Nanoseconds kSetupPollIntervalNs = 200 * kMicrosecond;

}  // namespace

Generator::Generator(const Workload& workload, Client& client, GeneratorOptions options,
                     const std::atomic<Index>& verifier_read_index)
    : workload_(workload),
      client_(client),
      is_spinning_(options.is_spinning),
      loop_options_{.uses_standby_connections = options.uses_standby_connections,
                    .shares_datagrams = workload.shares_datagrams,
                    .paces_requests = true},
      scheduler_(options.thread_count, options.group_plans.size()) {
  arena_.request_huge_pages();
  while (threads_.size() < options.thread_count) threads_.emplace_back(arena_, verifier_read_index);
  for (GroupPlan& plan : options.group_plans) {
    ThreadState& owner = threads_[groups_.size() % threads_.size()];
    owner.groups.push_back(&groups_.emplace_back(workload, std::move(plan), options.identity, arena_));
  }
  arena_.commit_memory();
  // All loops share this process's dialing threads, so a thread's loops together dial at the rate of one.
  loop_options_.standby_dial_interval_ns *= std::ssize(threads_.front().groups);
}

GeneratorStage Generator::get_stage() const {
  GeneratorStage stage = GeneratorStage::kFinished;
  for (const ThreadState& thread : threads_) stage = std::min(stage, thread.stage.load());
  return stage;
}

std::uint64_t Generator::get_funded_count() const {
  std::uint64_t count = 0;
  for (const ThreadState& thread : threads_) count += thread.funder.get_funded_count();
  return count;
}

Nanoseconds Generator::get_session_open_duration_ns() const {
  Interval total{kEndOfTime, 0};
  for (const ThreadState& thread : threads_) {
    total = {std::min(total.start_ns, thread.session_opening.start_ns),
             std::max(total.end_ns, thread.session_opening.end_ns)};
  }
  return total.end_ns - total.start_ns;
}

std::vector<RequestRing*> Generator::get_request_rings() {
  std::vector<RequestRing*> rings;
  rings.reserve(threads_.size() + groups_.size());
  for (ThreadState& thread : threads_) rings.push_back(&thread.funder.get_requests());
  for (GatewayGroup& group : groups_) rings.push_back(&group.get_requests());
  return rings;
}

void Generator::run_thread(std::size_t thread_index, const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 1UL);
  ThreadState& thread = threads_[thread_index];
  fund_ledger(thread_index, stop);
  open_sessions(thread, stop);
  thread.stage = GeneratorStage::kReady;
  while (warmup_start_ns_ == 0 && !stop.stop_requested()) {
    for (GatewayGroup* group : thread.groups) group->get_loop().poll(0);
    sleep_for(kIdleWaitNs);
  }
  run_load(thread_index, stop);
  if (++stopped_thread_count_ == threads_.size()) close_sessions();
}

// Returns when all threads have reached `stage`.
void Generator::reach_stage(ThreadState& thread, GeneratorStage stage, const std::stop_token& stop) const {
  thread.stage = stage;
  while (get_stage() < stage && !stop.stop_requested()) sleep_for(kIdleWaitNs);
}

void Generator::fund_ledger(std::size_t thread_index, const std::stop_token& stop) {
  ThreadState& thread = threads_[thread_index];
  thread.funder.open_session(client_);
  const std::uint64_t first_index = workload_.account_count * thread_index / threads_.size();
  const std::uint64_t end_index = workload_.account_count * (thread_index + 1) / threads_.size();
  RequestFactory& deposit_factory = thread.groups.front()->get_factory();
  thread.funder.commit_requests(
      deposit_factory, [&](std::uint64_t index) -> auto& { return deposit_factory.make_deposit(first_index + index); },
      end_index - first_index, stop);
  reach_stage(thread, GeneratorStage::kOpeningHolds, stop);
  for (GatewayGroup* group : thread.groups) {
    RequestFactory& factory = group->get_factory();
    thread.funder.commit_requests(
        factory, [&](std::uint64_t /*index*/) -> auto& { return factory.make_initial_hold(); },
        group->get_plan().initial_hold_count, stop);
  }
  thread.funder.close_session();
}

// All sessions open at once, when funding has ended and every loop knows the leader.
void Generator::open_sessions(ThreadState& thread, const std::stop_token& stop) {
  reach_stage(thread, GeneratorStage::kFindingLeader, stop);
  for (GatewayGroup* group : thread.groups) group->create_loop(client_, loop_options_);
  poll_until(thread, [](GatewayGroup& group) { return group.get_loop().get_cluster_state().leader_id != 0; }, stop);
  thread.stage = GeneratorStage::kOpeningSessions;
  poll_until(thread, [this](GatewayGroup&) { return get_stage() >= GeneratorStage::kOpeningSessions; }, stop);
  thread.session_opening.start_ns = read_monotonic_ns();
  for (GatewayGroup* group : thread.groups) group->open_sessions();
  poll_until(thread, &GatewayGroup::are_sessions_ready, stop);
  thread.session_opening.end_ns = read_monotonic_ns();
  thread.stage = GeneratorStage::kOpeningStandbys;
  poll_until(thread, [](GatewayGroup& group) { return group.get_loop().wait_until_ready(0); }, stop);
}

// Polls all groups of `thread` until `is_done` holds for each.
void Generator::poll_until(ThreadState& thread, const std::function<bool(GatewayGroup&)>& is_done,
                           const std::stop_token& stop) const {
  const Nanoseconds deadline_ns = read_monotonic_ns() + kSetupTimeoutNs;
  for (; !stop.stop_requested(); sleep_for(kSetupPollIntervalNs)) {
    for (GatewayGroup* group : thread.groups) group->get_loop().poll(0);
    const auto waiting = std::ranges::find_if(thread.groups, [&](GatewayGroup* group) { return !is_done(*group); });
    if (waiting == thread.groups.end()) return;
    if (read_monotonic_ns() < deadline_ns) continue;
    throw_error("cannot open connection_count = {} sessions in {} s; check max_connections and max_sessions: {}",
                workload_.connection_count, kSetupTimeoutNs / kSecond, (*waiting)->get_loop().describe_replicas());
  }
}

void Generator::run_load(std::size_t thread_index, const std::stop_token& stop) {
  for (std::size_t group_index = thread_index; group_index < groups_.size(); group_index += threads_.size()) {
    groups_[group_index].start_load(warmup_start_ns_);
    if (groups_[group_index].is_finished()) ++finished_group_count_;
    scheduler_.release_group(group_index, 0);
  }
  // Returns whether it ran a group.
  const auto run_next_group = [&] {
    if (!is_spinning_) {
      run_group(thread_index, thread_index, kIdleWaitNs);
      return true;
    }
    const std::optional<std::size_t> group_index = scheduler_.acquire_group(thread_index, read_monotonic_ns());
    if (group_index) scheduler_.release_group(*group_index, run_group(*group_index, thread_index, 0));
    return group_index.has_value();
  };
  const Nanoseconds warmup_end_ns = warmup_start_ns_ + workload_.warmup_ns;
  while (read_monotonic_ns() < warmup_end_ns && !stop.stop_requested()) run_next_group();
  threads_[thread_index].usage = measure_thread_usage([&] {
    while (finished_group_count_ < groups_.size() && !stop.stop_requested()) run_next_group();
  });
  threads_[thread_index].stage = GeneratorStage::kFinished;
  // Closing the sessions loads the leader, so they stay open until the faults have ended too.
  while (!stop.stop_requested()) {
    if (!run_next_group()) sleep_for(kIdleWaitNs);
  }
}

// Returns the group's next deadline.
Nanoseconds Generator::run_group(std::size_t group_index, std::size_t thread_index, Nanoseconds max_wait_ns) {
  GatewayGroup& group = groups_[group_index];
  const bool was_finished = group.is_finished();
  const Nanoseconds deadline_ns = group.run_step(thread_index, max_wait_ns);
  if (!was_finished && group.is_finished()) ++finished_group_count_;
  return deadline_ns;
}

void Generator::close_sessions() {
  const Nanoseconds deadline_ns = read_monotonic_ns() + kCloseTimeoutNs;
  for (GatewayGroup& group : groups_) group.close_sessions();
  for (GatewayGroup& group : groups_) group.get_loop().close_all_sessions(deadline_ns - read_monotonic_ns());
}

}  // namespace flatlog::bench
