#pragma once

#include "base/checksum.h"
#include "storage/storage.h"
#include "stream/stream_connection.h"

namespace flatlog {

// The content of a snapshot, as it arrives. All methods block, and throw StreamFailure.
class SnapshotDownload final : public SnapshotReader {
 public:
  // Waits for the SnapshotInfo that answers the kDownloadSnapshot request of `connection`.
  SnapshotDownload(StreamConnection& connection, Index min_index);

  // The read that reaches the end verifies the content's checksum.
  void read_bytes(MutableBytes bytes) override;

  [[nodiscard]] const SnapshotInfo& get_info() const override { return info_; }
  [[nodiscard]] TermStarts read_term_starts() const override { return connection_.get_term_starts(); }
  // Empty unless the connection includes_code_history.
  [[nodiscard]] CodeHistory read_code_history() const override { return code_history_; }
  [[nodiscard]] Term get_term() const { return term_; }

 private:
  XXH3_state_t checksum_state_{};
  StreamConnection& connection_;
  SnapshotInfo info_;
  CodeHistory code_history_;
  Term term_ = 0;
  std::uint64_t remaining_bytes_ = 0;
  Bytes chunk_;
};

}  // namespace flatlog
