#include "simulation/seed_sweep.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <map>
#include <memory>

#include "base/check.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxJobCount = 1024;
constexpr time_t kSeedCpuLimitSeconds = 60;

// Mapped in the parent and all workers.
struct SharedState {
  std::atomic<std::uint64_t> started_count = 0;
  std::atomic<bool> is_stopped = false;
  std::array<std::atomic<std::uint64_t>, kMaxJobCount> current_seeds{};
  std::atomic<std::uint64_t> passed_count = 0;
};

class Sweep {
 public:
  Sweep(const SweepOptions& options, const std::function<void(std::uint64_t)>& run_seed)
      : options_(options), run_seed_(run_seed) {
    void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    shared_ = std::construct_at(static_cast<SharedState*>(memory));
  }
  ~Sweep() { munmap(shared_, sizeof(SharedState)); }
  Sweep(const Sweep&) = delete;
  Sweep& operator=(const Sweep&) = delete;

  SweepResult run_workers() {
    for (std::size_t slot = 0; slot < std::min(options_.job_count, kMaxJobCount); ++slot) start_worker(slot);
    while (!workers_.empty()) wait_for_worker();
    std::ranges::sort(failures_, {}, &SeedFailure::seed);
    return {shared_->passed_count + failures_.size(), failures_};
  }

 private:
  struct Worker {
    std::size_t slot = 0;
    int error_descriptor = -1;  // Receives the worker's standard error.
  };

  void start_worker(std::size_t slot) {
    const int error_descriptor = memfd_create("stderr", 0);
    CHECK(error_descriptor >= 0 && std::fflush(nullptr) == 0);
    const pid_t process_id = fork();
    CHECK(process_id >= 0);
    if (process_id == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(error_descriptor, STDERR_FILENO);
      const int exit_code = run_seeds(slot);
      CHECK(std::fflush(nullptr) == 0);
      _exit(exit_code);
    }
    workers_[process_id] = {slot, error_descriptor};
  }

  int run_seeds(std::size_t slot) {
    while (!shared_->is_stopped) {
      const std::uint64_t offset = shared_->started_count++;
      if (offset > options_.last_seed - options_.first_seed) break;
      shared_->current_seeds.at(slot) = options_.first_seed + offset;
      const itimerval cpu_limit{.it_value = {.tv_sec = kSeedCpuLimitSeconds}};
      setitimer(ITIMER_PROF, &cpu_limit, nullptr);
      try {
        run_seed_(options_.first_seed + offset);
      } catch (const std::exception& exception) {
        fmt::print(stderr, "{}\n", exception.what());
        return 1;
      }
      ++shared_->passed_count;
    }
    return 0;
  }

  void wait_for_worker() {
    int status = 0;
    const auto node = workers_.extract(wait(&status));
    if (node.empty()) return;
    const auto [slot, error_descriptor] = node.mapped();
    if (status != 0) {
      failures_.push_back({shared_->current_seeds.at(slot), describe_failure(error_descriptor, status)});
      if (failures_.size() >= options_.max_failure_count) shared_->is_stopped = true;
      start_worker(slot);
    }
    close(error_descriptor);
  }

  static std::string describe_failure(int error_descriptor, int status) {
    std::string message(8192, '\0');
    message.resize(std::max<ssize_t>(pread(error_descriptor, message.data(), message.size(), 0), 0));
    message.erase(message.find_last_not_of('\n') + 1);
    return WIFSIGNALED(status) ? fmt::format("{} (signal {})", message, WTERMSIG(status)) : message;
  }

  const SweepOptions& options_;
  const std::function<void(std::uint64_t)>& run_seed_;
  SharedState* shared_;
  std::map<pid_t, Worker> workers_;
  std::vector<SeedFailure> failures_;
};

}  // namespace

SweepResult run_sweep(const SweepOptions& options, const std::function<void(std::uint64_t)>& run_seed) {
  return Sweep(options, run_seed).run_workers();
}

}  // namespace flatlog
