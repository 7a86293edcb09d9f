#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "bench/card_model.h"
#include "bench/history.h"
#include "bench/ledger_model.h"
#include "protocol/admin_messages.h"

namespace flatlog::bench {

struct VerifierOptions {
  LedgerModelOptions model;
  std::optional<CardModelOptions> card_model;  // For a run of card commands.
  Index first_index = 1;
  // The ledger has other clients' accounts and holds. Their timers delay this run's, and they take table
  // space, so a due timer may not have run yet, any insertion may be declined as full, and any id but an open
  // hold's as too old.
  bool is_cluster_shared = false;
};

struct Verification {
  std::uint64_t checked_command_count = 0;
  std::uint64_t checked_read_count = 0;
  std::uint64_t error_count = 0;
  std::vector<std::string> errors;  // The first few.

  void add_error(std::string message);
};

// Checks the replies of a run against the committed log, incrementally and in bounded memory:
// - each `ok` command is the entry at its index, and its result is the model's;
// - each `ok` read shows the model's state at its index;
// - index order agrees with real time: no request precedes one that finished before it was sent;
// - every other command of the run in the log had an unknown outcome, and is there once.
class Verifier {
 public:
  explicit Verifier(const VerifierOptions& options);

  // The records continue the previous ones, from options.first_index.
  void add_records(std::span<const LogRecord> records);
  // In any order.
  void add_outcomes(std::span<const Outcome> outcomes);

  // Checks the added records below `end_index`. An `ok` outcome below it that is added later is an error.
  void check_records(Index end_index);
  // Call once, after adding every outcome, and the log up to an entry committed after the last of them.
  Verification finish_verification();

 private:
  std::vector<std::size_t> take_sorted_outcomes(Index end_index);
  void check_record(const LogRecord& record, std::span<const Outcome> outcomes);
  void apply_command(const LogRecord& record, const Outcome* outcome);
  void apply_version_2_command(const ledger::Request& request, const Outcome* outcome, Nanoseconds time_ns);
  void apply_card_command(const ledger::card::EncodedRequest& request, const Outcome* outcome);
  template <typename ResultType>
  void check_card_result(ledger::card::Operation operation, const Outcome& outcome, const ResultType& expected);
  ledger::Result check_result(const ledger::Request& request, const Outcome& outcome, Nanoseconds time_ns);
  void check_real_time_order(std::span<const Outcome> outcomes);

  VerifierOptions options_;
  LedgerModel model_;
  std::optional<CardModel> card_model_;
  Verification verification_;
  Index next_index_;
  std::deque<LogRecord> records_;  // From next_index_.
  std::vector<Outcome> ok_outcomes_;
  std::vector<Outcome> sorted_outcomes_;  // Those that check_records is checking.
  Outcome last_sent_;                     // Of the checked outcomes.
  std::unordered_set<std::uint64_t> unknown_command_ids_;
  std::unordered_map<std::uint64_t, Index> unacknowledged_commands_;
};

// Adds an error for each pair of replicas whose log, result or state checksums differ at the same index.
void compare_checksums(std::span<const ReplicaStatus> statuses, Verification& verification);

}  // namespace flatlog::bench
