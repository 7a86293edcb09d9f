#include "audit/log_replay.h"

#include <algorithm>

#include "base/logging.h"
#include "config/config_file.h"
#include "session/snapshot_buffer.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxReadTimeoutNs = 20 * kMillisecond;
constexpr Nanoseconds kSearchIntervalNs = kSecond;

void check_state_machine(std::string_view name, const StateMachineType& type) {
  if (name == type.name) return;
  throw_error(R"(results and listings need state_machine="{}", but the log is of "{}")", type.name, name);
}

// Returns the index of a snapshot in the range that `stream` has, without downloading it.
std::optional<Index> find_snapshot(EntryStream stream) {
  struct Found {
    Index index;
  };
  try {
    stream.download_snapshot(
        [](Term /*term*/, const SnapshotInfo& info, SnapshotInput& /*content*/) { throw Found{info.last_id.index}; });
  } catch (const Found& found) {
    return found.index;
  }
  return std::nullopt;
}

}  // namespace

LogReplay::LogReplay(AuditSource source, const StateMachineType& type, PageSize page_size)
    : source_(std::move(source)),
      state_(type, page_size, source_.config_path.empty() ? Config() : load_config(source_.config_path)),
      access_(source_.config_path, source_.archive_directories, source_.certificate_name, source_.node_id,
              source_.unavailable_timeout_ns) {
  check_state_machine(access_.get_state_machine_name(), type);
}

void LogReplay::set_range(Index start_index, Index last_index) {
  start_index_ = start_index;
  last_index_ = last_index;
  stream_ = access_.open_stream({}, last_index, /*needs_only_commands=*/false, source_.on_disconnect);
}

void LogReplay::set_latest_range(Index commit_index) {
  set_range(kMaxIndex - 1, commit_index);  // kMaxIndex stands for no snapshot.
  is_start_committed_ = true;
}

EntryStream LogReplay::open_stream(EntryStreamOptions options) {
  options.stop_token = stop_source_.get_token();
  return access_.open_live_stream(std::move(options));
}

std::optional<Index> LogReplay::query_commit_index(Index sufficient_index) {
  if (!log_) return std::nullopt;
  return log_->query_commit_index(source_.unavailable_timeout_ns, sufficient_index);
}

bool LogReplay::apply_entries(Nanoseconds timeout_ns, const std::function<void(const Entry&)>& on_applied,
                              const std::function<void(const Entry&)>& before_apply) {
  if (is_state_incomplete_) throw_error("an earlier error left the copy of the state incomplete; create a new reader");
  const Nanoseconds start_time_ns = read_monotonic_ns();
  const auto get_remaining_ns = [&] {
    return std::max<Nanoseconds>(timeout_ns - (read_monotonic_ns() - start_time_ns), 0);
  };
  if (!wait_for_task(timeout_ns)) return false;
  if (requires_current_start_) {
    start_task([this] {
      check_start_is_current();
      requires_current_start_ = false;
    });
    if (!wait_for_task(get_remaining_ns())) return false;
  }
  if (!is_started_ && start_index_ > 0) {
    start_task([this] {
      if (log_ && !is_start_committed_) check_start_index();
      is_start_committed_ = true;
      load_snapshot();
    });
    if (!wait_for_task(get_remaining_ns())) return false;
  }
  is_started_ = true;
  if (is_finished()) return false;
  Bytes entries = read_entries(get_remaining_ns());
  if (entries.empty()) return false;
  is_state_incomplete_ = true;
  for (Bytes upcoming = entries; !entries.empty();) {
    if (upcoming.size() == entries.size()) get_state().prefetch_entries(upcoming);
    const std::optional<Entry> entry = take_entry(entries);
    CHECK(entry.has_value());
    if (before_apply) before_apply(*entry);
    state_.apply_entry(*entry);
    on_applied(*entry);
  }
  is_state_incomplete_ = false;
  return true;
}

