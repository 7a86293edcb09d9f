#include "cli/batch_loader.h"

#include <algorithm>
#include <limits>

#include "base/bytes.h"
#include "base/check.h"
#include "cli/cluster_connection.h"
#include "cli/ledger_options.h"
#include "cli/load_pacer.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

namespace card = ledger::card;
using ledger::ResultCode;

constexpr Nanoseconds kPollTimeoutNs = 100 * kMillisecond;
constexpr Nanoseconds kBackoffNs = 5 * kMillisecond;
constexpr std::uint64_t kMinInFlightCount = 16;

// The claim of a name has the file's digest above the day of its first load.
constexpr unsigned kDayBits = 16;
constexpr std::uint32_t kSecondsPerDay = 24 * 60 * 60;

constexpr const char* kNoNameMessage =
    "nothing was booked, because a new load needs --batch-name. Pass the sender's id of the file, such as its date and "
    "sequence number";
constexpr const char* kNameConflictMessage =
    "nothing was booked, because this --batch-name belongs to a file with other content. If this is a copy that was "
    "sorted, edited, cut, extended or saved in another encoding, load the original, and put only the corrections into "
    "a file of their own. If it is another file, pass its own name";
constexpr const char* kRepeatedRowsMessage =
    "nothing was booked, because a file with these rows was loaded before under another --batch-name, or without one. "
    "To continue that load, repeat its command. Only if the rows must be booked once more, as a daily fee or rows that "
    "were all declined, pass --skip-check earlier-load";
constexpr const char* kOtherEncodingMessage =
    "nothing was booked, because a file with these rows, but references in another encoding, was loaded before under "
    "another --batch-name. If this is a copy, load the original with its name. If its references are other text, pass "
    "--skip-check earlier-load";
constexpr const char* kSimilarRowsMessage =
    "nothing was booked, because a file with the same accounts and amounts, in all rows or only in the first 8, was "
    "loaded before by version 0.4.0 without a name. To continue that load, omit --batch-name. If all rows of this file "
    "are new, pass --skip-check earlier-load";
constexpr const char* kExpiredBatchMessage =
    "nothing was booked, because a file with this --batch-name and content was loaded before, and its batch has "
    "expired, which takes 400 days";

// The ledger applies only a batch's next row. So after any refusal or unknown outcome, the loader waits for the rows in
// flight, reads the next row from the cluster, and continues there.
class BatchLoader {
 public:
  BatchLoader(EventLoop& loop, const ClearingFile& file, const BatchLoaderOptions& options)
      : loop_(loop),
        file_(file),
        options_(options),
        session_(loop.open_session({.window_size = options.window_size})),
        pacer_(options.shared_rows_per_s),
        max_in_flight_count_(options.window_size) {
    record_progress();
  }

  BatchLoadResult load_rows() {
    if (file_.rows.empty()) {
      // It binds no name, so that the whole file can follow a copy that was cut after its header.
      if (file_.ids.name_id && read_claim(*file_.ids.name_id)) throw RefusedFileError(kNameConflictMessage);
      return {};
    }
    card::BatchResult batch = read_batch(file_.ids.batch_id);
    const std::uint64_t earlier_row_count = batch.next_row - 1U;
    claim_file(earlier_row_count != 0);
    while (batch.next_row <= file_.rows.size()) {
      record_booked_row(batch.next_row - 1);
      send_rows(batch.next_row);
      batch = read_batch(file_.ids.batch_id);
    }
    return {earlier_row_count, batch};
  }

 private:
  // Consecutive rows, which are sent until the first failure.
  struct Pass {
    std::uint32_t next_row = 0;
    std::uint64_t in_flight_count = 0;
    std::optional<SubmitResult> failure;  // Status::kOk stands for a row that was not the batch's next one.
  };

  void record_progress() { deadline_ns_ = clock_.get_monotonic_ns() + options_.timeout_ns; }

  void record_booked_row(std::uint64_t row_number) { booked_count_ = std::max(booked_count_, row_number); }

  // Throws Error if the refusal is permanent, or the timeout has passed.
  void back_off(Status status, Reason reason) {
    if (status == Status::kInvalidRequest || clock_.get_monotonic_ns() >= deadline_ns_ ||
        loop_.get_cluster_state().is_rejected) {
      throw_error("{}{}", status == Status::kOk ? "the batch does not advance" : explain_refusal(status, reason),
                  status == Status::kNotLeader ? "\n" + loop_.describe_replicas() : "");
    }
    clock_.sleep_for(kBackoffNs);
  }

  // Every request of the loader is safe to repeat.
  template <typename ResultType>
  ResultType execute_request(const card::Request& request) {
    const card::EncodedRequest encoded = card::encode_request(request);
    for (;;) {
      const RequestOptions options{.timeout_ns = std::max(deadline_ns_ - clock_.get_monotonic_ns(), kPollTimeoutNs)};
      const SubmitResult submitted = is_command(request.operation)
                                         ? loop_.submit_command(session_, get_bytes(encoded), options)
                                         : loop_.submit_query(session_, get_bytes(encoded), options);
      std::span<const Completion> completions = loop_.poll(0);
      if (!submitted.is_accepted()) {
        back_off(submitted.status, submitted.reason);
        continue;
      }
      while (completions.empty()) completions = loop_.poll(kPollTimeoutNs);
      if (completions.front().status == Status::kOk) return decode_reply<ResultType>(completions.front());
      back_off(completions.front().status, completions.front().reason);
    }
  }

