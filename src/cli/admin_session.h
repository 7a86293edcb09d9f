// What the subcommands of `flatlog admin` that contact the cluster share.
#pragma once

#include <fmt/format.h>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/common_options.h"
#include "operations/cluster_operator.h"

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
  [[nodiscard]] const std::filesystem::path& get_config_path() const { return arguments_.config_path; }
  ClusterOperator& get_operator() { return operator_; }
  ClusterConnection& get_connection() { return connection_; }
  AdminClient& get_client() { return connection_.get_client(); }
  [[nodiscard]] Nanoseconds get_timeout_ns() const { return arguments_.get_timeout_ns(); }

  // Throws Error unless the reply is kOk.
  LeaderReply send_to_leader(RequestType type, const FixedLayout auto& payload) {
    return operator_.send_to_leader(type, payload);
  }

  // Returns the nodes that accepted the request. Throws Error if none answers, or if one refuses it.
  std::vector<ReplicaId> send_to_nodes(std::span<const NodeStatus> nodes, RequestType type,
                                       const FixedLayout auto& payload) {
    const auto replies =
        connection_.get_client().send_to_nodes(nodes, type, view_bytes(payload), arguments_.get_timeout_ns());
    std::vector<ReplicaId> accepted_ids;
    for (const NodeReply& reply : replies) {
      if (reply.reachability != Reachability::kAnswered) continue;
      if (!reply.is_ok()) throw RefusalError(reply.header.status, reply.header.reason);
      accepted_ids.push_back(reply.id);
    }
    if (accepted_ids.empty()) throw_error("no replica answers ({}); see `flatlog status`", replies.front().error);
    return accepted_ids;
  }

  // Throws Error, naming `event`, after the timeout.
  NodeStatuses wait_until(std::string_view event, const std::function<bool(const NodeStatuses&)>& is_done) {
    NodeStatuses nodes = connection_.wait_for_statuses(operator_.get_remaining_ns(), is_done);
    if (!is_done(nodes)) operator_.throw_timeout(event);
    return nodes;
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
  RequestArguments arguments_;
  Config config_;
  ClusterConnection connection_;
  ClusterOperator operator_{config_, connection_.get_client(), connection_.get_clock(), get_timeout_ns()};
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
    try {
      run_subcommand(session);
    } catch (const RefusalError& error) {
      if (arguments->is_json)
        print_json({{"status", get_name(error.get_status())}, {"reason", get_name(error.get_reason())}});
      throw;
    }
  });
}

}  // namespace flatlog
