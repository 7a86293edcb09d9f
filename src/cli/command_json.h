// The JSON lines of committed commands.
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "flatlog/audit.h"
#include "protocol/entry.h"

namespace flatlog {

// Writes one line for each command to standard output, through a buffer.
class CommandPrinter {
 public:
  // Commands of the state machine "ledger" are decoded. Others, and malformed ones, get `payload_hex`.
  explicit CommandPrinter(std::string_view state_machine);

  // All throw Error if the output cannot be written.
  void print_command(const CommittedCommand& command);
  // Also prints the entry's term and type.
  void print_entry(const Entry& entry);
  // `events` ends with the last event of an entry.
  void print_events(std::span<const AuditEvent> events);
  void print_account(const ledger::AccountRecord& account);
  void print_hold(const ledger::HoldRecord& hold);
  void flush_output();

 private:
  void finish_line();

  bool is_ledger_;
  fmt::memory_buffer buffer_;
};

}  // namespace flatlog
