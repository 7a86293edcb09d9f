#pragma once

namespace flatlog {

// A second interface of a Disk whose files other processes can write.
class ExternalWriteDetector {
 public:
  virtual ~ExternalWriteDetector() = default;
  // Returns whether a segment or the metadata file was opened for writing and closed since the last call. One thread
  // calls it. Does not allocate or block.
  [[nodiscard]] virtual bool poll_external_write() = 0;
};

}  // namespace flatlog
