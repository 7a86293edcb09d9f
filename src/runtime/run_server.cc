#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>

#include "base/block_pool.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "client/config_reloader.h"
#include "client/endpoint.h"
#include "config/config_file.h"
#include "disk/linux_disk.h"
#include "flatlog/ledger.h"
#include "flatlog/server.h"
#include "node/stream_server/frame_sender.h"
#include "os/address_space_holder.h"
#include "os/code_pages.h"
#include "os/cpu_set.h"
#include "os/executable_id.h"
#include "os/linux_host_identity.h"
#include "os/stop_signals.h"
#include "os/thread_stall.h"
#include "provision/consensus_records.h"
#include "provision/directory_record_file.h"
#include "provision/format_marker_file.h"
#include "runtime/cpu_claim.h"
#include "runtime/host_status.h"
#include "runtime/log_queue.h"
#include "runtime/metrics_server.h"
#include "runtime/page_pins.h"
#include "runtime/process_memory.h"
#include "runtime/revocation_keeper.h"
#include "runtime/thread_runtime.h"

namespace flatlog {
namespace {

constexpr std::size_t kSpareDescriptorCount = 700;          // Peers, pending handshakes, polling and metrics.
constexpr std::size_t kNonConnectionDescriptorCount = 300;  // The part of those that no connection may take.
constexpr Nanoseconds kStartupSignalIntervalNs = kMillisecond;
constexpr Nanoseconds kExitCheckIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kHostStatusIntervalNs = kSecond;

// With thread_mode = "auto", makes `cpu_map` compact if another cluster spins on one of its CPUs.
FileDescriptor claim_spinning_cpus(const Config& config, CpuMap& cpu_map) {
  if (!cpu_map.is_dedicated) return {};
  CpuList cpus = cpu_map.own_cpus;
  cpus.insert(cpus.end(), cpu_map.leader_cpus.begin(), cpu_map.leader_cpus.end());
  FileDescriptor claim = claim_cpus(config.marker_directory, config.cluster_id, cpus);
  if (!claim.is_open()) {
    log_message(LogLevel::kWarning, "another cluster spins on this replica's cpus or leader_cpus; list other CPUs");
    if (config.threads.mode == ThreadMode::kAuto) cpu_map = {};
  }
  return claim;
}

// Until the replica runs, a signal ends the process at once, which is as safe as any crash.
std::jthread start_startup_signal_thread(const StopSignals& signals) {
  return std::jthread([&signals](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (signals.wait_for_signal(kStartupSignalIntervalNs)) _exit(0);
    }
  });
}

// No thread spins on the replica's own CPUs yet. Another replica of the host may use the leader's.
CpuList list_startup_cpus(const CpuMap& cpu_map, bool is_alone) {
  CpuList cpus = cpu_map.background_cpus;
  if (!cpu_map.is_dedicated) return cpus;
  cpus.insert(cpus.end(), cpu_map.own_cpus.begin(), cpu_map.own_cpus.end());
  if (is_alone) cpus.insert(cpus.end(), cpu_map.leader_cpus.begin(), cpu_map.leader_cpus.end());
  return cpus;
}

// The limit also applies to writes within an existing file.
void check_file_size_limit(const Config& config) {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_FSIZE, &limit) == 0);
  if (limit.rlim_cur >= config.segment_size_bytes) return;
  throw_error(
      "a segment has {} bytes, but the limit of a file's size is {}; raise it (ulimit -f, or LimitFSIZE in systemd)",
      config.segment_size_bytes, limit.rlim_cur);
}

void log_environment(const NodeConfig& node, const CpuMap& cpu_map) {
  log_message(LogLevel::kInfo, "replica {} uses {}:{} and {} threads; {}", node.id, node.address.get_host(),
              node.address.port, cpu_map.is_dedicated ? "dedicated" : "compact", describe_disk(node.data_directory));
}

// The results of these depend on no shared library.
bool is_built_in(const StateMachineType& type) { return &type == &get_ledger_type() || &type == &get_sequencer_type(); }

}  // namespace

