#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "config/config.h"
#include "storage/storage.h"

namespace flatlog {

inline constexpr std::string_view kUsedReplicaRemedy =
    "if it lost its disk, run `flatlog serve`, which rebuilds it from its peers; for a new cluster, run `flatlog init`";

// A formatted directory claims that the cluster is new. Throws Error if this host or `config` shows otherwise.
void check_replica_is_new(const std::filesystem::path& config_path, const Config& config, ReplicaId id);

// Creates the directories of the founding member `id`. Throws Error if they already hold a replica's data.
void format_replica(const Config& config, ReplicaId id, const std::optional<InitialSnapshot>& snapshot = {});

// Raises the soft limit of descriptors, since an open log holds one for each segment. Throws Error if the hard limit
// is too low for `replica_count` logs.
void reserve_segment_descriptors(const Config& config, std::size_t replica_count);

}  // namespace flatlog
