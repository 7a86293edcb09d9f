#include "os/file_descriptor.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <system_error>

#include "base/units.h"

namespace flatlog {
namespace {

std::atomic<int> top_descriptor = 0;

}  // namespace

std::string describe_errno(int error_number) { return std::generic_category().message(error_number); }

FileDescriptor::~FileDescriptor() {
  if (is_open()) close(descriptor_);
}

FileDescriptor adopt_descriptor(int result, const char* call_name) {
  if (result < 0) throw_system_error("{} failed", call_name);
  return FileDescriptor(result);
}

void set_top_descriptor(int descriptor) { top_descriptor = descriptor; }

void move_to_top(FileDescriptor& descriptor) {
  FileDescriptor duplicate(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, top_descriptor.load()));
  if (duplicate.is_open()) descriptor = std::move(duplicate);
}

EventSemaphore::EventSemaphore()
    : descriptor_(adopt_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE), "eventfd")) {}

void EventSemaphore::increment() const { CHECK(eventfd_write(descriptor_.get(), 1) == 0); }

bool EventSemaphore::try_decrement() const {
  eventfd_t value = 0;
  return eventfd_read(descriptor_.get(), &value) == 0;
}

Epoll::Epoll() : descriptor_(adopt_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Epoll::add_descriptor(int descriptor, std::uint32_t events, void* context) const {
  if (!try_add_descriptor(descriptor, events, context)) {
    throw_system_error("epoll_ctl cannot add descriptor {}", descriptor);
  }
}

bool Epoll::try_add_descriptor(int descriptor, std::uint32_t events, void* context) const {
  epoll_event event{.events = events, .data = {.ptr = context}};
  return epoll_ctl(descriptor_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Epoll::remove_descriptor(int descriptor) const {
  CHECK(epoll_ctl(descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0);
}

std::size_t Epoll::wait_events(std::span<epoll_event> events, Nanoseconds timeout_ns) const {
  const timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
  const int capacity = static_cast<int>(events.size());
  const int count = timeout_ns <= 0 ? epoll_wait(descriptor_.get(), events.data(), capacity, 0)
                                    : epoll_pwait2(descriptor_.get(), events.data(), capacity, &timeout, nullptr);
  if (count >= 0) return static_cast<std::size_t>(count);
  if (errno != EINTR) throw_system_error("epoll_pwait2, which needs Linux 5.11, failed");
  return 0;
}

}  // namespace flatlog
