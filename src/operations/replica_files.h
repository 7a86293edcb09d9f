#pragma once

#include <filesystem>

#include "operations/cluster_view.h"

namespace flatlog {

// Writes what the host of `replacement` needs: a copy of the file at `config_path` with a table for each current member
// and for `replacement`, which is like that of `old_id`. With TLS, it adds a voter's certificate, which needs ca.key.
// Keeps the files of an earlier call for the same replica. Throws Error if `output_directory` has those of another.
void write_replica_files(const std::filesystem::path& config_path, const ClusterView& view, ReplicaId old_id,
                         const Member& replacement, const std::filesystem::path& output_directory);

}  // namespace flatlog
