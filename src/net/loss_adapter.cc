#include "net/loss_adapter.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <utility>

#include "os/socket.h"

namespace flatlog {
namespace {

// Segments are estimated from the writes, for an MTU of 1,500 bytes.
constexpr std::size_t kSegmentBytes = 1448;
constexpr std::size_t kCheckSegmentCount = 128;
// BBR is used from this many retransmissions within a period, until a period has fewer.
constexpr std::uint32_t kMinRetransmissionCount = 16;
constexpr std::size_t kPeriodSegmentCount = 16'384;

}  // namespace

void LossAdapter::record_write(int socket, std::size_t size_bytes) {
  unchecked_segment_count_ += 1 + size_bytes / kSegmentBytes;
  if (unchecked_segment_count_ < kCheckSegmentCount) return;
  period_segment_count_ += std::exchange(unchecked_segment_count_, 0);
  tcp_info info{};
  socklen_t info_size_bytes = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_size_bytes) != 0) return;
  const bool is_lossy = info.tcpi_total_retrans - period_start_retransmission_count_ >= kMinRetransmissionCount;
  if (!is_lossy && period_segment_count_ < kPeriodSegmentCount) return;
  period_segment_count_ = 0;
  period_start_retransmission_count_ = info.tcpi_total_retrans;
  if (std::exchange(uses_bbr_, is_lossy) != is_lossy)
    set_congestion_control(socket, is_lossy ? CongestionControl::kBbr : CongestionControl::kReno);
}

}  // namespace flatlog
