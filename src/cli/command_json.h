// The JSON lines of committed commands.
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "flatlog/subscriber.h"

namespace flatlog {

// Writes one line for each command to standard output, through a buffer. Integers have all their digits.
class CommandPrinter {
 public:
  // Commands of the state machine "ledger" are decoded. Others, and malformed ones, get `payload_hex`.
  explicit CommandPrinter(std::string_view state_machine);

  // Both throw Error if the output cannot be written.
  void print_command(const CommittedCommand& command);
  void flush_output();

 private:
  bool is_ledger_;
  fmt::memory_buffer buffer_;
};

}  // namespace flatlog
