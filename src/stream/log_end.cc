#include "stream/log_end.h"

#include "protocol/entry_chain.h"
#include "protocol/tail_rank.h"

namespace flatlog {
namespace {

// Returns the entries above `previous`, or none if they do not continue it.
Bytes find_continuation(Bytes entries, const EntryId& previous) {
  for (Bytes remaining = entries; const std::optional<Entry> entry = take_entry(remaining); entries = remaining) {
    if (entry->header.index > previous.index) return verify_entry(*entry, previous) ? entries : Bytes();
  }
  return {};
}

}  // namespace

LogEnd read_log_end(StreamConnection& connection) {
  const StreamFrame frame = connection.wait_for_frame(StreamFrameType::kLogEnd);
  if (frame.payload.size() < sizeof(Index)) connection.throw_failure(DisconnectReason::kCorrupt, "invalid log end");
  const auto last_index = load_struct<Index>(frame.payload);
  LogEnd log_end{connection.get_source().id, frame.header.commit_index, frame.header.staleness_ns, frame.header.term};
  const Bytes state = frame.payload.subspan(sizeof(Index));
  if (state.size() < sizeof(LogEndState)) {
    connection.throw_failure(DisconnectReason::kRejected, "it runs a version before 0.3.0; upgrade it to 0.3.0 first");
  }
  log_end.state = load_struct<LogEndState>(state);
  for (EntryId previous{.index = log_end.commit_index}; previous.index < last_index; log_end.last_id = previous) {
    Bytes entries = connection.wait_for_frame(StreamFrameType::kEntries).payload;
    log_end.entries.insert(log_end.entries.end(), entries.begin(), entries.end());
    while (!entries.empty()) {
      const std::optional<Entry> entry = take_entry(entries);
      if (!entry || !verify_successor(*entry, previous)) {
        connection.throw_failure(DisconnectReason::kCorrupt,
                                 fmt::format("entry {} is corrupt or was replaced meanwhile", previous.index + 1));
      }
      previous = entry->get_id();
    }
  }
  return log_end;
}

Bytes select_uncommitted_entries(const std::vector<LogEnd>& log_ends, const EntryId& committed_id) {
  Bytes best_entries;
  TailRank best_rank;
  for (const LogEnd& log_end : log_ends) {
    const Bytes entries = find_continuation(log_end.entries, committed_id);
    TailRank rank;
    for (Bytes remaining = entries; const std::optional<Entry> entry = take_entry(remaining);) {
      rank.add_entry(entry->header);
    }
    if (rank <= best_rank) continue;
    best_entries = entries;
    best_rank = rank;
  }
  return best_entries;
}

}  // namespace flatlog
