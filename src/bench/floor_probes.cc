#include "bench/floor_probes.h"

#include <poll.h>

#include <algorithm>
#include <cmath>

#include "base/arena.h"
#include "base/bytes.h"
#include "bench/probe_threads.h"
#include "bench/progress.h"
#include "bench/sampling.h"
#include "bench/thread_group.h"
#include "disk/linux_disk.h"
#include "os/cpu_set.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr std::uint64_t kPreemptionProbeRate = 200'000;
constexpr std::size_t kProbeFileBytes = 128 * kMebibyte;
constexpr std::size_t kMaxProbeWriteBytes = kMebibyte;
constexpr int kCompletionWaitMs = 100;

// The delay of each arrival, for each thread.
using DelayTable = std::vector<std::vector<Nanoseconds>>;

// Records, for each arrival, the `rank`-th smallest of the threads' delays, from 0.
Histogram compute_order_statistic(const DelayTable& delays_ns, std::size_t rank) {
  Histogram histogram;
  std::vector<Nanoseconds> column(delays_ns.size());
  for (std::size_t arrival = 0; arrival < delays_ns.front().size(); ++arrival) {
    std::ranges::transform(delays_ns, column.begin(), [&](const auto& row) { return row[arrival]; });
    std::ranges::sort(column);
    histogram.record_duration(column[rank]);
  }
  return histogram;
}

class ProbeWriter {
 public:
  ProbeWriter(Disk& disk, std::size_t writer_index, Bytes buffer)
      : file_(disk.open_file(fmt::format("probe-{}", writer_index))),
        queue_(disk.create_write_queue(1)),
        buffer_(buffer),
        block_size_bytes_(disk.get_block_size_bytes()) {
    for (std::size_t offset = 0; offset < kProbeFileBytes; offset += buffer.size()) file_->write_at(offset, buffer);
    file_->sync_data();
  }

  void write_commands(const ProbeSchedule& schedule, std::span<Nanoseconds> delays_ns, const std::stop_token& stop) {
    const bool is_spinning = queue_->get_wait_descriptor() < 0;
    for (std::size_t durable_count = 0; durable_count < delays_ns.size() && !stop.stop_requested();) {
      const std::size_t due_count = std::min({schedule.count_due(read_monotonic_ns()), delays_ns.size(),
                                              durable_count + (buffer_.size() / kProbeCommandBytes)});
      if (due_count == durable_count) {
        if (!is_spinning) sleep_for(schedule.get_due_time_ns(durable_count) - read_monotonic_ns());
        continue;
      }
      write_durably(round_up((due_count - durable_count) * kProbeCommandBytes, block_size_bytes_));
      const Nanoseconds now_ns = read_monotonic_ns();
      for (; durable_count < due_count; ++durable_count) {
        delays_ns[durable_count] = now_ns - schedule.get_due_time_ns(durable_count);
      }
    }
  }

 private:
  void write_durably(std::size_t size_bytes) {
    if (offset_ + size_bytes > kProbeFileBytes) offset_ = 0;
    queue_->submit_write(*file_, offset_, buffer_.first(size_bytes), 0);
    offset_ += size_bytes;
    pollfd descriptor{queue_->get_wait_descriptor(), POLLIN, 0};
    while (!queue_->poll_completion()) {
      if (descriptor.fd >= 0) poll(&descriptor, 1, kCompletionWaitMs);
    }
  }

  std::unique_ptr<File> file_;
  std::unique_ptr<WriteQueue> queue_;
  Bytes buffer_;
  std::size_t block_size_bytes_;
  std::size_t offset_ = 0;
};

}  // namespace

Histogram measure_preemption_floor(const CpuList& cpus, Nanoseconds duration_ns) {
  ProbeSchedule schedule(kPreemptionProbeRate, duration_ns);
  DelayTable delays_ns(cpus.size(), std::vector<Nanoseconds>(schedule.get_count()));
  schedule.start_schedule();
  run_probe_threads("Measuring preemption", schedule, cpus.size(), cpus,
                    [&](std::size_t thread_index, const std::stop_token& stop) {
                      for (std::size_t arrival = 0; arrival < schedule.get_count() && !stop.stop_requested();) {
                        const Nanoseconds delay_ns = read_monotonic_ns() - schedule.get_due_time_ns(arrival);
                        if (delay_ns >= 0) delays_ns[thread_index][arrival++] = delay_ns;
                      }
                    });
  return compute_order_statistic(delays_ns, cpus.size() - 1);
}

Histogram measure_disk_floor(const ProbeOptions& options, const std::filesystem::path& directory) {
  Arena arena(kMaxProbeWriteBytes);
  const MutableBytes buffer = arena.allocate_array<std::byte>(kMaxProbeWriteBytes, kDiskBufferAlignment);
  FastRandom(1).fill_bytes(buffer);
  const std::unique_ptr<Disk> disk = open_linux_disk(
      directory, {.allow_volatile_storage = true, .uses_wait_descriptor = options.spinning_cpus.empty()});
  std::vector<ProbeWriter> writers;
  writers.reserve(options.replica_count);
  for (std::size_t index = 0; index < options.replica_count; ++index) writers.emplace_back(*disk, index, buffer);

  ProbeSchedule schedule(options.rate, options.duration_ns);
  DelayTable delays_ns(writers.size(), std::vector<Nanoseconds>(schedule.get_count()));
  schedule.start_schedule();
  run_probe_threads("Measuring the disk", schedule, writers.size(), options.spinning_cpus,
                    [&](std::size_t thread_index, const std::stop_token& stop) {
                      // The kernel worker that completes a write must get this CPU at once.
                      if (!options.spinning_cpus.empty()) set_idle_priority();
                      writers[thread_index].write_commands(schedule, delays_ns[thread_index], stop);
                    });
  return compute_order_statistic(delays_ns, writers.size() / 2);
}

}  // namespace flatlog::bench
