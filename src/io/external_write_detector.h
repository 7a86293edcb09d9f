#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace flatlog {

struct FileEvent {
  enum class Type : std::uint8_t {
    kExternalWrite,  // Another process may have written or truncated the file.
    kExternalClose,  // Another process had it open for writing. Writes through mmap or AIO cause no other event.
  };

  Type type = Type::kExternalWrite;
  std::string_view name;  // Empty if events were lost. Valid until the next poll_file_event.
};

// A second interface of a Disk whose files other processes can write.
class ExternalWriteDetector {
 public:
  virtual ~ExternalWriteDetector() = default;
  // Earlier writes cause no event.
  virtual void start_watching() = 0;
  // The calls up to the one that returns nullopt cover every write that ended before the first of them. One thread
  // calls it. Does not allocate or block.
  [[nodiscard]] virtual std::optional<FileEvent> poll_file_event() = 0;
};

}  // namespace flatlog
