// An empty file in marker_directory tells a replica's first start that this host formatted it in the same boot. It is
// separate from the marker, which is private, because root may format for the user that runs the replica.
#pragma once

#include <filesystem>

#include "config/config.h"
#include "io/disk.h"

namespace flatlog {

std::filesystem::path get_format_note_path(const Config& config, ReplicaId id);

void save_format_note(const Config& config, ReplicaId id);

// Moves the note, if there is one, into the FormatMarker of `marker`.
void take_format_note(const std::filesystem::path& config_path, const Config& config, ReplicaId id, MarkerPage& marker);

}  // namespace flatlog
