#include "simulation/simulated_node.h"

#include <algorithm>
#include <list>

#include "base/logging.h"
#include "session/replicated_state.h"
#include "simulation/preemptible_agent.h"
#include "simulation/second_instance.h"
#include "storage/identity/marker.h"
#include "stream/restored_index.h"
#include "support/fiber.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

constexpr std::size_t kAddressSpaceBytes = 256 * kMebibyte;

SimulatedDiskOptions draw_disk_options(SimulatedDiskOptions options, Random& random) {
  options.seed = random();
  return options;
}

constexpr std::uint64_t kFirstExecutableChecksum = 100;

struct AgentThread {
  Agent* agent = nullptr;
  Nanoseconds pause_end_ns = 0;
};

}  // namespace

// The members are destroyed in the reverse order: first the fibers, then what they use.
struct SimulatedNode::Process {
  explicit Process(SimulatedNode& node)
      : config(node.get_local_config()),
        endpoint(node.environment_.network,
                 {.host_id = node.id_,
                  .replica_id = node.id_,
                  .address = config.get_node(node.id_).address,
                  .certificate = {hash_certificate_name(get_node_certificate_name(node.id_))}}),
        second_instance(config, *node.type_, arena),
        replica(
            config, node.id_, *node.type_,
            {.arena = arena,
             .devices = {node.disk_, node.disk_, node.marker_, node.clock_, node.host_identity_},
             .network = endpoint,
             .published = published,
             .tasks = tasks,
             .process = statistics,
             .random_seed = node.scheduler_.get_random()(),
             .client_agent_count = node.environment_.options.client_agent_count,
             .peer_agent_count = node.environment_.options.peer_agent_count,
             .executor_use = node.environment_.options.executor_use,
             .is_alone_on_host = node.environment_.options.is_alone_on_host,
             // Only dedicated mode has several peer agents.
             .is_spinning = node.environment_.options.peer_agent_count > 1,
             .executable_id =
                 node.environment_.options.is_embedded ? node.scheduler_.get_random()() : node.executable_id_,
             .is_embedded = node.environment_.options.is_embedded,
             .code_id = node.environment_.options.is_embedded ? CodeId{kFirstExecutableChecksum + node.executable_id_}
                                                              : CodeId(),
             .forces_second_instance = node.environment_.options.forces_second_instance,
             .before_image_limits = node.environment_.options.before_image_limits,
             .snapshot_oracle = &second_instance}) {}

  PublishedState published;
  TaskState tasks;
  Config config;
  Arena arena{kAddressSpaceBytes};
  SimulatedEndpoint endpoint;
  ProcessStatistics statistics;
  SecondInstance second_instance;
  Replica replica;
  std::vector<AgentThread> agents;  // Empty until the replica has recovered.
  std::list<PreemptibleAgent> preemptible_agents;
  std::list<Fiber> fibers;
  Nanoseconds pause_end_ns = 0;
  Nanoseconds next_status_time_ns = 0;
  std::uint64_t memberships_version = 0;  // Of the last one that the History got.
  bool is_shutting_down = false;
};

SimulatedNode::SimulatedNode(ReplicaId id, const NodeEnvironment& environment)
    : id_(id),
      environment_(environment),
      scheduler_(environment.network.get_scheduler()),
      clock_(scheduler_),
      disk_clock_(scheduler_),
      disk_(disk_clock_, draw_disk_options(environment.options.disk, scheduler_.get_random())),
      poll_timer_(scheduler_, [this] { run_poll_round(); }),
      exit_timer_(scheduler_, [this] { handle_exit(); }) {
  if (environment.config.get_founding_membership().find_member(id) != nullptr) format_disk();
  environment_.history.record_log_time_loss(id_);
  clock_.set_max_timer_slack(environment.options.max_timer_slack_ns);
  disk_.set_flush_hook([this](Bytes bytes) { environment_.history.record_durable_write(id_, bytes); });
}

SimulatedNode::~SimulatedNode() = default;

template <typename Work>
bool SimulatedNode::run_guarded(const Work& work) {
  try {
    work();
    return true;
  } catch (const Error& error) {
    const auto is_in_message = [&](const std::string& text) {
      return std::string_view(error.what()).find(text) != std::string_view::npos;
    };
    require_property(std::ranges::any_of(allowed_error_texts_, is_in_message), "unexpected exit: {} (replica {})",
                     error.what(), id_);
    log_message(LogLevel::kError, "exit: {}", error.what());
    last_error_ = error.what();
  } catch (const SimulatedCrash&) {
    log_message(LogLevel::kError, "crash at a disk operation");
  }
  exit_timer_.schedule_at(scheduler_.get_now_ns());
  return false;
}

