// A client agent passes the commands of one read that have the same session and mark, and consecutive sequence numbers,
// in one record. The sequencer then checks the session, defers the reply and answers once for all of them. See
// journal/command-runs.md.
#pragma once

#include <cstdint>

#include "node/channels.h"

namespace flatlog {

inline constexpr std::size_t kMaxRunLength = 32;

// Every command from a connection is in a run, which may have no other. A run is a RequestRecord, followed by entries
// in wire format whose headers have only the fields that Raft::append_commands needs.
inline bool is_command_run(const Requester& requester) {
  return requester.type == RequestType::kCommand && !requester.is_datagram();
}

// The producer's side of a client agent's request queue.
class RequestWriter {
 public:
  explicit RequestWriter(RecordQueue& queue) : queue_(queue) {}

  // It computes the checksum of a command. Returns false if the queue is full. Precondition: the requests since the
  // last publish_requests are from one read of one connection.
  [[nodiscard]] bool push_request(const RequestRecord& record, Bytes payload) {
    if (!is_command_run(record.requester)) {
      run_ = nullptr;
      return queue_.push_record(record, payload);
    }
    const std::size_t size_bytes = get_entry_size(payload.size());
    MutableBytes output = continues_run(record) ? queue_.extend_record(run_, size_bytes) : MutableBytes();
    if (output.empty()) {
      output = queue_.append_record(sizeof(record) + size_bytes);
      if (output.empty()) return false;
      run_ = new (output.data()) RequestRecord(record);
      output = output.subspan(sizeof(record));
    } else {
      ++run_->requester.request_count;
    }
    store_struct(output.last(8), std::uint64_t{0});
    store_header(output, {.session_id = record.requester.session_id,
                          .sequence = record.requester.sequence,
                          .payload_checksum = compute_payload_checksum(payload),
                          .payload_size_bytes = static_cast<std::uint16_t>(payload.size()),
                          .type = EntryType::kCommand,
                          .withheld_roles = record.requester.withheld_roles});
    copy_bytes(output.subspan(sizeof(EntryHeader)), payload);
    return true;
  }

  void publish_requests() {
    run_ = nullptr;
    queue_.publish_records();
  }

 private:
  [[nodiscard]] bool continues_run(const RequestRecord& record) const {
    if (run_ == nullptr) return false;
    const Requester& first = run_->requester;
    return first.request_count < kMaxRunLength && record.requester.session_id == first.session_id &&
           record.requester.sequence == first.sequence + first.request_count && record.mark == run_->mark;
  }

  RecordQueue& queue_;
  RequestRecord* run_ = nullptr;  // The last record, if that is an unpublished run.
};

}  // namespace flatlog
