// The retained events of one instance. See docs/internals/event-storage.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "base/units.h"
#include "events/event_segment.h"
#include "events/saved_entries.h"
#include "events/stream_origin.h"

namespace flatlog::events {

// The subdirectory of the history index.
inline constexpr std::string_view kIndexDirectoryName = "history";

struct EventStoreOptions {
  std::filesystem::path directory;
  ClusterId cluster_id = 0;
  PartitionIndex partition_count = 0;  // 0: that of the directory, or the default for a new one.
  Nanoseconds retention_ns = kNoDeadline;
  std::uint64_t retention_bytes = 0;  // 0: half of the volume, and seven eighths together with the index.
  Nanoseconds flush_interval_ns = kSecond;
};

struct PartitionRange {
  Offset start_offset = 0;  // Every event from this offset on is retained.
  Offset end_offset = 0;
};

// Where an event is in its partition. It does not depend on how the events were divided into blocks.
struct EventLocation {
  std::uint64_t position = 0;
  std::uint32_t size_bytes = 0;
  PartitionIndex partition = 0;
};

struct StoreStatus {
  bool has_started = false;
  EntryPosition first;  // The store has all events after this entry,
  EntryPosition last;   // up to this one.
  Index durable_index = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t max_size_bytes = 0;
  std::uint64_t appended_event_count = 0;  // Since the process started.
};

// Events are readable at once, and a thread makes them durable in the background. That is safe because a restart
// computes the same events again. One thread appends, and any number read.
class EventStore {
 public:
  // Returns whether to continue. The event is valid during the call.
  using Visitor = std::function<bool(const Event&, const EventLocation&)>;

  // Creates or recovers the directory, and locks it. Throws Error if it has another cluster id or partition count.
  explicit EventStore(EventStoreOptions options);

  // Durably sets the entry after which a new store's events start.
  void start_stream(const EntryPosition& position);
  // Waits while too many bytes are unwritten. Throws the error that has stopped the writer, as do the next two.
  // `entries`, if any, are those of `block`, and become durable before it.
  void append_block(EventBlock block, EntryBatch entries = {});
  // Returns once all appended blocks are durable, and the retention has been applied. For the appending thread.
  void flush_blocks();
  void check_writer() const;
  // The store has all that a leader had committed at this monotonic time.
  void set_up_to_date_time_ns(Nanoseconds time_ns) { up_to_date_time_ns_ = time_ns; }
  // Takes the result of a peer's find_end_offsets(index). Any thread may call it.
  void lower_start_offsets(Index index, std::span<const Offset> end_offsets);

  [[nodiscard]] const std::filesystem::path& get_directory() const { return options_.directory; }
  [[nodiscard]] const StoreIdentity& get_identity() const { return identity_; }
  [[nodiscard]] PartitionIndex get_partition_count() const {
    return static_cast<PartitionIndex>(identity_.partition_count);
  }
  // See StreamOrigin.
  [[nodiscard]] std::uint64_t get_stream_id() const { return stream_id_; }
  [[nodiscard]] StoreStatus get_status() const;
  // Returns the index after which the stream started, while a partition's start offset is only a bound that follows
  // from it. Otherwise returns 0.
  [[nodiscard]] Index find_origin_index() const;
  [[nodiscard]] Nanoseconds get_up_to_date_time_ns() const { return up_to_date_time_ns_; }
  // Whether it was up to date within the last 10 s.
  [[nodiscard]] bool is_current() const;
  // Returns when an entry above `index` is appended, or after `timeout_ns`.
  void wait_for_entry_after(Index index, Nanoseconds timeout_ns) const;

  // The rest have the precondition that the stream has started, and those that read throw CorruptEvents.

  [[nodiscard]] BlockHeader get_last_header() const;
  [[nodiscard]] PartitionRange get_range(PartitionIndex partition) const;
  // Visits the partition's events from `offset` on. Returns false if the next one is no longer retained.
  [[nodiscard]] bool read_events(PartitionIndex partition, Offset offset, const Visitor& visit_event) const;
  // Visits one event. Returns false if it is no longer retained, or not yet computed again after a restart.
  [[nodiscard]] bool read_event(Offset offset, const EventLocation& location, const Visitor& visit_event) const;
  // Returns the partition's first retained event at or after `timestamp_ns`, without its key and value.
  [[nodiscard]] std::optional<Event> find_event_by_time(PartitionIndex partition, Nanoseconds timestamp_ns) const;
  // Returns, by partition, an offset from which it has no event up to the entry at `index`. That is the lowest one if
  // the store covers the entry. Precondition: `index` is at most the last one.
  [[nodiscard]] std::vector<Offset> find_end_offsets(Index index) const;

 private:
  struct SliceSource;

  void load_identity();
  void load_segments();
  // Precondition for both: mutex_ is locked.
  [[nodiscard]] Offset get_start_offset(PartitionIndex partition) const;
  [[nodiscard]] const BlockHeader& get_newest_header() const {
    return pending_blocks_.empty() ? durable_header_ : pending_blocks_.back()->header;
  }
  // Returns nullopt if the retention has deleted the event at `offset`, or it precedes the stream.
  [[nodiscard]] std::optional<SliceSource> find_slice(PartitionIndex partition, Offset offset) const;
  void run_writer(const std::stop_token& stop_token);
  void write_pending_blocks();
  void update_size_limit();
  void apply_retention();
  void add_segment(const BlockHeader& header);

  EventStoreOptions options_;
  FileDescriptor directory_lock_;
  StoreIdentity identity_;
  std::uint64_t stream_id_ = 0;
  std::atomic<Nanoseconds> up_to_date_time_ns_ = 0;
  Nanoseconds segment_start_time_ns_ = 0;   // Monotonic.
  std::uint64_t max_bytes_with_index_ = 0;  // 0 unless the retention is the default.
  Nanoseconds next_index_check_time_ns_ = 0;
  std::atomic<std::uint64_t> max_stored_bytes_ = 0;
  EntryWriter entry_writer_{options_.directory, options_.cluster_id};

  mutable std::mutex mutex_;
  mutable std::condition_variable append_condition_;
  std::condition_variable_any writer_condition_;
  std::condition_variable progress_condition_;  // The writer has finished a pass, or failed.
  std::deque<std::shared_ptr<EventSegment>> segments_;
  std::deque<std::shared_ptr<const EventBlock>> pending_blocks_;
  std::vector<EntryBatch> pending_batches_;
  BlockHeader durable_header_;
  StreamOrigin origin_;
  bool is_origin_unsaved_ = false;
  std::size_t writing_block_count_ = 0;  // The first of pending_blocks_, which the writer has taken.
  std::uint64_t pending_bytes_ = 0;
  std::uint64_t pending_memory_bytes_ = 0;
  std::uint64_t stored_bytes_ = 0;
  std::uint64_t appended_event_count_ = 0;
  std::uint64_t requested_flush_count_ = 0;
  std::uint64_t finished_flush_count_ = 0;
  std::exception_ptr writer_failure_;
  std::jthread writer_;
};

}  // namespace flatlog::events
