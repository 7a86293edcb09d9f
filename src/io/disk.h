// Storage as the replica sees it. Failures throw Error with the path and the cause.
#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "flatlog/types.h"

namespace flatlog {

// How a WriteQueue submits writes. All three are equally durable.
enum class DiskBackend : std::uint8_t {
  kAio,  // Linux takes over 60 ms to end a process that uses it, which delays the detection of a killed leader.
  kIoUring,
  kBlocking,  // Waits for two wake-ups per write: about 170 us more at the median (journal/disk-backend.md).
  kAuto,      // kIoUring, or kAio where io_uring is forbidden.
};

// Buffers passed to File and WriteQueue start at a multiple of this. Offsets and sizes are multiples
// of Disk::get_block_size_bytes.
inline constexpr std::size_t kDiskBufferAlignment = 4096;

// The device cannot return some block of a read, as with EIO. It can again once that block is overwritten.
class UnreadableBlock : public Error {
 public:
  using Error::Error;
};

// A write or sync needs space that the filesystem or the quota does not have.
class DiskFull : public Error {
 public:
  using Error::Error;
};

// A file opened for direct I/O. All methods may block, and several threads may call them.
class File {
 public:
  virtual ~File() = default;
  // Returns the number of bytes read, which is short only at the end of the file. Throws UnreadableBlock.
  virtual std::size_t read_at(std::uint64_t offset, MutableBytes buffer) = 0;
  // Starts a read_at, and does not wait for it. The file and `buffer` stay valid until the future is ready.
  virtual std::future<std::size_t> start_read(std::uint64_t offset, MutableBytes buffer) = 0;
  // Writes all of `bytes`, extending the file if needed. They are durable only after sync_data. Both throw DiskFull.
  virtual void write_at(std::uint64_t offset, Bytes bytes) = 0;
  virtual void sync_data() = 0;
  // Atomically makes this object refer to the file of `other`, which is from the same Disk.
  virtual void redirect_to(const File& other) = 0;
  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;
  // That of its Disk.
  [[nodiscard]] virtual std::size_t get_block_size_bytes() const = 0;
};

// Asynchronous durable overwrites, for one agent. No method allocates.
class WriteQueue {
 public:
  virtual ~WriteQueue() = default;
  // Starts a write. `bytes` stays unchanged until its completion. At most `depth` writes are in flight.
  // For up to `yield_timeout_ns` it may give way to other writes, which suits bytes that no commit waits for.
  virtual void submit_write(File& file, std::uint64_t offset, Bytes bytes, std::uint64_t token,
                            Nanoseconds yield_timeout_ns = 0) = 0;
  // Returns the token of a write that is now durable, in any order. Throws if a write failed or was short.
  virtual std::optional<std::uint64_t> poll_completion() = 0;
  // Readable when poll_completion has a result, or -1.
  [[nodiscard]] virtual int get_wait_descriptor() const = 0;
};

// One directory.
class Disk {
 public:
  virtual ~Disk() = default;
  // For messages.
  [[nodiscard]] virtual std::string get_path() const = 0;
  // The unit that a power loss leaves entirely old or entirely new.
  [[nodiscard]] virtual std::size_t get_block_size_bytes() const = 0;
  [[nodiscard]] virtual std::uint64_t get_free_bytes() const = 0;
  [[nodiscard]] virtual std::vector<std::string> list_files() const = 0;
  // False if the path no longer leads to the directory that was opened. The other methods use the opened one.
  [[nodiscard]] virtual bool has_directory() const = 0;
  // Returns the size of `file`, or nullopt if the full path of `name` no longer leads to it. Does not allocate.
  [[nodiscard]] virtual std::optional<std::uint64_t> find_file_size(const std::string& name,
                                                                    const File& file) const = 0;
  // Changes when a file is created, deleted or renamed, and may change at other times. Does not allocate.
  [[nodiscard]] virtual std::uint64_t get_directory_version() const = 0;
  // Creates the file, empty, if it is missing. Creation and renaming are durable after sync_directory.
  virtual std::unique_ptr<File> open_file(const std::string& name) = 0;
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual void sync_directory() = 0;
  virtual std::unique_ptr<WriteQueue> create_write_queue(std::size_t depth) = 0;
};

// A memory page that survives a process crash but not a reboot. It is all zero when new. A process
// can be killed between any two stores to it.
class MarkerPage {
 public:
  static constexpr std::size_t kSizeBytes = 4096;

  virtual ~MarkerPage() = default;
  virtual MutableBytes get_bytes() = 0;
};

}  // namespace flatlog
