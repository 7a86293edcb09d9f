// The snapshot that an instance saves in its directory. It has the format of a backup's snapshot.
#pragma once

#include <functional>
#include <optional>

#include "archive/archive_file.h"
#include "session/replicated_state.h"

namespace flatlog::events {

// For the snapshot and the entries after it, which must leave space for the events. Throws Error unless the volume's
// free space exceeds their `size_bytes` by 64 MiB, or by a sixteenth of a smaller volume.
void check_free_space(const std::filesystem::path& directory, std::uint64_t size_bytes);

// Durably replaces the snapshot in `directory`, and deletes the entries before it. An exception leaves a snapshot.
void replace_saved_state(const std::filesystem::path& directory, ClusterId cluster_id, std::string_view state_machine,
                         const EntryId& last_id, const std::function<void(SnapshotOutput&)>& write_content);
void log_failed_save(std::string_view cause);
// Calls replace_saved_state with `state`, and logs a failure.
void save_state(const std::filesystem::path& directory, ClusterId cluster_id, const ReplicatedState& state);

// Returns the newest snapshot at or below `max_index`. Deletes the file of an interrupted save.
std::optional<ArchiveFileName> find_saved_state(const std::filesystem::path& directory, Index max_index);

}  // namespace flatlog::events