void SimulatedNode::start_process() {
  if (process_) return;
  if (environment_.network.is_host_powered_off(id_)) {
    environment_.network.power_on_host(id_);
    clock_.set_monotonic_offset(draw_uniform(scheduler_.get_random(), -scheduler_.get_now_ns(), 100 * kSecond) +
                                kSecond);
  }
  ++start_count_;
  process_ = std::make_unique<Process>(*this);
  process_->tasks.seal.generation = seal_generation_;
  save_state_records();
  process_->endpoint.set_activity_callback([this] { request_poll(); });
  process_->fibers.emplace_back(scheduler_, [this, &replica = process_->replica] {
    if (run_guarded([&] { replica.recover(); })) start_threads();
  });
}

Config SimulatedNode::get_local_config() const {
  Config config = environment_.config;
  config.ring_size_bytes *= ring_size_factor_;
  std::erase_if(config.nodes, [this](const NodeConfig& node) { return std::ranges::count(omitted_ids_, node.id) > 0; });
  return config;
}

void SimulatedNode::start_threads() {
  const ReplicaAgents& agents = process_->replica.get_agents();
  process_->agents = {{agents.sequencer}, {agents.log_writer}};
  if (agents.executor != nullptr) process_->agents.push_back({agents.executor});
  for (Agent* agent : agents.client_agents) process_->agents.push_back({agent});
  for (Agent* agent : agents.peer_agents) process_->agents.push_back({agent});
  for (const NamedTask& named : agents.tasks) {
    process_->fibers.emplace_back(scheduler_, [this, &task = *named.task] { run_task(task); });
  }
  for (Agent* agent : agents.datagram_workers) {
    if (environment_.options.worker_preemption_probability > 0) {
      start_preemptible_worker(*agent);
    } else {
      process_->agents.push_back({agent});
    }
  }
  request_poll();
}

void SimulatedNode::start_preemptible_worker(Agent& worker) {
  PreemptibleAgent& agent = process_->preemptible_agents.emplace_back(worker, scheduler_, clock_);
  process_->agents.push_back({&agent});
  process_->fibers.emplace_back(scheduler_, [this, &agent] { agent.run_polls([this] { request_poll(); }); });
  environment_.network.set_preemption_hook(id_, [this] {
    if (std::ranges::none_of(process_->preemptible_agents, &PreemptibleAgent::is_executing) ||
        !scheduler_.draw_chance(environment_.options.worker_preemption_probability)) {
      return;
    }
    environment_.history.record_preemption();
    scheduler_.sleep_for(256 * kMillisecond >> draw_uniform(scheduler_.get_random(), 0, 14));
  });
}

void SimulatedNode::run_task(Task& task) {
  run_guarded([&] {
    for (;;) {
      const Nanoseconds start_ns = scheduler_.get_now_ns();
      task.run_step();
      if (scheduler_.get_now_ns() == start_ns) scheduler_.sleep_for(kMicrosecond);
    }
  });
}

void SimulatedNode::crash_process() {
  if (!process_) return;
  last_index_at_exit_ = get_last_index();
  process_.reset();
  poll_timer_.cancel();
  exit_timer_.cancel();
  allowed_error_texts_.clear();
  disk_.crash_process();
  disk_.crash_at_operation(0);
  disk_.set_write_failure(false);
}

void SimulatedNode::lose_power() {
  environment_.network.power_off_host(id_);
  crash_process();
  disk_.lose_power();
  marker_.clear_page();
  environment_.history.record_log_time_loss(id_);
  min_verified_index_ = environment_.history.get_commit_index() + 1;
  record_disk_content();
}

void SimulatedNode::handle_exit() {
  crash_process();
  if (exit_callback_) exit_callback_();
}

void SimulatedNode::request_shutdown() {
  if (!process_ || process_->agents.empty()) return;
  process_->is_shutting_down = true;
  process_->replica.request_shutdown();
  request_poll();
}

void SimulatedNode::pause_process(Nanoseconds duration_ns) {
  if (!process_) return;
  process_->pause_end_ns = scheduler_.get_now_ns() + duration_ns;
  for (Fiber& fiber : process_->fibers) fiber.pause_until(process_->pause_end_ns);
  poll_timer_.schedule_at(process_->pause_end_ns);
}

void SimulatedNode::pause_agent(Agent* ReplicaAgents::* agent, Nanoseconds duration_ns) {
  if (!process_) return;
  const auto thread = std::ranges::find(process_->agents, process_->replica.get_agents().*agent, &AgentThread::agent);
  if (thread != process_->agents.end()) thread->pause_end_ns = scheduler_.get_now_ns() + duration_ns;
}

