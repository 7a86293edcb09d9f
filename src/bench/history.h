// The two sides that the verifier compares: what clients were told, and what the log holds.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "bench/run_ids.h"
#include "flatlog/ledger.h"
#include "protocol/entry.h"

namespace flatlog::bench {

// Returns a number that is unique to a generated command: it combines the first, random word of the user
// data with the checksum of the whole payload.
inline std::uint64_t compute_command_id(Bytes payload, std::uint32_t payload_checksum) {
  return load_struct<std::uint64_t>(payload.subspan(ledger::kRequestBytes)) + payload_checksum;
}

inline std::uint64_t compute_sequence_id(SessionId session_id, Sequence sequence) {
  return (session_id * 0x9E3779B97F4A7C15) + sequence;
}

// The final reply to one request.
struct Outcome {
  Nanoseconds send_time_ns = 0;    // Before the first attempt.
  Nanoseconds finish_time_ns = 0;  // After the reply.
  Index index = 0;
  std::uint64_t subject_id = 0;   // compute_command_id of a command; the account of a query.
  std::uint64_t sequence_id = 0;  // compute_sequence_id of a command.
  ledger::Result result;
  Status status = Status::kOk;
  bool is_query = false;
  bool is_inconsistent = false;  // The result has the wrong size, or the reply to a duplicate differed.
};

// One committed entry of any type.
struct LogRecord {
  Nanoseconds timestamp_ns = 0;
  std::uint64_t command_id = 0;  // 0 unless the entry is a command of this run.
  std::uint64_t sequence_id = 0;
  ledger::Request request;
};

// Every command of a run has one of its ids, whatever the operation.
inline LogRecord make_log_record(const Entry& entry, std::uint64_t run_id) {
  const EntryHeader& header = entry.header;
  if (header.type != EntryType::kCommand || entry.payload.size() < ledger::kRequestBytes + sizeof(std::uint64_t)) {
    return {header.timestamp_ns};
  }
  const std::optional<ledger::Request> request = ledger::decode_request(entry.payload);
  if (!request || !is_id_of_run(request->hold_id, run_id)) return {header.timestamp_ns};
  return {header.timestamp_ns, compute_command_id(entry.payload, header.payload_checksum),
          compute_sequence_id(header.session_id, header.sequence), *request};
}

}  // namespace flatlog::bench
