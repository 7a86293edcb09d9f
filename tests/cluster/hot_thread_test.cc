// How the threads of a replica divide their work and their CPUs.
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <sstream>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "os/cpu_set.h"
#include "protocol/client_messages.h"
#include "support/memory_lock.h"

namespace flatlog::cluster_test {
namespace {

pid_t find_thread(pid_t process_id, const std::string& name) {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    if (read_file(task.path() / "comm") == name + "\n") return std::stoi(task.path().filename());
  }
  throw_error("process {} has no thread named {}", process_id, name);
}

// Keeps one thread of a child process stopped, as if it were blocked in a system call.
class StoppedThread {
 public:
  StoppedThread(pid_t process_id, const std::string& name) : thread_id_(find_thread(process_id, name)) {
    is_stopped_ = ptrace(PTRACE_SEIZE, thread_id_, nullptr, nullptr) == 0;
    if (!is_stopped_) return;
    CHECK(ptrace(PTRACE_INTERRUPT, thread_id_, nullptr, nullptr) == 0);
    CHECK(waitpid(thread_id_, nullptr, __WALL) == thread_id_);
  }
  ~StoppedThread() { ptrace(PTRACE_DETACH, thread_id_, nullptr, nullptr); }
  StoppedThread(const StoppedThread&) = delete;
  StoppedThread& operator=(const StoppedThread&) = delete;

  // Lets the thread run until it enters the system call `number`.
  void run_to_system_call(std::uint64_t number) const {
    CHECK(ptrace(PTRACE_SETOPTIONS, thread_id_, nullptr, PTRACE_O_TRACESYSGOOD) == 0);
    for (__ptrace_syscall_info info{}; info.op != PTRACE_SYSCALL_INFO_ENTRY || info.entry.nr != number;) {
      CHECK(ptrace(PTRACE_SYSCALL, thread_id_, nullptr, nullptr) == 0);
      CHECK(waitpid(thread_id_, nullptr, __WALL) == thread_id_);
      CHECK(ptrace(PTRACE_GET_SYSCALL_INFO, thread_id_, sizeof(info), &info) > 0);
    }
  }

  // False if the host forbids ptrace.
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  pid_t thread_id_;
  bool is_stopped_ = false;
};

// Restricts the calling thread, and the processes that it starts, to `cpu_count` of its CPUs.
class CpuLimit {
 public:
  explicit CpuLimit(std::size_t cpu_count) { set_thread_affinity(std::span(cpus_).last(cpu_count)); }
  ~CpuLimit() { move_thread(0, cpus_); }
  CpuLimit(const CpuLimit&) = delete;
  CpuLimit& operator=(const CpuLimit&) = delete;

