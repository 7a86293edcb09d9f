// The snapshot that an instance saves in its directory when it stops. It has the format of a backup's snapshot.
#pragma once

#include <optional>

#include "archive/archive_file.h"
#include "session/replicated_state.h"

namespace flatlog::events {

// Durably replaces the snapshot in `directory` by `state`. A failure is logged, and leaves the previous one.
void save_state(const std::filesystem::path& directory, ClusterId cluster_id, const ReplicatedState& state);

// Returns the newest snapshot at or below `max_index`. Deletes the file of an interrupted save.
std::optional<ArchiveFileName> find_saved_state(const std::filesystem::path& directory, Index max_index);

}  // namespace flatlog::events
