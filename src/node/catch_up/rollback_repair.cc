#include "node/catch_up/rollback_repair.h"

#include <algorithm>
#include <vector>

#include "base/logging.h"
#include "stream/snapshot_download.h"
#include "stream/stream_timing.h"

namespace flatlog {
namespace {

constexpr std::size_t kPassCount = 2;  // A source that has failed gets another attempt.
// The node is absent from its cluster during a download, which therefore ends below this part of the catch-up rate.
constexpr Nanoseconds kMinRateDivisor = 32;

class RollbackRepair {
 public:
  RollbackRepair(const ReplicaView& replica, const CodeId& code_id, const CodeHistory& history,
                 SnapshotReplacer& replacer)
      : replica_(replica),
        timing_(replica.config),
        code_id_(code_id),
        history_(history),
        later_ids_(history.list_later_ids(code_id)),
        replacer_(replacer) {}

  // This executable may be unable to apply entries from before its first start, so each candidate is one that it has
  // saved or started from.
  bool try_replace_snapshot() {
    if (!replacer_.is_directory_intact()) return false;
    const std::unique_ptr<SnapshotReader> previous = replica_.storage.get_snapshot_store().open_previous();
    if (previous && !has_later_code(previous->read_code_history()) && replacer_.try_revert_to_previous()) return true;
    const bool is_first_executable =
        history_.get_ids().size() < CodeHistory::kCapacity && is_same_executable(history_.get_ids().front());
    return (is_first_executable && replacer_.try_discard_snapshots()) || try_sources();
  }

 private:
  [[nodiscard]] bool is_same_executable(const CodeId& id) const {
    return id.executable_checksum == code_id_.executable_checksum;
  }

  [[nodiscard]] bool has_later_code(const CodeHistory& history) const {
    return history.has_later_id(code_id_) ||
           std::ranges::any_of(later_ids_, [&](const CodeId& id) { return history.contains_id(id); });
  }

  bool try_sources() {
    SourceList sources = get_fetcher_sources(replica_.config, replica_.id, {});
    for (std::size_t pass_count = 0; pass_count < kPassCount; ++pass_count) {
      for (SourcePass pass(std::exchange(sources, {})); !pass.is_finished();) {
        const StreamSource source = pass.take_source();
        try {
          if (try_source(source)) return true;
        } catch (const StreamFailure& failure) {
          if (failure.get_reason() == DisconnectReason::kNodeIsLeader) {
            pass.defer_leader(source);
          } else if (failure.get_reason() != DisconnectReason::kNoSnapshot) {
            log_message(LogLevel::kWarning, "replica {} gets no snapshot from {}", replica_.id, failure.what());
            sources.push_back(source);
          }
        } catch (const DiskFull& error) {
          log_message(LogLevel::kError, "replica {} cannot store a snapshot: {}", replica_.id, error.what());
          return false;
        }
      }
    }
    return false;
  }

  // Considers the newest snapshot of `source`, and then its previous one.
  bool try_source(const StreamSource& source) {
    Index last_index = kMaxIndex;
    for (std::size_t count = 0; count < 2 && last_index > 0; ++count) {
      StreamConnection connection(replica_.network, replica_.clock, source,
                                  {.type = StreamFrameType::kDownloadSnapshot,
                                   .last_index = last_index,
                                   .max_payload_bytes = std::max(replica_.config.transfer_size_bytes, kMaxEntryBytes),
                                   .idle_timeout_ns = timing_.max_staleness_ns,
                                   .includes_code_history = true,
                                   .repairs_rollback = true});
      SnapshotDownload download(connection, 1);
      if (is_acceptable(connection, download)) return store_download(connection, download);
      last_index = download.get_info().last_id.index - 1;
    }
    return false;
  }

  bool is_acceptable(const StreamConnection& connection, const SnapshotDownload& download) {
    const CodeHistory history = download.read_code_history();
    if (history.get_ids().empty() || !is_same_executable(history.get_ids().back()) || has_later_code(history)) {
      return false;
    }
    // A node that is not current may have another history, and an observer's consumers read the log that a skip ends.
    const bool may_skip = timing_.is_current(connection.get_last_header().staleness_ns) &&
                          !replica_.config.get_node(replica_.id).is_observer;
    const EntryId& last_id = download.get_info().last_id;
    return (may_skip && replacer_.can_skip_to(last_id, download.read_term_starts())) ||
           replacer_.can_replay_from(last_id);
  }

  bool store_download(const StreamConnection& connection, SnapshotDownload& download) {
    log_message(LogLevel::kInfo, "replica {} downloads a snapshot from node {}: index={} size_bytes={}", replica_.id,
                connection.get_source().id, download.get_info().last_id.index, download.get_info().size_bytes);
    const Nanoseconds start_time_ns = replica_.clock.get_monotonic_ns();
    Nanoseconds paced_ns = 0;
    return replacer_.try_store_snapshot(download, [&](std::size_t size_bytes) {
      paced_ns += static_cast<Nanoseconds>(size_bytes * kSecond / replica_.config.catch_up_bytes_per_s);
      const Nanoseconds elapsed_ns = replica_.clock.get_monotonic_ns() - start_time_ns;
      if (elapsed_ns > timing_.probe_interval_ns + (kMinRateDivisor * paced_ns)) {
        connection.throw_failure(DisconnectReason::kTimeout,
                                 fmt::format("the download is below 1/{} of catch_up_mib_per_s", kMinRateDivisor));
      }
      if (paced_ns > elapsed_ns) replica_.clock.sleep_for(paced_ns - elapsed_ns);
    });
  }

  ReplicaView replica_;
  StreamTiming timing_;
  CodeId code_id_;
  CodeHistory history_;  // Of the snapshot to replace.
  std::vector<CodeId> later_ids_;
  SnapshotReplacer& replacer_;
};

}  // namespace

void repair_rollback(const ReplicaView& replica, const CodeId& code_id, SnapshotReplacer& replacer) {
  SnapshotStore& store = replica.storage.get_snapshot_store();
  const CodeHistory history = store.open_newest()->read_code_history();
  if (!history.has_later_id(code_id)) return;
  log_message(LogLevel::kInfo, "replica {} was rolled back: a later executable computed its snapshot at index {}",
              replica.id, store.get_newest_info().last_id.index);
  if (!RollbackRepair(replica, code_id, history, replacer).try_replace_snapshot()) return;
  log_message(LogLevel::kInfo, "replica {} ignores that snapshot, and computes its state from index {}", replica.id,
              store.get_newest_info().last_id.index + 1);
}

}  // namespace flatlog
