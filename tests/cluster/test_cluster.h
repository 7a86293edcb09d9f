// Real flatlog processes on free loopback ports. Failures of the harness throw, which fails the test.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "os/scoped_directory.h"
#include "provision/cluster_init.h"
#include "provision/local_cluster.h"

namespace flatlog::cluster_test {

using Json = nlohmann::json;
using Arguments = std::vector<std::string>;

// Bounds every wait. Only a failing test reaches it.
inline constexpr Nanoseconds kTimeoutNs = 60 * kSecond;

// Throws Error, naming `event`, if `is_done` is still false after kTimeoutNs.
void wait_until(std::string_view event, const std::function<bool()>& is_done);

std::string read_file(const std::filesystem::path& path);
std::vector<Json> parse_json_lines(const std::string& text);

// A new directory on the build directory's disk, which the destructor deletes.
class TemporaryDirectory : public ScopedDirectory {
 public:
  TemporaryDirectory();
};

// A TCP socket on loopback.
class LoopbackSocket {
 public:
  LoopbackSocket();
  ~LoopbackSocket();
  LoopbackSocket(const LoopbackSocket&) = delete;
  LoopbackSocket& operator=(const LoopbackSocket&) = delete;

  // Returns false if the port is in use.
  [[nodiscard]] bool listen_on_port(std::uint16_t port) const;
  [[nodiscard]] bool connect_to_port(std::uint16_t port) const;
  // Ignores a connection that the other side has closed.
  void send_bytes(Bytes bytes) const;
  // The result is short only if the connection closed. Throws Error after kTimeoutNs.
  [[nodiscard]] std::string receive_bytes(std::size_t size_bytes) const;

 private:
  int descriptor_;
};

// Returns the whole response, with its status line, or "" if nothing listens.
std::string fetch_http(std::uint16_t port, std::string_view path);

struct CommandResult {
  int exit_status = 0;
  std::string output;
  std::string error;

  [[nodiscard]] Json parse_json() const { return Json::parse(output); }
};

std::ostream& operator<<(std::ostream& stream, const CommandResult& result);

// NOLINTBEGIN(readability-identifier-naming): matchers follow the convention of GoogleMock.
MATCHER(Succeeds, "") { return arg.exit_status == 0; }
MATCHER_P(FailsWith, text, "") { return arg.exit_status != 0 && arg.error.find(text) != std::string::npos; }
// NOLINTEND(readability-identifier-naming)

// `flatlog ARGUMENTS` in the background. `prefix` is a program that runs it, with that program's arguments.
class FlatlogProcess {
 public:
  explicit FlatlogProcess(const Arguments& arguments, const Arguments& prefix = {});

  void send_signal(int signal_number) { process_.send_signal(signal_number); }
  [[nodiscard]] std::string read_output() const;
  void wait_for_output(std::string_view text) const;
  CommandResult wait_for_result();

 private:
  TemporaryDirectory directory_;
  ChildProcess process_;
};

inline CommandResult run_flatlog(const Arguments& arguments) { return FlatlogProcess(arguments).wait_for_result(); }

struct TestClusterOptions {
  std::size_t replica_count = 3;
  Arguments overrides;       // KEY=VALUE, after the defaults: small sizes, compact threads and long timeouts.
  Arguments init_arguments;  // Such as --tls.
  std::string state_machine = "ledger";
  std::filesystem::path node_executable = FLATLOG_EXECUTABLE;
};

// The constructor runs `flatlog init`. If the test has failed, the destructor prints the nodes' logs.
class TestCluster {
 public:
  explicit TestCluster(const TestClusterOptions& options = {});
  ~TestCluster();
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  [[nodiscard]] std::filesystem::path get_config_path() const;
  [[nodiscard]] const NodeConfig& get_node(ReplicaId id) const { return nodes_->get_config().get_node(id); }
  LocalCluster& get_nodes() { return *nodes_; }

  // Formats and starts all nodes, waits until all are verified, and returns the leader.
  ReplicaId start_cluster();
  // Stops the node with SIGTERM, starts it, and waits until it has caught up.
  void restart_node(ReplicaId id);
  // Sends SIGSTOP, and waits until all threads have stopped. On a busy host they can run long after the signal.
  void pause_node(ReplicaId id);
  // Kills the node and deletes its marker, as a reboot does.
  void reboot_node(ReplicaId id);

  // Replaces the value in the first line of cluster.toml that sets `key`.
  void set_key(const std::string& key, const std::string& value) const;
  // Appends a [[replica]] table that is not a founding member.
  void configure_new_replica(ReplicaId id);

  // Runs `flatlog ARGUMENTS --config FILE --json`.
  [[nodiscard]] CommandResult run_command(Arguments arguments) const;
  // The same with kTimeoutNs as --timeout-ms. Throws Error unless it succeeds.
  Json run_request(Arguments arguments) const;
  Json deposit_amount(std::uint64_t account_id, std::uint64_t amount) const;
  [[nodiscard]] std::uint64_t read_balance(std::uint64_t account_id) const;

  // The output of `flatlog status`, and its element for one node, for whose answer it waits while the node runs.
  [[nodiscard]] Json get_status() const;
  [[nodiscard]] Json get_node_status(ReplicaId id) const;

  ReplicaId wait_for_leader() const;
  // Waits until each running node has applied what the leader had committed, and each replica is verified.
  void wait_for_convergence();
  // Returns a running replica other than the leader.
  ReplicaId find_follower();

 private:
  TemporaryDirectory directory_;
  PortRange ports_ = claim_port_range();
  std::unique_ptr<LocalCluster> nodes_;
  int initial_exception_count_ = std::uncaught_exceptions();
};

}  // namespace flatlog::cluster_test
