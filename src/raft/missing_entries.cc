#include "raft/missing_entries.h"

namespace flatlog {

void send_missing_entries(RaftContext& context, const Peer& recipient, const EntryId& last_id) {
  const ReplicatedLog& log = context.log;
  if (context.is_installing || last_id.index >= log.get_last_index() || !log.contains_entry(last_id)) return;
  const AppendRequest request{.header = context.make_header(PeerMessageType::kMissingEntries, sizeof(AppendRequest)),
                              .previous_id = last_id};
  context.host.send_append(
      recipient, request,
      log.get_ring().find_last_fitting(last_id.index + 1, log.get_last_index(), context.options.max_append_bytes));
}

bool append_missing_entries(RaftContext& context, Bytes entries) {
  if (context.is_installing) return false;
  ReplicatedLog& log = context.log;
  const EntryId previous_id = log.get_last_id();
  while (const std::optional<Entry> entry = take_entry(entries)) {
    const EntryHeader& header = entry->header;
    if (header.index <= log.get_last_index()) continue;
    if (header.term != previous_id.term || !verify_entry(*entry, log.get_last_id())) break;
    if (header.type == EntryType::kMembership || decode_incarnation_record(header)) break;
    if (log.get_ring().get_free_bytes() < get_entry_size(entry->payload.size())) break;
    log.append_entry(header, entry->payload);
  }
  return log.get_last_index() > previous_id.index;
}

}  // namespace flatlog
