#include "node/stream_server/frame_sender.h"

#include <algorithm>

#include "base/logging.h"

namespace flatlog {
namespace {

// The shortest interval of periodic state checks.
constexpr Nanoseconds kExemptionDurationNs = 60 * kSecond;

LogEndState sample_log_end_state(const ReplicaView& replica) {
  RecoveryState recovery_state = replica.published.recovery_state.load(std::memory_order_acquire);
  // For consensus, an observer is damaged even if its directory is intact.
  if (replica.config.get_node(replica.id).is_observer) {
    recovery_state = replica.storage.is_read_only() ? RecoveryState::kDamaged : RecoveryState::kUnverified;
  }
  const LeaderNotice notice = replica.published.leader_notice.load();
  return {.restored_index = replica.published.restored_index,
          .leader_id = notice.leader_id,
          .recovery_state = recovery_state,
          .membership = notice.membership};
}

}  // namespace

FrameSender::FrameSender(const ReplicaView& replica)
    : replica_(replica), buffer_(sizeof(StreamHeader) + std::max(replica.config.transfer_size_bytes, kMaxEntryBytes)) {}

MutableBytes FrameSender::get_payload_buffer(const Consumer& consumer) {
  ring_copy_ = {};
  const MutableBytes payload = MutableBytes(buffer_).subspan(sizeof(StreamHeader));
  return payload.first(std::min<std::size_t>(payload.size(), consumer.get_request().max_payload_bytes));
}

void FrameSender::send_buffer(const StreamRound& round, Consumer& consumer, StreamFrameType type,
                              std::size_t payload_size_bytes) {
  store_struct(buffer_, round.make_header(type, payload_size_bytes, consumer.is_node()));
  consumer.send_frame(round, Bytes(buffer_).first(sizeof(StreamHeader) + payload_size_bytes));
}

void FrameSender::send_entries(const StreamRound& round, Consumer& consumer, const EntryRing::Copy& copy) {
  consumer.get_cursor().next_index = copy.last_index + 1;
  send_buffer(round, consumer, StreamFrameType::kEntries, copy.size_bytes);
  if (copy.last_index == consumer.get_request().last_index) consumer.finish_stream();
}

FrameSender::RingResult FrameSender::send_from_ring(const StreamRound& round, Consumer& consumer) {
  const Index first_index = consumer.get_cursor().next_index;
  const Index last_index = std::min(round.commit_index, consumer.get_request().last_index);
  if (first_index > last_index) return RingResult::kNothingToSend;
  const bool is_copy_reusable = ring_copy_.first_index == first_index &&
                                ring_copy_.commit_index == round.commit_index && ring_copy_.copy.size_bytes > 0 &&
                                ring_copy_.copy.last_index <= last_index &&
                                ring_copy_.copy.size_bytes <= consumer.get_request().max_payload_bytes;
  if (!is_copy_reusable) {
    const EntryRing::Copy copy = replica_.ring.copy_entries(first_index, last_index, get_payload_buffer(consumer));
    ring_copy_ = {first_index, round.commit_index, copy};
  }
  if (ring_copy_.copy.size_bytes == 0) {
    return first_index < replica_.ring.get_first_index() ? RingResult::kEvicted : RingResult::kNothingToSend;
  }
  send_entries(round, consumer, ring_copy_.copy);
  return RingResult::kSent;
}

// The ring holds every entry above the commit index, since it releases only applied ones.
void FrameSender::send_uncommitted_entries(const StreamRound& round, Consumer& consumer) {
  ConsumerCursor& cursor = consumer.get_cursor();
  const MutableBytes payload = get_payload_buffer(consumer);
  if (cursor.last_uncommitted_index == 0) {
    // The state is sampled first, so that the log is at least as complete as the state says.
    store_struct(payload.subspan(sizeof(Index)), sample_log_end_state(replica_));
    store_struct(payload.subspan(kNodeLimitsOffset), replica_.published.local_limits);
    const std::size_t state_size_bytes =
        consumer.get_request().includes_node_state != 0 ? sizeof(LogEndState) + sizeof(NodeLimits) : 0;
    cursor.next_index = round.commit_index + 1;
    cursor.last_uncommitted_index = std::max(replica_.ring.get_published_index(), round.commit_index);
    store_struct(payload, cursor.last_uncommitted_index);
    send_buffer(round, consumer, StreamFrameType::kLogEnd, sizeof(Index) + state_size_bytes);
  } else if (const auto copy = replica_.ring.copy_entries(cursor.next_index, cursor.last_uncommitted_index, payload);
             copy.size_bytes > 0) {
    send_entries(round, consumer, copy);
  } else {
    consumer.finish_with_error(round, DisconnectReason::kNotRetained, replica_.ring.get_first_index());
  }
  if (cursor.next_index > cursor.last_uncommitted_index) consumer.finish_stream();
}

void FrameSender::send_from_log(const StreamRound& round, Consumer& consumer) {
  if (consumer.get_cursor().log_entries.empty() && !read_log(round, consumer)) return;
  const EntryRing::Copy copy = take_log_entries(consumer);
  CHECK(copy.last_index <= round.commit_index);
  send_entries(round, consumer, copy);
}

void FrameSender::send_salvaged_entries(const StreamRound& round, Consumer& consumer) {
  ConsumerCursor& cursor = consumer.get_cursor();
  if (!cursor.log_reader) cursor.log_reader = replica_.storage.create_salvage_reader();
  if (cursor.log_entries.empty()) {
    const StreamRequest& request = consumer.get_request();
    const LogReader::Result result = cursor.log_reader
                                         ? cursor.log_reader->read_entries(request.first_index, request.last_index)
                                         : LogReader::Result{.status = ReadStatus::kNotRetained};
    if (result.status != ReadStatus::kOk) {
      consumer.finish_with_error(round, DisconnectReason::kNotRetained);
      return;
    }
    cursor.log_entries = result.entries;
  }
  if (cursor.log_entries.empty()) {
    consumer.send_heartbeat_if_due(round);
  } else {
    send_buffer(round, consumer, StreamFrameType::kEntries, take_log_entries(consumer).size_bytes);
  }
}

EntryRing::Copy FrameSender::take_log_entries(Consumer& consumer) {
  ConsumerCursor& cursor = consumer.get_cursor();
  const MutableBytes payload = get_payload_buffer(consumer);
  EntryRing::Copy copy;
  for (Bytes remaining = cursor.log_entries.first(std::min(payload.size(), cursor.log_entries.size()));
       const std::optional<Entry> entry = take_entry(remaining);) {
    copy = {copy.size_bytes + get_entry_size(entry->payload.size()), entry->header.index};
  }
  CHECK(copy.size_bytes > 0);
  copy_bytes(payload, cursor.log_entries.first(copy.size_bytes));
  cursor.log_entries = cursor.log_entries.subspan(copy.size_bytes);
  return copy;
}

std::size_t FrameSender::compute_max_heap_bytes(const Config& config) {
  // Each consumer has an unsent frame and a reader's result. A cache has a batch, and up to 20 transfers around and
  // after it. One more cache is in use during a read.
  const std::size_t frame_bytes = std::max(config.transfer_size_bytes, kMaxEntryBytes);
  const std::size_t batch_bytes =
      std::min<std::size_t>({config.max_write_bytes, config.segment_size_bytes, config.ring_size_bytes});
  return ((config.max_subscribers + config.nodes.size()) * 2 * frame_bytes) +
         ((2 * kCacheSlotCount + 1) * (batch_bytes + 20 * frame_bytes));
}

void FrameSender::evict_idle_reader(CacheSlots& slots, Nanoseconds min_read_time_ns) {
  if (std::ranges::any_of(slots, [](const CacheSlot& slot) { return slot.reader.expired(); })) return;
  ConsumerCursor& cursor =
      *std::ranges::min_element(slots, {}, [](const CacheSlot& slot) { return slot.cursor->read_time_ns; })->cursor;
  if (cursor.read_time_ns >= min_read_time_ns) return;
  cursor.log_entries = {};
  cursor.log_reader.reset();
}

void FrameSender::open_log_reader(const StreamRound& round, Consumer& consumer) {
  ConsumerCursor& cursor = consumer.get_cursor();
  cursor.read_time_ns = round.now_ns;
  if (cursor.log_reader && cursor.keeps_cache) return;
  CacheSlots& slots = consumer.is_node() ? node_slots_ : subscriber_slots_;
  if (cursor.uncached_read_count++ % kEvictionReadCount == 0) {
    evict_idle_reader(slots, std::exchange(cursor.slot_check_time_ns, round.now_ns));
  }
  for (CacheSlot& slot : slots) {
    if (!slot.reader.expired()) continue;
    const ReadMode mode = consumer.is_node() ? ReadMode::kSynchronous : ReadMode::kReadAhead;
    cursor.log_reader = replica_.storage.create_log_reader(mode);
    slot = {cursor.log_reader, &cursor};
    cursor.keeps_cache = true;
    return;
  }
  cursor.keeps_cache = false;
  if (!cursor.log_reader) cursor.log_reader = replica_.storage.create_log_reader(ReadMode::kSynchronous);
}

bool FrameSender::read_log(const StreamRound& round, Consumer& consumer) {
  ConsumerCursor& cursor = consumer.get_cursor();
  Storage& storage = replica_.storage;
  const Index last_index =
      std::min({round.commit_index, storage.get_log_writer().get_durable_index(), consumer.get_request().last_index});
  LogReader::Result result{.status = ReadStatus::kNotRetained};
  if (cursor.next_index <= last_index) {
    open_log_reader(round, consumer);
    result = cursor.log_reader->read_entries(cursor.next_index, last_index);
    if (!cursor.keeps_cache) cursor.log_reader->release_cache();
  }
  if (result.status == ReadStatus::kCorrupt) {
    log_message(LogLevel::kWarning, "replica {} cannot serve entry {}: its log is corrupt there", replica_.id,
                cursor.next_index);
    consumer.finish_with_error(round, DisconnectReason::kUnreadable);
  } else if (result.status == ReadStatus::kNotRetained) {
    const Index ring_index = replica_.ring.get_first_index();
    const Index log_index = storage.get_statistics().first_retained_index;
    consumer.finish_with_error(round, DisconnectReason::kNotRetained,
                               log_index > cursor.next_index ? std::min(log_index, ring_index) : ring_index);
  } else {
    cursor.log_entries = result.entries;
  }
  return result.status == ReadStatus::kOk;
}

bool FrameSender::send_from_snapshot(const StreamRound& round, Consumer& consumer) {
  try {
    // Equal results do not prove an equal state, so even a snapshot from before the first differing result is suspect.
    // No executable repairs a refuted state, and it may be all that is left, so an operator can accept it.
    const bool is_accepted = consumer.get_request().salvages_snapshot != 0 && replica_.tasks.state_check.is_refuted &&
                             !replica_.storage.is_read_only();
    if (replica_.tasks.latches.has_diverged && !is_accepted) {
      consumer.finish_with_error(round, DisconnectReason::kUnreadable);
    } else if (consumer.get_cursor().snapshot_reader) {
      return send_snapshot_data(round, consumer);
    } else {
      open_snapshot(round, consumer);
    }
  } catch (const SnapshotUnreadable& error) {
    log_message(LogLevel::kWarning, "replica {} cannot serve its snapshot: {}", replica_.id, error.what());
    consumer.finish_with_error(round, DisconnectReason::kUnreadable);
  }
  return true;
}

// Only the last frame waits for the comparison of the states, so that this overlaps with the transfer.
bool FrameSender::send_snapshot_data(const StreamRound& round, Consumer& consumer) {
  ConsumerCursor& cursor = consumer.get_cursor();
  MutableBytes payload = get_payload_buffer(consumer);
  payload = payload.first(std::min<std::uint64_t>(payload.size(), cursor.remaining_snapshot_bytes));
  const bool is_last_frame = payload.size() == cursor.remaining_snapshot_bytes;
  const bool is_backup = (consumer.get_request().frame.reserved & kBackupRequestFlag) != 0;
  StateCheckState::Downloads& check =
      is_backup ? replica_.tasks.state_check.backups : replica_.tasks.state_check.others;
  const Index index = cursor.snapshot_reader->get_info().last_id.index;
  const bool repairs_rollback =
      consumer.is_node() && (consumer.get_request().frame.reserved & kRollbackRequestFlag) != 0;
  bool is_outdated = false;
  if (consumer.get_request().salvages_snapshot == 0 && !repairs_rollback) {
    check.request_check(index);
    if (index > check.servable_index && check.is_disputed) {
      consumer.finish_with_error(round, DisconnectReason::kUnreadable);
      return true;
    }
    const bool is_exempt =
        consumer.is_node() && round.now_ns < exemption_end_ns_ && consumer.get_request().first_index > exemption_index_;
    if (index > check.servable_index && is_last_frame && !is_exempt) {
      cursor.has_awaited_check = true;
      consumer.send_heartbeat_if_due(round);
      return false;
    }
    // The log may no longer continue this snapshot, and the same wait would outdate each further one.
    if (consumer.is_node() && cursor.has_awaited_check && !is_exempt &&
        replica_.storage.get_snapshot_store().get_newest_info().last_id.index > index) {
      exemption_end_ns_ = round.now_ns + kExemptionDurationNs;
      exemption_index_ = 0;  // It stays 0 if the read fails, because a save has overwritten the snapshot.
      is_outdated = true;
    }
  }
  cursor.snapshot_reader->read_bytes(payload);
  // While the log continues the snapshot, only a node that has installed it and needs another one is starved.
  if (is_outdated && replica_.storage.get_statistics().first_retained_index <= index + 1) exemption_index_ = index;
  cursor.remaining_snapshot_bytes -= payload.size();
  send_buffer(round, consumer, StreamFrameType::kSnapshotData, payload.size());
  if (is_last_frame) consumer.finish_stream();
  return true;
}

void FrameSender::open_snapshot(const StreamRound& round, Consumer& consumer) {
  SnapshotStore& store = replica_.storage.get_snapshot_store();
  const bool is_newest_too_new = store.get_newest_info().last_id.index > consumer.get_request().last_index;
  const bool is_salvage = consumer.get_request().salvages_snapshot != 0 && replica_.storage.is_read_only();
  std::unique_ptr<SnapshotReader> reader = is_newest_too_new ? store.open_previous() : store.open_newest();
  if (is_salvage) {
    reader = store.open_for_salvage(consumer.get_request().last_index);
  } else if (consumer.get_request().salvages_snapshot != 0) {
    // A lost majority confirms no snapshot, although it may be the only copy of what a corrupt log held.
    if (std::unique_ptr<SnapshotReader> written = store.open_last_written()) reader = std::move(written);
  }
  const SnapshotInfo info = reader ? reader->get_info() : SnapshotInfo{};
  // round.term is valid only for indexes up to round.commit_index.
  if (info.last_id.index < consumer.get_request().first_index ||
      info.last_id.index > std::min(consumer.get_request().last_index, is_salvage ? kMaxIndex : round.commit_index)) {
    consumer.finish_with_error(round, DisconnectReason::kNoSnapshot);
    return;
  }
  // The subscriber asks again if no follower has a snapshot for it.
  if (info.last_id.index > replica_.tasks.state_check.deferred_index && consumer.get_request().avoids_leader != 0 &&
      !consumer.is_node()) {
    consumer.finish_with_error(round, DisconnectReason::kNodeIsLeader);
    return;
  }
  const MutableBytes payload = get_payload_buffer(consumer);
  const std::size_t history_size_bytes = consumer.get_request().includes_node_state != 0 ? sizeof(CodeHistory) : 0;
  store_struct(payload, info);
  if (history_size_bytes > 0) store_struct(payload.subspan(sizeof(info)), reader->read_code_history());
  consumer.get_cursor().snapshot_reader = std::move(reader);
  consumer.get_cursor().remaining_snapshot_bytes = info.size_bytes;
  send_buffer(round, consumer, StreamFrameType::kSnapshotInfo, sizeof(info) + history_size_bytes);
}

}  // namespace flatlog
