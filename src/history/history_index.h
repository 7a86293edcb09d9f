// Finds the ledger's events by account, id and hold. Only history_index.cc includes RocksDB.
#pragma once

#include "events/event_store.h"
#include "flatlog/ledger.h"

namespace flatlog::history {

enum class KeyKind : std::uint8_t { kAccount = 1, kId = 2, kHold = 3 };

inline constexpr int kMaxOpenFileCount = 512;

struct HistoryQuery {
  KeyKind kind{};
  ledger::HoldId key{};                         // An account is in `low`.
  std::optional<ledger::AccountId> account_id;  // A further condition.
  events::Offset first_offset = 0;
  events::Offset end_offset = ~events::Offset{0};  // Exclusive.
  bool is_descending = false;
  std::size_t max_event_count = 1;
};

// The index follows the store on threads of its own. It holds only derived data, so it has no write-ahead log: after a
// crash it continues from its last flush. Thread-safe.
class HistoryIndex {
 public:
  // `store` outlives it. Throws Error if `directory` is damaged or belongs to another store.
  HistoryIndex(const std::filesystem::path& directory, const events::EventStore& store);
  ~HistoryIndex();
  HistoryIndex(const HistoryIndex&) = delete;
  HistoryIndex& operator=(const HistoryIndex&) = delete;

  // Returns the index up to which find_events finds every retained event.
  [[nodiscard]] Index get_complete_index() const;
  // Visits the matching events, and returns the offset at which the next page starts, if there may be one. Throws
  // Error.
  std::optional<events::Offset> find_events(const HistoryQuery& query,
                                            const std::function<void(const Event&)>& visit_event) const;
  [[nodiscard]] std::uint64_t get_size_bytes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flatlog::history
