#include "node/replica.h"

#include "base/random.h"
#include "node/catch_up/fetch_receiver.h"
#include "node/catch_up/fetcher.h"
#include "node/catch_up/rollback_repair.h"
#include "node/control/observer_monitor.h"
#include "node/control/state_check_forwarder.h"
#include "node/frontend/client_service.h"
#include "node/monitor/storage_monitor.h"
#include "node/peer/peer_agent.h"
#include "node/sequencer/sequencer.h"
#include "node/snapshot/background_source.h"
#include "node/snapshot/serving_source.h"
#include "node/stream_server/stream_server.h"
#include "node/write_priority.h"
#include "protocol/type_names.h"
#include "stream/stream_timing.h"

namespace flatlog {
namespace {

Arena& select_category(Arena& arena, const char* name) {
  arena.set_category(name);
  return arena;
}

}  // namespace

StorageOptions get_storage_options(const Config& config, ReplicaId id, std::uint64_t random_seed) {
  return {.cluster_id = config.cluster_id,
          .replica_id = id,
          .segment_size_bytes = config.segment_size_bytes,
          .segment_count = config.segment_count,
          .max_write_bytes = config.max_write_bytes,
          .write_depth = config.write_depth,
          .min_write_interval_ns = config.min_write_interval_ns,
          .transfer_size_bytes = config.transfer_size_bytes,
          .random_seed = random_seed,
          .is_observer = config.get_node(id).is_observer};
}

namespace {

// Covers the options too, except those that take effect through the log. It is never 0. With
// confirm_results, it differs from that of every other replica.
std::uint64_t compute_build_id(const Config& config, ReplicaId id, const StateMachineType& type,
                               std::uint64_t executable_id) {
  std::uint64_t build_id = config.confirms_results ? compute_checksum(view_bytes(id), executable_id) : executable_id;
  for (const auto& [key, value] : config.state_machine_options) {
    if (std::ranges::count(type.capacity_names, key) + std::ranges::count(type.parameter_names, key) > 0) continue;
    build_id = compute_checksum(view_bytes(value), compute_checksum(std::as_bytes(std::span(key)), build_id));
  }
  for (const SessionCommandId& command_id : config.skipped_commands)
    build_id = compute_checksum(view_bytes(command_id), build_id);
  return std::max<std::uint64_t>(compute_checksum(view_bytes(build_id)), 1);
}

// A replica that may share its disk with the majority creates segments at the catch-up rate.
StorageOptions get_paced_storage_options(const Config& config, ReplicaId id, std::uint64_t random_seed,
                                         const ReplicaEnvironment& environment) {
  StorageOptions options = get_storage_options(config, id, random_seed);
  options.get_yield_timeout_ns = [&config, id, &published = environment.published](Index middle_index) {
    return get_yield_timeout_ns(config, id, published, middle_index);
  };
  options.may_share_disk = !environment.is_alone_on_host;
  if (environment.is_alone_on_host) {
    // The sleep lets a shutdown interrupt the repair.
    options.pace_preparation = [&clock = environment.devices.clock](std::size_t /*size_bytes*/) { clock.sleep_for(0); };
    return options;
  }
  options.pace_preparation = [&config, &clock = environment.devices.clock,
                              last_ns = Nanoseconds{0}](std::size_t size_bytes) mutable {
    const auto interval_ns = static_cast<Nanoseconds>(size_bytes * kSecond / config.catch_up_bytes_per_s);
    const Nanoseconds remaining_ns = last_ns + interval_ns - clock.get_monotonic_ns();
    if (remaining_ns > 0) clock.sleep_for(remaining_ns);
    last_ns = clock.get_monotonic_ns();
  };
  return options;
}

}  // namespace

struct Replica::Parts final : StatusSource {
  Parts(const Config& config, ReplicaId id, const StateMachineType& type, const ReplicaEnvironment& environment)
      : process(environment.process),
        names(encode_names(type)),
        random(environment.random_seed),
        code_tracker(environment.code_id),
        ring(select_category(environment.arena, "entry ring"), config.ring_size_bytes),
        storage(create_storage(add_rollback_repair(get_paced_storage_options(config, id, random(), environment)),
                               environment.devices, ring, select_category(environment.arena, "log writer"))),
        view{config, id,       environment.published, environment.tasks,
             ring,   *storage, environment.network,   environment.devices.clock},
        serving_state(type, config.state_machine_options, {config.max_sessions, config.max_window_slots},
                      select_category(environment.arena, "state and sessions"), config.skipped_commands),
        serving_source(create_serving_source(environment)),
        background_source(serving_source ? nullptr : std::make_unique<BackgroundSource>(view, type, environment.arena)),
        peer_router(view, select_category(environment.arena, "connections and queues")),
        fetch_channel(environment.arena, config.queue_size_bytes),
        snapshotter(view, serving_source ? static_cast<SnapshotSource&>(*serving_source) : *background_source,
                    code_tracker),
        fetch_receiver(view, fetch_channel, snapshotter, serving_state,
                       !environment.is_embedded && serving_state.has_tables()),
        fetcher(view, fetch_receiver, environment.load_changed_config, &code_tracker),
        stream_server(view, fetcher.get_offers()),
        clients(view, type, *this, environment.client_agent_count, random(), environment.arena) {
    agents.client_agents = clients.get_client_agents();
    agents.datagram_workers = clients.get_datagram_workers();
    create_peer_agents(environment);
    if (environment.executor_use != ExecutorUse::kNever) {
      executor = std::make_unique<Executor>(serving_state, ring, environment.arena);
      agents.executor = executor.get();
    }
    sequencer =
        std::make_unique<Sequencer>(SequencerParts{view,
                                                   environment.published,
                                                   ring,
                                                   serving_state,
                                                   clients.get_queues(),
                                                   peer_router,
                                                   fetch_channel,
                                                   snapshotter,
                                                   serving_source.get(),
                                                   executor.get(),
                                                   result_counter,
                                                   environment.process,
                                                   status,
                                                   details,
                                                   environment.devices.marker,
                                                   compute_build_id(config, id, type, environment.executable_id),
                                                   environment.is_embedded,
                                                   environment.is_alone_on_host,
                                                   environment.is_spinning,
                                                   environment.executor_use == ExecutorUse::kInAnyRole},
                                    random(), environment.arena);
    for (const auto& agent : peer_agents) sequencer->get_stall_recorder().add_peer_agent(agent->get_pauses());
    agents.sequencer = sequencer.get();
    agents.log_writer = &storage->get_log_writer();
    agents.tasks = {{"snapshotter", &snapshotter, true},
                    {"fetcher", &fetcher, false, [this] { return fetch_channel.entries.has_records(); }}};
    for (const auto& [name, task] : stream_server.get_tasks()) agents.tasks.push_back({name, task});
    environment.published.local_limits = {serving_state.get_local_settings(), type.max_version, kFeatureLevel,
                                          type.has_extra_capacity ? 1U : 0U};
    agents.tasks.push_back({"storage-monitor", &storage_monitor});
    if (serving_source) agents.tasks.push_back({"image-collector", serving_source.get()});
    if (ObserverMonitor::is_needed(view)) agents.tasks.push_back({"observer-poll", &observer_monitor, true});
    if (config.get_node(id).is_observer) agents.tasks.push_back({"state-check", &state_check_forwarder, true});
  }

