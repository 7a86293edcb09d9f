// Publishes the results of a state machine to Kafka consumers. See docs/guide/events.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "flatlog/state_machine.h"
#include "flatlog/types.h"

namespace flatlog {

// An event's offset is its entry's index times this, plus the number of earlier events of that entry.
inline constexpr std::uint64_t kMaxEventsPerEntry = 1000;
inline constexpr std::size_t kMaxEventKeyBytes = 1024;
inline constexpr std::size_t kMaxEventBytesPerEntry = std::size_t{512} * 1024;  // Of all keys and values.

struct Event {
  std::uint64_t offset = 0;
  Nanoseconds timestamp_ns = 0;  // Log time.
  Bytes key;
  Bytes value;

  [[nodiscard]] Index get_index() const { return offset / kMaxEventsPerEntry; }
  [[nodiscard]] std::uint64_t get_ordinal() const { return offset % kMaxEventsPerEntry; }
};

struct AppliedEntry {
  CommandContext context;       // session_id and sequence are 0 unless it is a command.
  std::uint64_t checksum = 0;   // The previous_checksum of the position after this entry.
  bool is_command = false;      // Also false for one of the configuration's skipped_commands.
  std::uint64_t submitter = 0;  // A hash of the subject of the certificate that registered the session. 0 without TLS.
  Bytes command;
  Bytes result;  // Empty if apply_command returned a size above kMaxResultBytes.
};

class EventOutput {
 public:
  virtual ~EventOutput() = default;
  // Events with equal keys are in one partition. Throws Error beyond one of the limits above.
  virtual void publish_event(Bytes key, Bytes value) = 0;
};

// Turns log entries into events. An entry's events must depend only on that entry and on the state before it, because
// each start applies the log again from a snapshot, and discards the events that are already stored.
class EventPublisher {
 public:
  virtual ~EventPublisher() = default;

  // The type that the server instantiates. Its instances may report to the publisher, such as the timers that fire.
  [[nodiscard]] virtual const StateMachineType& get_type() const = 0;
  // Called before the entry of `command` is applied, and so before its advance_time.
  virtual void prepare_command(const StateMachine& /*machine*/, Bytes /*command*/) {}
  // Called after each entry of any type is applied.
  virtual void publish_entry(const StateMachine& machine, const AppliedEntry& entry, EventOutput& output) = 0;
  // Appends what a consumer receives for a stored event. By default that is the published value. Many threads call
  // it, concurrently with the other methods.
  virtual void format_value(const Event& event, std::string& output) const {
    output.append(reinterpret_cast<const char*>(event.value.data()), event.value.size());
  }
};

// Returns a publisher of one JSON event per command, with its payload and result in hexadecimal. The key is the session
// id. `type` outlives it.
std::unique_ptr<EventPublisher> create_result_publisher(const StateMachineType& type);

// `flatlog events --help` describes each as an option.
struct EventServerOptions {
  std::filesystem::path config_path;
  std::filesystem::path directory;
  std::vector<std::filesystem::path> archive_directories;
  Index first_index = 0;              // Of a new directory. 0: the lowest that the cluster and the archives reach.
  std::uint32_t partition_count = 0;  // 0: that of the directory, or 16 for a new one.
  std::uint64_t retention_s = std::uint64_t{7} * 24 * 60 * 60;
  std::uint64_t retention_bytes = 0;  // 0: half of the volume.
  std::string kafka_address = "127.0.0.1:9092";
  std::vector<std::string> peer_addresses;  // The kafka_address of each other instance.
  std::string topic = "events";
  std::string certificate_name = "events";
  std::uint16_t metrics_port = 0;  // 0 disables it.
  bool allows_offset_reset = false;
  bool follows_log = true;
};

// Runs an event server until SIGINT or SIGTERM. Call it before starting other threads. Throws Error if it cannot start
// or continue, such as IndexNotRetained, IndexBeyondLog and LogConflict of flatlog/subscriber.h.
void run_event_server(const EventServerOptions& options, EventPublisher& publisher);

}  // namespace flatlog