void SimulatedNode::pause_agents(std::vector<Agent*> ReplicaAgents::* group, Nanoseconds duration_ns) {
  if (!process_) return;
  for (AgentThread& thread : process_->agents) {
    if (std::ranges::count(process_->replica.get_agents().*group, thread.agent) > 0)
      thread.pause_end_ns = scheduler_.get_now_ns() + duration_ns;
  }
}

void SimulatedNode::pause_random_thread(Nanoseconds duration_ns) {
  if (!process_) return;
  const Nanoseconds end_ns = scheduler_.get_now_ns() + duration_ns;
  const std::size_t agent_count = process_->agents.size();
  const auto index = draw_uniform<std::size_t>(scheduler_.get_random(), 0, agent_count + process_->fibers.size() - 1);
  if (index < agent_count) {
    process_->agents[index].pause_end_ns = end_ns;
  } else {
    std::next(process_->fibers.begin(), static_cast<std::ptrdiff_t>(index - agent_count))->pause_until(end_ns);
  }
}

void SimulatedNode::pause_task(std::string_view name, Nanoseconds duration_ns) {
  if (!process_ || process_->agents.empty()) return;
  const std::vector<NamedTask>& tasks = process_->replica.get_agents().tasks;
  const auto task = std::ranges::find(tasks, name, &NamedTask::name);
  CHECK(task != tasks.end());
  // The first fiber ran the recovery.
  std::next(process_->fibers.begin(), 1 + (task - tasks.begin()))->pause_until(scheduler_.get_now_ns() + duration_ns);
}

void SimulatedNode::stall_disk(Nanoseconds duration_ns) { disk_.stall_until(scheduler_.get_now_ns() + duration_ns); }

void SimulatedNode::fail_disk_writes() {
  if (!process_) return;
  allow_error_exit();
  disk_.set_write_failure(true);
}

void SimulatedNode::format_disk() {
  const Config& config = environment_.config;
  Arena arena(kAddressSpaceBytes);
  ReplicatedState state(*type_, config.state_machine_options, {config.max_sessions, config.max_window_slots}, arena);
  std::optional<InitialSnapshot> snapshot;
  if (environment_.options.is_restored) {
    const EntryHeader header{.index = 1, .term = 3, .type = EntryType::kNoOp};
    state.apply_entry({header, {}});
    state.skip_to_index(compute_restored_first_index(header.index + 1, config.cluster_id));
    state.replace_membership(config.get_founding_membership());
    snapshot = {state.get_applied_id(), [&](SnapshotOutput& output) { state.save_snapshot(output); }};
  }
  SimulatedDisk instant_disk(disk_clock_, {.block_size_bytes = disk_.get_block_size_bytes()});
  format_storage(get_storage_options(config, id_, scheduler_.get_random()()), instant_disk, instant_disk,
                 config.get_founding_membership(), snapshot);
  replace_disk(instant_disk.copy_image());
  FormatMarker(marker_).store_state(1);
}

void SimulatedNode::replace_disk(const DiskImage& image) {
  crash_process();
  disk_.restore_image(image);
  record_disk_content();
}

HostImage SimulatedNode::leave_host() {
  crash_process();
  return {disk_.copy_image(),  marker_,        clock_.get_monotonic_ns() - scheduler_.get_now_ns(),
          min_verified_index_, host_identity_, membership_record_,
          seal_generation_};
}

HostImage SimulatedNode::move_to_new_host(const DiskImage& disk) {
  HostImage host = leave_host();
  membership_record_ = {};
  seal_generation_ = 0;
  host_identity_.directory_hash = scheduler_.get_random()();
  lose_power();
  replace_disk(disk);
  return host;
}

void SimulatedNode::return_to_host(const HostImage& host) {
  replace_disk(host.disk);
  marker_ = host.marker;
  host_identity_ = host.identity;
  membership_record_ = host.membership_record;
  seal_generation_ = host.seal_generation;
  environment_.history.record_log_time_loss(id_);
  if (environment_.network.is_host_powered_off(id_)) environment_.network.power_on_host(id_);
  clock_.set_monotonic_offset(host.monotonic_offset_ns);
  min_verified_index_ = host.min_verified_index;
}

bool SimulatedNode::is_leader() const { return process_ && !process_->agents.empty() && process_->replica.is_leader(); }

ReplicaStatus SimulatedNode::get_status() const {
  return process_ && !process_->agents.empty() ? process_->replica.get_status() : ReplicaStatus{};
}

