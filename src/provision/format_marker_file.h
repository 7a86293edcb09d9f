// An empty file in marker_directory tells a replica's first start that this host formatted it in the same boot. It is
// separate from the marker, which is private, because root may format for the user that runs the replica.
#pragma once

#include <array>
#include <filesystem>

#include "config/config.h"
#include "io/disk.h"

namespace flatlog {

// The second path, in the default marker_directory, is used if the first cannot be created.
std::array<std::filesystem::path, 2> get_format_marker_paths(const Config& config, ReplicaId id);

void save_format_marker_file(const Config& config, ReplicaId id);

// Moves the file, if there is one, into the FormatMarker of `marker`.
void take_format_marker_file(const std::filesystem::path& config_path, const Config& config, ReplicaId id,
                             MarkerPage& marker);

}  // namespace flatlog
