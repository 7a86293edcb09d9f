// An event store in a temporary directory, and a model of its content.
#pragma once

#include <string>

#include "base/checksum.h"
#include "base/random.h"
#include "events/event_store.h"
#include "os/linux_clock.h"
#include "os/scoped_directory.h"

namespace flatlog::events {

std::uint64_t draw_below(auto& random, std::uint64_t limit) { return random() % limit; }

struct OwnedEvent {
  Offset offset = 0;
  Nanoseconds timestamp_ns = 0;
  std::string key;
  std::string value;

  bool operator==(const OwnedEvent&) const = default;
};

struct TestEventStore {
  static constexpr PartitionIndex kPartitionCount = 3;

  // Blocks are written only by flush_blocks, or when they are full.
  explicit TestEventStore(EventStoreOptions store_options = {}) : options(std::move(store_options)) {
    options.directory = directory.get_path();
    options.partition_count = kPartitionCount;
    options.flush_interval_ns = 3600 * kSecond;
    reopen_store();
  }

  // Loses the unwritten blocks, as a kill does.
  void reopen_store() {
    store.reset();
    store.emplace(options);
  }

  [[nodiscard]] EntryPosition get_position(Index index) const {
    return {index, index * 7, start_time_ns + (static_cast<Nanoseconds>(index / 2) * kMillisecond)};
  }

  // An entry's events depend only on its index.
  [[nodiscard]] std::vector<OwnedEvent> make_events(Index index) const {
    std::minstd_rand random(compute_checksum(view_bytes(index)));  // Random is slow to seed.
    std::vector<OwnedEvent> events(draw_below(random, 4));
    for (std::size_t ordinal = 0; ordinal < events.size(); ++ordinal) {
      events[ordinal] = {(index * kMaxEventsPerEntry) + ordinal, get_position(index).timestamp_ns,
                         std::to_string(draw_below(random, 20)),
                         std::string(draw_below(random, 600), static_cast<char>('a' + (index % 26)))};
    }
    return events;
  }

  // Appends one block.
  void append_entries(Index entry_count) {
    if (!store->get_status().has_started) store->start_stream(get_position(0));
    BlockBuilder builder(store->get_last_header());
    for (Index index = store->get_status().last.index + 1; entry_count-- > 0; ++index) {
      builder.start_entry(get_position(index));
      for (const OwnedEvent& event : make_events(index))
        builder.publish_event(view_text(event.key), view_text(event.value));
    }
    store->append_block(builder.take_block());
  }

  [[nodiscard]] std::vector<OwnedEvent> get_expected_events(PartitionIndex partition, Offset offset,
                                                            Index last_index) const {
    std::vector<OwnedEvent> events;
    for (Index index = std::max<Index>(offset / kMaxEventsPerEntry, 1); index <= last_index; ++index) {
      for (const OwnedEvent& event : make_events(index)) {
        if (event.offset >= offset && compute_partition(view_text(event.key), kPartitionCount) == partition) {
          events.push_back(event);
        }
      }
    }
    return events;
  }

  // Returns nullopt if they are not retained.
  [[nodiscard]] std::optional<std::vector<OwnedEvent>> read_events(PartitionIndex partition, Offset offset) const {
    std::vector<OwnedEvent> events;
    const bool is_retained = store->read_events(partition, offset, [&](const Event& event, const EventLocation&) {
      events.push_back({event.offset, event.timestamp_ns, std::string(view_as_text(event.key)),
                        std::string(view_as_text(event.value))});
      return true;
    });
    return is_retained ? std::optional(events) : std::nullopt;
  }

  ScopedDirectory directory{create_unique_directory("/dev/shm", "flatlog-events-")};
  Nanoseconds start_time_ns = LinuxClock().get_wall_ns();
  EventStoreOptions options;
  std::optional<EventStore> store;
};

}  // namespace flatlog::events
