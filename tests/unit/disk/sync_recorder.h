// No test can cut the power, so this observes what the code asks of the kernel. The linker routes the calls here.
#pragma once

#include <string>
#include <vector>

namespace flatlog {

// Returns this thread's requests since the previous call, in order. Each is "write NAME", "durable_write NAME" or
// "sync NAME", where NAME is the last component of the path at that time. Plain pwrite and write are not recorded.
std::vector<std::string> take_disk_requests();

}  // namespace flatlog
