#include "provision/cpu_map.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "os/cpu_set.h"
#include "support/system_call_failure.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

HostCpus make_host(std::size_t cpu_count, const CpuList& disk_interrupt = {}) {
  HostCpus host{CpuList(cpu_count), disk_interrupt};
  std::iota(host.allowed.begin(), host.allowed.end(), 0);
  return host;
}

Config make_config(const std::vector<std::string>& hosts) {
  Config config;
  for (const std::string& host : hosts) {
    config.nodes.push_back({.id = static_cast<ReplicaId>(config.nodes.size() + 1), .address = make_address(host, 1)});
  }
  return config;
}

TEST(CpuPlanTest, FiveReplicasOn32CpusAvoidCpuZeroAndTheDiskInterrupt) {
  const HostCpuPlan plan = plan_shared_host(make_host(32, {17}), 5).value();
  EXPECT_THAT(plan.replica_cpus, testing::AllOf(SizeIs(5), testing::Each(SizeIs(2))));
  EXPECT_THAT(plan.threads.leader_cpus, SizeIs(8));
  EXPECT_THAT(plan.threads.generator_cpus, SizeIs(9));
  EXPECT_THAT(plan.threads.background_cpus, ElementsAre(0, 1, 17, 30, 31));
}

TEST(CpuPlanTest, EveryPlanUsesEachAllowedCpuOnce) {
  for (std::size_t cpu_count = 1; cpu_count <= 96; ++cpu_count) {
    for (const std::size_t replica_count : {1, 3, 5, 7}) {
      HostCpus host = make_host(cpu_count, {1000});
      for (int& cpu : host.allowed) cpu = (2 * cpu) + 1;
      const std::optional<HostCpuPlan> plan = plan_shared_host(host, replica_count);
      ASSERT_EQ(plan.has_value(), cpu_count >= (2 * replica_count) + 6) << cpu_count << " " << replica_count;
      if (!plan) continue;
      std::vector<CpuList> lists = plan->replica_cpus;
      lists.insert(lists.end(),
                   {plan->threads.leader_cpus, plan->threads.generator_cpus, plan->threads.background_cpus});
      CpuList used;
      for (const CpuList& list : lists) {
        EXPECT_GE(list.size(), 2);
        used.insert(used.end(), list.begin(), list.end());
      }
      std::ranges::sort(used);
      EXPECT_EQ(used, host.allowed);
    }
  }
}

