#pragma once

#include <algorithm>
#include <functional>
#include <future>
#include <optional>
#include <stop_token>
#include <vector>

#include "audit/growing_state.h"
#include "flatlog/audit.h"
#include "stream/log_access.h"

namespace flatlog {

// Brings a copy of the state to `start_index` and then on to `last_index`, from a cluster and archives.
class LogReplay {
 public:
  // `type` outlives it. Throws Error if the source is empty, or is not of one cluster of that type.
  LogReplay(AuditSource source, const StateMachineType& type, PageSize page_size = PageSize::kNormal);
  ~LogReplay() { stop_source_.request_stop(); }
  LogReplay(const LogReplay&) = delete;
  LogReplay& operator=(const LogReplay&) = delete;

  // See LogAccess.
  ReadPosition find_start_position(const StartPoint& start, const ReadPosition& position) {
    return access_.find_start_position(start, position);
  }
  // Call once, before apply_entries.
  void set_range(Index start_index, Index last_index);
  // Instead of set_range: ends at `commit_index`, or at a node's newest snapshot if that is later.
  void set_latest_range(Index commit_index);

  // Until an entry above start_index is applied, a gap raises start_index to the oldest usable snapshot.
  void allow_later_start() { may_start_later_ = true; }
  // Makes apply_entries throw IndexNotRetained before its first entry, unless the current nodes have the entry after
  // start_index, or the archives end within their logs. A stale node may have older entries that no node continues.
  void require_current_start() { requires_current_start_ = true; }
  // A snapshot at or below start_index, and an archive directory that may have the entries from there to start_index,
  // for the case that the source lacks them.
  void set_fallback(std::optional<ArchiveFileName> snapshot, std::filesystem::path entry_directory) {
    fallback_snapshot_ = std::move(snapshot);
    fallback_directory_ = std::move(entry_directory);
  }

  // Applies the entries that arrive within `timeout_ns`, and calls `on_applied` after each. Their payloads are
  // valid until the next call. Before the first entry, it loads a snapshot at or below start_index. Returns whether
  // it applied any. Throws IndexNotRetained and ClusterUnavailable. `before_apply`, if set, precedes each entry.
  bool apply_entries(Nanoseconds timeout_ns, const std::function<void(const Entry&)>& on_applied,
                     const std::function<void(const Entry&)>& before_apply = {});

  // See RemoteLog::query_commit_index. Returns nullopt without a cluster. Call it before apply_entries.
  std::optional<Index> query_commit_index(Index sufficient_index);

  // Whether a snapshot request has outlasted apply_entries. Until a later call has waited for it, its thread owns the
  // object, and only apply_entries and is_finished may be called.
  [[nodiscard]] bool has_pending_task() const { return task_.valid(); }
  [[nodiscard]] bool is_finished() const {
    return !has_pending_task() && !is_state_incomplete_ &&
           (is_archive_exhausted_ || get_applied_index() >= last_index_);
  }
  [[nodiscard]] Index get_applied_index() const { return get_state().get_applied_id().index; }
  [[nodiscard]] const ReplicatedState& get_state() const { return state_.get_state(); }
  // Only for opening a view of its tables.
  [[nodiscard]] ReplicatedState& get_mutable_state() { return state_.get_mutable_state(); }
  // See EntryStream::get_up_to_date_time_ns. Returns 0 without a cluster.
  [[nodiscard]] Nanoseconds get_up_to_date_time_ns() const {
    return stream_ ? stream_->get_status().up_to_date_time_ns : 0;
  }
  // Returns the node that serves the entries, or 0.
  [[nodiscard]] ReplicaId get_source_id() const { return stream_ ? stream_->get_status().source_id : 0; }

 private:
  EntryStream open_stream(EntryStreamOptions options);
  // Blocks until start_index is known to be committed. Throws IndexBeyondLog.
  void check_start_index();
  // See require_current_start.
  void check_start_is_current();
  // Runs `function`, which may block in snapshot requests, on another thread.
  void start_task(const std::function<void()>& function);
  // Returns false if the task still runs after `timeout_ns`. Throws its exception.
  bool wait_for_task(Nanoseconds timeout_ns);
  void load_snapshot();
  Bytes read_entries(Nanoseconds timeout_ns);
  // Returns the next entries of fallback_directory_. Closes fallback_stream_ if there are none, and logs damage.
  Bytes read_fallback_entries();
  // A node may serve a snapshot whose next entries all nodes have recycled. Returns whether some node or archive has
  // a newer one at or below start_index, which the next call of apply_entries then loads.
  bool select_newer_snapshot(Index first_available_index, Nanoseconds retention_timeout_ns);
  [[nodiscard]] Index get_next_result_index() const { return std::max(start_index_, get_applied_index()) + 1; }
  // Whether the snapshot at `snapshot_index` is the one of a restore up to get_next_result_index() - 1.
  [[nodiscard]] bool is_restored_snapshot(Index snapshot_index) const;
  // Throws, unless the fallback advances the state, start_index is the index from which this cluster was
  // restored, or a later start is allowed.
  void handle_not_retained(const IndexNotRetained& cause);
  // The same, where `snapshot_index` is of the oldest snapshot from which the replay could continue.
  void skip_to_snapshot(Index snapshot_index, const std::vector<ReplicaId>& unanswered_node_ids = {});

  AuditSource source_;
  GrowingState state_;
  LogAccess access_;
  RemoteLog* log_ = access_.get_remote_log();
  const ArchiveReader* archive_ = access_.get_archive();
  std::unique_ptr<BackgroundStream> stream_;  // Its thread is stopped before each other use of access_.
  std::optional<ArchiveFileName> fallback_snapshot_;
  std::filesystem::path fallback_directory_;
  std::optional<ArchiveStream> fallback_stream_;  // While it supplies the entries.
  Index min_snapshot_index_ = 1;
  Index start_index_ = 0;
  Index last_index_ = kMaxIndex;
  Nanoseconds search_time_ns_ = 0;  // When select_newer_snapshot may next run before the stream has reported a gap.
  bool is_start_committed_ = false;
  bool is_started_ = false;
  bool may_start_later_ = false;
  bool requires_current_start_ = false;
  bool is_archive_exhausted_ = false;  // Only without a cluster.
  bool is_state_incomplete_ = false;   // An exception interrupted apply_entries.
  std::stop_source stop_source_;
  std::future<void> task_;  // Last, because its destructor waits for the thread.
};

}  // namespace flatlog
