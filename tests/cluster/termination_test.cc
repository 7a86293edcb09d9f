// How commands end: on a signal, and when standard output cannot be written.
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::EndsWith;

constexpr int kTerminatedStatus = 128 + SIGTERM;

// Returns a prefix that runs `setup` in a shell, which then becomes flatlog with `redirection`.
Arguments make_shell_prefix(std::string_view redirection, std::string_view setup = ":") {
  return {"/bin/sh", "-c", fmt::format(R"({}; exec "$0" "$@" {})", setup, redirection)};
}

Arguments add_config(const TestCluster& cluster, Arguments arguments) {
  arguments.insert(arguments.end(), {"--config", cluster.get_config_path()});
  return arguments;
}

CommandResult terminate_process(FlatlogProcess& process) {
  process.send_signal(SIGTERM);
  return process.wait_for_result();
}

bool has_file_with_prefix(const fs::path& directory, std::string_view prefix) {
  std::error_code error;
  return std::ranges::any_of(fs::directory_iterator(directory, error), [&](const fs::directory_entry& entry) {
    return entry.path().filename().string().starts_with(prefix);
  });
}

// A named pipe with a reader that reads nothing.
class OutputPipe {
 public:
  OutputPipe() {
    CHECK(mkfifo(path_.c_str(), S_IRWXU) == 0);
    reader_ = adopt_descriptor(open(path_.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK), "open");
  }

  // Sends both output streams to the pipe, with the default action for SIGPIPE.
  [[nodiscard]] Arguments make_prefix() const {
    return {"/bin/sh", "-c", fmt::format(R"(exec env --default-signal=PIPE "$0" "$@" >{} 2>&1)", path_.string())};
  }
  void fill_buffer() const {
    while (write(reader_.get(), "\n", 1) == 1) {
    }
  }
  void wait_for_output() const {
    wait_until("output", [&] {
      pollfd request{.fd = reader_.get(), .events = POLLIN};
      return poll(&request, 1, 0) == 1;
    });
  }
  void close_reader() { reader_ = {}; }

 private:
  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path() / "pipe";
  FileDescriptor reader_;
};

class DaemonTest : public testing::Test {
 protected:
  DaemonTest() { cluster_.get_nodes().format_replicas(); }

  TestCluster cluster_{{.replica_count = 1, .overrides = {"fault_injection=true"}}};
  Arguments serve_arguments_ = add_config(cluster_, {"serve", "--replica", "1"});
  OutputPipe pipe_;
};

TEST_F(DaemonTest, ServeAndArchiveOutliveTheirReader) {
  const FlatlogProcess node(serve_arguments_, pipe_.make_prefix());
  cluster_.deposit_amount(1, 1);
  OutputPipe archive_pipe;
  const Index last_index = cluster_.deposit_amount(1, 1).at("index").get<Index>() + 1000;
  FlatlogProcess archiver(add_config(cluster_, {"archive", "--directory", cluster_.get_directory() / "archive", "--to",
                                                std::to_string(last_index)}),
                          archive_pipe.make_prefix());
  archive_pipe.wait_for_output();
  archive_pipe.close_reader();
  pipe_.close_reader();
  cluster_.run_request({"admin", "snapshot"});
  run_deposits(cluster_, 1000);
  EXPECT_EQ(archiver.wait_for_result().exit_status, 1);
  EXPECT_EQ(cluster_.read_balance(1), 2);
}

TEST_F(DaemonTest, ClusterOutlivesItsReader) {
  const TestCluster cluster;
  FlatlogProcess supervisor({"cluster", "--directory", cluster.get_directory()}, pipe_.make_prefix());
  cluster.deposit_amount(1, 1);
  pipe_.close_reader();
  const auto process_id = cluster.get_node_status(1).at("process_id").get<pid_t>();
  ASSERT_EQ(kill(process_id, SIGKILL), 0);
  wait_until("the supervisor has collected the node", [&] { return kill(process_id, 0) != 0; });
  cluster.deposit_amount(1, 1);
  EXPECT_EQ(terminate_process(supervisor).exit_status, 1);
}

TEST_F(DaemonTest, ClusterRestartsWithAnUnwritableStandardError) {
  pipe_.fill_buffer();
  for (const Arguments& prefix : {make_shell_prefix("2>/dev/full"), make_shell_prefix("2>&-"), pipe_.make_prefix()}) {
    FlatlogProcess supervisor({"cluster", "--directory", cluster_.get_directory()}, prefix);
    cluster_.deposit_amount(1, 1);
    EXPECT_THAT(terminate_process(supervisor), Succeeds()) << prefix.back();
  }
}

