// Temporary: records the pauses of spinning threads in the file $FLATLOG_GAP_TRACE. See scripts/explain_stalls.py.
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace flatlog {

struct GapRecord {
  std::int64_t start_ns, end_ns;
  std::int32_t process_id, cpu;
  char thread_name[16], label[16];
  std::int32_t details[16];  // Of a sequencer's poll: the times at the ends of its phases, and counts.
  std::int64_t lost_ns;  // The wall time since the last reading in which the thread did not run.
};

inline GapRecord* const gap_records = []() -> GapRecord* {
  const char* path = std::getenv("FLATLOG_GAP_TRACE");
  if (path == nullptr) return nullptr;
  return static_cast<GapRecord*>(
      mmap(nullptr, 64 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, open(path, O_RDWR), 0));
}();

inline thread_local std::int32_t gap_details[16];

inline void record_gap(std::int64_t start_ns, std::int64_t end_ns, const char* thread_name, const char* label) {
  thread_local std::int64_t reading_ns = 0, offset_ns = 0;
  if (gap_records == nullptr || (end_ns - start_ns < 90'000 && end_ns - reading_ns < 1'000'000)) return;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  reading_ns = end_ns;
  const std::int64_t previous_offset_ns = offset_ns;
  offset_ns = end_ns - time.tv_sec * 1'000'000'000 - time.tv_nsec;
  if (end_ns - start_ns < 90'000) return;
  const std::int64_t index = ++std::atomic_ref(gap_records->start_ns);
  if (index >= 1 << 19) return;
  GapRecord& record = gap_records[index];
  record = {start_ns, end_ns, getpid(), sched_getcpu(), {}, {}, {}, offset_ns - previous_offset_ns};
  std::memcpy(record.details, gap_details, sizeof(gap_details));
  std::strncpy(record.thread_name, thread_name, 15);
  std::strncpy(record.label, label, 15);
}

}  // namespace flatlog
