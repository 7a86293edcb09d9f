// Finds the index of a log time, which never decreases along the log.
#pragma once

#include "archive/archive_stream.h"
#include "stream/entry_stream.h"

namespace flatlog {

// Returns the header of entry `index`, or nullopt if an up-to-date node has not committed it. It moves `stream`, and
// throws as EntryStream::read_entries does.
std::optional<EntryHeader> read_entry_header(EntryStream& stream, Index index);

// Returns the entry before the first one whose timestamp is at least `timestamp_ns`, or the last committed one if there
// is none yet. `archive` or `stream` may be null. Throws IndexNotRetained if entries from that time on may be missing.
EntryId find_last_entry_before(Nanoseconds timestamp_ns, ArchiveStream* archive, EntryStream* stream);

}  // namespace flatlog
