// Sends a sequence of requests to a broker. Each gets a response with its correlation id, or a ProtocolError. The input
// lists fields instead of bytes, so that most requests reach the topic and the groups.
#include "kafka/broker.h"
#include "support/test_event_store.h"

namespace flatlog::kafka {
namespace {

class VerbatimPublisher final : public EventPublisher {
 public:
  [[nodiscard]] const StateMachineType& get_type() const override { return type_; }
  void publish_entry(const StateMachine& /*machine*/, const AppliedEntry& /*entry*/, EventOutput& /*output*/) override {
  }

 private:
  StateMachineType type_;
};

events::TestEventStore& get_store() {
  static const auto test = [] {
    auto result = std::make_unique<events::TestEventStore>();
    result->append_entries(20);
    result->store->flush_blocks();
    result->append_entries(20);
    return result;
  }();
  return *test;
}

// Consumes the fields up to the next separator.
void write_fields(Reader& input, Writer& request, std::string_view member_id) {
  constexpr std::array<std::int64_t, 8> kValues{0, 1, 2, -1, -2, 10'000, 0x7FFF'FFFF, 0x7FFF'FFFF'FFFF'FFFF};
  const std::array<std::string_view, 8> texts{"", "events", "events", "group", "other", "range", member_id, member_id};
  for (;;) {
    const auto code = static_cast<std::uint8_t>(input.read_int8());
    const std::int64_t value = kValues[code % 8];
    switch (code / 8 % 8) {
      case 0:
        return;
      case 1:
        request.write_int8(input.read_int8());
        break;
      case 2:
        request.write_int16(value);
        break;
      case 3:
        request.write_int64(value);
        break;
      case 4:
      case 5:
        request.write_int32(value);
        break;
      default:
        request.write_string(texts[code % 8]);
    }
  }
}

// Returns the member id of a successful JoinGroup of version 2.
std::string join_group(Broker& broker, ClientState& client) {
  Writer request;
  for (const int field : {static_cast<int>(ApiKey::kJoinGroup), 2, 0, 0, -1}) request.write_int16(field);
  request.write_string("group");
  for (int count = 0; count < 2; ++count) request.write_int32(10'000);
  request.write_string("");
  request.write_string("other");
  request.write_int32(1);
  request.write_string("range");
  request.write_bytes("");
  const Writer response = broker.answer_request(request.get_message(), client);
  Reader reader(response.get_message());
  reader.read_int64();
  CHECK_EQ(reader.read_int16(), 0);
  reader.read_int32();
  reader.read_string();
  return std::string(reader.read_string());
}

void run_requests(std::string_view bytes) {
  constexpr std::array kKeys{0, 1, 1, 2, 3, 8, 9, 10, 11, 12, 13, 14, 15, 16, 18, 22, 42};
  const ScopedDirectory directory(create_unique_directory("/dev/shm", "flatlog-offsets-"));
  const VerbatimPublisher publisher;
  const service::Transport transport;
  Broker broker({.directory = directory.get_path(),
                 .topic = "events",
                 .address = make_address("localhost", 1),
                 .follows_log = false},
                transport, *get_store().store, publisher);
  ClientState client{"host", [] { return true; }};
  const std::string member_id = join_group(broker, client);
  const auto send_request = [&](std::string_view message) {
    try {
      const Writer response = broker.answer_request(message, client);
      CHECK(response.get_message().substr(0, 4) == message.substr(4, 4));
    } catch (const ProtocolError&) {  // NOLINT(bugprone-empty-catch): the expected refusal.
    }
  };
  send_request(bytes);
  try {
    for (Reader input(bytes);;) {
      Writer request;
      request.write_int16(kKeys[static_cast<std::uint8_t>(input.read_int8()) % kKeys.size()]);
      request.write_int16(input.read_int8() % 12);
      request.write_int32(7);
      request.write_null_string();
      write_fields(input, request, member_id);
      send_request(request.get_message());
      send_request(std::string(request.get_message()).append(64, '\0'));
    }
  } catch (const ProtocolError&) {  // NOLINT(bugprone-empty-catch): the end of the input.
  }
}

}  // namespace
}  // namespace flatlog::kafka

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer chooses the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  flatlog::kafka::run_requests({reinterpret_cast<const char*>(data), size_bytes});
  return 0;
}
