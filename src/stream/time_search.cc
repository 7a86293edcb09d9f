#include "stream/time_search.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kReadTimeoutNs = 5 * kMillisecond;

// Unless `awaits_nodes`, it reports a gap without waiting for the nodes that do not answer.
std::optional<EntryHeader> probe_entry(EntryStream& stream, Index index, bool awaits_nodes) {
  stream.seek_to_index(index);
  stream.set_last_index(index);
  for (;;) {
    Bytes entries = stream.read_entries(kReadTimeoutNs).entries;
    if (const std::optional<Entry> entry = take_entry(entries)) return entry->header;
    if (stream.is_finished()) throw IndexNotRetained(index, stream.get_next_index());  // It has passed a restore.
    if (stream.has_healthy_source() && stream.get_commit_index() < index) return std::nullopt;
    if (const std::optional<Index> first_index = stream.get_first_available_index(); first_index && !awaits_nodes) {
      throw IndexNotRetained(index, *first_index);
    }
  }
}

// A binary search with one request per step, from `bound` on. The nodes may recycle entries meanwhile.
TimeBound search_live_log(EntryStream& stream, Nanoseconds timestamp_ns, TimeBound bound, bool awaits_nodes) {
  Index later_index = 0;  // The lowest index that is known not to be before the time, or 0.
  for (Index index = bound.previous.index + 1;;) {
    try {
      const std::optional<EntryHeader> header = probe_entry(stream, index, awaits_nodes);
      if (!header) return bound;
      if (header->timestamp_ns < timestamp_ns) {
        bound = {{header->index, header->term, header->checksum}};
      } else {
        later_index = index;
      }
    } catch (const IndexNotRetained& error) {
      index = std::max(error.get_first_available_index(), index + 1);
      bound = {.previous = {.index = index - 1}, .is_proven = false};
      if (later_index < index) later_index = 0;
      continue;
    }
    const Index commit_index = std::max(stream.get_commit_index(), stream.get_gap_commit_index());
    const Index end_index = later_index != 0 ? later_index : commit_index + 1;
    const Index first_index = bound.previous.index + 1;
    if (first_index >= end_index) return {bound.previous, bound.is_proven, later_index != 0};
    index = first_index + ((end_index - first_index) / 2);
  }
}

}  // namespace

std::optional<EntryHeader> read_entry_header(EntryStream& stream, Index index) {
  return probe_entry(stream, index, /*awaits_nodes=*/false);
}

EntryId find_last_entry_before(Nanoseconds timestamp_ns, ArchiveStream* archive, EntryStream* stream) {
  const TimeBound archived = archive != nullptr ? archive->find_time(timestamp_ns) : TimeBound();
  if (archived.is_proven && (archived.is_final || stream == nullptr)) return archived.previous;
  Index first_available_index = archived.is_proven ? kMaxIndex : archived.previous.index + 1;
  if (stream != nullptr) {
    for (const bool awaits_nodes : {false, true}) {
      const TimeBound bound =
          search_live_log(*stream, timestamp_ns, archived.is_proven ? archived : TimeBound(), awaits_nodes);
      if (bound.is_proven) return bound.previous;
      if (awaits_nodes) first_available_index = std::min(first_available_index, bound.previous.index + 1);
    }
  }
  throw IndexNotRetained(
      fmt::format("entries from timestamp_ns={} on may no longer be retained; the first available index after that "
                  "time is {}. Start there or at a later time, or add an archive",
                  timestamp_ns, first_available_index),
      first_available_index);
}

}  // namespace flatlog
