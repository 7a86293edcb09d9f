#include "bench/request_factory.h"

#include <algorithm>
#include <bit>

#include "bench/history.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr ledger::Amount kFundingAmount = ledger::Amount{1} << 46U;
constexpr ledger::Amount kMaxHoldAmount = 10'000;
constexpr std::size_t kSetupCommandBytes = ledger::kRequestBytes + sizeof(std::uint64_t);
constexpr std::size_t kMinOpenHoldCapacity = 1024;

std::vector<double> get_size_weights(const Phase& phase) {
  std::vector<double> weights(phase.sizes.size());
  std::ranges::transform(phase.sizes, weights.begin(), &CommandSize::weight);
  return weights;
}

std::size_t compute_open_hold_capacity(const Workload& workload, const GroupPlan& plan) {
  const auto hold_count =
      static_cast<std::size_t>(plan.peak_rate * static_cast<double>(workload.estimate_hold_backlog_ns()) / kSecond);
  return std::bit_ceil(plan.initial_hold_count + hold_count + plan.max_burst_size + kMinOpenHoldCapacity);
}

}  // namespace

std::uint64_t derive_seed(std::uint64_t seed, std::size_t group_index, std::uint64_t purpose) {
  return compute_checksum(view_bytes(std::array<std::uint64_t, 3>{seed, group_index, purpose}));
}

RequestFactory::RequestFactory(const Workload& workload, const GroupPlan& plan, const RunIdentity& identity,
                               Arena& arena)
    : identity_(identity),
      hold_timeout_ns_(workload.hold_timeout_ns),
      closes_random_holds_(workload.initial_hold_count > 0),
      random_(derive_seed(workload.seed, plan.group_index, 1)),
      payload_random_(derive_seed(workload.seed, plan.group_index, 2)),
      ids_(identity.run_id, plan.group_index, identity.start_time_ns, plan.peak_rate),
      open_holds_(arena.allocate_array<OpenHold>(compute_open_hold_capacity(workload, plan))) {
  if (workload.commands == CommandSet::kCard) card_flows_.emplace(workload, identity, random_, ids_);
  for (std::size_t index = 0; index < workload.phases.size(); ++index) {
    const Phase& phase = workload.phases[index];
    phases_.push_back({phase, ZipfSampler(workload.account_count, phase.account_zipf),
                       WeightedSampler(plan.phases[index].connection_weights),
                       WeightedSampler({phase.mix.begin(), phase.mix.end()}),
                       WeightedSampler(get_size_weights(phase))});
  }
}

void RequestFactory::add_open_hold(const OpenHold& hold) {
  if (open_hold_tail_ - open_hold_head_ == open_holds_.size()) ++open_hold_head_;
  open_holds_[open_hold_tail_++ & (open_holds_.size() - 1)] = hold;
}

const OpenHold* RequestFactory::take_open_hold(Nanoseconds time_ns) {
  while (open_hold_head_ < open_hold_tail_) {
    OpenHold& hold = open_holds_[open_hold_head_ & (open_holds_.size() - 1)];
    if (closes_random_holds_) {
      const std::uint64_t position = open_hold_head_ + random_.draw_below(open_hold_tail_ - open_hold_head_);
      std::swap(hold, open_holds_[position & (open_holds_.size() - 1)]);
    }
    ++open_hold_head_;
    if (time_ns - hold.send_time_ns < hold_timeout_ns_ / 4 * 3) return &hold;
  }
  return nullptr;
}

ledger::Request RequestFactory::draw_ledger_request(const PhaseSamplers& samplers, Nanoseconds time_ns) {
  const auto operation = static_cast<Operation>(samplers.operations.draw_index(random_));
  ledger::Request request{.hold_id = ids_.generate_id()};
  if (operation == Operation::kRelease || operation == Operation::kSettle) {
    const Phase& phase = samplers.phase;
    const OpenHold* hold = take_open_hold(time_ns);
    const double closing_fraction = phase.get_fraction(Operation::kRelease) + phase.get_fraction(Operation::kSettle);
    if (hold != nullptr || closing_fraction > phase.get_fraction(Operation::kHold) * 1.001) {
      request.operation = operation == Operation::kSettle ? ledger::Operation::kSettle : ledger::Operation::kRelease;
      if (hold == nullptr) return request;
      request.hold_id.high = hold->hold_id;
      request.amount = operation == Operation::kSettle ? 1 + random_.draw_below(hold->amount) : hold->amount;
      return request;
    }
  }
  fill_hold(request, samplers);
  if (operation == Operation::kRead) request.operation = ledger::Operation::kBalance;
  return request;
}

