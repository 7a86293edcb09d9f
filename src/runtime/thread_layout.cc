#include "runtime/thread_layout.h"

namespace flatlog {
namespace {

constexpr std::size_t kManyConnectionCount = 1024;
// With fewer worker threads than this, the log writer's thread runs a worker too.
constexpr std::size_t kSufficientWorkerCount = 4;
// The same for few connections, whose requests batch. Their replication needs the other threads.
constexpr std::size_t kPipelinedWorkerCount = 3;
// With many connections, two peer threads carry more than this many workers.
constexpr std::size_t kMaxWorkerCountOfTwoPeerThreads = 8;
// With fewer leader_cpus, or with many connections, the workers saturate before the sequencer.
constexpr std::size_t kMinCpuCountOfExecutor = 8;

// Sleeping threads may outnumber spinning ones, but from five CPUs they too leave some to the kernel.
std::size_t count_io_threads(const CpuMap& cpu_map) {
  if (cpu_map.is_dedicated) return cpu_map.leader_cpus.size();
  return std::min({cpu_map.compact_cpu_count - 2, cpu_map.compact_cpu_count / 2, kDefaultIoThreadCount});
}

}  // namespace

ThreadLayout plan_thread_layout(const Config& config, const CpuMap& cpu_map) {
  if (!cpu_map.is_dedicated && cpu_map.compact_cpu_count < 2) return {};
  const bool is_pipelined = config.max_connections <= kManyConnectionCount;
  const bool has_executor_thread =
      cpu_map.is_dedicated && is_pipelined && count_io_threads(cpu_map) >= kMinCpuCountOfExecutor;
  const std::size_t thread_count = count_io_threads(cpu_map) - (has_executor_thread ? 1 : 0);
  const auto count_threads_above = [&](std::size_t count) { return thread_count - std::min(thread_count, count); };
  const std::size_t share_count = std::min<std::size_t>(thread_count * 2 / 5, 2);
  const std::size_t surplus_count =
      count_threads_above(is_pipelined ? kPipelinedWorkerCount : kMaxWorkerCountOfTwoPeerThreads);
  const std::size_t peer_thread_count = std::min(std::max(share_count, surplus_count), config.count_replicas() - 1);
  const std::size_t worker_thread_count = thread_count - peer_thread_count;
  return {.worker_thread_count = worker_thread_count,
          .has_worker_on_sequencer_thread = worker_thread_count == 0,
          .has_worker_on_writer_thread =
              worker_thread_count < (is_pipelined ? kPipelinedWorkerCount : kSufficientWorkerCount),
          .peer_thread_count = peer_thread_count,
          .has_executor_thread = has_executor_thread};
}

}  // namespace flatlog
