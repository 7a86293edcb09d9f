// Temporary instrumentation for journal/where-the-time-goes.md. With FLATLOG_TRACE_FILE set, a node keeps each polling
// thread's time by activity, and the leader's appends and acknowledgements, in that file.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string>

namespace flatlog::trace {

enum Activity : std::uint8_t { kWork, kSend, kReceive, kSubmit, kSleep, kEmptyReceive };

struct ThreadTimes {
  std::int64_t thread_id;
  std::array<std::int64_t, 15> duration_ns;
};

struct Event {
  std::int64_t time_ns;
  std::uint64_t replica_and_index;  // The top byte is the replica's id, or 0 for an append.
};

struct File {
  std::atomic<std::uint64_t> thread_count;
  std::uint64_t event_count;
  alignas(128) std::array<ThreadTimes, 31> threads;
  std::array<Event, 16 << 20> events;
};

inline File* get_file() {
  static File* const file = []() -> File* {
    const char* path = std::getenv("FLATLOG_TRACE_FILE");
    if (path == nullptr) return nullptr;
    const int descriptor = open((path + std::to_string(getpid())).c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (ftruncate(descriptor, sizeof(File)) != 0) return nullptr;
    return static_cast<File*>(mmap(nullptr, sizeof(File), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
  }();
  return file;
}

inline thread_local ThreadTimes* thread_times = nullptr;

inline void register_thread() {
  if (get_file() == nullptr) return;
  thread_times = &get_file()->threads[get_file()->thread_count++];
  thread_times->thread_id = gettid();
}

inline std::int64_t read_time_ns() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

inline void add_time(Activity activity, std::int64_t duration_ns) {
  if (thread_times != nullptr) thread_times->duration_ns[activity] += duration_ns;
}

struct Scope {
  ~Scope() {
    if (thread_times != nullptr) add_time(activity, read_time_ns() - start_ns);
  }
  Activity activity;
  std::int64_t start_ns = thread_times == nullptr ? 0 : read_time_ns();
};

inline void record_index(std::uint64_t replica_id, std::uint64_t index, std::int64_t time_ns) {
  static std::array<std::uint64_t, 256> last_indexes;
  File* file = get_file();
  if (file == nullptr || index <= last_indexes[replica_id & 255]) return;
  last_indexes[replica_id & 255] = index;
  file->events[file->event_count++ % file->events.size()] = {time_ns, replica_id << 56 | index};
}

}  // namespace flatlog::trace