  // Throws Error for the declines that record nothing, and that no retry changes soon.
  template <typename ResultType>
  static ResultType decode_reply(const Completion& completion) {
    const std::optional<ResultType> result = card::decode_result<ResultType>(completion.get_result());
    if (!result) throw_error("the reply is not a ledger result; check state_machine in the replicas' configuration");
    switch (result->code) {
      case ResultCode::kMalformedRequest:
      case ResultCode::kIdTooOld:
      case ResultCode::kIdTooNew:
      case ResultCode::kBatchesFull:
      case ResultCode::kHoldsFull:
        throw_error("the ledger answered {}; {}", get_name(result->code), explain_card_decline(result->code));
      default:
        return *result;
    }
  }

  card::BatchResult read_batch(card::Id batch_id) {
    auto batch = execute_request<card::BatchResult>({.operation = card::Operation::kGetBatch, .id = batch_id});
    batch.next_row = std::max(batch.next_row, 1U);
    return batch;
  }

  // A claim is a batch of one row, which lowers a hold that does not exist and so changes nothing. Its amount stays in
  // the batch's sums.
  std::optional<ledger::Amount> read_claim(card::Id id) {
    const card::BatchResult claim = read_batch(id);
    return claim.next_row == 1 ? std::nullopt : std::optional(claim.applied_sum + claim.declined_sum);
  }

  // Returns the value of the first claim of `id`, which is `value` unless another load was earlier.
  ledger::Amount write_claim(card::Id id, ledger::Amount value) {
    for (;;) {
      if (const std::optional<ledger::Amount> claim = read_claim(id)) return *claim;
      execute_request<card::Result>({.operation = card::Operation::kAdjust,
                                     .flags = card::kBatch,
                                     .id = card::make_row_id(id, 1),
                                     .origin_time_s = options_.origin_time_s,
                                     .account_id = file_.rows.front().account_id,
                                     .hold_id = id,
                                     .amount = value,
                                     .currency = file_.rows.front().currency,
                                     .timeout_s = std::numeric_limits<std::uint32_t>::max()});
    }
  }

  // Binds the name to the content, and the rows to the batch. Throws RefusedFileError if another load has either.
  void claim_file(bool has_batch) {
    const ClearingIds& ids = file_.ids;
    const ledger::Amount owner = ids.batch_id.high >> 1;
    const ledger::Amount digest = ids.content_digest >> (kDayBits + 1);
    const auto is_other_owner = [&](card::Id id) { return read_claim(id).value_or(owner) != owner; };
    const auto check_name_claim = [&](std::optional<ledger::Amount> claim) {
      // Version 0.4.0 accepted one name for several files, and each of those loads can continue.
      if (claim && *claim >> kDayBits != digest && !(has_batch && read_claim(ids.similarity_ids.back()) == owner)) {
        throw RefusedFileError(kNameConflictMessage);
      }
    };
    const bool checks_rows = !has_batch && !options_.repeats_earlier_rows;
    if (!has_batch) {
      // A refusal should not use up the name, so the reads come first.
      if (!ids.name_id) throw RefusedFileError(kNoNameMessage);
      check_name_claim(read_claim(*ids.name_id));
      if (std::ranges::any_of(ids.similarity_ids, is_other_owner)) throw RefusedFileError(kNameConflictMessage);
    }
    if (checks_rows) {
      if (is_other_owner(ids.rows_id)) throw RefusedFileError(kRepeatedRowsMessage);
      if (std::ranges::any_of(ids.unnamed_similarity_ids, is_other_owner)) throw RefusedFileError(kSimilarRowsMessage);
      if (ids.encoding_flags != 0 && read_claim(ids.ascii_rows_id).value_or(ids.encoding_flags) != ids.encoding_flags) {
        throw RefusedFileError(kOtherEncodingMessage);
      }
    }
    if (ids.name_id) {
      // A batch without this claim is from version 0.4.0. Its day is unknown, and it never needs row 1 again.
      const ledger::Amount day = has_batch ? 0 : options_.origin_time_s / kSecondsPerDay;
      const ledger::Amount claim = write_claim(*ids.name_id, digest << kDayBits | day);
      check_name_claim(claim);
      if (!has_batch) first_origin_time_s_ = (claim & ((1U << kDayBits) - 1)) * kSecondsPerDay;
    }
    // rows_id tells the texts of one encoding apart, but those of two encodings cannot be compared.
    if (ids.encoding_flags != 0 && write_claim(ids.ascii_rows_id, ids.encoding_flags) != ids.encoding_flags &&
        checks_rows) {
      throw RefusedFileError(kOtherEncodingMessage);
    }
    if (write_claim(ids.rows_id, owner) != owner && checks_rows) throw RefusedFileError(kRepeatedRowsMessage);
  }

