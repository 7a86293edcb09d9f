#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/arena.h"
#include "flatlog/state_machine.h"
#include "session/before_image_log.h"

namespace flatlog::testing {

using ByteVector = std::vector<std::byte>;

// A state machine whose calls throw Error, with the method's name, if they break a rule that one instance can show.
class CheckedInstance {
 public:
  // Result buffers start filled with `fill_byte`, so that two instances differ in the bytes that they do not write.
  CheckedInstance(const StateMachineType& type, const StateMachineOptions& options, std::byte fill_byte);

  [[nodiscard]] StateMachineSettings get_local_settings() const { return machine_->get_local_settings(); }
  // Calls apply_version too, if the version changes.
  void apply_settings(StateMachineVersion version, const StateMachineSettings& settings);
  // Also calls the methods that precede a command or a query in a replica.
  ByteVector apply_command(const CommandContext& context, Bytes command);
  [[nodiscard]] ByteVector execute_query(Bytes query) const;
  void prefetch_commands(std::span<const Bytes> commands) const;
  [[nodiscard]] Nanoseconds get_next_deadline() const;

  [[nodiscard]] ByteVector save_snapshot() const;
  // Returns a snapshot of the state before `apply_next_command`, which returns false once no command is left. It is
  // called during the save, if the state machine uses tables, and for the remaining commands afterwards.
  ByteVector save_during_commands(const std::function<bool()>& apply_next_command);
  void load_snapshot(Bytes snapshot, StateMachineVersion version, const StateMachineSettings& settings);

 private:
  const StateMachineType& type_;
  std::byte fill_byte_;
  Arena arena_;
  std::unique_ptr<StateMachine> machine_;
  std::optional<BeforeImageLog> image_log_;  // Set for a TableStateMachine.
  StateMachineVersion version_ = 0;
};

}  // namespace flatlog::testing