void LogReplay::check_start_index() {
  EntryStream stream = open_stream({.first_index = start_index_ + 1, .role = ReaderRole::kSubscriber});
  try {
    while (stream.get_commit_index() < start_index_ && !stream.get_first_available_index()) {
      if (stop_source_.stop_requested()) throw_error("the reader was closed");
      stream.read_entries(kMillisecond);
    }
  } catch (const IndexNotRetained&) {
    return;  // The archives may have the entry.
  }
}

void LogReplay::check_start_is_current() {
  // In this role, a stream takes no entry from a stale node once another node has recycled it.
  EntryStream stream = open_stream({.first_index = start_index_ + 1, .role = ReaderRole::kObserver});
  Index first_index = stream.get_next_index();
  while (!stream.has_healthy_source()) {
    if (stop_source_.stop_requested()) throw_error("the reader was closed");
    try {
      stream.read_entries(kMillisecond);
    } catch (const IndexNotRetained& error) {
      first_index = error.get_first_available_index();
      stream.seek_to_index(first_index);
    } catch (const ClusterUnavailable&) {
      if (!archive_) throw;
      return;  // The archives serve the replay meanwhile.
    }
  }
  const Index archived_index =
      archive_ ? std::ranges::max(archive_->find_last_ids(kMaxIndex), {}, &EntryId::index).index : 0;
  if (first_index > std::max(start_index_, archived_index) + 1) throw IndexNotRetained(start_index_ + 1, first_index);
}

void LogReplay::start_task(const std::function<void()>& function) {
  stream_->stop_thread();
  task_ = std::async(std::launch::async, function);
}

bool LogReplay::wait_for_task(Nanoseconds timeout_ns) {
  if (!has_pending_task()) return true;
  // The limit keeps the deadline from overflowing.
  const std::chrono::nanoseconds timeout(std::min(timeout_ns, kNoDeadline / 2));
  if (task_.wait_for(timeout) != std::future_status::ready) return false;
  task_.get();
  return true;
}

void LogReplay::load_snapshot() {
  const auto load_content = [&](SnapshotInput& content) { state_.load_snapshot(content); };
  const auto load_download = [&](Term /*term*/, const SnapshotInfo& info, SnapshotInput& content) {
    SnapshotBuffer buffer(content, info.size_bytes);
    load_content(buffer);
  };
  EntryStreamOptions options{.first_index = min_snapshot_index_, .last_index = start_index_};
  // While the replay may start at index 1, no full or silent node is awaited.
  if (min_snapshot_index_ == 1) options.retention_timeout_ns = 0;
  const bool is_loaded = log_ && open_stream(options).download_snapshot(load_download);
  if (!is_loaded && archive_) archive_->load_snapshot(start_index_, load_content);
  is_started_ = true;
}

Bytes LogReplay::read_fallback_entries() {
  Bytes entries;
  try {
    if (get_applied_index() < start_index_ && std::filesystem::exists(fallback_directory_)) {
      if (!fallback_stream_) fallback_stream_.emplace(std::vector{fallback_directory_});
      entries = fallback_stream_->read_entries(get_state().get_applied_id(), start_index_);
    }
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "cannot read entry {} from {}: {}", get_applied_index() + 1,
                fallback_directory_.native(), error.what());
  }
  if (entries.empty()) fallback_stream_.reset();
  return entries;
}

