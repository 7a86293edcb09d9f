// The contents of cluster.toml. The initializers are the defaults.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "flatlog/state_machine.h"
#include "io/disk.h"
#include "protocol/membership.h"
#include "protocol/placement.h"
#include "protocol/replication_mode.h"
#include "protocol/session_command_id.h"

namespace flatlog {

// CPU numbers. An empty list leaves the threads unpinned.
using CpuList = std::vector<int>;

struct NodeConfig {
  ReplicaId id = 0;
  Address address;
  std::uint16_t metrics_port = 0;  // 0 disables the HTTP endpoints.
  std::filesystem::path data_directory;
  std::filesystem::path snapshot_directory;  // The data directory unless configured.
  CpuList cpus;                              // Two CPUs of its own: sequencer and log writer.
  bool is_observer = false;
  bool is_founding_member = true;  // False for a replica that joins through `admin add-learner`.
  std::vector<ReplicaId> parents;  // Observers: the nodes to take the log from, in order of preference.
  std::string site;                // The nodes that may fail together, and are near each other. Empty if it has none.
  std::uint32_t leader_priority = kDefaultLeaderPriority;
  Nanoseconds max_source_age_ns = 10 * kSecond;  // Observers: above this StatusDetails::source_age_ns, it is not ready.
};

enum class ThreadMode : std::uint8_t {
  kAuto,       // kDedicated if the CPU map fits the CPUs that the process may use; else kCompact.
  kDedicated,  // Pinned, spinning threads.
  kCompact,    // Unpinned threads, which sleep when idle.
};

struct ThreadConfig {
  ThreadMode mode = ThreadMode::kAuto;
  CpuList leader_cpus;      // The current leader's client and peer I/O threads spin on these.
  CpuList background_cpus;  // Snapshots, streams, handshakes and metrics.
  CpuList generator_cpus;   // Left free for `flatlog bench`.
};

struct TlsConfig {
  bool is_enabled = false;
  // Holds ca.pem, and NAME.pem and NAME.key for node-ID, client, subscriber and admin.
  std::filesystem::path directory = "tls";
};

struct Config {
  ClusterId cluster_id = 0;
  std::vector<NodeConfig> nodes;  // Replicas and observers.
  std::string state_machine = "ledger";
  StateMachineOptions state_machine_options;       // Only the keys that the file sets.
  std::vector<SessionCommandId> skipped_commands;  // Committed, but never passed to apply_command.

  bool insecure = false;
  bool fault_injection = false;
  bool allow_volatile_storage = false;
  std::filesystem::path marker_directory = "/dev/shm";
  std::string metrics_host = "127.0.0.1";
  TlsConfig tls;
  ThreadConfig threads;

  std::size_t max_connections = 4096;
  std::size_t max_in_flight_bytes = 64 * kKibibyte;  // Unanswered requests of one connection.
  std::size_t max_subscribers = 256;
  std::size_t max_sessions = 4096;
  std::size_t max_window_slots = 1 << 20;  // Sum of all sessions' window sizes.
  Nanoseconds session_timeout_ns = 60 * kSecond;

  ReplicationMode replication_mode = ReplicationMode::kAuto;
  Nanoseconds heartbeat_interval_ns = 5 * kMillisecond;
  Nanoseconds election_timeout_ns = 100 * kMillisecond;  // The minimum; the maximum is 1.5 times this.
  Nanoseconds recovery_timeout_ns = 2 * kSecond;
  Nanoseconds disk_stall_timeout_ns = 500 * kMillisecond;
  Nanoseconds subscriber_timeout_ns = 10 * kSecond;   // A consumer that accepts nothing for this long is disconnected.
  Nanoseconds leader_return_delay_ns = 10 * kSecond;  // 0 disables transfers to a voter of a higher leader_priority.
  // A successor takes over from a leader that a majority has not heard for this long, so a frozen or cut-off leader
  // costs a few milliseconds instead of 60. It is off (0) because every longer pause then causes an election. Turn it
  // on for dedicated hosts whose pauses and network jitter stay below it. See journal/fast-handover.md.
  Nanoseconds handover_timeout_ns = 0;
  // Keeps a memory error of the leader from reaching a client. Off, because every reply then takes one more round trip;
  // turn it on for hosts without ECC memory. See journal/bugs/state-machines/memory-error-approves-payment.md.
  bool confirms_results = false;
  Nanoseconds stall_threshold_ns = kMillisecond;  // 0 turns the flight recorder off.

  std::size_t ring_size_bytes = 256 * kMebibyte;
  std::size_t queue_size_bytes = 4 * kMebibyte;  // Each queue between two agents.
  std::size_t segment_size_bytes = 128 * kMebibyte;
  std::size_t segment_count = 6;
  std::size_t max_write_bytes = 16 * kMebibyte;
  std::size_t transfer_size_bytes = 128 * kKibibyte;
  std::size_t write_depth = 0;  // Adapts to the disk. See journal/write-depth.md.
  Nanoseconds min_write_interval_ns = 0;
  Nanoseconds sequencer_pause_ns = 12 * kMicrosecond;  // See PollSchedule.
  std::uint64_t high_rate_entries_per_s = 1'000'000;
  DiskBackend disk_backend = DiskBackend::kAuto;
  Nanoseconds emulated_write_latency_ns = 0;    // Added to each durable write; needs allow_volatile_storage.
  Nanoseconds emulated_site_round_trip_ns = 0;  // Added between replicas of different sites; needs fault_injection.
  std::size_t snapshot_bytes_per_s = 32 * kMebibyte;   // Raised as needed to finish before the log fills.
  std::size_t scrub_bytes_per_s = 4 * kMebibyte;       // 0 disables the rereading of the files.
  std::uint64_t max_replay_entries = 50'000'000;       // 0 for no limit.
  std::size_t catch_up_bytes_per_s = 256 * kMebibyte;  // Raised as needed to gain on the leader.

  // Throws Error, listing the configured ids, if there is no such node.
  [[nodiscard]] const NodeConfig& get_node(ReplicaId id) const;
  // The file takes precedence over the log, so that a member can move to another host.
  [[nodiscard]] Address get_address(const Member& member) const;
  // Has no site and the default priority if the file lacks `id`. Does not allocate.
  [[nodiscard]] Placement get_placement(ReplicaId id) const;
  // Resolves kAuto to kDirect if all nodes share one host, because no link lies between them.
  [[nodiscard]] ReplicationMode get_replication_mode() const;
  [[nodiscard]] Membership get_founding_membership() const;
  // Of the [[replica]] tables. The founding members may all have been replaced.
  [[nodiscard]] std::size_t count_replicas() const;
  // Shortens `interval_ns` so that an idle thread sends and misses heartbeats in time for a fast handover.
  [[nodiscard]] Nanoseconds limit_poll_interval(Nanoseconds interval_ns) const {
    return handover_timeout_ns == 0 || interval_ns < handover_timeout_ns / 8 ? interval_ns : handover_timeout_ns / 8;
  }
};

}  // namespace flatlog
