// Checksums of plaintext peer connections. Their frames never reach Raft.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/checksum.h"
#include "protocol/process_notice.h"

namespace flatlog {

// Precedes the frames that it covers.
struct ChecksumFrame {
  static constexpr std::uint16_t kType = 101;  // Not a value of PeerMessageType.

  FrameHeader frame = make_frame_header(kType, sizeof(PeerHeader));
  std::uint64_t covered_bytes = 0;
  std::uint64_t covered_checksum = 0;
  std::uint64_t own_checksum = 0;  // Of the preceding fields, so that no receiver waits for a corrupt covered_bytes.

  [[nodiscard]] std::uint64_t compute_own_checksum() const {
    return compute_checksum(view_bytes(*this).first(sizeof(ChecksumFrame) - sizeof(own_checksum)));
  }
};
static_assert(sizeof(ChecksumFrame) == sizeof(PeerHeader));

inline ChecksumFrame make_checksum_frame(Bytes frames) {
  ChecksumFrame result{.covered_bytes = frames.size(), .covered_checksum = compute_checksum(frames)};
  result.own_checksum = result.compute_own_checksum();
  return result;
}

// For the input of one connection. After the first ChecksumFrame, only a ProcessNotice needs none.
class PeerChecksumVerifier {
 public:
  // Returns kComplete if the frame at the start of `input` may be used, and kMalformed if the input is corrupt.
  // `capacity_bytes` is the most that `input` can hold.
  FrameStatus verify_input(Bytes input, std::size_t capacity_bytes) {
    if (verified_bytes_ > 0) return FrameStatus::kComplete;
    if (input.size() < sizeof(ChecksumFrame)) return FrameStatus::kIncomplete;
    const auto header = load_struct<ChecksumFrame>(input);
    if (header.frame.type != ChecksumFrame::kType) {
      const bool is_notice = header.frame.type == ProcessNotice::kType && header.frame.size_bytes == sizeof(header);
      return is_required_ && !is_notice ? FrameStatus::kMalformed : FrameStatus::kComplete;
    }
    if (header.own_checksum != header.compute_own_checksum() ||
        header.covered_bytes > capacity_bytes - sizeof(header)) {
      return FrameStatus::kMalformed;
    }
    is_required_ = true;
    if (input.size() - sizeof(header) < header.covered_bytes) return FrameStatus::kIncomplete;
    if (compute_checksum(input.subspan(sizeof(header), header.covered_bytes)) != header.covered_checksum) {
      return FrameStatus::kMalformed;
    }
    verified_bytes_ = sizeof(header) + header.covered_bytes;
    return FrameStatus::kComplete;
  }

  void consume_frame(Bytes frame) { verified_bytes_ -= std::min(verified_bytes_, frame.size()); }
  // Whether the sender is known to use checksums.
  [[nodiscard]] bool is_required() const { return is_required_; }

 private:
  std::size_t verified_bytes_ = 0;  // At the start of the input.
  bool is_required_ = false;
};

}  // namespace flatlog
