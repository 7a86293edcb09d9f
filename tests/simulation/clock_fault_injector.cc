#include "simulation/clock_fault_injector.h"

#include "raft/clock/clock_anchor_math.h"

namespace flatlog {
namespace {

constexpr int kMaxDriftPpm = 200;
constexpr Nanoseconds kAdminTimeoutNs = 500 * kMillisecond;

Nanoseconds get_max_wall_offset_ns(SimulatedCluster& cluster) {
  Nanoseconds wall_ns = 0;
  for (SimulatedNode& node : cluster.get_nodes()) wall_ns = std::max(wall_ns, node.get_clock().get_wall_ns());
  return wall_ns - cluster.get_scheduler().get_now_ns();
}

}  // namespace

ClockFaultInjector::ClockFaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      mode_(std::array{Mode::kSlowdowns, Mode::kSlowdowns, Mode::kLag,
                       Mode::kWrongClocks}[draw_uniform(scheduler_.get_random(), 0U, 3U)]) {
  cluster.get_history().allow_log_time_jumps();
  for (SimulatedNode& node : cluster.get_nodes())
    node.get_clock().set_drift_ppm(kMaxDriftPpm * draw_uniform(scheduler_.get_random(), -1, 1));
}

ClockFaultInjector::~ClockFaultInjector() {
  for (SimulatedNode* node : stopped_nodes_) node->start_process();
}

void ClockFaultInjector::run_faults() {
  History& history = cluster_.get_history();
  while (history.get_log_time_ns() == 0) scheduler_.sleep_for(kMillisecond);
  if (mode_ == Mode::kLag) {
    start_lag();
  } else {
    bound_ = &history.limit_early_expiry(mode_ == Mode::kWrongClocks ? kMaxOutageStepNs : 0);
  }
  if (mode_ == Mode::kSlowdowns) bound_->set_max_wall_offset(get_max_wall_offset_ns(cluster_));
  while (true) {
    sleep_up_to(kSecond);
    if (mode_ != Mode::kLag) step_wall_clocks();
    if (mode_ == Mode::kSlowdowns && scheduler_.draw_chance(0.5)) {
      miss_slowdown();
    } else if (mode_ == Mode::kSlowdowns) {
      adopt_wall_clocks(/*is_cancellation=*/scheduler_.draw_chance(0.2));
    } else if (scheduler_.draw_chance(0.5)) {
      reboot_nodes(scheduler_.draw_chance(0.5) ? draw_node().get_id() : 0);
    }
  }
}

// An outage that exceeds kMaxOutageStepNs leaves the lag. The bound starts with the first command after it.
void ClockFaultInjector::start_lag() {
  History& history = cluster_.get_history();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    const Nanoseconds error_ns = scheduler_.draw_chance(0.3) ? draw_uniform(scheduler_.get_random(), -60, 60) : 0;
    node.get_clock().jump_wall_clock((error_ns * kSecond) + (2 * kMaxOutageStepNs));
  }
  reboot_nodes(0);
  bound_ = &history.limit_early_expiry(kSecond);
}

void ClockFaultInjector::step_wall_clocks() {
  const Nanoseconds limit_ns = scheduler_.draw_chance(0.8) ? kSecond : 100'000 * kSecond;
  const Nanoseconds step_ns =
      draw_uniform(scheduler_.get_random(), -limit_ns, mode_ == Mode::kSlowdowns ? 0 : limit_ns);
  const bool steps_all = mode_ == Mode::kSlowdowns || scheduler_.draw_chance(0.5);
  log_message(LogLevel::kInfo, "wall clocks step by {} ns", step_ns);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (steps_all || scheduler_.draw_chance(0.5)) node.get_clock().jump_wall_clock(step_ns);
  }
  if (mode_ == Mode::kSlowdowns) bound_->set_max_wall_offset(get_max_wall_offset_ns(cluster_));
  // A leader trusts a report for this long.
  scheduler_.sleep_for(3 * cluster_.get_config().election_timeout_ns);
}

void ClockFaultInjector::adopt_wall_clocks(bool is_cancellation) {
  const WallClockRequest request{is_cancellation ? 1U : 0U};
  const LeaderReply reply = cluster_.create_admin_client().send_to_leader(RequestType::kAdoptWallClocks,
                                                                          view_bytes(request), kAdminTimeoutNs);
  log_message(LogLevel::kInfo, "adoption of the wall clocks: is_cancellation={} status={}", is_cancellation,
              get_name(reply.status));
}

// One node keeps an anchor from before a slowdown. The others may lose theirs.
void ClockFaultInjector::miss_slowdown() {
  SimulatedNode& node = draw_node();
  log_message(LogLevel::kInfo, "node {} misses a slowdown", node.get_id());
  node.pause_process(10 * kSecond);
  adopt_wall_clocks(/*is_cancellation=*/false);
  sleep_up_to(2 * kSecond);
  if (scheduler_.draw_chance(0.7)) {
    if (node.is_running()) stopped_nodes_.push_back(&node);
    node.crash_process();
    reboot_nodes(node.get_id());
  }
  node.pause_process(0);
}

void ClockFaultInjector::reboot_nodes(ReplicaId excluded_id) {
  log_message(LogLevel::kInfo, "all nodes except {} reboot", excluded_id);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_id() == excluded_id || node.get_start_count() == 0) continue;
    if (node.is_running()) stopped_nodes_.push_back(&node);
    node.lose_power();
  }
  sleep_up_to(300 * kMillisecond);
  for (SimulatedNode* node : std::exchange(stopped_nodes_, {})) node->start_process();
}

void ClockFaultInjector::sleep_up_to(Nanoseconds duration_ns) {
  scheduler_.sleep_for(draw_uniform<Nanoseconds>(scheduler_.get_random(), 1, duration_ns));
}

SimulatedNode& ClockFaultInjector::draw_node() {
  return cluster_.get_nodes()[scheduler_.get_random()() % cluster_.get_nodes().size()];
}

}  // namespace flatlog
