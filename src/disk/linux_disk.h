// Direct I/O on a Linux directory, and the marker page.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "disk/volatile_storage.h"
#include "io/disk.h"
#include "io/faults.h"

namespace flatlog {

struct LinuxDiskOptions {
  DiskBackend backend = DiskBackend::kAuto;
  // A WriteQueue reports a completion no sooner than this after its submission.
  Nanoseconds emulated_write_latency_ns = 0;
  bool allow_volatile_storage = false;
  // Set it if the thread that polls the WriteQueue sleeps. Otherwise get_wait_descriptor returns -1.
  bool uses_wait_descriptor = false;
  const InjectedFaults* faults = nullptr;  // Must outlive the disk and its files.
  bool is_read_only = false;               // Nothing is created or written, and tmpfs is accepted.
  std::vector<int> worker_cpus;            // For the kernel workers of kIoUring. Empty: the kernel chooses.
  // A large write with a yield timeout reaches the device in parts of this size, one at a time. 0 leaves it whole.
  std::size_t background_part_size_bytes = 0;
};

// Creates `path` with mode 0700 if it is missing, and locks it until the Disk is destroyed: shared
// if is_read_only, else exclusively. Throws Error if it is locked, or volatile and that is not allowed.
std::unique_ptr<Disk> open_linux_disk(const std::filesystem::path& path, const LinuxDiskOptions& options = {});

// Returns one line that names the device of the existing `path`, its write cache mode and FUA support.
std::string describe_disk(const std::filesystem::path& path);

std::filesystem::path get_marker_path(const std::filesystem::path& directory, ClusterId cluster_id,
                                      ReplicaId replica_id);

// Maps the marker file, which it creates if missing. Stores to it never page-fault. Throws Error if
// `directory` is not on tmpfs, or the file is a link or is not private to this user.
std::unique_ptr<MarkerPage> open_marker_page(const std::filesystem::path& directory, ClusterId cluster_id,
                                             ReplicaId replica_id);

// Returns a private copy of the marker, which is all zero if its file is missing.
std::unique_ptr<MarkerPage> copy_marker_page(const std::filesystem::path& directory, ClusterId cluster_id,
                                             ReplicaId replica_id);

}  // namespace flatlog
