// A measurement prototype: one thread's plaintext socket I/O through io_uring. It requires that a
// send is never short, and that the remote side closes first.
#pragma once

#include <cstdint>
#include <span>

#include "io/network.h"

namespace flatlog {

class LinuxConnection;

// Allocates. After it, the calling thread's connections use the ring.
void enable_thread_uring();
bool has_thread_uring();
// Copies `bytes`. The send starts at the next reap_uring_input.
void queue_uring_send(int socket, Bytes bytes);
void start_multishot_receive(LinuxConnection& connection);
// Submits, and stores the tokens of the connections whose received_input it has set.
std::size_t reap_uring_input(std::span<std::uint64_t> tokens);
void recycle_uring_buffer(Bytes buffer);

}  // namespace flatlog