  std::unique_ptr<ServingSource> create_serving_source(const ReplicaEnvironment& environment) {
    if (!serving_state.has_tables() || environment.forces_second_instance) return nullptr;
    BeforeImageLimits limits = environment.before_image_limits;
    limits.reserves_heap = environment.is_spinning;
    return std::make_unique<ServingSource>(view, serving_state, environment.arena, limits, environment.snapshot_oracle);
  }

  StorageOptions add_rollback_repair(StorageOptions options) {
    if (!code_tracker.is_enabled()) return options;
    options.review_snapshot = [this](SnapshotReplacer& replacer) {
      code_tracker.record_snapshot(*storage->get_snapshot_store().open_newest());
      repair_rollback(view, code_tracker.get_id(), replacer);
    };
    return options;
  }

  void create_peer_agents(const ReplicaEnvironment& environment) {
    const auto& all_channels = peer_router.get_channels();
    for (std::size_t index = 0; index < environment.peer_agent_count; ++index) {
      std::vector<PeerChannel*> channels;
      for (std::size_t slot = index; slot < all_channels.size(); slot += environment.peer_agent_count) {
        channels.push_back(all_channels[slot].get());
      }
      peer_agents.push_back(
          std::make_unique<PeerAgent>(view, channels, environment.is_spinning, random(), environment.arena));
      peer_router.add_inbound_queue(peer_agents.back()->get_inbound_queue());
      agents.peer_agents.push_back(peer_agents.back().get());
    }
  }

  [[nodiscard]] ReplicaStatus get_status() const override { return status.load(); }

