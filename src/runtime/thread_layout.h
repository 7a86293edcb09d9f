// How many threads a node has for network I/O, and which agents they run. See journal/thread-layout.md.
#pragma once

#include <algorithm>
#include <cstddef>

#include "config/config.h"
#include "provision/cpu_map.h"

namespace flatlog {

// Every node has one thread for the sequencer and one for the log writer. A leader adds the I/O threads, and the first
// two run the agents for which those are too few.
struct ThreadLayout {
  // The workers are numbered in the order of these fields. Each comes with one client agent.
  std::size_t worker_thread_count = 0;
  bool has_worker_on_sequencer_thread = true;
  bool has_worker_on_writer_thread = false;
  std::size_t peer_thread_count = 0;  // If 0, the sequencer's thread runs the only peer agent.
  bool has_executor_thread = false;

  [[nodiscard]] std::size_t get_worker_count() const {
    return worker_thread_count + (has_worker_on_sequencer_thread ? 1 : 0) + (has_worker_on_writer_thread ? 1 : 0);
  }
  [[nodiscard]] std::size_t get_peer_agent_count() const { return std::max<std::size_t>(peer_thread_count, 1); }
};

ThreadLayout plan_thread_layout(const Config& config, const CpuMap& cpu_map);

}  // namespace flatlog
