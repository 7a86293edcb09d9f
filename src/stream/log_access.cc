#include "stream/log_access.h"

#include "config/config_file.h"
#include "stream/chained_stream.h"
#include "stream/time_search.h"

namespace flatlog {
namespace {

// It is never destroyed, because a subscription's thread may run while the process exits.
GapMemory& get_gap_memory() {
  static auto* memory = new GapMemory();
  return *memory;
}

}  // namespace

LogAccess::LogAccess(const std::filesystem::path& config_path, std::vector<std::filesystem::path> archive_directories,
                     std::string_view certificate_name, ReplicaId node_id, Nanoseconds unavailable_timeout_ns)
    : node_id_(node_id), unavailable_timeout_ns_(unavailable_timeout_ns) {
  if (!config_path.empty()) log_.emplace(load_config(config_path), certificate_name);
  if (archive_directories.empty()) {
    if (!log_) throw_error("config_path and archive_directories are both empty; set at least one");
    return;
  }
  const ClusterId archived_id = archive_.emplace(archive_directories).get_reader().get_cluster_id();
  if (archived_id != get_cluster_id()) {
    throw_error("{} belongs to cluster {:016x}, and {} to {:016x}; use the archives of that cluster",
                archive_directories.front().string(), archived_id, config_path.string(), get_cluster_id());
  }
}

EntryStream LogAccess::open_live_stream(EntryStreamOptions options) {
  options.unavailable_timeout_ns = unavailable_timeout_ns_;
  return log_->open_stream(std::move(options), node_id_);
}

std::unique_ptr<BackgroundStream> LogAccess::open_stream(const ReadPosition& position, Index last_index,
                                                         bool needs_only_commands,
                                                         std::function<void(const Disconnect&)> on_disconnect) {
  if (archive_) get_archive()->check_one_history(last_index);
  const auto open_source = [&](const BackgroundStream::DisconnectHandler& handler) {
    if (!log_) return std::make_unique<ChainedStream>(*archive_, position, last_index);
    return std::make_unique<ChainedStream>(open_live_stream({.first_index = position.next_index,
                                                             .previous_checksum = position.previous_checksum,
                                                             .last_index = last_index,
                                                             .role = ReaderRole::kSubscriber,
                                                             .needs_only_commands = needs_only_commands,
                                                             .gap_memory = &get_gap_memory(),
                                                             .on_disconnect = handler}),
                                           archive_ ? &*archive_ : nullptr);
  };
  return std::make_unique<BackgroundStream>(open_source, std::move(on_disconnect));
}

ReadPosition LogAccess::find_start_position(const StartPoint& start, const ReadPosition& position) {
  if (position != ReadPosition() || start.mode == StartMode::kPosition || start.mode == StartMode::kEarliest) {
    return position;
  }
  // No caller can cancel the search, so it has a limit even if the reads have none.
  const Nanoseconds timeout_ns = std::min(unavailable_timeout_ns_, EntryStreamOptions().unavailable_timeout_ns);
  std::optional<EntryStream> stream;
  if (log_)
    stream.emplace(
        log_->open_stream({.unavailable_timeout_ns = timeout_ns, .role = ReaderRole::kSubscriber}, node_id_));
  EntryStream* live = stream ? &*stream : nullptr;
  const EntryId previous = start.mode == StartMode::kLatest
                               ? find_last_entry(live, timeout_ns)
                               : find_last_entry_before(start.timestamp_ns, archive_ ? &*archive_ : nullptr, live);
  return {previous.index + 1, previous.checksum};
}

EntryId LogAccess::find_last_entry(EntryStream* stream, Nanoseconds timeout_ns) {
  if (stream == nullptr) return std::ranges::max(get_archive()->find_last_ids(kMaxIndex), {}, &EntryId::index);
  const Index index = log_->query_commit_index(timeout_ns);
  // The search also ends on a node that has not yet learned of that commit, so it is repeated.
  for (std::optional<EntryHeader> header;;) {
    try {
      header = read_entry_header(*stream, index);
    } catch (const IndexNotRetained&) {
      return {.index = index};  // Only a snapshot has the entry.
    }
    if (header) return {index, header->term, header->checksum};
  }
}

}  // namespace flatlog
