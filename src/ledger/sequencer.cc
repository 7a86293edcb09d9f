#include <cstring>

#include "flatlog/ledger.h"

namespace flatlog {
namespace {

class SequencerStateMachine final : public StateMachine {
 public:
  std::size_t apply_command(const CommandContext& context, Bytes /*command*/, ResultBuffer result) override {
    last_index_ = context.index;
    return execute_query({}, result);
  }

  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer result) const override {
    std::memcpy(result.data(), &last_index_, sizeof(last_index_));
    return sizeof(last_index_);
  }

  void save_snapshot(SnapshotOutput& output) const override {
    output.write_bytes(std::as_bytes(std::span(&last_index_, 1)));
  }

  void load_snapshot(SnapshotInput& input) override {
    input.read_bytes(std::as_writable_bytes(std::span(&last_index_, 1)));
  }

 private:
  Index last_index_ = 0;
};

}  // namespace

const StateMachineType& get_sequencer_type() {
  static const StateMachineType type{
      .name = "sequencer", .create = [](const StateMachineOptions& /*options*/, std::pmr::memory_resource& /*memory*/) {
        return std::make_unique<SequencerStateMachine>();
      }};
  return type;
}

}  // namespace flatlog
