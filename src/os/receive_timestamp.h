// The kernel's timestamps of received packets, for TCP and UDP sockets.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <ctime>

#include "flatlog/types.h"

namespace flatlog {

// The msg_control buffer of a recvmsg that receives one timestamp.
struct alignas(cmsghdr) TimestampControlBuffer {
  std::array<std::byte, CMSG_SPACE(sizeof(timespec))> bytes;
};

void enable_receive_timestamps(int socket);

// Returns when the data of `message` arrived in its socket, on the monotonic clock, or 0 if recvmsg stored no
// timestamp. On a TCP socket it is the arrival of the last segment read. Thread-safe; makes no system call.
Nanoseconds get_arrival_time_ns(const msghdr& message);

}  // namespace flatlog
