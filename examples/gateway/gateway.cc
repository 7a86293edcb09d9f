// Charges each payment of a file exactly once, however many gateways send it and however often they are restarted. See
// docs/guide/gateway.md.
#include <flatlog/client.h>
#include <flatlog/ledger_card.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <deque>
#include <fstream>
#include <iostream>
#include <map>
#include <regex>
#include <thread>
#include <vector>

namespace {

namespace ledger = flatlog::ledger;
namespace card = ledger::card;

constexpr flatlog::Nanoseconds kPollTimeoutNs = 100'000'000;
constexpr std::chrono::milliseconds kBackoff(2);

struct Payment {
  std::string key;  // The network's name for the payment.
  std::uint32_t time_s = 0;
  ledger::AccountId account_id = 0;
  ledger::AccountId merchant_id = 0;
  ledger::Amount amount = 0;
  ledger::Currency currency = 0;
  card::Operation next_operation = card::Operation::kHold;
  ledger::ResultCode code = ledger::ResultCode::kOk;  // Of the hold if that was declined, and otherwise of the post.
  bool has_open_hold = false;
};

struct PaymentFile {
  std::vector<Payment> payments;
  bool has_partial_line = false;  // Its writer may not have written all digits yet.
};

PaymentFile read_payments(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw std::runtime_error("cannot open " + path);
  const std::regex pattern(R"(\s*([!-~]{1,100})\s+(\d{1,10})\s+(\d{1,18})\s+(\d{1,18})\s+(\d{1,18})\s+(\d{1,3})\s*)");
  std::vector<Payment> payments;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);  // A byte order mark.
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    std::smatch fields;
    if (!std::regex_match(line, fields, pattern) || std::stoull(fields[2]) > UINT32_MAX ||
        std::stoull(fields[3]) == std::stoull(fields[4])) {
      if (file.eof()) return {.payments = std::move(payments), .has_partial_line = true};
      throw std::runtime_error("expected KEY TIME ACCOUNT MERCHANT AMOUNT CURRENCY with two accounts, found " + line);
    }
    payments.push_back({fields[1], static_cast<std::uint32_t>(std::stoull(fields[2])), std::stoull(fields[3]),
                        std::stoull(fields[4]), std::stoull(fields[5]),
                        static_cast<ledger::Currency>(std::stoi(fields[6]))});
    // A line without a newline is sent only if the ledger has its hold, and can therefore compare the fields.
    if (file.eof()) payments.back().next_operation = card::Operation::kGetOutcome;
  }
  if (file.bad()) throw std::runtime_error("cannot read " + path);
  return {.payments = std::move(payments)};
}

// Each message of a payment has its own id, which every gateway derives alike.
card::Request make_next_request(const Payment& payment) {
  if (payment.next_operation == card::Operation::kGetOutcome) {
    return {.operation = payment.next_operation,
            .id = card::derive_id("card_hold " + payment.key),
            .origin_time_s = payment.time_s};
  }
  // The ledger compares a repeat's hold id, and so the merchant too.
  const std::string hold_key =
      payment.key + ' ' + std::to_string(payment.time_s) + ' ' + std::to_string(payment.merchant_id);
  card::Request request{.operation = payment.next_operation,
                        .id = card::derive_id(get_name(payment.next_operation) + (" " + payment.key)),
                        .origin_time_s = payment.time_s,
                        .account_id = payment.account_id,
                        .hold_id = card::derive_id(hold_key),
                        .amount = payment.amount,
                        .currency = payment.currency};
  if (payment.next_operation == card::Operation::kPost) {
    request.flags = card::kFinal;
    request.counterparty_id = payment.merchant_id;
  } else if (payment.next_operation == card::Operation::kAdjust) {
    // A second release changes nothing, so it has the present time, which is never too old.
    request.id = card::derive_id("adjust " + hold_key);
    request.origin_time_s = static_cast<std::uint32_t>(std::time(nullptr));
    request.amount = 0;
  }
  return request;
}

// A request's token is the index of its payment.
class Gateway {
 public:
  Gateway(const std::string& config_path, std::vector<Payment>& payments) : payments_(payments), client_(config_path) {
    // Requests can overtake each other, so the ledger cannot tell which of two conflicting lines is the earlier.
    std::map<std::pair<std::string, std::uint32_t>, card::Request> first_holds;
    for (std::size_t index = 0; index < payments.size(); ++index) {
      Payment& payment = payments[index];
      if (payment.next_operation == card::Operation::kHold) {
        const card::Request hold = make_next_request(payment);
        if (first_holds.try_emplace({payment.key, payment.time_s}, hold).first->second != hold) {
          payment.code = ledger::ResultCode::kIdConflict;
          continue;
        }
      }
      ready_.push_back(index);
    }
    unfinished_count_ = ready_.size();
  }

