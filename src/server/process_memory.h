// Makes the memory that hot threads use resident before they start.
#pragma once

#include "base/arena.h"

namespace flatlog {

// Logs the arena's budget, and pre-touches it. Throws Error if it exceeds the available memory.
void commit_arena(Arena& arena);

// Pre-touches the code and static data of the executable and its libraries, and the heap.
void touch_program_memory();

}  // namespace flatlog
