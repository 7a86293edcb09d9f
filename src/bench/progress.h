// Waiting in the main thread: progress on standard error, and interruption by a signal.
#pragma once

#include <functional>
#include <string>

#include "flatlog/types.h"

namespace flatlog::bench {

// Makes SIGINT, SIGTERM and SIGHUP cause throw_if_interrupted to throw, so that destructors clean up.
void install_interrupt_handler();
void throw_if_interrupted();

void sleep_for(Nanoseconds duration_ns);

// Calls `condition` every few milliseconds. Returns false if it is still false after `timeout_ns`.
bool wait_until(const std::function<bool()>& condition, Nanoseconds timeout_ns);

// A bar if standard error is a terminal, and otherwise one line every few seconds.
class ProgressBar {
 public:
  explicit ProgressBar(std::string title);
  ~ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;

  // `fraction` is clamped to [0, 1]. Frequent calls are cheap.
  void show_progress(double fraction, const std::string& detail = "");

 private:
  std::string title_;
  bool is_terminal_;
  Nanoseconds start_ns_;
  Nanoseconds last_print_ns_;
};

}  // namespace flatlog::bench