StatusDetails SimulatedNode::get_details() const {
  return process_ && !process_->agents.empty() ? process_->replica.get_details() : StatusDetails{};
}

Index SimulatedNode::get_last_index() const {
  const ReplicaStatus status = get_status();
  return status.id != 0 ? status.last_index : last_index_at_exit_;
}

bool SimulatedNode::is_executing() const {
  const auto is_current = [this](const Fiber& fiber) { return &fiber == scheduler_.get_current_fiber(); };
  return is_polling_ || (process_ && std::ranges::any_of(process_->fibers, is_current));
}

void SimulatedNode::request_poll() {
  if (!process_ || process_->agents.empty()) return;
  const auto delay_ns = draw_uniform<Nanoseconds>(scheduler_.get_random(), 1, environment_.options.max_poll_delay_ns);
  poll_timer_.schedule_no_later_than(std::max(scheduler_.get_now_ns() + delay_ns, process_->pause_end_ns));
}

void SimulatedNode::run_poll_round() {
  if (process_->agents.empty()) return;
  bool has_work = false;
  is_polling_ = true;
  const bool is_alive = run_guarded([&] { has_work = poll_agents(); });
  is_polling_ = false;
  if (!is_alive || (process_->is_shutting_down && process_->replica.is_ready_to_exit())) {
    handle_exit();
    return;
  }
  record_status();
  if (has_work) {
    request_poll();
  } else {
    schedule_idle_poll();
  }
}

bool SimulatedNode::poll_agents() {
  std::vector<AgentThread>& agents = process_->agents;
  std::swap(agents.front(), agents[scheduler_.get_random()() % agents.size()]);
  bool has_work = false;
  for (const AgentThread& thread : agents) {
    if (thread.pause_end_ns > scheduler_.get_now_ns()) continue;
    if (scheduler_.draw_chance(environment_.options.poll_skip_probability) ||
        thread.agent->poll(clock_.get_monotonic_ns()) > 0) {
      has_work = true;
    }
  }
  return has_work;
}

void SimulatedNode::schedule_idle_poll() {
  const Nanoseconds now_ns = scheduler_.get_now_ns();
  poll_timer_.schedule_no_later_than(now_ns +
                                     process_->config.limit_poll_interval(process_->config.heartbeat_interval_ns / 2));
  // A completion that is already due belongs to a paused agent.
  const Nanoseconds completion_time_ns = disk_.get_next_completion_time_ns().value_or(0);
  if (completion_time_ns > now_ns) poll_timer_.schedule_no_later_than(completion_time_ns);
}

void SimulatedNode::record_status() {
  History& history = environment_.history;
  if (process_->replica.is_leader()) history.record_leader(process_->published.term, id_, start_count_);
  if (const std::optional<MarkerState> marker = Marker(marker_).load_state()) {
    if (incarnation_id_ != 0 && !is_same_location(incarnation_id_, marker->incarnation_id)) ++move_count_;
    incarnation_id_ = marker->incarnation_id;
  }
  const Seqlock<KnownMemberships>& memberships = process_->published.memberships;
  if (std::exchange(process_->memberships_version, memberships.get_version()) != memberships.get_version()) {
    history.record_committed_membership(memberships.load().committed);
  }
  if (scheduler_.get_now_ns() < process_->next_status_time_ns) return;
  process_->next_status_time_ns = scheduler_.get_now_ns() + 2 * process_->config.heartbeat_interval_ns;
  save_state_records();
  process_->replica.enforce_revocations();
  const ReplicaStatus status = get_status();
  history.record_status(status);
  history.record_details(id_, get_details());
  require_property(status.recovery_state != RecoveryState::kVerified || status.durable_index >= min_verified_index_ ||
                       !history.is_within_fault_bound(),
                   "verified without the log: replica {} has durable_index={}, expected at least {}", id_,
                   status.durable_index, min_verified_index_);
}

void SimulatedNode::save_state_records() {
  if (is_state_directory_read_only_) return;
  process_->tasks.seal.saved_generation = seal_generation_ = process_->tasks.seal.generation;
  if (!environment_.options.keeps_membership_records) return;
  const MembershipRecord founding_record{.rank = environment_.config.get_founding_membership().get_rank()};
  membership_record_ = std::ranges::max(
      {membership_record_, founding_record, process_->published.membership_record.load()}, {}, &MembershipRecord::rank);
  process_->tasks.saved_membership_record.store(membership_record_);
}

// Finds the entries that span blocks which became durable one by one.
void SimulatedNode::record_disk_content() {
  for (const auto& [name, content] : disk_.copy_image()) environment_.history.record_durable_write(id_, content);
}

}  // namespace flatlog
