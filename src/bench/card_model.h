// The rules of docs/guide/ledger.md for the requests of card_flows.h. It shares no code with src/ledger.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "bench/paged_map.h"
#include "flatlog/ledger_card.h"

namespace flatlog::bench {

struct CardModelOptions {
  ledger::AccountId first_account_id = 0;
  std::uint64_t account_count = 0;
  std::int64_t id_retention_s = 0;
  std::uint64_t max_packed_holds = 0;
};

// Every party of a message exists and is active, every hold has a timeout, no amount overflows, no id conflicts, a
// repeat or reversal has `force` exactly if its original has, and the table never fills. No origin time is ahead of the
// wall clocks, so none is too new, whatever the lag of log time. Only `captured` keeps a hold from fitting a packed
// row. The ledger has had no other accounts, unless none of the model's holds expires.
class CardModel {
 public:
  explicit CardModel(const CardModelOptions& options);

  // Does what the ledger does before an entry with log time `time_ns`.
  void run_timers(Nanoseconds time_ns);
  ledger::card::Result apply_command(const ledger::card::EncodedRequest& request, Index index);
  [[nodiscard]] ledger::card::AccountResult read_account(ledger::AccountId id) const;
  // Sets the balance of an account that existed before the run.
  void adopt_balance(ledger::AccountId id, ledger::Balance posted) { get_account(id).posted = posted; }

 private:
  struct Account {
    ledger::Balance posted = 0;
    ledger::Amount held = 0;
    ledger::Amount credit_limit = 0;
    std::uint32_t version = 0;
    std::uint32_t rank = 0;
  };

  struct Hold {
    ledger::AccountId account_id = 0;
    ledger::Amount remaining = 0;
    ledger::Amount captured = 0;
    std::int64_t deadline_s = 0;
    std::size_t position = 0;  // In hold_keys_, or kFirstPackedPosition plus a packed row's address.
  };

  struct Partition {
    std::size_t used_count = 0;
    std::vector<std::size_t> freed_positions;
  };

  struct MessageOutcome {
    ledger::ResultCode code = ledger::ResultCode::kOk;
    ledger::Amount applied_amount = 0;
    Index index = 0;
  };

  Account& get_account(ledger::AccountId id) { return accounts_.at(id - options_.first_account_id); }
  ledger::card::Result set_account(const ledger::card::EncodedRequest& request);
  ledger::card::Result apply_message(const ledger::card::EncodedRequest& request, Hold& hold, Index index);
  MessageOutcome evaluate_message(const ledger::card::EncodedRequest& request, Hold& hold, Index index);
  void move_funds(const ledger::card::EncodedRequest& post, ledger::Balance amount);
  void store_hold(ledger::card::Id id, Hold hold);
  std::size_t take_position(ledger::card::Id id, const Hold& hold, bool may_pack);
  void remove_hold(std::uint64_t key);

  CardModelOptions options_;
  Nanoseconds time_ns_ = 0;
  std::vector<Account> accounts_;
  std::uint32_t account_count_ = 0;
  PagedMap<Hold> holds_;
  std::vector<Partition> partitions_;
  std::vector<std::uint64_t> hold_keys_;                                     // The ledger's list of holds.
  std::map<std::pair<std::int64_t, std::size_t>, std::uint64_t> deadlines_;  // The keys, by deadline and position.
  PagedMap<MessageOutcome> outcomes_;
  std::deque<std::pair<std::int64_t, std::uint64_t>> outcome_keys_;  // With the origin time, first recorded first.
};

}  // namespace flatlog::bench
