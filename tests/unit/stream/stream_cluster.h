// Stream servers and fetchers in simulated time, on nodes that keep their log in memory.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "entry_encoding.h"
#include "node/catch_up/fetcher.h"
#include "node/stream_server/stream_server.h"
#include "support/fiber.h"
#include "support/simulated_clock.h"
#include "support/simulated_network.h"

namespace flatlog {

// Its members are the test's controls.
struct MemoryStorage final : Storage, LogWriter, SnapshotStore {
  struct MemoryLogReader final : LogReader {
    explicit MemoryLogReader(MemoryStorage& owner) : storage(owner) {}

    Result read_entries(Index first_index, Index last_index) override {
      CHECK(first_index <= last_index && last_index <= storage.get_durable_index());
      storage.clock.sleep_for(storage.read_latency_ns);
      if (first_index < storage.statistics.first_retained_index) return {.status = ReadStatus::kNotRetained};
      if (storage.is_unreadable) return {.status = ReadStatus::kCorrupt};
      last_index = std::min(last_index, first_index + 99);
      buffer.clear();
      if (!cache) ++storage.uncached_read_count;
      cache = storage.cache_token;
      for (Index index = first_index; index <= last_index; ++index) append_bytes(buffer, storage.log.at(index));
      return {ReadStatus::kOk, buffer, last_index};
    }

    void release_cache() override { cache.reset(); }

    MemoryStorage& storage;
    ByteVector buffer;
    std::shared_ptr<int> cache;
  };

  struct MemorySnapshotReader final : SnapshotReader {
    explicit MemorySnapshotReader(MemoryStorage& owner) : storage(owner) {}

    [[nodiscard]] const SnapshotInfo& get_info() const override { return storage.snapshot_info; }
    void read_bytes(MutableBytes bytes) override {
      if (storage.is_unreadable && offset > 0) throw SnapshotUnreadable("injected failure");
      copy_bytes(bytes, Bytes(storage.snapshot).subspan(offset, bytes.size()));
      offset += bytes.size();
    }

    MemoryStorage& storage;
    std::size_t offset = 0;
  };

  explicit MemoryStorage(Clock& node_clock) : clock(node_clock) {}

  RecoveredState recover(RecoveryTarget& /*target*/) override { return {}; }
  [[nodiscard]] bool is_read_only() const override { return is_damaged; }
  [[nodiscard]] bool is_creating_log() const override { return false; }
  void begin_repair(bool /*is_new_member*/) override {}
  std::unique_ptr<LogReader> create_salvage_reader() override { return nullptr; }
  [[nodiscard]] ArchiveReport get_recovered_archive_report() const override { return archive_report; }
  void save_archive_report(const ArchiveReport& report) override {
    archive_report = report;
    ++archive_save_count;
  }
  [[nodiscard]] ArchiveSilence get_recovered_archive_silence() const override { return archive_silence; }
  void save_archive_silence(const ArchiveSilence& silence) override { archive_silence = silence; }
  [[nodiscard]] std::string find_deleted_file() override { return {}; }
  void scrub_files(const PaceCallback& /*pace*/) override {}
  [[nodiscard]] bool has_deleted_file() const override { return false; }
  bool restore_deleted_files() override { return false; }
  LogWriter& get_log_writer() override { return *this; }
  SnapshotStore& get_snapshot_store() override { return *this; }
  [[nodiscard]] SegmentCounts count_segments_above(Index /*index*/) const override { return {.total_count = 8}; }
  std::unique_ptr<LogReader> create_log_reader(ReadMode /*mode*/) override {
    return std::make_unique<MemoryLogReader>(*this);
  }
  [[nodiscard]] const StorageStatistics& get_statistics() const override { return statistics; }

  std::size_t poll(Nanoseconds /*now_ns*/) override { return 0; }
  [[nodiscard]] Index get_durable_index() const override {
    return std::max(log.empty() ? 0 : log.rbegin()->first, snapshot_info.last_id.index);
  }
  void restart_after(Index /*index*/) override {}
  void save_hard_state(const HardState& /*state*/) override {}
  [[nodiscard]] bool is_hard_state_pending() const override { return false; }
  [[nodiscard]] Nanoseconds get_oldest_write_time_ns() const override { return 0; }

  [[nodiscard]] SnapshotInfo get_newest_info() const override { return snapshot_info; }
  [[nodiscard]] SnapshotInfo get_previous_info() const override { return {}; }
  std::unique_ptr<SnapshotReader> open_newest() override {
    return snapshot.empty() ? nullptr : std::make_unique<MemorySnapshotReader>(*this);
  }
  std::unique_ptr<SnapshotReader> open_previous() override { return nullptr; }
  std::unique_ptr<SnapshotWriter> create_writer(std::function<void(std::size_t)> /*before_write*/) override {
    return nullptr;
  }