  // Adds the values of the other threads to the sequencer's, so that the sequencer does not load them.
  [[nodiscard]] StatusDetails get_details() const override {
    StatusDetails result = details.load();
    const Config& config = view.config;
    const Nanoseconds now_ns = view.clock.get_monotonic_ns();
    result.version = {FLATLOG_VERSION};
    result.names = names;
    result.max_revocation_count = kMaxRevocations;
    result.enforced_revocation_index = view.tasks.revocations.get_enforced_index();
    result.node_settings = {config.max_connections, config.session_timeout_ns, config.heartbeat_interval_ns,
                            config.election_timeout_ns};
    result.result_counts = result_counter.get_counts(result.log_time_ns, now_ns);
    stream_server.fill_details(result, now_ns);
    result.host = process.host.load();
    result.log_written_bytes = storage->get_statistics().written_bytes.get();
    result.snapshot_written_bytes = snapshotter.get_written_bytes();
    result.aborted_snapshot_count = snapshotter.get_aborted_count();
    result.skipped_checkpoint_index = serving_source ? serving_source->get_skipped_checkpoint_index() : 0;
    result.has_deleted_file = view.tasks.files.has_deleted_file ? 1 : 0;
    result.is_state_disputed = view.tasks.state_check.backups.is_disputed ? 1 : 0;
    result.has_independent_state = view.tasks.state_check.has_independent_state ? 1 : 0;
    result.is_read_only = storage->is_read_only() ? 1 : 0;
    result.has_state_of_later_code = snapshotter.has_state_of_later_code() ? 1 : 0;
    result.snapshot_size_bytes = storage->get_snapshot_store().get_newest_info().size_bytes;
    if (const NodeConfig& node = config.get_node(view.id); node.is_observer) {
      const Nanoseconds current_time_ns = view.tasks.fetcher.up_to_date_time_ns;
      result.is_awaiting_source = current_time_ns == 0 ? 1 : 0;
      result.source_age_ns =
          std::max<Nanoseconds>(now_ns - (current_time_ns == 0 ? start_time_ns : current_time_ns), 0);
      result.max_source_age_ns = std::max(node.max_source_age_ns, StreamTiming(config).max_staleness_ns);
    }
    return result;
  }

  const ProcessStatistics& process;
  const EncodedNames names;
  Random random;
  CodeTracker code_tracker;
  EntryRing ring;
  std::unique_ptr<Storage> storage;
  ReplicaView view;
  const Nanoseconds start_time_ns = view.clock.get_monotonic_ns();
  Seqlock<ReplicaStatus> status;
  Seqlock<StatusDetails> details;
  ReplicatedState serving_state;
  // One of the two is null.
  std::unique_ptr<ServingSource> serving_source;
  std::unique_ptr<BackgroundSource> background_source;
  ResultCounter result_counter;
  PeerRouter peer_router;
  FetchChannel fetch_channel;
  Snapshotter snapshotter;
  FetchReceiver fetch_receiver;
  Fetcher fetcher;
  StreamServer stream_server;
  StorageMonitor storage_monitor{view, snapshotter};
  ObserverMonitor observer_monitor{view};
  StateCheckForwarder state_check_forwarder{view};
  ClientService clients;
  std::vector<std::unique_ptr<PeerAgent>> peer_agents;
  std::unique_ptr<Executor> executor;
  std::unique_ptr<Sequencer> sequencer;
  ReplicaAgents agents;
};

Replica::Replica(const Config& config, ReplicaId id, const StateMachineType& type,
                 const ReplicaEnvironment& environment)
    : parts_(std::make_unique<Parts>(config, id, type, environment)) {}

Replica::~Replica() = default;

void Replica::recover() {
  parts_->sequencer->recover();
  parts_->code_tracker.load_start_history(parts_->storage->get_snapshot_store());
  if (parts_->code_tracker.has_log_of_other_code()) parts_->sequencer->ignore_replayed_records();
  enforce_revocations();
  parts_->view.network.start_listening();
}

void Replica::enforce_revocations() { parts_->view.tasks.revocations.enforce_revocations(parts_->view.network); }

void Replica::finish_run() {
  try {
    if (!parts_->storage->is_read_only()) parts_->storage->finish_run();
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "replica {} cannot complete its files at its stop: {}", parts_->view.id,
                error.what());
  }
}

const ReplicaAgents& Replica::get_agents() const { return parts_->agents; }

std::size_t Replica::get_max_image_bytes() const {
  return parts_->serving_source ? parts_->serving_source->get_max_heap_bytes() : 0;
}

bool Replica::is_leader() const { return parts_->sequencer->is_leader(); }

bool Replica::needs_leader_cpus() const { return parts_->sequencer->needs_leader_cpus(); }

bool Replica::is_loaded_follower() const { return parts_->sequencer->is_loaded_follower(); }

ReplicaStatus Replica::get_status() const { return parts_->get_status(); }

StatusDetails Replica::get_details() const { return parts_->get_details(); }

ReplicaMetrics Replica::get_metrics() const {
  return {.status = get_status(),
          .details = get_details(),
          .commit_latency = &parts_->sequencer->get_commit_latency(),
          .storage = &parts_->storage->get_statistics(),
          .stalls = &parts_->view.published.stalls,
          .request_counts = parts_->clients.count_requests(),
          .reply_counts = parts_->clients.count_replies(),
          .connection_count = parts_->clients.count_connections(),
          .subscriber_count = parts_->stream_server.get_subscriber_count()};
}

void Replica::request_shutdown() { parts_->sequencer->request_shutdown(); }

bool Replica::is_ready_to_exit() const { return parts_->sequencer->is_ready_to_exit(); }

}  // namespace flatlog
