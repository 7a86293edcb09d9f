#include "disk/linux_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace flatlog {
namespace {

// Runs reads in order. One thread serves the process, which limits what read-ahead takes from the log
// writer's disk. It inherits the CPUs and the priority of the first caller.
class ReadThread {
 public:
  using Read = std::packaged_task<std::size_t()>;

  std::future<std::size_t> queue_read(Read read) {
    const std::scoped_lock lock(mutex_);
    has_reads_.notify_one();
    return reads_.emplace_back(std::move(read)).get_future();
  }

 private:
  void run_reads(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "read-ahead");
    for (std::unique_lock lock(mutex_); has_reads_.wait(lock, stop_token, [&] { return !reads_.empty(); });) {
      Read read = std::move(reads_.front());
      reads_.pop_front();
      lock.unlock();
      read();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_reads_;
  std::deque<Read> reads_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_reads(stop_token); }};
};

// Besides EIO, the block layer reports medium and integrity errors, and filesystems report their own corruption.
bool is_media_error(int error_number) {
  return error_number == EIO || error_number == ENODATA || error_number == EILSEQ || error_number == EBADMSG ||
         error_number == EUCLEAN;
}

}  // namespace

void throw_modification_error(int error_number, const std::string& message) {
  if (error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG) throw DiskFull(message);
  throw Error(message);
}

std::future<std::size_t> LinuxFile::start_read(std::uint64_t offset, MutableBytes buffer) {
  const auto read = [this, offset, buffer] { return read_at(offset, buffer); };
  try {
    static ReadThread thread;
    return thread.queue_read(ReadThread::Read(read));
  } catch (const std::system_error&) {
    // At the limit of tasks, the caller reads when it needs the result. The next call tries the thread again.
    return std::async(std::launch::deferred, read);
  }
}

std::size_t LinuxFile::read_at(std::uint64_t offset, MutableBytes buffer) {
  std::size_t total_bytes = 0;
  while (total_bytes < buffer.size()) {
    const MutableBytes remainder = buffer.subspan(total_bytes);
    const ssize_t result = TEMP_FAILURE_RETRY(
        pread(descriptor_.get(), remainder.data(), remainder.size(), static_cast<off_t>(offset + total_bytes)));
    if (result < 0) {
      const int error_number = errno;
      const std::string message = fmt::format("cannot read {} bytes at offset {} of {}: {}", buffer.size(), offset,
                                              path_, describe_errno(error_number));
      if (is_media_error(error_number)) throw UnreadableBlock(message);
      throw Error(message);
    }
    total_bytes += static_cast<std::size_t>(result);
    // An unaligned count means the end of the file, and direct I/O rejects a read at that offset.
    if (result == 0 || total_bytes % kDiskBufferAlignment != 0) break;
  }
  return total_bytes;
}

void LinuxFile::write_at(std::uint64_t offset, Bytes bytes) {
  if (const auto error_number = static_cast<std::int64_t>(load_faults().disk_error_number); error_number != 0) {
    throw_write_error(offset, bytes.size(), -error_number);
  }
  while (!bytes.empty()) {
    const ssize_t result =
        TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (result <= 0) throw_write_error(offset, bytes.size(), result < 0 ? -errno : 0);
    offset += static_cast<std::size_t>(result);
    bytes = bytes.subspan(static_cast<std::size_t>(result));
  }
}

void LinuxFile::sync_data() {
  if (fdatasync(descriptor_.get()) == 0) return;
  const int error_number = errno;
  throw_modification_error(error_number, fmt::format("cannot sync {}: {}", path_, describe_errno(error_number)));
}

void LinuxFile::redirect_to(const File& other) {
  if (dup3(dynamic_cast<const LinuxFile&>(other).get_descriptor(), descriptor_.get(), O_CLOEXEC) < 0) {
    throw_system_error("cannot reopen {}", path_);
  }
  inode_id_ = read_inode_id(descriptor_);
}

std::uint64_t LinuxFile::get_size_bytes() const {
  struct stat status{};
  if (fstat(descriptor_.get(), &status) != 0) throw_system_error("cannot read the size of {}", path_);
  return static_cast<std::uint64_t>(status.st_size);
}

void LinuxFile::throw_write_error(std::uint64_t offset, std::size_t size_bytes, std::int64_t result) const {
  std::string cause =
      result < 0 ? describe_errno(static_cast<int>(-result)) : fmt::format("short write of {} bytes", result);
  if (result == -EINVAL) {
    cause += fmt::format("; direct I/O needs a device with logical blocks of at most {} bytes", kDiskBufferAlignment);
  }
  throw_modification_error(static_cast<int>(-result), fmt::format("cannot write {} bytes at offset {} of {}: {}",
                                                                  size_bytes, offset, path_, cause));
}

}  // namespace flatlog
