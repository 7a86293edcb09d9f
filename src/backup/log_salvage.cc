#include "backup/log_salvage.h"

#include "backup/entry_tree.h"
#include "base/logging.h"

namespace flatlog {

std::vector<std::byte> salvage_entries(RemoteLog& log, const std::vector<LogEnd>& log_ends, ArchiveWriter& writer) {
  EntryTree tree(writer.get_last_id());
  bool has_progress = true;
  Index max_stored_index = 0;
  const auto add_entries = [&](Bytes entries) {
    has_progress |= tree.add_entries(entries);
    writer.append_entries(tree.take_committed_entries());
  };
  // One node's entries may fill a hole in those that another has already sent.
  while (std::exchange(has_progress, false)) {
    for (const LogEnd& log_end : log_ends) add_entries(log_end.entries);
    for (const LogEnd& log_end : log_ends) {
      if (!log_end.is_damaged()) continue;
      log.read_stored_entries(log_end.node_id, writer.get_last_id().index + 1, [&](Bytes entries) {
        add_entries(entries);
        while (const std::optional<Entry> entry = take_entry(entries)) {
          max_stored_index = std::max(max_stored_index, entry->header.index);
        }
      });
    }
  }
  std::vector<std::byte> tail = tree.select_tail();
  Index last_index = writer.get_last_id().index;
  for (Bytes entries = tail; take_entry(entries);) ++last_index;
  if (max_stored_index > last_index) {
    log_message(LogLevel::kWarning,
                "the damaged nodes store entries up to index {}, but no intact one follows entry {}", max_stored_index,
                last_index);
  }
  return tail;
}

}  // namespace flatlog
