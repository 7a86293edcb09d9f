#pragma once

#include "events/event_block.h"
#include "json/entry_json.h"

namespace flatlog::events {

// The fields of a stored event that only a command has, and its entry's checksum.
struct EventOrigin {
  std::uint64_t checksum = 0;
  SessionId session_id = 0;
  Sequence sequence = 0;
  std::uint64_t submitter = 0;

  static EventOrigin from_entry(const AppliedEntry& entry) {
    return {entry.checksum, entry.context.session_id, entry.context.sequence, entry.submitter};
  }
  [[nodiscard]] CommandContext make_context(const Event& event) const {
    return {event.get_index(), event.timestamp_ns, session_id, sequence};
  }
};

// Appends the JSON object that `open_object` starts in its fmt::memory_buffer argument.
template <typename Function>
void append_event_json(const Event& event, std::uint64_t submitter, std::string& output, Function open_object) {
  thread_local fmt::memory_buffer buffer;
  buffer.clear();
  open_object(buffer);
  if (submitter != 0) fmt::format_to(fmt::appender(buffer), FMT_COMPILE(R"(,"submitter":"{:016x}")"), submitter);
  append_json_field(buffer, "ordinal", event.get_ordinal());
  buffer.push_back('}');
  output.append(buffer.data(), buffer.size());
}

// Publishes the concatenation of `parts` under the key `number` in decimal, or under an empty one.
inline void publish_parts(EventOutput& output, std::optional<std::uint64_t> number,
                          std::initializer_list<Bytes> parts) {
  std::array<std::byte, kMaxCommandBytes + (4 * kMaxResultBytes)> value;
  std::size_t size_bytes = 0;
  for (const Bytes part : parts) {
    copy_bytes(std::span(value).subspan(size_bytes), part);
    size_bytes += part.size();
  }
  const fmt::format_int key(number.value_or(0));
  output.publish_event(view_text({key.data(), number ? key.size() : 0}), std::span(value).first(size_bytes));
}

}  // namespace flatlog::events