void run_server(const std::filesystem::path& config_path, ReplicaId id, const StateMachineType& type) {
  ignore_write_signals();
  ConfigReloader config_reloader(config_path);
  Config config = load_config(config_path, std::span(&type, 1));
  config.state_machine_options = get_state_machine_options(config, type);
  const NodeConfig& node = config.get_node(id);
  check_file_size_limit(config);
  const std::size_t descriptor_limit = reserve_descriptors(config.max_connections + config.max_subscribers +
                                                           config.segment_count + kSpareDescriptorCount);
  const StopSignals signals;
  std::jthread startup_signal_thread = start_startup_signal_thread(signals);
  CpuMap cpu_map = resolve_cpu_map(config, id);
  const FileDescriptor cpu_claim = claim_spinning_cpus(config, cpu_map);
  const ThreadLayout layout = plan_thread_layout(config, cpu_map);
  set_thread_affinity(cpu_map.background_cpus);
  const LogQueue log_queue;
  const AddressSpaceHolder address_space_holder;
  if (config.fault_injection) install_thread_stall_handler();

  const auto published = std::make_unique<PublishedState>();
  TaskState tasks;
  const bool may_share_disk = !is_alone_on_host(config, node) && !config.allow_volatile_storage;
  const LinuxDiskOptions disk_options{
      .backend = config.disk_backend,
      .emulated_write_latency_ns = config.emulated_write_latency_ns,
      .allow_volatile_storage = config.allow_volatile_storage,
      .uses_wait_descriptor = !cpu_map.is_dedicated,
      .faults = &published->faults,
      .worker_cpus = cpu_map.disk_cpus.empty() ? cpu_map.background_cpus : cpu_map.disk_cpus,
      .background_part_size_bytes = may_share_disk ? config.transfer_size_bytes : 0};
  const std::unique_ptr<Disk> log_disk = open_linux_disk(node.data_directory, disk_options);
  const std::unique_ptr<Disk> snapshot_disk =
      node.snapshot_directory == node.data_directory ? nullptr : open_linux_disk(node.snapshot_directory, disk_options);
  Arena arena;
  arena.request_huge_pages();
  BlockPool connection_memory(arena);
  CertificateExpiries certificates;
  LinuxNetworkOptions network_options = make_node_network_options(config, id);
  network_options.certificate_expiries = &certificates;
  network_options.connection_memory = &connection_memory;
  network_options.max_connection_count = descriptor_limit - config.segment_count - kNonConnectionDescriptorCount;
  const std::unique_ptr<Network> network = create_linux_network(network_options);
  const std::unique_ptr<MarkerPage> marker = open_marker_page(config.marker_directory, config.cluster_id, id);
  take_format_marker_file(config_path, config, id, *marker);
  const std::unique_ptr<DirectoryRecordStore> record_store = open_directory_record_file(config_path, config, id);
  ConsensusRecords records(ExternalFiles(config_path, config.cluster_id, id), config, id, tasks);
  std::optional<RevocationKeeper> revocations;
  if (config.tls.is_enabled) {
    const ExternalFiles files(config_path, config.cluster_id, id);
    revocations.emplace(files.revocation_record, config, *published, tasks, *network);
  }
  log_environment(node, cpu_map);

  LinuxClock clock;
  ProcessStatistics statistics{.process_id = static_cast<std::uint32_t>(getpid())};
  std::random_device device;
  published->version_secret = std::uniform_int_distribution<std::uint64_t>()(device);
  Replica replica(
      config, id, type,
      {.arena = arena,
       .devices = {*log_disk, snapshot_disk ? *snapshot_disk : *log_disk, *marker, clock,
                   read_host_identity(node.data_directory, config.marker_directory), record_store.get()},
       .network = *network,
       .published = *published,
       .tasks = tasks,
       .process = statistics,
       .random_seed = std::uniform_int_distribution<std::uint64_t>()(device),
       .client_agent_count = layout.get_worker_count(),
       .peer_agent_count = layout.get_peer_agent_count(),
       .executor_use = layout.has_executor_thread ? ExecutorUse::kInAnyRole
                       : cpu_map.is_dedicated     ? ExecutorUse::kAsFollower
                                                  : ExecutorUse::kNever,
       .is_alone_on_host = is_alone_on_host(config, node),
       .is_spinning = cpu_map.is_dedicated,
       .executable_id = compute_executable_id(!is_built_in(type)),
       .is_embedded = !is_built_in(type),
       .code_id = is_built_in(type) ? CodeId() : CodeId{compute_executable_checksum(), compute_library_checksum()},
       .load_changed_config = std::bind_front(&ConfigReloader::load_changed_config, &config_reloader)});
  const MetricsServer metrics(config, id, type, [&] { return replica.get_metrics(); });

  set_parallel_cpus(list_startup_cpus(cpu_map, is_alone_on_host(config, node)));
  commit_arena(arena, {.image_bytes = replica.get_max_image_bytes(),
                       .stream_bytes = FrameSender::compute_max_heap_bytes(config),
                       .tls_bytes = compute_max_tls_bytes(config)});
  replica.recover();
  set_parallel_cpus({});
  records.check_last_index(replica.get_status().last_index);
  if (revocations) revocations->check_last_index(replica.get_status().last_index);
  startup_signal_thread = {};

  populate_code_pages();
  populate_writable_pages();
  const ThreadRuntime runtime(config, cpu_map, layout, replica, clock, statistics);
  // An embedding program must be able to release its later mappings, and to fork without copying its pinned heap.
  const bool pins_memory = cpu_map.is_dedicated && is_built_in(type);
  std::optional<PagePins> page_pins;
  if (lock_program_memory(pins_memory ? LockedMappings::kCurrentAndFuture : LockedMappings::kCurrent) && pins_memory) {
    page_pins.emplace();
  }
  for (Nanoseconds next_host_status_ns = 0; !replica.is_ready_to_exit();) {
    if (clock.get_monotonic_ns() >= next_host_status_ns) {
      statistics.host.store(read_host_status(node, certificates, clock));
      next_host_status_ns = clock.get_monotonic_ns() + kHostStatusIntervalNs;
    }
    if (signals.wait_for_signal(kExitCheckIntervalNs)) replica.request_shutdown();
    if (revocations) revocations->update_revocations(replica);
    records.save_changes(published->membership_record.load(), clock.get_monotonic_ns());
  }
  log_message(LogLevel::kInfo, "replica {} exits", id);
}

}  // namespace flatlog