 private:
  const CpuList cpus_ = get_thread_affinity();
};

// ext4 updates the modification time inside a submission, where it can wait for the journal.
TEST(HotThreadTest, LeaderCommitsWhileItsLogWriterIsBlocked) {
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  const Json initial_status = cluster.get_node_status(leader_id);
  {
    const StoppedThread writer(cluster.get_nodes().get_process_id(leader_id), "disk-log");
    if (!writer.is_stopped()) GTEST_SKIP() << "ptrace is forbidden here";
    const Index first_index = cluster.deposit_amount(1, 5).at("index");
    cluster.deposit_amount(1, 7);
    EXPECT_EQ(cluster.read_balance(1), 12);
    Json status;
    wait_until("a status with the commits", [&] {
      status = cluster.get_node_status(leader_id);
      return status.at("commit_index") > first_index;
    });
    EXPECT_EQ(status.at("term"), initial_status.at("term"));
    EXPECT_LT(status.at("durable_index"), first_index);
  }
  expect_consistent_state(cluster, run_deposits(cluster, 10), 3);
}

// The parameter is the number of CPUs in the affinity mask of each replica.
using CompactLayoutTest = testing::TestWithParam<std::size_t>;

TEST_P(CompactLayoutTest, CommitsAcrossATransferAndWithABlockedLogWriter) {
  if (get_thread_affinity().size() < 3 * GetParam())
    GTEST_SKIP() << "the host has too few CPUs for three such replicas";
  const CpuLimit cpu_limit(GetParam());
  TestCluster cluster;
  cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(500);
  const ReplicaId leader_id = cluster.run_request({"admin", "transfer-leadership"}).at("leader_id");
  load.wait_for_acknowledgements(500);
  const std::uint64_t deposit_count = load.finish_load();
  const pid_t process_id = cluster.get_nodes().get_process_id(leader_id);
  if (GetParam() >= 4) find_thread(process_id, "hot-client-1");
  if (GetParam() >= 8) find_thread(process_id, "hot-peer-0");
  {
    const StoppedThread writer(process_id, "disk-log");
    for (int count = 0; count < 4; ++count) cluster.deposit_amount(1, 5);
    EXPECT_EQ(cluster.read_balance(1), 20);
  }
  expect_consistent_state(cluster, deposit_count, 3);
}

INSTANTIATE_TEST_SUITE_P(CpuCounts, CompactLayoutTest, testing::Values(2, 4, 8));

// With dedicated threads, a follower's sequencer usually runs on the log writer's thread.
TEST(HotThreadTest, FollowerRunsItsSequencerWhileAWriteSubmissionBlocks) {
  TestCluster cluster({.overrides = {"thread_mode=auto", "disk_backend=aio"}});
  if (cluster.get_node(1).cpus.empty()) GTEST_SKIP() << "the host has too few CPUs for dedicated threads";
  cluster.set_key("thread_mode", R"("dedicated")");
  const ReplicaId follower_id = (cluster.start_cluster() % 3) + 1;
  const StoppedThread writer(cluster.get_nodes().get_process_id(follower_id), "disk-log");
  if (!writer.is_stopped()) GTEST_SKIP() << "ptrace is forbidden here";
  cluster.deposit_amount(1, 5);
  writer.run_to_system_call(SYS_io_submit);
  const Index index = cluster.deposit_amount(1, 7).at("index");
  wait_until("the follower's result",
             [&] { return cluster.get_node_status(follower_id).at("applied_index") >= index; });
  EXPECT_LT(cluster.get_node_status(follower_id).at("durable_index"), index);
}

// The sequencer answers a command of an unknown session at once, so the outcome depends only on whether it
// admits as many requests per loop as the client agent reads. The burst is several times the queue's capacity.
constexpr std::size_t kBurstRequestCount = 4000;

// Sends commands of an unknown session in one write. Returns the number of replies by status.
std::map<std::string, std::size_t> send_burst() {
  constexpr std::size_t kRequestBytes = 128;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const LoopbackSocket socket;
  EXPECT_TRUE(socket.connect_to_port(cluster.get_node(1).address.port));
  socket.send_bytes(view_bytes(Hello{
      .channel = Channel::kClient, .cluster_id = cluster.get_nodes().get_config().cluster_id, .recipient_id = 1}));
  EXPECT_EQ(socket.receive_bytes(sizeof(Hello)).size(), sizeof(Hello));

  const RequestHeader header{make_frame_header(RequestType::kCommand, kRequestBytes), 1, 1, 1};
  std::vector<std::byte> burst(kBurstRequestCount * kRequestBytes);
  for (std::size_t offset = 0; offset < burst.size(); offset += kRequestBytes) {
    copy_bytes(std::span(burst).subspan(offset), view_bytes(header));
  }
  socket.send_bytes(burst);

  std::map<std::string, std::size_t> reply_counts;
  for (std::size_t count = 0; count < kBurstRequestCount; ++count) {
    const std::string reply = socket.receive_bytes(sizeof(ReplyHeader));
    if (reply.size() != sizeof(ReplyHeader)) throw_error("the connection closed after {} replies", count);
    ++reply_counts[get_name(load_struct<ReplyHeader>(std::as_bytes(std::span(reply))).status)];
  }
  return reply_counts;
}

TEST(HotThreadTest, SequencerDrainsEachReadOfABurstWithoutQueueFull) {
  const CpuLimit cpu_limit(1);  // One thread then runs both.
  EXPECT_THAT(send_burst(), testing::ElementsAre(testing::Pair("session_expired", kBurstRequestCount)));
}

// A worker's thread can fill the queue while the sequencer's thread has no CPU.
TEST(HotThreadTest, SeveralThreadsAnswerEachRequestOfABurst) {
  std::map<std::string, std::size_t> reply_counts = send_burst();
  EXPECT_GT(reply_counts["session_expired"], 0);
  EXPECT_EQ(reply_counts["session_expired"] + reply_counts["busy"], kBurstRequestCount);
}

TEST(HotThreadTest, CodeAndStacksAreLockedIfTheLimitAllows) {
  if (!can_lock_all_memory()) GTEST_SKIP() << "RLIMIT_MEMLOCK is limited, or a sanitizer replaces mlockall";
  TestCluster cluster({.replica_count = 1});
  const pid_t process_id = cluster.get_nodes().get_process_id(cluster.start_cluster());
  wait_until("locked code and a locked stack", [&] {
    const std::string mappings = read_file(fmt::format("/proc/{}/smaps", process_id));
    return std::ranges::all_of(std::array{" r-xp ", "[stack]"}, [&](const char* label) {
      const std::size_t offset = mappings.find("VmFlags:", mappings.find(label));
      return mappings.find(" lo ", offset) < mappings.find('\n', offset);
    });
  });
}

// A network thread maps its heap at its first handshake.
TEST(HotThreadTest, DedicatedNodeLocksLaterMappings) {
  if (!can_lock_all_memory()) GTEST_SKIP() << "RLIMIT_MEMLOCK is limited, or a sanitizer replaces mlockall";
  TestCluster cluster({.replica_count = 1, .overrides = {"thread_mode=auto"}, .init_arguments = {"--tls"}});
  if (get_thread_affinity().size() < 12) GTEST_SKIP() << "the host has too few CPUs for dedicated threads";
  cluster.set_key("thread_mode", R"("dedicated")");
  const pid_t process_id = cluster.get_nodes().get_process_id(cluster.start_cluster());
  const auto are_mappings_locked = [&] {
    std::istringstream mappings(read_file(fmt::format("/proc/{}/smaps", process_id)));
    for (std::string line; std::getline(mappings, line);) {
      const auto has_flag = [&](const char* flag) { return line.find(flag) != std::string::npos; };
      if (line.starts_with("VmFlags:") && has_flag(" wr ") && !has_flag(" sh ") && !has_flag(" lo ")) return false;
    }
    return true;
  };
  wait_until("locked mappings", are_mappings_locked);
  for (int count = 0; count < 8; ++count) cluster.deposit_amount(1, 5);
  cluster.run_request({"admin", "snapshot"});
  EXPECT_TRUE(are_mappings_locked());
}

// A killed process frees its memory on the CPU of its last thread, which must not be one of the leader's.
TEST(HotThreadTest, OnlyTheLeaderHasThreadsOnLeaderCpus) {
  TestCluster cluster({.overrides = {"thread_mode=auto"}});
  if (cluster.get_node(1).cpus.empty()) GTEST_SKIP() << "the host has too few CPUs for dedicated threads";
  cluster.set_key("thread_mode", R"("dedicated")");
  const ThreadConfig& threads = cluster.get_nodes().get_config().threads;
  const cpu_set_t background_cpus = make_cpu_set(threads.background_cpus);
  const auto is_in_background = [&](ReplicaId id) {
    cpu_set_t cpus{};
    CHECK(sched_getaffinity(find_thread(cluster.get_nodes().get_process_id(id), "hot-client-0"), sizeof(cpus), &cpus) ==
          0);
    CPU_AND(&cpus, &cpus, &background_cpus);
    return CPU_COUNT(&cpus) > 0;
  };
  const auto wait_for_placement = [&](ReplicaId leader_id) {
    for (const ReplicaId id : {1, 2, 3}) {
      wait_until("the affinity of hot-client-0", [&] { return is_in_background(id) == (id != leader_id); });
    }
  };
  wait_for_placement(cluster.start_cluster());
  wait_for_placement(cluster.run_request({"admin", "transfer-leadership"}).at("leader_id"));
}

}  // namespace
}  // namespace flatlog::cluster_test
