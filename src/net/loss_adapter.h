#pragma once

#include <cstddef>
#include <cstdint>

namespace flatlog {

// Selects BBR for a TCP connection while it loses packets. Reno's rate falls with the root of the loss rate: to 1.5
// MB/s at 5% and a round trip of 2 ms. See docs/internals/replication.md.
class LossAdapter {
 public:
  // Neither blocks nor allocates. Precondition: is_bbr_available().
  void record_write(int socket, std::size_t size_bytes);

 private:
  std::size_t unchecked_segment_count_ = 0;
  std::size_t period_segment_count_ = 0;
  std::uint32_t period_start_retransmission_count_ = 0;
  bool uses_bbr_ = false;
};

}  // namespace flatlog
