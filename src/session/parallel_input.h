#pragma once

#include "base/parallel.h"
#include "base/progress_log.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// Adds threads and a progress log to any input.
class ParallelInput final : public SnapshotInput {
 public:
  ParallelInput(SnapshotInput& input, ProgressLog& progress) : input_(input), progress_(progress) {}

  void read_bytes(MutableBytes bytes) override {
    input_.read_bytes(bytes);
    progress_.add_bytes(bytes.size());
  }
  void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& task) override {
    progress_.report_progress();
    run_in_parallel(task_count, task);
  }
  [[nodiscard]] std::size_t get_thread_count() const override { return count_parallel_threads(); }

 private:
  SnapshotInput& input_;
  ProgressLog& progress_;
};

}  // namespace flatlog
