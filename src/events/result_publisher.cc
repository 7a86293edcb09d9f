#include "events/event_json.h"

namespace flatlog {
namespace events {
namespace {

// Followed by the result and the command.
struct ResultHeader {
  EventOrigin origin;
  std::uint64_t result_size_bytes = 0;
};

class ResultPublisher final : public EventPublisher {
 public:
  explicit ResultPublisher(const StateMachineType& type) : type_(type) {}

  [[nodiscard]] const StateMachineType& get_type() const override { return type_; }

  void publish_entry(const StateMachine& /*machine*/, const AppliedEntry& entry, EventOutput& output) override {
    if (!entry.is_command) return;
    const ResultHeader header{EventOrigin::from_entry(entry), entry.result.size()};
    publish_parts(output, entry.context.session_id, {view_bytes(header), entry.result, entry.command});
  }

  void format_value(const Event& event, std::string& output) const override {
    const auto header = load_struct<ResultHeader>(event.value);
    const Bytes content = event.value.subspan(sizeof(header));
    append_event_json(event, header.origin.submitter, output, [&](fmt::memory_buffer& buffer) {
      append_command_start(buffer, header.origin.make_context(event), header.origin.checksum);
      append_payload(buffer, content.subspan(header.result_size_bytes), false);
      append_hex_field(buffer, "result_hex", content.first(header.result_size_bytes));
    });
  }

 private:
  const StateMachineType& type_;
};

}  // namespace
}  // namespace events

std::unique_ptr<EventPublisher> create_result_publisher(const StateMachineType& type) {
  return std::make_unique<events::ResultPublisher>(type);
}

}  // namespace flatlog
