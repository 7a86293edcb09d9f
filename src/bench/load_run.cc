#include "bench/load_run.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>

#include "bench/host_settings.h"
#include "bench/progress.h"
#include "bench/text_report.h"

namespace flatlog::bench {
namespace {

// Requests are aggregated this long after they were due, when the monitor has seen the events around them.
constexpr Nanoseconds kCollectionDelayNs = 5 * StatusMonitor::kPollIntervalNs;
constexpr Nanoseconds kCollectionIntervalNs = 20 * kMillisecond;
constexpr Nanoseconds kStartDelayNs = 50 * kMillisecond;
constexpr Nanoseconds kLogReadTimeoutNs = 300 * kSecond;

double estimate_request_count(const Workload& workload) {
  return static_cast<double>(workload.account_count + workload.initial_hold_count) + workload.count_requests();
}

Json format_generator_threads(const Generator& generator, const CpuList& cpus) {
  Json threads = Json::array();
  while (threads.size() < generator.get_thread_count()) {
    const ThreadUsage& usage = generator.get_usage(threads.size());
    threads.push_back({{"cpu", cpus.empty() ? Json() : Json(cpus.at(threads.size()))},
                       {"allocations", usage.allocation_count},
                       {"page_faults", usage.page_fault_count},
                       {"blocking_switches", usage.blocking_switch_count},
                       {"preemptions", usage.preemption_count}});
  }
  return threads;
}

}  // namespace

LoadRun::LoadRun(const Workload& workload, ClusterAccess& access, const LoadOptions& options)
    : workload_(workload),
      access_(access),
      generator_cpus_(options.generator_cpus),
      pipeline_(access.config, *access.subscriber_network, options.verifier, options.generator.identity.run_id,
                estimate_request_count(workload), workload.get_peak_rate()),
      generator_(workload, access.client, options.generator, pipeline_.get_log_follower().get_next_index()),
      collector_(generator_.get_request_rings(), pipeline_, access.events) {}

void LoadRun::collect_until(const std::function<bool()>& condition, Nanoseconds delay_ns) {
  access_.wait_for_cluster(
      [&] {
        generator_threads_.throw_if_failed();
        if (faults_) faults_->throw_if_failed();
        sleep_for(kCollectionIntervalNs);
        const bool is_finished = condition();
        collector_.collect_requests(read_monotonic_ns() - delay_ns);
        return is_finished;
      },
      kEndOfTime);
}

void LoadRun::start_generator() {
  for (std::size_t index = 0; index < generator_.get_thread_count(); ++index) {
    generator_threads_.start_thread(fmt::format("generator-{}", index),
                                    generator_cpus_.empty() ? CpuList{} : CpuList{generator_cpus_.at(index)},
                                    [this, index](const std::stop_token& stop) {
                                      // Shortens preemptions. Without the privilege it fails, which only adds to the
                                      // lag.
                                      if (!generator_cpus_.empty()) setpriority(PRIO_PROCESS, 0, PRIO_MIN);
                                      generator_.run_thread(index, stop);
                                    });
  }
}

void LoadRun::prepare_cluster() {
  start_generator();
  {
    const auto account_count = static_cast<double>(workload_.account_count);
    const auto hold_count = static_cast<double>(workload_.initial_hold_count);
    ProgressBar progress(
        fmt::format("Funding {} accounts{}", format_number(account_count),
                    hold_count == 0 ? "" : fmt::format(" and opening {} holds", format_number(hold_count))));
    const auto is_funded = [&] {
      if (const auto failure = pipeline_.get_log_follower().get_failure())
        throw_error("cannot read the log: {}", *failure);
      progress.show_progress(static_cast<double>(generator_.get_funded_count()) / (account_count + hold_count));
      return generator_.get_stage() > GeneratorStage::kOpeningHolds;
    };
    collect_until(is_funded, 0);
  }
  const ProgressBar progress(
      fmt::format("Opening {} connections", format_number(static_cast<double>(workload_.connection_count))));
  collect_until([this] { return generator_.get_stage() == GeneratorStage::kReady; }, 0);
  if (access_.wait_for_catch_up().size() < access_.config.nodes.size() && access_.own_cluster != nullptr) {
    throw_error("not all nodes caught up before warmup:{}", access_.describe_nodes());
  }
  // Funding is faster than any phase, and leaves the snapshotters and the model a backlog that is no part of the
  // workload.
  if (access_.own_cluster != nullptr) {
    access_.save_snapshots();
    access_.own_cluster->preallocate_snapshot_files();
  }
  access_.wait_for_cluster([this] { return !pipeline_.has_competing_backlog(); }, kLogReadTimeoutNs);
  subscribers_.emplace(access_.config, *access_.subscriber_network, workload_.subscriber_count,
                       access_.wait_for_leader().commit_index + 1);
}

void LoadRun::run_phases() {
  const Nanoseconds warmup_start_ns = read_monotonic_ns() + kStartDelayNs;
  const Nanoseconds start_ns = warmup_start_ns + workload_.warmup_ns;
  const Nanoseconds end_ns = start_ns + workload_.get_duration_ns();
  collector_.start_statistics(workload_, start_ns);
  if (access_.own_cluster != nullptr) {
    faults_.emplace(FaultEnvironment{access_.config, *access_.own_cluster, access_.monitor, access_.events,
                                     *access_.client_network, *access_.admin_network, access_.client},
                    workload_, start_ns);
  }
  generator_.start_load(warmup_start_ns);
  ProgressBar progress(fmt::format("Running {} s of warmup and {} s of load", convert_to_seconds(workload_.warmup_ns),
                                   convert_to_seconds(workload_.get_duration_ns())));
  const auto is_finished = [&] {
    const Nanoseconds now_ns = read_monotonic_ns();
    if (now_ns >= start_ns && subscribers_) subscribers_->start_measuring();
    progress.show_progress(
        static_cast<double>(now_ns - warmup_start_ns) / static_cast<double>(end_ns - warmup_start_ns),
        fmt::format("{} requests, {} misses, including warmup", collector_.get_request_count(),
                    collector_.get_miss_count()));
    return now_ns >= end_ns + kCollectionDelayNs && generator_.get_stage() == GeneratorStage::kFinished;
  };
  collect_until(is_finished, kCollectionDelayNs);
  collector_.collect_requests(kEndOfTime);
}

Json LoadRun::verify_run() {
  Verification node_verification;
  Checkpoint checkpoint;
  Json report;
  {
    const ProgressBar progress("Comparing the replicas' checksums");
    checkpoint = access_.compare_nodes(node_verification);
    const LogFollower& follower = pipeline_.get_log_follower();
    access_.wait_for_cluster(
        [&] { return follower.has_finished(checkpoint.index) && subscribers_->has_finished(checkpoint.index); },
        kLogReadTimeoutNs);
    const std::optional<std::uint64_t> checksum = follower.find_checkpoint_checksum(checkpoint.index);
    if (!checksum) node_verification.add_error(fmt::format("the verifier did not reach index {}", checkpoint.index));
    if (workload_.subscriber_count > 0) {
      report["subscribers"] = subscribers_->finish_subscribers(checkpoint.index, checksum, node_verification);
    }
  }
  const Verification verification = pipeline_.finish_verification();
  std::vector<std::string> errors = verification.errors;
  errors.insert(errors.end(), node_verification.errors.begin(), node_verification.errors.end());
  report["verified"] = errors.empty();
  report["verification"] = {{"checked_command_count", verification.checked_command_count},
                            {"checked_read_count", verification.checked_read_count},
                            {"compared_node_count", checkpoint.compared_node_count},
                            {"checkpoint_index", checkpoint.index},
                            {"error_count", verification.error_count + node_verification.error_count},
                            {"errors", errors}};
  return report;
}

Json LoadRun::run_workload() {
  prepare_cluster();
  const std::uint64_t start_steal_ms = read_steal_time_ms();
  run_phases();
  const std::uint64_t steal_ms = read_steal_time_ms() - start_steal_ms;
  const CounterHistory counters = access_.monitor.get_counter_history();
  if (faults_ && !faults_->is_finished()) {
    const ProgressBar progress("Waiting for the faulted nodes to catch up");
    access_.wait_for_cluster([this] { return faults_->is_finished(); }, kEndOfTime);
  }
  if (faults_) faults_->throw_if_failed();
  generator_threads_.stop_threads();
  Json report = verify_run();
  report["host_steal_ms"] = steal_ms;
  report["generator_threads"] = format_generator_threads(generator_, generator_cpus_);
  report["session_open_ms"] = convert_to_milliseconds(generator_.get_session_open_duration_ns());
  report["gateway_group_count"] = generator_.get_group_count();
  report.update(collector_.format_report(counters));
  return report;
}

}  // namespace flatlog::bench