  // Stores the snapshot and drops the entries that it covers.
  void compact_log(const EntryId& last_id, ByteVector content) {
    snapshot = std::move(content);
    snapshot_info = {last_id, snapshot.size(), compute_checksum(snapshot)};
    statistics.first_retained_index = last_id.index + 1;
  }

  Clock& clock;
  std::map<Index, ByteVector> log;
  ByteVector snapshot;
  SnapshotInfo snapshot_info;
  StorageStatistics statistics;
  Nanoseconds read_latency_ns = 100 * kMicrosecond;
  bool is_unreadable = false;
  bool is_damaged = false;
  std::size_t uncached_read_count = 0;
  ArchiveReport archive_report;
  ArchiveSilence archive_silence;
  std::size_t archive_save_count = 0;
  std::shared_ptr<int> cache_token = std::make_shared<int>();  // Shared with each reader that holds a cache.
};

struct VectorOutput final : SnapshotOutput {
  void write_bytes(Bytes bytes) override { append_bytes(content, bytes); }

  ByteVector content;
};

struct StreamNode final : FetchTarget {
  StreamNode(const Config& config, ReplicaId id, SimulatedNetwork& network, Clock& clock)
      : ring(arena, config.ring_size_bytes),
        storage(clock),
        endpoint(network, {.host_id = id, .replica_id = id, .address = config.get_node(id).address}),
        view{config, id, published, tasks, ring, storage, endpoint, clock},
        fetcher(view, *this),
        server(view, fetcher.get_offers()),
        needs_fetch(config.get_node(id).is_observer) {
    endpoint.start_listening();
    // There is no sequencer to confirm a state.
    tasks.state_check.backups.servable_index = tasks.state_check.others.servable_index =
        std::numeric_limits<Index>::max();
    auto named_tasks = server.get_tasks();
    named_tasks.emplace_back("fetcher", &fetcher);
    for (const auto& pair : named_tasks) {
      fibers.push_back(std::make_unique<Fiber>(network.get_scheduler(), [this, task = pair.second] {
        for (;;) {
          publish_freshness();
          task->run_step();
        }
      }));
    }
  }

  void publish_freshness() {
    LogFreshness freshness = published.freshness.load();
    freshness.committed_id = ring.get_entry_id(published.commit_index);
    const ReplicaId leader_id = published.leader_notice.load().leader_id;
    if (leader_id != 0 && !needs_fetch) {
      (leader_id == view.id ? freshness.confirmed_time_ns : freshness.follower_time_ns) = view.clock.get_monotonic_ns();
    }
    published.freshness.store(freshness);
  }

  void append_entry(Bytes bytes) {
    storage.log[ring.get_last_index() + 1].assign(bytes.begin(), bytes.end());
    const std::optional<Entry> entry = take_entry(bytes);
    CHECK(entry.has_value());
    ring.release_entries(ring.get_last_index());
    ring.append_entry(entry->header, entry->payload);
    ring.publish_entries();
  }

  void commit_entries() {
    published.term = 1;
    published.commit_index = ring.get_last_index();
  }

  void set_leader(ReplicaId leader_id) { published.leader_notice.store({.term = 1, .leader_id = leader_id}); }

  [[nodiscard]] bool is_fetch_needed() const override { return needs_fetch; }
  EntryId wait_for_committed_id() override { return ring.get_last_id(); }
  [[nodiscard]] std::size_t get_max_submit_bytes() const override { return kMaxEntryBytes; }

  bool submit_entries(Term term, Bytes entries) override {
    if (std::exchange(has_unreported_rejection, false)) return false;
    if (entries.empty()) return true;
    CHECK(term == 1 && entries.size() <= get_max_submit_bytes());
    // Like a replica, this finds the problem only after the call has returned.
    has_unreported_rejection = std::exchange(rejects_next_submission, false);
    if (has_unreported_rejection) return true;
    for (Bytes start = entries; const std::optional<Entry> entry = take_entry(entries); start = entries) {
      CHECK(verify_entry(*entry, ring.get_last_id()));
      append_entry(start.first(start.size() - entries.size()));
    }
    commit_entries();
    return true;
  }

  bool install_snapshot(Term /*term*/, const SnapshotReader& source,
                        const std::function<void(SnapshotOutput&)>& download) override {
    VectorOutput output;
    download(output);
    restore_snapshot(source.get_info().last_id, std::move(output.content));
    return true;
  }

  void restore_snapshot(const EntryId& last_id, ByteVector content) {
    storage.compact_log(last_id, std::move(content));
    ring.reset_entries(last_id);
    commit_entries();
  }

  PublishedState published;
  TaskState tasks;
  Arena arena{kMebibyte * 16};
  EntryRing ring;
  MemoryStorage storage;
  SimulatedEndpoint endpoint;
  ReplicaView view;
  Fetcher fetcher;
  StreamServer server;
  bool needs_fetch;
  bool rejects_next_submission = false;
  bool has_unreported_rejection = false;
  bool follows_leader = true;  // StreamCluster::commit_entries appends to it.
  std::vector<std::unique_ptr<Fiber>> fibers;
};

// Replicas 1 to 3, of which 1 leads, and the observers that a test adds.
struct StreamCluster {
  static constexpr ReplicaId kReplicaCount = 3;
  static constexpr HostId kClientHostId = 100;