TEST(CpuMapTest, ConfiguredListsApplyOnlyIfAllTheirCpusAreAllowed) {
  Config config = make_config({"127.0.0.1", "localhost"});
  config.nodes[0].cpus = {2, 3};
  config.threads = {.leader_cpus = {4, 15}, .background_cpus = {0}, .generator_cpus = {99}};
  const CpuMap map = resolve_cpu_map(config, 1, make_host(16));
  EXPECT_TRUE(map.is_dedicated);
  EXPECT_THAT(map.own_cpus, ElementsAre(2, 3));
  EXPECT_THAT(map.leader_cpus, ElementsAre(4, 15));
  EXPECT_FALSE(resolve_cpu_map(config, 1, make_host(15)).is_dedicated);
  EXPECT_FALSE(resolve_cpu_map(config, 2, make_host(16)).is_dedicated);

  config.threads.mode = ThreadMode::kCompact;
  EXPECT_THAT(resolve_cpu_map(config, 1, make_host(16)).own_cpus, IsEmpty());
  config.threads.mode = ThreadMode::kDedicated;
  EXPECT_THAT([&] { resolve_cpu_map(config, 1, make_host(15)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("[4, 15]")));
}

TEST(CpuMapTest, ConfiguredListsMayNameIsolatedCpus) {
  Config config = make_config({"a.example"});
  config.nodes[0].cpus = {8, 9};
  config.threads = {.leader_cpus = {10, 11}, .background_cpus = {0}};
  HostCpus host = make_host(8);
  host.isolated = {8, 9, 10, 11};
  EXPECT_THAT(resolve_cpu_map(config, 1, host).own_cpus, ElementsAre(8, 9));

  // A derived map must not silently replace lists that do not fit.
  host.isolated.pop_back();
  config.threads.mode = ThreadMode::kDedicated;
  EXPECT_THAT([&] { resolve_cpu_map(config, 1, host); }, testing::ThrowsMessage<Error>(testing::HasSubstr("[10, 11]")));
}

TEST(CpuMapTest, CpusOutsideTheInheritedMaskAreDetectedAsIsolated) {
  const CpuList cpus = get_thread_affinity();
  std::jthread([&] {
    set_thread_affinity(std::span(cpus).first(1));
    const HostCpus host = detect_host_cpus();
    EXPECT_THAT(host.allowed, ElementsAre(cpus[0]));
    EXPECT_TRUE(host.can_select_cpus(cpus));
    EXPECT_FALSE(host.can_select_cpus({CPU_SETSIZE - 1}));
    EXPECT_EQ(get_thread_affinity(), host.allowed);
  }).join();
}

TEST(CpuMapTest, NoCpuIsIsolatedIfTheMaskCannotBeChanged) {
  std::jthread([] {
    fail_system_call(SYS_sched_setaffinity, EPERM);
    HostCpus host;
    ASSERT_NO_THROW(host = detect_host_cpus());
    EXPECT_EQ(host.allowed, get_thread_affinity());
    EXPECT_THAT(host.isolated, IsEmpty());
  }).join();
}

TEST(CpuMapTest, ReplicaAloneOnItsHostDerivesAMapFromTwelveCpus) {
  Config config = make_config({"a.example", "b.example", "c.example"});
  const CpuMap map = resolve_cpu_map(config, 2, make_host(12, {3}));
  EXPECT_THAT(map.own_cpus, ElementsAre(1, 2));
  EXPECT_THAT(map.leader_cpus, ElementsAre(4, 5, 6, 7, 8));
  EXPECT_THAT(map.background_cpus, ElementsAre(0, 9, 10, 11));
  EXPECT_THAT(map.disk_cpus, ElementsAre(3));
  EXPECT_THAT(resolve_cpu_map(config, 2, make_host(96)).leader_cpus, SizeIs(8));
  EXPECT_FALSE(resolve_cpu_map(config, 2, make_host(11)).is_dedicated);
  config.nodes[1].is_observer = true;
  EXPECT_FALSE(resolve_cpu_map(config, 2, make_host(12)).is_dedicated);
}

TEST(CpuMapTest, DedicatedModeSpinsOnFiveOfEightCpus) {
  Config config = make_config({"a.example", "b.example", "c.example"});
  config.threads.mode = ThreadMode::kDedicated;
  EXPECT_THAT(resolve_cpu_map(config, 2, make_host(8)).leader_cpus, SizeIs(3));
  EXPECT_THROW(resolve_cpu_map(config, 2, make_host(7)), Error);
}

TEST(CpuMapTest, CompactReplicaCountsOnlyCpusThatCanBeItsOwn) {
  const Config separate = make_config({"a.example", "b.example", "c.example"});
  const Config local = make_config({"127.0.0.1", "127.0.0.1", "127.0.0.1"});
  HostCpus host = make_host(4);
  EXPECT_EQ(resolve_cpu_map(separate, 1, host).compact_cpu_count, 4);
  EXPECT_EQ(resolve_cpu_map(local, 1, host).compact_cpu_count, 1);
  EXPECT_EQ(resolve_cpu_map(make_config({"127.0.0.1"}), 1, host).compact_cpu_count, 1);
  host.isolated = {4, 5, 6, 7, 8, 9, 10, 11};
  EXPECT_EQ(resolve_cpu_map(local, 1, host).compact_cpu_count, 4);

  host = make_host(64);
  host.is_throttled = true;
  host.quota_cpu_count = 3;
  EXPECT_EQ(resolve_cpu_map(separate, 1, host).compact_cpu_count, 3);
}

TEST(CpuMapTest, ThreadsSpinUnderACpuQuotaOnlyOnRequest) {
  HostCpus host = make_host(32);
  host.is_throttled = true;
  EXPECT_FALSE(plan_shared_host(host, 5).has_value());
  Config config = make_config({"a.example", "b.example", "c.example"});
  EXPECT_FALSE(resolve_cpu_map(config, 1, host).is_dedicated);
  config.threads.mode = ThreadMode::kDedicated;
  EXPECT_TRUE(resolve_cpu_map(config, 1, host).is_dedicated);
}

TEST(DiskInterruptTest, FindsTheCpuByItsColumnAndIgnoresOtherDevices) {
  EXPECT_THAT(find_disk_interrupt_cpus("     CPU0 CPU2 CPU5\n"
                                       " 36:    3    0  900  PCI-MSIX 1-edge virtio1-req.0\n"
                                       " 38: 9000    0    0  PCI-MSIX 1-edge virtio2-input.0\n"
                                       "ERR:    0\n"),
              ElementsAre(5));
}

TEST(DiskInterruptTest, PreviousWriterOfAMultiQueueDriveIsNoInterruptCpu) {
  for (const std::string name : {"nvme0q", "virtio1-req.", "mpt3sas0-msix", "megasas0-msix"}) {
    EXPECT_THAT(
        find_disk_interrupt_cpus(fmt::format(
            "CPU0 CPU1\n 40: 3 0 PCI-MSIX 1-edge {0}1\n 41: 0 90000 PCI-MSIX 2-edge {0}2\n 42: 70 0 PCI-MSI ahci0\n",
            name)),
        IsEmpty())
        << name;
  }
}

TEST(DiskInterruptTest, AdminQueueAndOtherDrivesAreNotFurtherQueues) {
  EXPECT_THAT(find_disk_interrupt_cpus("CPU0 CPU1\n 40: 9 0 nvme0q0\n 41: 0 900 nvme0q1\n 42: 9 0 nvme1q1\n"),
              ElementsAre(1));
}

TEST(DiskInterruptTest, EvenlySpreadInterruptsReserveNoCpu) {
  EXPECT_THAT(find_disk_interrupt_cpus("CPU0 CPU1 CPU2 CPU3\n 40: 5 5 0 0 nvme0q1\n 41: 0 0 5 5 nvme0q2\n"), IsEmpty());
  EXPECT_THAT(find_disk_interrupt_cpus(""), IsEmpty());
}

}  // namespace
}  // namespace flatlog
