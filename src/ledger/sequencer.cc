#include <cstring>

#include "flatlog/ledger.h"
#include "flatlog/table.h"

namespace flatlog {
namespace {

class SequencerStateMachine final : public TableStateMachine {
 public:
  explicit SequencerStateMachine(std::pmr::memory_resource& memory) : TableStateMachine(memory) {
    get_tables().add_value(last_index_);
  }

  std::size_t apply_command(const CommandContext& context, Bytes /*command*/, ResultBuffer result) override {
    last_index_ = context.index;
    return execute_query({}, result);
  }

  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer result) const override {
    std::memcpy(result.data(), &last_index_, sizeof(last_index_));
    return sizeof(last_index_);
  }

  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    const Index last_index = view.read_value(last_index_);
    output.write_bytes(std::as_bytes(std::span(&last_index, 1)));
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
      .name = "sequencer", .create = [](const StateMachineOptions& /*options*/, std::pmr::memory_resource& memory) {
        return std::make_unique<SequencerStateMachine>(memory);
      }};
  return type;
}

}  // namespace flatlog
