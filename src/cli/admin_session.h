// What the subcommands of `flatlog admin` that contact the cluster share.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/common_options.h"

namespace flatlog {

// The state of one subcommand that talks to the cluster.
class AdminSession {
 public:
  explicit AdminSession(const RequestArguments& arguments)
      : arguments_(arguments),
        config_(load_checked_config(arguments.config_path)),
        connection_(config_, arguments.certificate_name, Channel::kAdmin) {}

  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] const std::string& get_certificate_name() const { return arguments_.certificate_name; }
  AdminClient& get_client() { return connection_.get_client(); }
  [[nodiscard]] Nanoseconds get_timeout_ns() const { return arguments_.get_timeout_ns(); }

  // Throws Error unless the reply is kOk.
  LeaderReply send_to_leader(RequestType type, const FixedLayout auto& payload) {
    // After an election or a member's restart, the leader must first measure that member's apply delay.
    // Half of the timeout remains for the last attempt.
    Nanoseconds max_elapsed_ns = std::min(config_.disk_stall_timeout_ns, get_timeout_ns() / 2);
    const Nanoseconds start_ns = read_monotonic_ns();
    for (Nanoseconds elapsed_ns = 0;;) {
      const LeaderReply reply =
          connection_.get_client().send_to_leader(type, view_bytes(payload), get_timeout_ns() - elapsed_ns);
      if (reply.status == Status::kOk) return reply;
      const bool is_learner_refused = reply.reason == Reason::kLearnerCertificate;
      if (reply.reason != Reason::kReplicaNotCaughtUp && !is_learner_refused) fail_request(reply.status, reply.reason);
      // A node that has just been given a new certificate has to load it and reconnect.
      if (is_learner_refused) max_elapsed_ns = std::min(kCertificateReloadTimeoutNs, get_timeout_ns() / 2);
      std::this_thread::sleep_for(std::chrono::nanoseconds(config_.heartbeat_interval_ns));
      elapsed_ns = read_monotonic_ns() - start_ns;
      if (elapsed_ns > max_elapsed_ns) fail_request(reply.status, reply.reason);
    }
  }

  // Returns the nodes that accepted the request. Throws Error if none answers, or if one refuses it.
  std::vector<ReplicaId> send_to_nodes(std::span<const ReplicaId> ids, RequestType type,
                                       const FixedLayout auto& payload) {
    const auto replies =
        connection_.get_client().send_to_nodes(ids, type, view_bytes(payload), arguments_.get_timeout_ns());
    std::vector<ReplicaId> accepted_ids;
    for (const NodeReply& reply : replies) {
      if (reply.reachability != Reachability::kAnswered) continue;
      if (!reply.is_ok()) fail_request(reply.header.status, reply.header.reason);
      accepted_ids.push_back(reply.id);
    }
    if (accepted_ids.empty()) throw_error("no replica answers ({}); see `flatlog status`", replies.front().error);
    return accepted_ids;
  }

  // Throws Error, naming `event`, after the timeout.
  NodeStatuses wait_until(std::string_view event, const std::function<bool(const NodeStatuses&)>& is_done) {
    NodeStatuses nodes = connection_.wait_for_statuses(arguments_.get_timeout_ns(), is_done);
    if (!is_done(nodes)) throw_timeout(event);
    return nodes;
  }

  [[noreturn]] void throw_timeout(std::string_view event) const {
    throw_error("timeout after {} ms while waiting for {}; see `flatlog status`, or raise --timeout-ms",
                arguments_.timeout_ms, event);
  }

  // Returns the last statuses, whether or not `is_done` has accepted them within `timeout_ns`.
  NodeStatuses poll_statuses(Nanoseconds timeout_ns, const std::function<bool(const NodeStatuses&)>& is_done) {
    return connection_.wait_for_statuses(timeout_ns, is_done);
  }

  StatusDetails fetch_details(NodeStatus& node) {
    connection_.get_client().fetch_details(std::span(&node, 1), arguments_.get_timeout_ns());
    if (!node.details) throw_error("node {} has stopped answering; see `flatlog status`", node.id);
    return *node.details;
  }

  // Returns whether `node` has permanently stopped saving snapshots and computing state checksums.
  bool has_diverged(NodeStatus node) {
    connection_.get_client().fetch_details(std::span(&node, 1), std::min(kSecond, get_timeout_ns()));
    return node.details && node.details->result_state >= ResultState::kOutvoted;
  }

  void print_result(const Json& fields, const std::string& text) const {
    Json report = {{"status", get_name(Status::kOk)}};
    report.update(fields);
    if (arguments_.is_json) {
      print_json(report);
    } else {
      fmt::print("{}\n", text);
    }
  }

 private:
  static constexpr Nanoseconds kCertificateReloadTimeoutNs = 2 * kSecond;

  [[noreturn]] void fail_request(Status status, Reason reason) const {
    if (arguments_.is_json) print_json({{"status", get_name(status)}, {"reason", get_name(reason)}});
    throw Error(explain_refusal(status, reason));
  }

  RequestArguments arguments_;
  Config config_;
  ClusterConnection connection_;
};

inline CLI::App* add_admin_subcommand(CLI::App& admin, const std::string& name, const std::string& description,
                                      std::function<void(AdminSession&)> run_subcommand,
                                      std::uint32_t timeout_ms = 10'000) {
  auto arguments =
      std::make_shared<RequestArguments>(RequestArguments{.timeout_ms = timeout_ms, .certificate_name = "admin"});
  CLI::App* command = admin.add_subcommand(name, description);
  add_request_options(*command, *arguments);
  return command->callback([arguments, run_subcommand = std::move(run_subcommand)] {
    AdminSession session(*arguments);
    run_subcommand(session);
  });
}

}  // namespace flatlog