  SubmitResult submit_row(std::uint32_t row_number) {
    const ClearingRow& row = file_.rows[row_number - 1];
    const auto flags = static_cast<std::uint8_t>(card::kForce | card::kBatch | (row.is_final != 0 ? card::kFinal : 0));
    store_struct(MutableBytes(payload_),
                 card::encode_request({.operation = card::Operation::kPost,
                                       .flags = flags,
                                       .id = card::make_row_id(file_.ids.batch_id, row_number),
                                       .origin_time_s = row_number == 1 ? first_origin_time_s_ : options_.origin_time_s,
                                       .account_id = row.account_id,
                                       .counterparty_id = row.counterparty_id,
                                       .hold_id = row.hold_id,
                                       .amount = row.amount,
                                       .currency = row.currency}));
    copy_bytes(MutableBytes(payload_).subspan(card::kRequestBytes),
               std::as_bytes(std::span(file_.references)).subspan(row.reference_offset, row.reference_size_bytes));
    // send_rows enforces the timeout. Equal deadlines keep the client's timer heap from reordering.
    return loop_.submit_command(session_, Bytes(payload_).first(card::kRequestBytes + row.reference_size_bytes),
                                {.token = row_number, .timeout_ns = kNoDeadline, .defers_send = true});
  }

  // Returns whether this command booked its row.
  bool handle_completion(const Completion& completion) {
    if (completion.status != Status::kOk) return false;
    const std::optional<card::Result> result = card::decode_result(completion.get_result());
    if (completion.token == 1 && result && result->code == ResultCode::kIdTooOld) {
      throw RefusedFileError(kExpiredBatchMessage);
    }
    const ResultCode code = decode_reply<card::Result>(completion).code;
    if (code == ResultCode::kRowOutOfOrder || code == ResultCode::kRowProcessed) return false;
    if (code != ResultCode::kOk) options_.on_decline(file_.rows[completion.token - 1], code);
    pacer_.record_row(completion.index);
    record_booked_row(completion.token);
    if (completion.token % kMinInFlightCount == 0 && max_in_flight_count_ < options_.window_size)
      ++max_in_flight_count_;
    return true;
  }

  void submit_rows(Pass& pass) {
    for (std::uint64_t allowance = pacer_.take_allowance(clock_.get_monotonic_ns());
         allowance > 0 && pass.in_flight_count < max_in_flight_count_ && pass.next_row <= file_.rows.size();
         --allowance) {
      const SubmitResult submitted = submit_row(pass.next_row);
      if (!submitted.is_accepted()) {
        if (pass.in_flight_count == 0) pass.failure = submitted;
        return;
      }
      ++pass.next_row;
      ++pass.in_flight_count;
    }
  }

  // Returns after the last row or a failure, with no row in flight.
  void send_rows(std::uint32_t first_row) {
    Pass pass{.next_row = first_row};
    pacer_.forget_last_row();
    while (pass.in_flight_count > 0 || (!pass.failure && pass.next_row <= file_.rows.size())) {
      if (!pass.failure) submit_rows(pass);
      for (const Completion& completion :
           loop_.poll(pacer_.is_shared() ? LoadPacer::kMaxBurstNs / 4 : kPollTimeoutNs)) {
        --pass.in_flight_count;
        if (!handle_completion(completion) && (!pass.failure || pass.failure->status == Status::kOk)) {
          pass.failure = {completion.status, completion.reason};
        }
      }
      if (std::exchange(reported_count_, booked_count_) != booked_count_) {
        record_progress();
        options_.on_progress(booked_count_);
      } else if (pass.in_flight_count > 0 && clock_.get_monotonic_ns() >= deadline_ns_) {
        throw_error("no row was booked for {} ms\n{}", options_.timeout_ns / kMillisecond, loop_.describe_replicas());
      }
    }
    if (!pass.failure) return;
    max_in_flight_count_ = std::max(max_in_flight_count_ / 2, kMinInFlightCount);
    back_off(pass.failure->status, pass.failure->reason);
  }

  EventLoop& loop_;
  const ClearingFile& file_;
  const BatchLoaderOptions& options_;
  SessionHandle session_;
  LinuxClock clock_;
  LoadPacer pacer_;
  std::uint64_t max_in_flight_count_;  // Halves at each failure, and grows back slowly.
  // Only row 1 can create the batch. With the day of the first load, it is too old by the time the batch expires.
  std::uint32_t first_origin_time_s_ = 0;
  std::uint64_t booked_count_ = 0;
  std::uint64_t reported_count_ = 0;
  Nanoseconds deadline_ns_ = 0;
  std::array<std::byte, ledger::kMaxRequestBytes> payload_{};
};

}  // namespace

BatchLoadResult load_batch(EventLoop& loop, const ClearingFile& file, const BatchLoaderOptions& options) {
  return BatchLoader(loop, file, options).load_rows();
}

}  // namespace flatlog
