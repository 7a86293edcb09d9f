#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace flatlog {

struct FileEvent {
  enum class Type : std::uint8_t {
    kExternalWrite,  // Another process may have written or truncated the file.
    kExternalClose,  // Another process had it open for writing. Writes through mmap or AIO cause no other event.
    kNameChange,     // Any process has removed the name, or renamed a file from or to it.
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
  // Follows start_watching. Returns whether each later change of a name causes an event. Opening a file may cause one
  // too, so call it once the many files are open.
  [[nodiscard]] virtual bool try_watch_names() = 0;
  // The calls up to the one that returns nullopt cover every write that ended before the first of them. One thread
  // calls it. Does not allocate or block.
  [[nodiscard]] virtual std::optional<FileEvent> poll_file_event() = 0;
};

}  // namespace flatlog
