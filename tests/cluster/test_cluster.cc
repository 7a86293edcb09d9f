#include "cluster/test_cluster.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <iostream>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "config/config_file.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::size_t kLogLineCount = 40;

sockaddr_in make_loopback_address(std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

Arguments concatenate_arguments(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Arguments get_overrides(const TestClusterOptions& options) {
  Arguments overrides = {
      "state_machine=" + options.state_machine,
      "thread_mode=compact",
      "allow_volatile_storage=true",
      "fault_injection=true",
      "ring_size_mib=2",
      "queue_size_kib=256",
      "segment_size_mib=1",
      "segment_count=8",
      "max_write_kib=256",
      "max_connections=128",
      "max_subscribers=16",
      "max_sessions=64",
      "max_window_slots=16384",
      "heartbeat_interval_ms=20",
      "election_timeout_ms=1000",
      "disk_stall_timeout_ms=30000",
  };
  if (options.state_machine == "ledger") {
    overrides = concatenate_arguments(
        overrides, {"max_accounts=4096", "max_holds=4096", "max_early_releases=64", "max_card_records=8192"});
  }
  return concatenate_arguments(overrides, options.overrides);
}

// Returns whether the child process is stopped by a signal, or has exited.
bool has_stopped(pid_t process_id) {
  siginfo_t state{};
  CHECK(waitid(P_PID, process_id, &state, WSTOPPED | WEXITED | WNOHANG | WNOWAIT) == 0);
  return state.si_pid != 0;
}

Json find_node_status(const Json& status, ReplicaId id) {
  for (const char* kind : {"replicas", "observers"}) {
    for (const Json& node : status.at(kind)) {
      if (node.at("id") == id) return node;
    }
  }
  throw_error("node {} is missing from {}", id, status.dump());
}

}  // namespace

void wait_until(std::string_view event, const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(kTimeoutNs);
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) throw_error("timeout while waiting for {}", event);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path, std::ios::binary).rdbuf();
  return text.str();
}

std::vector<Json> parse_json_lines(const std::string& text) {
  std::vector<Json> values;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) values.push_back(Json::parse(line));
  return values;
}

TemporaryDirectory::TemporaryDirectory()
    : ScopedDirectory(create_unique_directory(FLATLOG_TEST_DIRECTORY, "flatlog-test")) {}

LoopbackSocket::LoopbackSocket() : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const timeval timeout{.tv_sec = kTimeoutNs / kSecond};
  CHECK(setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) == 0);
}

LoopbackSocket::~LoopbackSocket() { close(descriptor_); }

bool LoopbackSocket::listen_on_port(std::uint16_t port) const {
  const sockaddr_in address = make_loopback_address(port);
  return bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
         listen(descriptor_, 1) == 0;
}

bool LoopbackSocket::connect_to_port(std::uint16_t port) const {
  const sockaddr_in address = make_loopback_address(port);
  return connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

void LoopbackSocket::send_bytes(Bytes bytes) const { send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL); }

std::string LoopbackSocket::receive_bytes(std::size_t size_bytes) const {
  std::string bytes(size_bytes, '\0');
  std::size_t received_bytes = 0;
  while (received_bytes < size_bytes) {
    const ssize_t result = recv(descriptor_, &bytes[received_bytes], size_bytes - received_bytes, 0);
    if (result < 0 && errno == EAGAIN)
      throw_error("timeout after receiving {} of {} bytes", received_bytes, size_bytes);
    if (result <= 0) break;
    received_bytes += result;
  }
  bytes.resize(received_bytes);
  return bytes;
}

std::string fetch_http(std::uint16_t port, std::string_view path) {
  const LoopbackSocket connection;
  if (!connection.connect_to_port(port)) return "";
  const std::string request = fmt::format("GET {} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n", path);
  connection.send_bytes(std::as_bytes(std::span(request)));
  return connection.receive_bytes(kMebibyte);
}

std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit status " << result.exit_status << "\nstdout: " << result.output
                << "\nstderr: " << result.error;
}

FlatlogProcess::FlatlogProcess(const Arguments& arguments, const Arguments& prefix)
    : process_({.arguments = concatenate_arguments(concatenate_arguments(prefix, {FLATLOG_EXECUTABLE}), arguments),
                .output_path = directory_.get_path() / "output",
                .error_path = directory_.get_path() / "error"}) {}

std::string FlatlogProcess::read_output() const { return read_file(directory_.get_path() / "output"); }

void FlatlogProcess::wait_for_output(std::string_view text) const {
  wait_until(text, [&] { return read_output().find(text) != std::string::npos; });
}

CommandResult FlatlogProcess::wait_for_result() {
  const std::optional<int> exit_status = process_.wait_for_exit(2 * kTimeoutNs);
  const std::string error = read_file(directory_.get_path() / "error");
  if (!exit_status) throw_error("timeout while waiting for a command to exit; its standard error is: {}", error);
  return {*exit_status, read_output(), error};
}

