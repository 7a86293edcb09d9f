// An embedded state machine whose advance_time throws. See journal/bugs/state-machines/failed-timer-stops-cluster.md.
#include "simulation/scenarios/payment_scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

// Each command starts a timer of 1 s, whose expiry throws.
class FailingTimer final : public StateMachine {
 public:
  std::size_t apply_command(const CommandContext& context, Bytes /*command*/, ResultBuffer /*result*/) override {
    deadline_ns_ = context.timestamp_ns + kSecond;
    return 0;
  }
  void advance_time(Nanoseconds timestamp_ns) override {
    if (timestamp_ns >= deadline_ns_) throw std::out_of_range("no such timer");
  }
  [[nodiscard]] Nanoseconds get_next_deadline() const override { return deadline_ns_; }
  void save_snapshot(SnapshotOutput& output) const override { output.write_bytes(view_bytes(deadline_ns_)); }
  void load_snapshot(SnapshotInput& input) override { input.read_bytes(view_mutable_bytes(deadline_ns_)); }

 private:
  Nanoseconds deadline_ns_ = kNoDeadline;
};

class FailedTimerScenario : public PaymentScenario {
 protected:
  void restart_replicas() {
    static const StateMachineType type{.name = "payments", .create = [](const auto& /*options*/, auto& /*memory*/) {
                                         return std::make_unique<FailingTimer>();
                                       }};
    for (const ReplicaId id : {1, 2, 3}) get_node(id).crash_process();
    for (const ReplicaId id : {1, 2, 3}) {
      get_node(id).set_state_machine_type(type);
      get_node(id).allow_error_exit("advance_time");
      get_node(id).start_process();
    }
    get_cluster().advance_time(3 * kSecond);
  }
};

TEST_F(FailedTimerScenario, KnownIssueClusterResumesWithoutANewExecutable) {
  start_cluster(kVersion1, {.replica_count = 3, .node = {.is_embedded = true}});
  allow_divergence();
  restart_replicas();
  RawClient client(get_cluster(), wait_for_leader());
  const SessionId session_id = client.register_session();
  client.send_request(RequestType::kCommand, {.session_id = session_id, .sequence = 1, .mark = 1});
  ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
  get_cluster().advance_time(3 * kSecond);
  restart_replicas();
  const bool serves_after_restart = get_cluster().find_leader() != 0;
  get_cluster().get_config().skipped_commands = {{session_id, 1}};
  restart_replicas();
  check_known_issue(serves_after_restart || get_cluster().find_leader() != 0,
                    "neither a restart nor a skip of the timer's command lets a replica serve");
}

}  // namespace
}  // namespace flatlog
