#pragma once

#include <array>

#include "base/bytes.h"
#include "protocol/packed_entries.h"

namespace flatlog {

// The latest frame of each type on which elections and failure detection depend. Raft allows any frame to be repeated
// or reordered, so a copy may overtake an original that waits for a TCP retransmission.
class ControlFrameCopies {
 public:
  static constexpr std::size_t kTypeCount = static_cast<std::size_t>(PeerMessageType::kTimeoutNow);
  static constexpr std::size_t kMaxFrameBytes =
      std::max({sizeof(VoteRequest), sizeof(VoteResponse), sizeof(AppendRequest), sizeof(AppendResponse)});

  // An append request becomes a heartbeat after index 0, which every log matches, so it causes no retransmission.
  void record_frame(Bytes frame) {
    const std::uint16_t type = load_struct<FrameHeader>(frame).type & ~kPackedTypeFlag;
    AppendRequest heartbeat;
    if (PeerMessageType{type} == PeerMessageType::kAppendRequest) {
      heartbeat = load_struct<AppendRequest>(frame);
      heartbeat.header.frame.size_bytes = sizeof(heartbeat);
      heartbeat.header.frame.type = type;
      heartbeat.previous_id = {};
      frame = view_bytes(heartbeat);
    }
    if (type == 0 || type > kTypeCount || frame.size() > kMaxFrameBytes) return;
    copy_bytes(frames_[type - 1], frame);
    sizes_[type - 1] = frame.size();
  }

  void clear_frames() { sizes_ = {}; }

  // Precondition: `output` has room for kTypeCount frames. Returns its unused part.
  [[nodiscard]] MutableBytes write_frames(MutableBytes output) const {
    for (std::size_t index = 0; index < kTypeCount; ++index) {
      copy_bytes(output, Bytes(frames_[index]).first(sizes_[index]));
      output = output.subspan(sizes_[index]);
    }
    return output;
  }

 private:
  std::array<std::uint16_t, kTypeCount> sizes_{};
  std::array<std::array<std::byte, kMaxFrameBytes>, kTypeCount> frames_{};
};

}  // namespace flatlog
