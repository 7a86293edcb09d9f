// Volumes that are not mounted. A node's one disk stands for both of its directories.
#pragma once

#include "simulation/simulated_node.h"

namespace flatlog {

enum class Volume : std::uint8_t {
  kData,      // The data directory, beside a separate snapshot directory.
  kSnapshot,  // A separate snapshot directory.
  kShared,    // One directory with all files.
};

// Crashes the process, replaces the files of `volume` by `files`, and returns the previous ones. An empty `files` is
// an empty mount point.
inline DiskImage exchange_volume(SimulatedNode& node, Volume volume, DiskImage files = {}) {
  node.crash_process();
  DiskImage previous_files;
  for (auto& [name, content] : node.get_disk().copy_image()) {
    const bool is_on_volume =
        volume == Volume::kShared || name.starts_with("snapshot-") == (volume == Volume::kSnapshot);
    (is_on_volume ? previous_files : files)[name] = std::move(content);
  }
  node.replace_disk(files);
  return previous_files;
}

}  // namespace flatlog