void RequestFactory::fill_hold(ledger::Request& request, const PhaseSamplers& samplers) {
  request.operation = ledger::Operation::kHold;
  request.account_id = identity_.first_account_id + samplers.accounts.draw_rank(random_);
  request.amount = 1 + random_.draw_below(kMaxHoldAmount);
  request.timeout_ms = static_cast<std::uint32_t>(hold_timeout_ns_ / kMillisecond);
}

// Without an open hold, an operation that needs one becomes a hold.
void RequestFactory::prepare_card_request(const PhaseSamplers& samplers, Operation operation, Nanoseconds time_ns) {
  const bool needs_hold = CardFlows::needs_open_hold(operation);
  const OpenHold* open_hold = needs_hold ? take_open_hold(time_ns) : nullptr;
  if (needs_hold && open_hold == nullptr) operation = Operation::kHold;
  const OpenHold hold = open_hold != nullptr
                            ? *open_hold
                            : OpenHold{.amount = 1 + random_.draw_below(kMaxHoldAmount),
                                       .account_id = identity_.first_account_id + samplers.accounts.draw_rank(random_)};
  const CardMessage message =
      operation == Operation::kRead
          ? CardMessage{{.operation = ledger::card::Operation::kGetAccount, .account_id = hold.account_id}, {}}
          : card_flows_->make_message(operation, hold, time_ns);
  card_request_ = message.request;
  prepared_ = {.card_operation = card_request_.operation, .next_hold = message.next_hold};
}

const PreparedRequest& RequestFactory::make_request(std::size_t phase_index, Nanoseconds time_ns) {
  const PhaseSamplers& samplers = phases_[phase_index];
  if (card_flows_) {
    prepare_card_request(samplers, static_cast<Operation>(samplers.operations.draw_index(random_)), time_ns);
  } else {
    prepared_ = {.request = draw_ledger_request(samplers, time_ns)};
  }
  if (prepared_.is_query() && card_flows_) {
    prepared_.subject_id = card_request_.account_id;
    store_struct(MutableBytes(buffer_), ledger::card::encode_request(card_request_));
    prepared_.payload = Bytes(buffer_).first(ledger::card::kRequestBytes);
  } else if (prepared_.is_query()) {
    prepared_.subject_id = prepared_.request.account_id;
    prepared_.payload = ledger::get_bytes(prepared_.request);
  } else {
    prepared_.is_duplicated = random_.draw_fraction() < samplers.phase.duplicate_fraction;
    encode_command(samplers.phase.sizes[samplers.sizes.draw_index(random_)].size_bytes);
  }
  return prepared_;
}

const PreparedRequest& RequestFactory::make_deposit(std::uint64_t account_index) {
  if (card_flows_) {
    card_request_ = card_flows_->make_set_account(account_index);
    prepared_ = {.card_operation = card_request_.operation};
    encode_command(kSetAccountBytes);
    return prepared_;
  }
  prepared_ = {.request = {.operation = ledger::Operation::kDeposit,
                           .account_id = identity_.first_account_id + account_index,
                           .hold_id = ids_.generate_id(),
                           .amount = kFundingAmount}};
  encode_command(kSetupCommandBytes);
  return prepared_;
}

const PreparedRequest& RequestFactory::make_initial_hold() {
  if (card_flows_) {
    prepare_card_request(phases_.front(), Operation::kHold, read_monotonic_ns());
    card_request_.flags = ledger::card::kForce;
    encode_command(kMinCardCommandBytes);
    return prepared_;
  }
  prepared_ = {.request = {.hold_id = ids_.generate_id()}};
  fill_hold(prepared_.request, phases_.front());
  encode_command(kSetupCommandBytes);
  return prepared_;
}

void RequestFactory::encode_command(std::size_t size_bytes) {
  const MutableBytes payload = MutableBytes(buffer_).first(size_bytes);
  payload_random_.fill_bytes(payload.subspan(card_flows_ ? ledger::card::kRequestBytes : ledger::kRequestBytes));
  if (card_flows_) {
    store_struct(payload, ledger::card::encode_request(card_request_));
    if (card_request_.version != 0) store_struct(payload.last(sizeof(identity_.run_id)), identity_.run_id);
  } else {
    ledger::encode_request(prepared_.request, payload);
  }
  prepared_.payload = payload;
  prepared_.subject_id = compute_command_id(payload, compute_payload_checksum(payload));
}

}  // namespace flatlog::bench
