// An embedded state machine without tables, whose state is 14 MiB. Usage: padded_server CONFIG REPLICA_ID TEXT
// The state starts with TEXT, so a node with another TEXT has a wrong state that no result shows.
#include <flatlog/server.h>

#include <algorithm>
#include <string>
#include <vector>

namespace {

class PaddedState final : public flatlog::StateMachine {
 public:
  explicit PaddedState(std::string_view text) { std::ranges::copy(text, state_.begin()); }

  std::size_t apply_command(const flatlog::CommandContext& /*context*/, flatlog::Bytes /*command*/,
                            flatlog::ResultBuffer /*result*/) override {
    return 0;
  }
  std::size_t execute_query(flatlog::Bytes /*query*/, flatlog::ResultBuffer /*result*/) const override { return 0; }
  void save_snapshot(flatlog::SnapshotOutput& output) const override {
    output.write_bytes(std::as_bytes(std::span(state_)));
  }
  void load_snapshot(flatlog::SnapshotInput& input) override {
    input.read_bytes(std::as_writable_bytes(std::span(state_)));
  }

 private:
  std::vector<char> state_ = std::vector<char>(std::size_t{14} << 20);
};

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  flatlog::StateMachineType type;
  type.name = "padded";
  type.create = [text = arguments[3]](const auto&, auto&) { return std::make_unique<PaddedState>(text); };
  flatlog::run_server(arguments[1], std::stoi(arguments[2]), type);
}