  StreamCluster() {
    config.ring_size_bytes = 64 * kKibibyte;
    config.transfer_size_bytes = 8 * kKibibyte;
    network.get_conditions().buffer_size_bytes = 32 * kKibibyte;
    network.get_conditions().short_transfer_probability = 0.1;
    for (ReplicaId id = 1; id <= kReplicaCount; ++id) config.nodes.push_back({id, make_address("node", id)});
    for (ReplicaId id = 1; id <= kReplicaCount; ++id) start_node(id).set_leader(1);
  }

  StreamNode& start_node(ReplicaId id) {
    nodes[id] = std::make_unique<StreamNode>(config, id, network, clock);
    return *nodes[id];
  }

  // Configures observers with the next ids, and starts them.
  void add_observers(const std::vector<std::vector<ReplicaId>>& parent_lists) {
    const auto first_id = static_cast<ReplicaId>(config.nodes.size() + 1);
    for (const std::vector<ReplicaId>& parents : parent_lists) {
      const auto id = static_cast<ReplicaId>(config.nodes.size() + 1);
      config.nodes.push_back({.id = id, .address = make_address("node", id), .is_observer = true, .parents = parents});
    }
    for (ReplicaId id = first_id; id <= config.nodes.size(); ++id) start_node(id);
  }

  void commit_entry(const EntryHeader& header, Bytes payload) {
    const ByteVector bytes = encode_entry(header, payload, ids.back());
    ids.push_back({ids.size(), 1, load_struct<EntryHeader>(bytes).checksum});
    for (const auto& [id, node] : nodes) {
      if (node->needs_fetch || !node->follows_leader) continue;
      node->append_entry(bytes);
      node->commit_entries();
    }
  }

  // Commits commands of about 270 bytes, `interval_ns` apart in log time.
  void commit_entries(std::size_t count, Nanoseconds interval_ns = kMicrosecond) {
    for (std::size_t number = 0; number < count; ++number) {
      timestamp_ns += interval_ns;
      commit_entry({.timestamp_ns = timestamp_ns, .session_id = 1, .sequence = ids.size(), .type = EntryType::kCommand},
                   ByteVector(ids.size() * 37 % 400, static_cast<std::byte>(ids.size())));
    }
  }

  // Commits one command in each millisecond.
  void run_load(Nanoseconds duration_ns) {
    for (Nanoseconds time_ns = 0; time_ns < duration_ns; time_ns += kMillisecond) {
      commit_entries(1, kMillisecond);
      scheduler.sleep_for(kMillisecond);
    }
  }

  [[nodiscard]] SourceList get_sources(const std::vector<ReplicaId>& node_ids) const {
    SourceList sources;
    for (const ReplicaId id : node_ids) sources.push_back({id, config.get_node(id).address, 0, node_ids.size() > 1});
    return sources;
  }

  // Opens a stream that tries `node_ids` in order, and records its disconnects.
  EntryStream open_stream(const std::vector<ReplicaId>& node_ids, EntryStreamOptions options = {}) {
    options.sources = get_sources(node_ids);
    options.on_disconnect = [this](const Disconnect& disconnect) { reasons.push_back(disconnect.reason); };
    return {config, client, clock, std::move(options)};
  }

  // Returns a connection on which the test writes its own bytes.
  ConnectionPointer dial_node(ReplicaId id) {
    const std::unique_ptr<Dialer> dialer = client.create_dialer();
    dialer->start_dial(config.get_node(id).address, Channel::kStream, id);
    scheduler.sleep_for(10 * kMillisecond);
    return dialer->poll_dial().connection;
  }

  // Writes `request`, and returns what the node sends in the next 20 ms.
  ByteVector exchange_bytes(ReplicaId id, Bytes request) {
    const ConnectionPointer connection = dial_node(id);
    ByteVector response;
    ByteVector buffer(64 * kKibibyte);
    for (int step = 0; step < 20; ++step) {
      request = request.subspan(request.empty() ? 0 : connection->write_bytes(request).size_bytes);
      scheduler.sleep_for(kMillisecond);
      append_bytes(response, Bytes(buffer).first(connection->read_bytes(buffer).size_bytes));
    }
    return response;
  }

  Config config;
  Scheduler scheduler;
  SimulatedClock clock{scheduler};
  SimulatedNetwork network{scheduler};
  SimulatedEndpoint client{network, {.host_id = kClientHostId}};
  std::map<ReplicaId, std::unique_ptr<StreamNode>> nodes;
  std::vector<EntryId> ids{EntryId{}};  // Of the committed entries, by index.
  Nanoseconds timestamp_ns = 0;
  std::vector<DisconnectReason> reasons;
};

}  // namespace flatlog