TestCluster::TestCluster(const TestClusterOptions& options) {
  Arguments arguments = {"init",
                         "--directory",
                         get_directory(),
                         "--replicas",
                         fmt::to_string(options.replica_count),
                         "--base-port",
                         fmt::to_string(ports_.base_port)};
  for (const std::string& value : get_overrides(options)) arguments.insert(arguments.end(), {"--set", value});
  const CommandResult result = run_flatlog(concatenate_arguments(arguments, options.init_arguments));
  if (result.exit_status != 0) throw Error(result.error);
  nodes_ = std::make_unique<LocalCluster>(LocalClusterOptions{get_config_path(), options.node_executable});
}

TestCluster::~TestCluster() {
  for (const NodeConfig& node : nodes_->get_config().nodes) {
    if (testing::Test::HasFailure() || std::uncaught_exceptions() > initial_exception_count_) {
      std::cerr << "Log of node " << node.id << ":\n" << nodes_->read_log_tail(node.id, kLogLineCount) << '\n';
    }
  }
  nodes_->remove_data();
}

std::filesystem::path TestCluster::get_config_path() const { return get_directory() / kConfigFileName; }

ReplicaId TestCluster::start_cluster() {
  nodes_->format_replicas();
  nodes_->start_nodes();
  wait_for_convergence();
  return wait_for_leader();
}

void TestCluster::restart_node(ReplicaId id) {
  nodes_->signal_node(id, SIGTERM);
  if (nodes_->wait_for_exit(id, kTimeoutNs) != 0) throw_error("node {} did not exit with status 0 on SIGTERM", id);
  nodes_->start_node(id);
  wait_for_convergence();
}

void TestCluster::pause_node(ReplicaId id) {
  if (!nodes_->is_running(id)) return;
  nodes_->signal_node(id, SIGSTOP);
  wait_until(fmt::format("node {} to stop", id), [&] { return has_stopped(nodes_->get_process_id(id)); });
}

void TestCluster::reboot_node(ReplicaId id) {
  nodes_->kill_node(id);
  nodes_->remove_marker(id);
}

void TestCluster::set_key(const std::string& key, const std::string& value) const {
  std::string text = read_file(get_config_path());
  const std::size_t start = text.find(fmt::format("\n{} = ", key));
  CHECK(start != std::string::npos);
  text.replace(start, text.find('\n', start + 1) - start, fmt::format("\n{} = {}", key, value));
  std::ofstream(get_config_path()) << text;
}

void TestCluster::configure_new_replica(ReplicaId id) {
  std::ofstream(get_config_path(), std::ios::app)
      << fmt::format("\n[[replica]]\nid = {}\nhost = \"127.0.0.1\"\nport = {}\nfounding_member = false\n", id,
                     ports_.base_port + id - 1);
  nodes_->reload_config();
}

CommandResult TestCluster::run_command(Arguments arguments) const {
  return run_flatlog(concatenate_arguments(std::move(arguments), {"--config", get_config_path(), "--json"}));
}

Json TestCluster::run_request(Arguments arguments) const {
  arguments.insert(arguments.end(), {"--timeout-ms", fmt::to_string(kTimeoutNs / kMillisecond)});
  const CommandResult result = run_command(arguments);
  if (result.exit_status != 0) throw_error("flatlog {}: {}{}", fmt::join(arguments, " "), result.output, result.error);
  return result.parse_json();
}

Json TestCluster::deposit_amount(std::uint64_t account_id, std::uint64_t amount) const {
  return run_request(
      {"ledger", "deposit", "--account", fmt::to_string(account_id), "--amount", fmt::to_string(amount)});
}

std::uint64_t TestCluster::read_balance(std::uint64_t account_id) const {
  return run_request({"ledger", "balance", "--account", fmt::to_string(account_id)}).at("available");
}

Json TestCluster::get_status() const { return run_command({"status"}).parse_json(); }

Json TestCluster::get_node_status(ReplicaId id) const {
  Json status;
  // On a loaded host, a running node can miss the timeout of `flatlog status`.
  wait_until(fmt::format("the status of node {}", id), [&] {
    status = find_node_status(get_status(), id);
    return status.at("reachable") == true || !nodes_->is_running(id) || has_stopped(nodes_->get_process_id(id));
  });
  return status;
}

ReplicaId TestCluster::wait_for_leader() const {
  return run_request({"status", "--wait-ms", fmt::to_string(kTimeoutNs / kMillisecond)}).at("leader_id");
}

void TestCluster::wait_for_convergence() {
  const Index commit_index = get_node_status(wait_for_leader()).at("commit_index");
  for (const NodeConfig& node : nodes_->get_config().nodes) {
    if (!nodes_->is_running(node.id)) continue;
    wait_until(fmt::format("node {} to catch up", node.id), [&] {
      if (!nodes_->is_running(node.id)) throw_error("node {} has exited", node.id);
      const Json status = get_node_status(node.id);
      return (node.is_observer || status.at("verified") == true) && status.at("applied_index") >= commit_index;
    });
  }
}

ReplicaId TestCluster::find_follower() {
  const ReplicaId leader_id = wait_for_leader();
  for (const NodeConfig& node : nodes_->get_config().nodes) {
    if (node.id != leader_id && !node.is_observer && nodes_->is_running(node.id)) return node.id;
  }
  throw_error("no follower is running");
}

}  // namespace flatlog::cluster_test
