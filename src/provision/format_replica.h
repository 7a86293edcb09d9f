#pragma once

#include <optional>

#include "config/config.h"
#include "storage/storage.h"

namespace flatlog {

// Creates the directories of the founding member `id`. Throws Error if they already hold a replica's data.
void format_replica(const Config& config, ReplicaId id, const std::optional<InitialSnapshot>& snapshot = {});

}  // namespace flatlog
