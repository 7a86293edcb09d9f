// The history's HTTP resources. See docs/guide/history.md.
#pragma once

#include "event_server/event_server.h"
#include "history/history_index.h"
#include "service/http.h"

namespace flatlog::history {

// Thread-safe. The references outlive it.
struct HistoryApi {
  const events::EventStore& store;
  const HistoryIndex& index;
  const EventPublisher& publisher;  // The ledger's.
  Nanoseconds min_index_timeout_ns = 5 * kSecond;

  [[nodiscard]] service::HttpResponse answer_request(std::string_view target) const;
};

// Returns the extension that keeps the index in `directory`, and serves it on `address`.
events::ExtensionFactory make_history_extension(const std::filesystem::path& directory, const Address& address,
                                                const EventPublisher& publisher);

}  // namespace flatlog::history
