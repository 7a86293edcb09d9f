#include "bench/generator.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <set>

#include "bench/thread_group.h"
#include "cluster/test_cluster.h"
#include "os/linux_clock.h"
#include "os/thread_stall.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::string_view kWorkload = R"(
seed = 1
connection_count = 24
account_count = 100
warmup_s = 0

[[phase]]
duration_s = 1
rate = 1200
arrival = "uniform"
account_zipf = 0
mix = { hold = 50, settle = 50 }
sizes = [[64, 1]]
)";

TEST(GeneratorTest, OtherThreadsSendTheRequestsOfAStalledThread) {
  constexpr std::size_t kThreadCount = 2;
  constexpr std::size_t kGroupCount = 12;
  TestCluster cluster;
  cluster.start_cluster();
  Client client(cluster.get_config_path());
  const bench::Workload workload = bench::parse_workload(kWorkload, "workload");
  const std::atomic<Index> verifier_read_index = 0;
  bench::Generator generator(workload, client,
                             {.identity = {.run_id = 1},
                              .group_plans = bench::plan_groups(workload, kGroupCount, UINT64_MAX),
                              .thread_count = kThreadCount,
                              .is_spinning = true},
                             verifier_read_index);
  std::array<std::atomic<pid_t>, kThreadCount> thread_ids{};
  bench::ThreadGroup threads;
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    threads.start_thread("generator", {}, [&, index](const std::stop_token& stop) {
      thread_ids.at(index) = gettid();
      generator.run_thread(index, stop);
    });
  }
  wait_until("the sessions", [&] { return generator.get_stage() == bench::GeneratorStage::kReady; });
  const std::vector<bench::RequestRing*> rings = generator.get_request_rings();
  std::vector<bench::Sample> samples;
  std::set<std::size_t> taken_over_groups;
  const auto collect_samples = [&] {
    for (std::size_t group_index = 0; group_index < kGroupCount; ++group_index) {
      rings[kThreadCount + group_index]->consume_requests(bench::kEndOfTime, [&](const bench::RequestSlot& slot) {
        samples.push_back(slot.sample);
        if (group_index % kThreadCount == 0 && slot.sample.thread_index == 1 && slot.sample.status == Status::kOk) {
          taken_over_groups.insert(group_index);
        }
      });
    }
  };

  install_thread_stall_handler();
  generator.start_load(read_monotonic_ns());
  wait_until("the first request of thread 0", [&] {
    collect_samples();
    return std::ranges::count(samples, 0, &bench::Sample::thread_index) > 0;
  });
  stall_thread(getpid(), thread_ids[0], kSecond);
  wait_until("the last reply", [&] { return generator.get_stage() == bench::GeneratorStage::kFinished; });
  threads.stop_threads();
  collect_samples();

  EXPECT_EQ(samples.size(), 1200);
  // A disk that becomes slower during the run causes a queue, and so refusals.
  EXPECT_TRUE(std::ranges::all_of(samples, [](const auto& sample) {
    return sample.status == Status::kOk || (sample.status == Status::kBusy && sample.reason == Reason::kQueueFull);
  }));
  EXPECT_TRUE(
      std::ranges::all_of(samples, [](const auto& sample) { return sample.send_time_ns >= sample.due_time_ns; }));
  EXPECT_GE(taken_over_groups.size(), (kGroupCount / kThreadCount) - 1);
}

}  // namespace
}  // namespace flatlog::cluster_test
