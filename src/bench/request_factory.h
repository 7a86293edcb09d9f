#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/arena.h"
#include "bench/card_flows.h"
#include "bench/load_plan.h"
#include "bench/run_ids.h"
#include "bench/sampling.h"
#include "flatlog/ledger.h"

namespace flatlog::bench {

struct PreparedRequest {
  ledger::Request request;  // Unless it is a card request.
  ledger::card::Operation card_operation{};
  OpenHold next_hold;  // See CardMessage.
  bool is_duplicated = false;
  std::uint64_t subject_id = 0;  // See Outcome.
  Bytes payload;                 // Valid until the next request is made.

  [[nodiscard]] bool is_query() const {
    return request.operation == ledger::Operation::kBalance || card_operation == ledger::card::Operation::kGetAccount;
  }
};

// Makes the requests of one gateway group. Only the constructor allocates.
// No request of version 2 repeats an id, so none needs ledger::kRequiresVersion2, and a run can span a rolling upgrade.
class RequestFactory {
 public:
  RequestFactory(const Workload& workload, const GroupPlan& plan, const RunIdentity& identity, Arena& arena);

  std::size_t draw_session_index(std::size_t phase_index) { return phases_[phase_index].sessions.draw_index(random_); }
  // Makes a request of the phase's mix, to be sent at about `time_ns`. A release or settle names an open hold that is
  // not about to expire: a random one with initial_hold_count, and otherwise the oldest. Without one it becomes a hold
  // if the mix has as many holds as releases and settles, and otherwise names an unknown hold.
  const PreparedRequest& make_request(std::size_t phase_index, Nanoseconds time_ns);
  // With card commands, it is a set_account.
  const PreparedRequest& make_deposit(std::uint64_t account_index);
  // Its account follows the first phase's distribution.
  const PreparedRequest& make_initial_hold();

  // Makes an acknowledged hold available to later releases and settles.
  void add_open_hold(const OpenHold& hold);

 private:
  struct PhaseSamplers {
    const Phase& phase;
    ZipfSampler accounts;
    WeightedSampler sessions;
    WeightedSampler operations;
    WeightedSampler sizes;
  };

  const OpenHold* take_open_hold(Nanoseconds time_ns);
  [[nodiscard]] ledger::Request draw_ledger_request(const PhaseSamplers& samplers, Nanoseconds time_ns);
  void fill_hold(ledger::Request& request, const PhaseSamplers& samplers);
  void prepare_card_request(const PhaseSamplers& samplers, Operation operation, Nanoseconds time_ns);
  void encode_command(std::size_t size_bytes);

  RunIdentity identity_;
  Nanoseconds hold_timeout_ns_;
  bool closes_random_holds_;
  FastRandom random_;
  FastRandom payload_random_;
  std::vector<PhaseSamplers> phases_;
  RunIdGenerator ids_;
  std::optional<CardFlows> card_flows_;
  ledger::card::Request card_request_;
  std::span<OpenHold> open_holds_;  // A ring.
  std::uint64_t open_hold_head_ = 0;
  std::uint64_t open_hold_tail_ = 0;
  PreparedRequest prepared_;
  std::array<std::byte, ledger::kMaxRequestBytes> buffer_{};
};

// Returns a seed for one purpose of one group, unrelated to those of others.
std::uint64_t derive_seed(std::uint64_t seed, std::size_t group_index, std::uint64_t purpose);

}  // namespace flatlog::bench
