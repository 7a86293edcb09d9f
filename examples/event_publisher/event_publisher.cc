// Serves the commands of a cluster with state_machine = "sequencer" to Kafka consumers. A command KEY:VALUE becomes an
// event with that key and value. An embedded state machine passes its own type, and usually publishes entry.result.
#include <flatlog/events.h>
#include <flatlog/ledger.h>

#include <algorithm>
#include <cstdio>

namespace {

class KeyValuePublisher final : public flatlog::EventPublisher {
 public:
  [[nodiscard]] const flatlog::StateMachineType& get_type() const override { return flatlog::get_sequencer_type(); }

  void publish_entry(const flatlog::StateMachine& /*machine*/, const flatlog::AppliedEntry& entry,
                     flatlog::EventOutput& output) override {
    const auto separator = std::ranges::find(entry.command, std::byte{':'});
    const flatlog::Bytes key(entry.command.begin(), separator);
    if (separator == entry.command.end() || key.size() > flatlog::kMaxEventKeyBytes) return;
    output.publish_event(key, entry.command.subspan(key.size() + 1));
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::fputs("usage: event_publisher CLUSTER_TOML DIRECTORY HOST:PORT\n", stderr);
    return 2;
  }
  try {
    KeyValuePublisher publisher;
    flatlog::run_event_server({.config_path = argv[1], .directory = argv[2], .kafka_address = argv[3]}, publisher);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "event_publisher: %s\n", error.what());
    return 1;
  }
}
