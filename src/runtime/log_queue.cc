#include "runtime/log_queue.h"

#include <atomic>
#include <mutex>

#include "base/logging.h"

namespace flatlog {
namespace {

struct Slot {
  std::atomic<bool> is_complete = false;
  LogLevel level{};
  std::size_t size_bytes = 0;
  std::array<char, kMaxLogMessageBytes> text{};
};

std::array<Slot, 256> slots;
std::atomic<std::uint64_t> queued_count;
std::atomic<std::uint64_t> printed_count;
std::atomic<std::uint64_t> dropped_count;
std::mutex print_mutex;

void queue_message(LogLevel level, std::string_view message) {
  std::uint64_t position = queued_count;
  do {
    if (position >= printed_count + slots.size()) {
      ++dropped_count;
      return;
    }
  } while (!queued_count.compare_exchange_weak(position, position + 1));
  Slot& slot = slots[position % slots.size()];
  slot.level = level;
  slot.size_bytes = message.copy(slot.text.data(), slot.text.size());
  slot.is_complete = true;
}

}  // namespace

LogQueue::LogQueue() { set_log_sink(queue_message); }

LogQueue::~LogQueue() {
  set_log_sink(print_log_message);
  print_messages();
}

void LogQueue::print_messages() {
  const std::lock_guard lock(print_mutex);
  for (Slot* slot = nullptr; (slot = &slots[printed_count % slots.size()])->is_complete; ++printed_count) {
    print_log_message(slot->level, {slot->text.data(), slot->size_bytes});
    slot->is_complete = false;
  }
  if (const std::uint64_t count = dropped_count.exchange(0); count > 0) {
    print_log_message(LogLevel::kWarning, fmt::format("{} log messages were dropped", count));
  }
}

}  // namespace flatlog
