// The ledger's results, expiries and contents, computed outside the cluster. See docs/guide/audit.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "flatlog/ledger.h"
#include "flatlog/subscriber.h"

namespace flatlog {

// Where the log comes from: a cluster, archives, or both. With both, the archives supply what no node retains.
struct AuditSource {
  std::filesystem::path config_path;                       // The cluster's cluster.toml, or empty.
  std::vector<std::filesystem::path> archive_directories;  // Archives and backups.
  // As in SubscriberOptions.
  ReplicaId node_id = 0;
  Nanoseconds unavailable_timeout_ns = SubscriberOptions().unavailable_timeout_ns;
  std::function<void(const Disconnect&)> on_disconnect;
  std::string certificate_name = SubscriberOptions().certificate_name;
};

enum class AuditEventType : std::uint8_t { kCommand = 1, kExpiry = 2 };

// One log entry causes any number of expiries, and then at most one command.
struct AuditEvent {
  AuditEventType type = AuditEventType::kCommand;
  CommandContext context;      // For an expiry, session_id and sequence are 0.
  Bytes payload;               // kCommand: for ledger::decode_request.
  Bytes result;                // kCommand: the bytes of the client's reply, for ledger::decode_result.
  ledger::Expiry expiry;       // kExpiry.
  std::uint64_t checksum = 0;  // The previous_checksum of the position after this event's entry.
  Term term = 0;
};

// Applies the log to its own copy of the ledger, from a snapshot below first_index. Not thread-safe. It remains
// usable after IndexNotRetained, IndexBeyondLog and ClusterUnavailable.
class AuditReader {
 public:
  // Both indexes are inclusive. Throws Error for invalid arguments. Connects on first use.
  explicit AuditReader(AuditSource source, Index first_index = 1, Index last_index = kMaxIndex);
  // Continues at a position that get_position returned. With ReadPosition(), it finds `start` as a Subscriber does.
  AuditReader(AuditSource source, ReadPosition position, Index last_index = kMaxIndex, const StartPoint& start = {});
  ~AuditReader();
  AuditReader(AuditReader&& other) noexcept;
  AuditReader& operator=(AuditReader&& other) noexcept;

  // Returns all events of the next entries, valid until the next call. Empty after `timeout_ns` or once
  // is_finished(). A snapshot download continues on a thread between calls. Throws IndexNotRetained, with
  // the lowest first_index that would work, IndexBeyondLog, LogConflict and ClusterUnavailable.
  std::span<const AuditEvent> read_events(Nanoseconds timeout_ns);

  // True once last_index was read or, without config_path, the last entry of the archives.
  [[nodiscard]] bool is_finished() const;
  // A new reader with this position continues without a gap or duplicate.
  [[nodiscard]] ReadPosition get_position() const;
  [[nodiscard]] Index get_next_index() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

struct ListingPosition {
  Index index = 0;
  Nanoseconds timestamp_ns = 0;                            // Of the entry at `index`.
  std::uint64_t checksum = 0;                              // A reader continues at ReadPosition{index + 1, checksum}.
  std::vector<ledger::ExternalBalance> external_balances;  // Those that are not 0.
};

// Visits every account, and then every open hold, as they were after the entry at `index`. kMaxIndex selects the
// cluster's commit index, which covers every acknowledged command, or, without config_path, the last entry of the
// archives. Throws IndexNotRetained, ClusterUnavailable, and Error if `index` is not committed.
ListingPosition list_ledger(AuditSource source, Index index,
                            const std::function<void(const ledger::AccountRecord&)>& visit_account,
                            const std::function<void(const ledger::HoldRecord&)>& visit_hold);

}  // namespace flatlog