TEST_F(DaemonTest, NodeStartsAndStopsWithAStalledReader) {
  pipe_.fill_buffer();
  FlatlogProcess node(serve_arguments_, pipe_.make_prefix());
  cluster_.deposit_amount(1, 1);
  EXPECT_THAT(terminate_process(node), Succeeds());
}

TEST_F(DaemonTest, ArchiverContinuesAcrossAnOutageWithAStalledReader) {
  pipe_.fill_buffer();
  cluster_.get_nodes().start_nodes();
  const std::string archive = cluster_.get_directory() / "archive";
  const FlatlogProcess archiver(add_config(cluster_, {"archive", "--directory", archive}), pipe_.make_prefix());
  const auto archive_deposit = [&] {
    const std::string index = cluster_.deposit_amount(1, 1).at("index").dump();
    wait_until("the archived deposit", [&] {
      return run_flatlog({"read-archive", "--directory", archive, "--from", index}).output.ends_with('\n');
    });
  };
  archive_deposit();
  cluster_.restart_node(1);
  archive_deposit();
}

void cause_write_error(const TestCluster& cluster) {
  cluster.deposit_amount(1, 1);
  static_cast<void>(cluster.run_command({"admin", "inject-fault", "--replica", "1", "--disk-error", "EIO"}));
  static_cast<void>(cluster.run_command({"submit", "--text", "lost", "--timeout-ms", "3000"}));
}

TEST_F(DaemonTest, WriteErrorStopsTheNodeWithAStalledReader) {
  pipe_.fill_buffer();
  FlatlogProcess node(serve_arguments_, pipe_.make_prefix());
  cause_write_error(cluster_);
  EXPECT_EQ(node.wait_for_result().exit_status, 1);
}

TEST_F(DaemonTest, JsonLogContinuesToTheLastMessage) {
  serve_arguments_.emplace_back("--json");
  FlatlogProcess node(serve_arguments_);
  cause_write_error(cluster_);
  const CommandResult result = node.wait_for_result();
  EXPECT_EQ(result.error, "");
  EXPECT_THAT(result.output, testing::HasSubstr("leads term"));
  EXPECT_THAT(Json(parse_json_lines(result.output)).dump(), testing::HasSubstr("the replica stops"));
}

TEST_F(DaemonTest, SignalDuringStartupGivesStatus0) {
  const fs::path path = cluster_.get_node(1).data_directory / "metadata";
  const FileDescriptor file = adopt_descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open");
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  FlatlogProcess node(serve_arguments_, make_shell_prefix("2>&1"));
  node.wait_for_output("waiting for another process to unlock");
  EXPECT_THAT(terminate_process(node), Succeeds());
}

TEST_F(DaemonTest, FileSizeLimitBelowASegmentFailsTheStart) {
  EXPECT_THAT(FlatlogProcess(serve_arguments_, make_shell_prefix("", "ulimit -f 100")).wait_for_result(),
              FailsWith("ulimit -f"));
}

TEST(TerminationTest, EveryCommandFailsIfStandardOutputIsFullOrClosed) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const std::string index = cluster.deposit_amount(1, 1).at("index").dump();
  int count = 0;
  for (const char* redirection : {">/dev/full", ">&-"}) {
    const std::string path = directory.get_path() / std::to_string(++count);
    const std::vector<Arguments> commands = {{"--help"},
                                             {"--version"},
                                             {"init", "--directory", path + "-init"},
                                             add_config(cluster, {"status"}),
                                             add_config(cluster, {"status", "--watch", "--json"}),
                                             add_config(cluster, {"ledger", "balance", "--account", "1", "--json"}),
                                             add_config(cluster, {"ledger", "list"}),
                                             add_config(cluster, {"submit", "--text", "opaque"}),
                                             add_config(cluster, {"tail", "--from", "1"}),
                                             add_config(cluster, {"tail", "--from", "1", "--results"}),
                                             add_config(cluster, {"admin", "checksum"}),
                                             add_config(cluster, {"backup", "--directory", path + "-backup"}),
                                             add_config(cluster, {"archive", "--directory", path, "--to", index}),
                                             {"read-archive", "--directory", path}};
    for (const Arguments& arguments : commands) {
      EXPECT_THAT(FlatlogProcess(arguments, make_shell_prefix(redirection)).wait_for_result(),
                  FailsWith("cannot write to standard output"))
          << testing::PrintToString(arguments) << redirection;
    }
  }
}

TEST(TerminationTest, NodeServesAlthoughItsLogCannotBeWritten) {
  TestCluster cluster({.replica_count = 1});
  cluster.get_nodes().format_replicas();
  FlatlogProcess node(add_config(cluster, {"serve", "--replica", "1", "--json"}), make_shell_prefix(">/dev/full"));
  cluster.deposit_amount(1, 1);
  EXPECT_THAT(terminate_process(node), FailsWith("cannot write to standard output"));
}

