#include "runtime/log_queue.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <mutex>

#include "base/exit_deadline.h"
#include "base/logging.h"

namespace flatlog {
namespace {

constexpr std::chrono::milliseconds kPrintInterval{10};
constexpr std::chrono::seconds kStallTimeout{1};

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
std::atomic<LogSink> output_sink = print_log_message;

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

void print_message(LogLevel level, std::string_view message) {
  try {
    output_sink.load()(level, message);
  } catch (const std::exception&) {
    print_log_message(level, message);
  }
}

void print_messages() {
  const std::lock_guard lock(print_mutex);
  for (Slot* slot = nullptr; (slot = &slots[printed_count % slots.size()])->is_complete; ++printed_count) {
    print_message(slot->level, {slot->text.data(), slot->size_bytes});
    slot->is_complete = false;
  }
  if (const std::uint64_t count = dropped_count.exchange(0); count > 0) {
    print_message(LogLevel::kWarning, fmt::format("{} log messages were dropped", count));
  }
}

void run_printer(const std::future<void>& stop_request) {
  pthread_setname_np(pthread_self(), "log");
  while (stop_request.wait_for(kPrintInterval) == std::future_status::timeout) print_messages();
  print_messages();
}

}  // namespace

LogQueue::LogQueue() : printer_(std::async(std::launch::async, run_printer, stop_request_.get_future())) {
  // The printer may block, and the queue counts what it drops.
  output_sink = previous_sink_ == try_print_log_message ? print_log_message : previous_sink_;
  set_log_sink(queue_message);
}

LogQueue::~LogQueue() {
  set_log_sink(previous_sink_);
  stop_request_.set_value();
  for (std::uint64_t count = printed_count; printer_.wait_for(kStallTimeout) == std::future_status::timeout;) {
    if (count == printed_count) _exit(std::uncaught_exceptions() > 0 ? 1 : 0);
    count = printed_count;
  }
}

void LogQueue::exit_with_error(std::string_view cause) {
  arm_exit_deadline();
  print_messages();
  print_message(LogLevel::kError, fmt::format("the replica stops: {}", cause));
  _exit(1);
}

}  // namespace flatlog
