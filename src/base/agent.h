// The two kinds of activity in a replica. The server maps them to threads; the simulator interleaves them.
#pragma once

#include <cstddef>

#include "flatlog/types.h"

namespace flatlog {

// Hot-path work. An Error thrown by poll stops the replica.
class Agent {
 public:
  virtual ~Agent() = default;

  // Does bounded work without allocating or blocking, and returns 0 if there was none. `now_ns` is
  // the monotonic clock. Calls never overlap, but may come from different threads.
  virtual std::size_t poll(Nanoseconds now_ns) = 0;

  // Any thread, also during a poll. Returns false only if poll can wait. An agent that has standby threads is locked
  // only while this is true, so that a thread that stalls while it is idle stops nobody.
  [[nodiscard]] virtual bool has_work(Nanoseconds /*now_ns*/) const { return true; }

  // Any thread, while the agent's own thread sleeps. Returns false only if no other agent has given it work.
  [[nodiscard]] virtual bool has_queued_input() const { return true; }

  // Returns a descriptor that is readable when the kernel has input for poll, or -1.
  [[nodiscard]] virtual int get_wait_descriptor() const { return -1; }
};

// Background work on a thread of its own (a fiber in the simulator). It may allocate, and may block
// only through the Disk, Poller and Clock interfaces. It holds no mutex across such a call.
// An Error thrown by run_step stops the replica.
class Task {
 public:
  virtual ~Task() = default;

  // Called in a loop. Blocks or sleeps when it has no work.
  virtual void run_step() = 0;
};

}  // namespace flatlog
