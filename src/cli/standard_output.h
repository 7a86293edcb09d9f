// Failures of standard output, and stopping a command by a signal.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <functional>
#include <string_view>

namespace flatlog {

// Opens each closed standard descriptor so that writes to it fail. Otherwise a data file or socket would get its
// number, and the output with it. Replaces stdout and stderr by streams that wait while a non-blocking descriptor is
// full. Failed writes to stderr are ignored.
void prepare_standard_streams();

// Flushes standard output. A failure is remembered for check_standard_output, so that a server continues.
void flush_standard_output();

// Flushes standard output, and throws Error if any write to it has failed.
void check_standard_output();

// Writes whole lines at once, and calls check_standard_output. A pipe without a reader causes SIGPIPE even if
// `lines` is empty, so that a command that waits for an idle log does not outlive its reader.
void write_standard_output(std::string_view lines);

enum class StopOutcome : std::uint8_t {
  kSuccess,     // The command has no end, so a signal is the regular way to stop it.
  kIncomplete,  // The process ends by the signal, since its output is incomplete.
};

// Makes SIGINT and SIGTERM end the process between two calls of write_standard_output, and so after a whole line.
// Call it before starting any thread. `clean_up` runs first, on another thread, while the command still runs.
void exit_on_stop_signal(StopOutcome outcome, std::function<void()> clean_up = {});

// Never returns while a signal is being handled, so that an error that `clean_up` causes does not interrupt it.
void wait_for_signal_handling();

// Whether the write of a short line would wait for the reader.
bool is_output_blocked(int descriptor = STDOUT_FILENO);

}  // namespace flatlog