Bytes LogReplay::read_entries(Nanoseconds timeout_ns) {
  if (fallback_stream_) return read_fallback_entries();
  if (stream_->get_status().previous.index != get_applied_index())
    stream_->seek_after_entry(get_state().get_applied_id());
  try {
    const Bytes entries = stream_->read_entries(std::min(timeout_ns, kMaxReadTimeoutNs));
    if (!entries.empty()) return entries;
  } catch (const IndexNotRetained& error) {
    start_task([this, error] {
      if (select_newer_snapshot(error.get_first_available_index(), EntryStreamOptions().retention_timeout_ns)) return;
      handle_not_retained(error);
    });
    return {};
  } catch (const ArchiveGap&) {
    const Index snapshot_index = archive_->find_snapshot_above(std::max(start_index_, get_applied_index()));
    if (snapshot_index == kMaxIndex) throw;
    skip_to_snapshot(snapshot_index);
    return {};
  }
  if (!log_ && stream_->get_status().is_finished) {
    if (start_index_ != kMaxIndex && get_applied_index() < start_index_) {
      throw_error("index {} was requested, but the files end before index {}", start_index_ + 1,
                  get_applied_index() + 1);
    }
    is_archive_exhausted_ = true;
    return {};
  }
  // A search stops the stream's thread until this read, so the interval starts here.
  if (search_time_ns_ == kNoDeadline) search_time_ns_ = read_monotonic_ns() + kSearchIntervalNs;
  // The stream waits for a node that is full or does not answer. A snapshot skips nothing, and need not.
  if (const std::optional<Index> index = stream_->get_status().first_available_index;
      index && read_monotonic_ns() >= search_time_ns_) {
    start_task([this, index] {
      if (!select_newer_snapshot(*index, 0)) search_time_ns_ = kNoDeadline;
    });
  }
  return {};
}

bool LogReplay::select_newer_snapshot(Index first_available_index, Nanoseconds retention_timeout_ns) {
  const Index archived_index = archive_ ? archive_->find_snapshot_above(get_applied_index()) : kMaxIndex;
  const Index min_index = std::min(std::max(first_available_index, get_applied_index() + 2) - 1, archived_index);
  if (min_index > start_index_) return false;
  if (archived_index > start_index_ &&
      !find_snapshot(open_stream(
          {.first_index = min_index, .last_index = start_index_, .retention_timeout_ns = retention_timeout_ns}))) {
    return false;
  }
  min_snapshot_index_ = min_index;
  is_started_ = false;
  return true;
}

// Reports the lowest index whose result the nodes or archives can supply: the one after their oldest usable snapshot.
void LogReplay::handle_not_retained(const IndexNotRetained& cause) {
  const bool loads_snapshot = fallback_snapshot_ && fallback_snapshot_->base_index > get_applied_index();
  if (loads_snapshot) {
    load_snapshot_file(*fallback_snapshot_, [&](SnapshotInput& content) { state_.load_snapshot(content); });
  }
  // The next call of read_entries reads these entries again.
  if (!read_fallback_entries().empty() || loads_snapshot) return;
  const Index min_index = std::max<Index>(cause.get_first_available_index(), 2) - 1;
  Index snapshot_index =
      archive_ ? archive_->find_snapshot_above(std::max(start_index_, get_applied_index())) : kMaxIndex;
  // With the restored snapshot there is no gap, so a full or silent node that may have it is awaited.
  if (snapshot_index > min_index && is_restored_snapshot(min_index)) {
    snapshot_index =
        find_snapshot(open_stream({.first_index = min_index, .last_index = min_index})).value_or(snapshot_index);
  }
  while (snapshot_index > min_index) {
    // The gap is certain, and the reported index must work without a full or silent node.
    const std::optional<Index> index = find_snapshot(
        open_stream({.first_index = min_index, .last_index = snapshot_index - 1, .retention_timeout_ns = 0}));
    if (!index) break;
    snapshot_index = *index;
  }
  if (snapshot_index == kMaxIndex) throw cause;
  skip_to_snapshot(snapshot_index, cause.get_unanswered_node_ids());
}

bool LogReplay::is_restored_snapshot(Index snapshot_index) const {
  return snapshot_index + 1 == compute_restored_first_index(get_next_result_index(), access_.get_cluster_id());
}

void LogReplay::skip_to_snapshot(Index snapshot_index, const std::vector<ReplicaId>& unanswered_node_ids) {
  if (!is_restored_snapshot(snapshot_index) && !(may_start_later_ && get_applied_index() <= start_index_)) {
    throw IndexNotRetained(get_next_result_index(), snapshot_index + 1, unanswered_node_ids);
  }
  start_index_ = snapshot_index;
  is_started_ = false;
}

}  // namespace flatlog
