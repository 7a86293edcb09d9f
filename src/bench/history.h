// The two sides that the verifier compares: what clients were told, and what the log holds.
#pragma once

#include <cstdint>
#include <variant>

#include "base/bytes.h"
#include "base/checksum.h"
#include "bench/run_ids.h"
#include "flatlog/ledger_card.h"
#include "protocol/entry.h"

namespace flatlog::bench {

// A set_account has no id, so its user data is a random word and the run id.
inline constexpr std::size_t kSetAccountBytes = ledger::card::kRequestBytes + (2 * sizeof(std::uint64_t));

inline bool is_card_command(Bytes payload) { return is_command(static_cast<ledger::card::Operation>(payload[0])); }

inline std::size_t get_user_data_offset(Bytes payload) {
  return is_card_command(payload) ? ledger::card::kRequestBytes : ledger::kRequestBytes;
}

// Returns a number that is unique to a generated command: it combines the first, random word of the user
// data with the checksum of the whole payload.
inline std::uint64_t compute_command_id(Bytes payload, std::uint32_t payload_checksum) {
  return load_struct<std::uint64_t>(payload.subspan(get_user_data_offset(payload))) + payload_checksum;
}

inline std::uint64_t compute_sequence_id(SessionId session_id, Sequence sequence) {
  return (session_id * 0x9E3779B97F4A7C15) + sequence;
}

// Condenses the result of a card command or of get_account into the size of a version 2 result: `available` is the
// account's `posted`, and `held` a checksum of all bytes.
template <typename ResultType>
ledger::Result summarize_card_result(const ResultType& result) {
  return {result.code, static_cast<ledger::Amount>(result.posted), compute_checksum(view_bytes(result))};
}

// The final reply to one request.
struct Outcome {
  Nanoseconds send_time_ns = 0;    // Before the first attempt.
  Nanoseconds finish_time_ns = 0;  // After the reply.
  Index index = 0;
  std::uint64_t subject_id = 0;   // compute_command_id of a command; the account of a query.
  std::uint64_t sequence_id = 0;  // compute_sequence_id of a command.
  ledger::Result result;          // For a card request, from summarize_card_result.
  Status status = Status::kOk;
  bool is_query = false;
  bool is_inconsistent = false;  // The result has the wrong size, or the reply to a duplicate differed.
};

// One committed entry of any type.
struct LogRecord {
  Nanoseconds timestamp_ns = 0;
  std::uint64_t command_id = 0;  // 0 unless the entry is a command of this run.
  std::uint64_t sequence_id = 0;
  std::variant<ledger::Request, ledger::card::EncodedRequest> request;
};

// Every command of a run but set_account has one of its ids.
inline LogRecord make_log_record(const Entry& entry, std::uint64_t run_id) {
  const EntryHeader& header = entry.header;
  const Bytes payload = entry.payload;
  if (header.type != EntryType::kCommand || payload.empty() ||
      payload.size() < get_user_data_offset(payload) + sizeof(std::uint64_t)) {
    return {header.timestamp_ns};
  }
  LogRecord record{header.timestamp_ns, compute_command_id(payload, header.payload_checksum),
                   compute_sequence_id(header.session_id, header.sequence)};
  bool is_of_run = false;
  if (is_card_command(payload)) {
    const auto request = load_struct<ledger::card::EncodedRequest>(payload);
    is_of_run = is_message(request.operation) ? is_id_of_run(unscramble_id(request.id), run_id)
                                              : load_struct<std::uint64_t>(payload.last(sizeof(run_id))) == run_id;
    record.request = request;
  } else if (const std::optional<ledger::Request> request = ledger::decode_request(payload)) {
    is_of_run = is_id_of_run(request->hold_id, run_id);
    record.request = *request;
  }
  return is_of_run ? record : LogRecord{header.timestamp_ns};
}

}  // namespace flatlog::bench
