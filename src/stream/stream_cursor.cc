#include "stream/stream_cursor.h"

#include "protocol/entry_chain.h"

namespace flatlog {

void StreamCursor::seek_after_entry(const EntryId& previous, const TermStart& term_start) {
  previous_ = previous;
  term_start_ = term_start;
}

std::optional<EntryBatch> StreamCursor::accept_frame(const StreamConnection& connection, const StreamFrame& frame) {
  CHECK(!is_finished());
  if (frame.get_type() != StreamFrameType::kEntries || frame.payload.empty() ||
      connection.get_source().is_commit_index_source) {
    connection.throw_failure(DisconnectReason::kCorrupt, "unexpected frame type");
  }
  const Index max_index = std::min(last_index_, frame.header.commit_index);
  EntryBatch batch{frame.payload, frame.header.term};
  EntryId previous = previous_;
  TermStart term_start = term_start_;
  for (Bytes remaining = frame.payload; !remaining.empty();) {
    const std::optional<Entry> entry = take_entry(remaining);
    if (!entry || entry->header.index > max_index ||
        !(previous.checksum != 0 ? verify_entry(*entry, previous) : verify_successor(*entry, previous))) {
      if (entry && entry->header.index <= max_index && previous == previous_ &&
          verify_successor(*entry, {.index = previous.index})) {
        return std::nullopt;
      }
      connection.throw_failure(DisconnectReason::kCorrupt, fmt::format("entry {} is corrupt", previous.index + 1));
    }
    if (entry->header.term != previous.term) {
      term_start = is_index_only(previous) ? connection.get_term_starts().find_start(entry->header.term)
                                           : TermStart{entry->get_id(), previous.term};
    }
    previous = entry->get_id();
    batch.last_timestamp_ns = entry->header.timestamp_ns;
  }
  check_source_history(connection, previous);
  CHECK(previous.index > previous_.index && previous.index <= max_index && previous.term >= previous_.term);
  previous_ = previous;
  term_start_ = term_start;
  last_timestamp_ns_ = batch.last_timestamp_ns;
  return batch;
}

void StreamCursor::check_source_history(const StreamConnection& connection, const EntryId& id) const {
  if (timing_.is_current(connection.get_last_header().staleness_ns)) return;
  if (!cluster_term_starts_.has_conflict(id, connection.get_term_starts().find_start(id.term))) return;
  connection.throw_failure(DisconnectReason::kStale, fmt::format("its entry {} is not in the cluster's log", id.index));
}

}  // namespace flatlog