  void charge_payments() {
    wait_for_session();
    while (unfinished_count_ > 0) {
      submit_ready_payments();
      bool was_refused = false;
      for (const flatlog::Completion& completion : loop_->poll(kPollTimeoutNs)) {
        was_refused |= completion.status != flatlog::Status::kOk;
        handle_completion(completion);
      }
      if (was_refused) std::this_thread::sleep_for(kBackoff);
    }
    loop_->close_all_sessions(kPollTimeoutNs);
  }

 private:
  void wait_for_session() {
    loop_->wait_until_ready(flatlog::kDefaultRequestTimeoutNs);
    // The session also works without its standby connections.
    if (loop_->get_session_state(session_) == flatlog::SessionState::kReady) return;
    const flatlog::ClusterState state = loop_->get_cluster_state();
    std::string cause = "no leader is reachable";
    if (state.is_rejected) {
      cause = "the replicas reject this client's certificate or cluster id";
    } else if (state.leader_id != 0) {
      cause = "the leader has not granted a session; unless it refused one, check the network and max_connections";
    }
    throw std::runtime_error(cause + ": " + loop_->describe_replicas());
  }

  // Stops at a full window. The rest is submitted after the next completions.
  void submit_ready_payments() {
    for (; !ready_.empty(); ready_.pop_front()) {
      const card::EncodedRequest request = card::encode_request(make_next_request(payments_[ready_.front()]));
      const flatlog::RequestOptions options{.token = ready_.front(), .defers_send = true};
      const flatlog::SubmitResult result = card::is_command(request.operation)
                                               ? loop_->submit_command(session_, card::get_bytes(request), options)
                                               : loop_->submit_query(session_, card::get_bytes(request), options);
      if (!result.is_accepted()) return;
    }
  }

  void handle_completion(const flatlog::Completion& completion) {
    if (completion.status == flatlog::Status::kInvalidRequest) throw std::runtime_error(get_name(completion.reason));
    // The ledger recognizes the id, so even an unknown outcome is safe to repeat.
    if (completion.status != flatlog::Status::kOk || advance_payment(payments_[completion.token], completion)) {
      ready_.push_front(completion.token);
    } else {
      --unfinished_count_;
    }
  }

  // Returns whether the payment has another message. A repeat has the original's code, so it takes the same steps.
  static bool advance_payment(Payment& payment, const flatlog::Completion& completion) {
    if (payment.next_operation == card::Operation::kGetOutcome) {
      const auto outcome = card::decode_result<card::OutcomeResult>(completion.get_result()).value();
      if (outcome.code == ledger::ResultCode::kOk) payment.next_operation = card::Operation::kHold;
      return outcome.code == ledger::ResultCode::kOk;
    }
    const card::Result result = card::decode_result(completion.get_result()).value();
    // After a conflict, the hold belongs to another payment.
    payment.has_open_hold = result.hold_remaining != 0 && result.code != ledger::ResultCode::kIdConflict;
    if (payment.next_operation == card::Operation::kAdjust) return false;
    payment.code = result.code;
    const bool needs_post = payment.next_operation == card::Operation::kHold && result.code == ledger::ResultCode::kOk;
    payment.next_operation = needs_post ? card::Operation::kPost : card::Operation::kAdjust;
    return needs_post || payment.has_open_hold;
  }

  std::vector<Payment>& payments_;
  flatlog::Client client_;
  std::unique_ptr<flatlog::EventLoop> loop_ = client_.create_event_loop();
  flatlog::SessionHandle session_ = loop_->open_session();
  std::deque<std::size_t> ready_;  // Payments whose next message is not in flight.
  std::size_t unfinished_count_ = 0;
};

void print_outcome(const Payment& payment) {
  const char* outcome = payment.code == ledger::ResultCode::kOk ? "charged" : "declined";
  if (payment.code == ledger::ResultCode::kIdTooOld) outcome = "unknown";
  if (payment.code == ledger::ResultCode::kIdConflict) outcome = "conflict";
  std::cout << payment.key << ' ' << outcome << ' ' << get_name(payment.code) << '\n';
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    if (argument_count != 3) throw std::runtime_error("usage: gateway CLUSTER_TOML PAYMENTS");
    auto [payments, has_partial_line] = read_payments(arguments[2]);
    Gateway(arguments[1], payments).charge_payments();
    if (!payments.empty() && payments.back().next_operation == card::Operation::kGetOutcome) {
      payments.pop_back();
      has_partial_line = true;
    }
    for (const Payment& payment : payments) print_outcome(payment);
    if (!std::cout.flush()) throw std::runtime_error("cannot write to standard output");
    if (const auto open = std::ranges::find_if(payments, &Payment::has_open_hold); open != payments.end()) {
      throw std::runtime_error("the ledger refused to release the hold of payment " + open->key + "; run again");
    }
    if (std::ranges::count(payments, ledger::ResultCode::kIdConflict, &Payment::code) > 0) {
      throw std::runtime_error("a payment differs from an earlier one with its KEY and TIME, which may be charged");
    }
    if (has_partial_line) {
      throw std::runtime_error("the last line has no newline, so it was not sent; complete it and run again");
    }
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "gateway: " << error.what() << '\n';
    return 1;
  }
}
