#include <array>
#include <atomic>
#include <memory>
#include <new>

#include "base/logging.h"
#include "flatlog/flatlog.h"

static_assert(sizeof(flatlog_log_message::text) > flatlog::kMaxLogMessageBytes);
static_assert(FLATLOG_LOG_ERROR == static_cast<int>(flatlog::LogLevel::kError));

namespace flatlog {
namespace {

// It has no lock that a fork could leave held, and no destructor that an exit could run beside the library's threads.
constinit std::array<std::atomic<flatlog_log_message*>, 64> queued_messages{};

void queue_log_message(LogLevel level, std::string_view text) {
  auto* message = new (std::nothrow) flatlog_log_message{.level = static_cast<std::uint32_t>(level)};
  if (message == nullptr) return;
  text.copy(message->text, sizeof(message->text) - 1);
  for (auto& slot : queued_messages) {
    if (flatlog_log_message* empty = nullptr; slot.compare_exchange_strong(empty, message)) return;
  }
  delete message;
}

}  // namespace
}  // namespace flatlog

void flatlog_capture_log_messages(void) { flatlog::set_log_sink(flatlog::queue_log_message); }

bool flatlog_take_log_message(flatlog_log_message* message) {
  for (auto& slot : flatlog::queued_messages) {
    if (slot.load() == nullptr) continue;
    if (const std::unique_ptr<flatlog_log_message> queued(slot.exchange(nullptr)); queued) {
      *message = *queued;
      return true;
    }
  }
  return false;
}