TEST(TerminationTest, CommandsWithoutAnEndSucceedAfterAWholeLine) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster({.replica_count = 1, .overrides = {"segment_size_mib=32"}});
  cluster.start_cluster();
  run_deposits(cluster, 5000);
  for (const Arguments& arguments :
       {Arguments{"tail", "--from", "1"}, Arguments{"tail", "--from", "1", "--results"},
        Arguments{"status", "--watch", "--interval-ms", "3600000"}, Arguments{"archive", "--directory", archive}}) {
    FlatlogProcess process(add_config(cluster, arguments));
    process.wait_for_output("\n");
    const CommandResult result = terminate_process(process);
    EXPECT_EQ(result.exit_status, 0) << arguments.front() << result.error;
    EXPECT_THAT(result.output, EndsWith("\n"));
  }
  EXPECT_EQ(run_flatlog({"read-archive", "--directory", archive}).exit_status, 0);

  FlatlogProcess bounded(add_config(cluster, {"tail", "--from", "1", "--to", "999999999"}));
  bounded.wait_for_output("\n");
  EXPECT_EQ(terminate_process(bounded).exit_status, kTerminatedStatus);
}

TEST(TerminationTest, TailEndsAlthoughItsReaderHasStopped) {
  const TemporaryDirectory directory;
  const fs::path pipe_path = directory.get_path() / "pipe";
  ASSERT_EQ(mkfifo(pipe_path.c_str(), S_IRWXU), 0);
  const FileDescriptor pipe = adopt_descriptor(open(pipe_path.c_str(), O_RDWR | O_CLOEXEC), "open");
  TestCluster cluster({.replica_count = 1, .overrides = {"segment_size_mib=32"}});
  cluster.start_cluster();
  run_deposits(cluster, 1000);
  FlatlogProcess tail(add_config(cluster, {"tail", "--from", "1"}), make_shell_prefix(">" + pipe_path.string()));
  wait_until("a full pipe", [&] {
    pollfd request{.fd = pipe.get(), .events = POLLOUT};
    return poll(&request, 1, 0) == 0;
  });
  EXPECT_THAT(terminate_process(tail).exit_status, testing::AnyOf(kTerminatedStatus, 0));
}

TEST(TerminationTest, IdleTailEndsWithItsReader) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(1, 1);
  FlatlogProcess pipeline(add_config(cluster, {"tail", "--from", "1", "--results"}),
                          {"/bin/sh", "-c", R"(env --default-signal=PIPE "$0" "$@" | head -n 1)"});
  EXPECT_EQ(pipeline.wait_for_result().parse_json().at("result"), "ok");
}

TEST(TerminationTest, BackupDeletesItsIncompleteDirectory) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1, .overrides = {"election_timeout_ms=3000", "recovery_timeout_ms=3000"}});
  const LoopbackSocket silent_node;
  ASSERT_TRUE(silent_node.listen_on_port(cluster.get_node(1).address.port));
  const fs::path id_path = cluster.get_directory() / "process_id";
  FlatlogProcess process(
      add_config(cluster, {"backup", "--directory", backup}),
      make_shell_prefix("", fmt::format("mkdir -p {}.incomplete-$$/file; printf $$ > {}", backup, id_path.string())));
  wait_until("the signal thread", [&] {
    std::error_code error;
    const fs::directory_iterator threads("/proc/" + read_file(id_path) + "/task", error);
    return std::ranges::distance(threads) > 1;
  });
  EXPECT_EQ(terminate_process(process).exit_status, kTerminatedStatus);
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

TEST(TerminationTest, ClusterStopsWhileItFormatsAndFormatCanBeRepeated) {
  TestCluster cluster({.replica_count = 1, .overrides = {"segment_count=4096"}});
  const fs::path data_directory = cluster.get_node(1).data_directory;
  FlatlogProcess supervisor({"cluster", "--directory", cluster.get_directory()});
  wait_until("the first segment", [&] { return has_file_with_prefix(data_directory, "segment"); });
  EXPECT_THAT(terminate_process(supervisor), Succeeds());
  EXPECT_FALSE(has_file_with_prefix(data_directory, "metadata"));
  cluster.set_key("segment_count", "8");
  cluster.start_cluster();
}

TEST(TerminationTest, DoctorStopsAndDeletesItsFiles) {
  const TemporaryDirectory directory;
  FlatlogProcess doctor({"doctor", "--directory", directory.get_path(), "--duration-s", "120", "--rate", "100",
                         "--replicas", "1", "--connections", "1"});
  wait_until("the probe's files", [&] { return !fs::is_empty(directory.get_path()); });
  EXPECT_THAT(terminate_process(doctor), FailsWith("interrupted by signal"));
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace flatlog::cluster_test
