// Owned descriptors, and errors of system calls.
#pragma once

#include <sys/epoll.h>

#include <cerrno>
#include <cstdint>
#include <string>
#include <utility>

#include "base/check.h"

namespace flatlog {

std::string describe_errno(int error_number);

// Throws Error with the message, followed by the description of errno.
template <typename... Args>
[[noreturn]] void throw_system_error(fmt::format_string<Args...> format, Args&&... args) {
  const int error_number = errno;
  throw_error("{}: {}", fmt::format(format, std::forward<Args>(args)...), describe_errno(error_number));
}

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// Takes ownership of the result of the system call `call_name`. Throws Error if the call failed.
FileDescriptor adopt_descriptor(int result, const char* call_name);

// Sets the descriptor number from which move_to_top allocates.
void set_top_descriptor(int descriptor);

// Renumbers `descriptor` above the ordinary ones, if there is room. Linux closes a dying process's descriptors
// from the highest down, so the other side then learns of the exit before thousands of client sockets are closed.
void move_to_top(FileDescriptor& descriptor);

// A counter whose descriptor is readable while it is positive. Thread-safe and non-blocking.
class EventSemaphore {
 public:
  EventSemaphore();

  void increment() const;
  // Returns false if the counter is 0.
  [[nodiscard]] bool try_decrement() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

class Epoll {
 public:
  Epoll();

  // `context` is returned in epoll_event::data.ptr.
  void add_descriptor(int descriptor, std::uint32_t events, void* context) const;
  // Returns false, with errno set, where add_descriptor throws, as at fs.epoll.max_user_watches.
  [[nodiscard]] bool try_add_descriptor(int descriptor, std::uint32_t events, void* context) const;
  void remove_descriptor(int descriptor) const;
  // Returns the number of events stored, which is 0 after `timeout_ns` or a signal.
  [[nodiscard]] std::size_t wait_events(std::span<epoll_event> events, Nanoseconds timeout_ns) const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace flatlog
