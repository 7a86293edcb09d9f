// Charges each payment of a file exactly once, however often it is killed and restarted. See docs/gateway.md.
#include <fcntl.h>
#include <flatlog/client.h>
#include <flatlog/ledger.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <deque>
#include <fstream>
#include <iostream>
#include <regex>
#include <system_error>
#include <thread>
#include <vector>

namespace {

namespace ledger = flatlog::ledger;

constexpr std::size_t kBatchSize = 512;  // Payments per sync of the journal.
constexpr flatlog::Nanoseconds kPollTimeoutNs = 100'000'000;
constexpr std::chrono::milliseconds kBackoff(2);

// The journal has one for each payment, in the order of the file. A missing one reads as zeros. Its size is a power of
// two, so that it spans no two sectors.
struct JournalRecord {
  ledger::HoldId id;
  ledger::AccountId account_id = 0;
  ledger::Amount amount = 0;
  std::uint64_t is_finished = 0;
  std::uint64_t result_code = 0;  // kOk if the payment was charged.
  std::array<std::uint64_t, 2> padding{};
};

struct Payment {
  ledger::AccountId account_id = 0;
  ledger::Amount amount = 0;
  JournalRecord record;
  ledger::Operation next_operation = ledger::Operation::kHold;
};

class Journal {
 public:
  explicit Journal(const std::filesystem::path& path) : descriptor_(open(path.c_str(), O_RDWR | O_CREAT, 0600)) {
    require_success(descriptor_ >= 0, "cannot open the journal");
    require_success(lockf(descriptor_, F_TLOCK, 0) == 0, "another gateway has the journal");
    const int directory = open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY);
    require_success(fsync(directory) == 0 && close(directory) == 0, "cannot sync the journal's directory");
  }
  ~Journal() { close(descriptor_); }
  Journal(const Journal&) = delete;
  Journal& operator=(const Journal&) = delete;

  [[nodiscard]] JournalRecord read_record(std::size_t index) const {
    JournalRecord record;
    require_success(pread(descriptor_, &record, sizeof(record), index * sizeof(record)) >= 0,
                    "cannot read the journal");
    return record;
  }

  void write_record(std::size_t index, const JournalRecord& record) const {
    require_success(pwrite(descriptor_, &record, sizeof(record), index * sizeof(record)) == sizeof(record),
                    "cannot write the journal");
  }

  void sync_records() const { require_success(fdatasync(descriptor_) == 0, "cannot sync the journal"); }

 private:
  static void require_success(bool is_successful, const char* message) {
    if (!is_successful) throw std::system_error(errno, std::generic_category(), message);
  }

  int descriptor_;
};

struct PaymentFile {
  std::vector<Payment> payments;
  bool has_partial_line = false;  // Its writer may not have written all digits yet.
};

PaymentFile read_payments(const std::string& path, const Journal& journal) {
  std::ifstream file(path);
  if (!file) throw std::runtime_error("cannot open " + path);
  const std::regex pattern(R"(\s*(\d{1,18})\s+(\d{1,18})\s*)");
  std::vector<Payment> payments;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);  // A byte order mark.
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const bool is_partial = file.eof() && journal.read_record(payments.size()).id == ledger::HoldId{};
    if (is_partial) return {.payments = std::move(payments), .has_partial_line = true};
    std::smatch fields;
    if (!std::regex_match(line, fields, pattern)) throw std::runtime_error("expected ACCOUNT AMOUNT, found " + line);
    payments.push_back({.account_id = std::stoull(fields[1]), .amount = std::stoull(fields[2])});
  }
  if (file.bad()) throw std::runtime_error("cannot read " + path);
  return {.payments = std::move(payments)};
}

// Refuses the journal of another file, whose outcomes would be reported for these payments.
void load_records(const Journal& journal, std::vector<Payment>& payments) {
  for (std::size_t index = 0; index < payments.size(); ++index) {
    Payment& payment = payments[index];
    payment.record = journal.read_record(index);
    if (payment.record.id == ledger::HoldId{}) {
      payment.record = {.id = {}, .account_id = payment.account_id, .amount = payment.amount};
    } else if (payment.record.account_id != payment.account_id || payment.record.amount != payment.amount) {
      throw std::runtime_error("payment " + std::to_string(index + 1) +
                               " differs from the journal's; use one journal per file, and only append to the file");
    }
  }
}

// A request's token is the index of its payment.
class Gateway {
 public:
  Gateway(const std::string& config_path, std::vector<Payment>& payments, const Journal& journal)
      : payments_(payments), journal_(journal), client_(config_path) {}

  void charge_payments() {
    wait_for_session();
    while (next_index_ < payments_.size() || active_count_ > 0) {
      if (active_count_ < kBatchSize) start_batch();
      submit_ready_payments();
      bool was_refused = false;
      for (const flatlog::Completion& completion : loop_->poll(active_count_ > 0 ? kPollTimeoutNs : 0)) {
        was_refused |= completion.status != flatlog::Status::kOk;
        handle_completion(completion);
      }
      if (was_refused) std::this_thread::sleep_for(kBackoff);
    }
    journal_.sync_records();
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

  // An id is durable before it is first sent, so a restart repeats a payment under the same id.
  void start_batch() {
    const std::size_t previous_count = ready_.size();
    for (; next_index_ < payments_.size() && ready_.size() - previous_count < kBatchSize; ++next_index_) {
      JournalRecord& record = payments_[next_index_].record;
      if (record.is_finished != 0) continue;
      if (record.id == ledger::HoldId{}) record.id = ledger::generate_id();
      journal_.write_record(next_index_, record);
      ready_.push_back(next_index_);
      ++active_count_;
    }
    if (ready_.size() > previous_count) journal_.sync_records();
  }

  // Stops at a full window. The rest is submitted after the next completions.
  void submit_ready_payments() {
    for (; !ready_.empty(); ready_.pop_front()) {
      const Payment& payment = payments_[ready_.front()];
      const ledger::Request request = payment.next_operation == ledger::Operation::kHold
                                          ? ledger::make_hold(payment.record.id, payment.account_id, payment.amount)
                                          : ledger::make_settle(payment.record.id, payment.account_id, payment.amount);
      const flatlog::RequestOptions options{.token = ready_.front(), .defers_send = true};
      if (!loop_->submit_command(session_, ledger::get_bytes(request), options).is_accepted()) return;
    }
  }

  void handle_completion(const flatlog::Completion& completion) {
    if (completion.status == flatlog::Status::kInvalidRequest) throw std::runtime_error(get_name(completion.reason));
    if (completion.status != flatlog::Status::kOk) {
      // The ledger recognizes the id, so even an unknown outcome is safe to repeat.
      ready_.push_front(completion.token);
      return;
    }
    Payment& payment = payments_[completion.token];
    const ledger::ResultCode code = ledger::decode_result(completion.get_result()).value().code;
    const bool was_applied = ledger::was_applied(payment.next_operation, code);
    if (was_applied && payment.next_operation == ledger::Operation::kHold) {
      payment.next_operation = ledger::Operation::kSettle;
      ready_.push_front(completion.token);
      return;
    }
    // Needs no sync: if this write is lost, the repeat gets an equivalent answer.
    payment.record.is_finished = 1;
    payment.record.result_code = static_cast<std::uint64_t>(was_applied ? ledger::ResultCode::kOk : code);
    journal_.write_record(completion.token, payment.record);
    --active_count_;
  }

  std::vector<Payment>& payments_;
  const Journal& journal_;
  flatlog::Client client_;
  std::unique_ptr<flatlog::EventLoop> loop_ = client_.create_event_loop();
  flatlog::SessionHandle session_ = loop_->open_session();
  std::deque<std::size_t> ready_;  // Payments whose next operation is not in flight.
  std::size_t next_index_ = 0;
  std::size_t active_count_ = 0;  // Started and not finished.
};

void print_outcome(const Payment& payment) {
  const auto code = static_cast<ledger::ResultCode>(payment.record.result_code);
  const char* outcome = code == ledger::ResultCode::kOk ? "charged" : "declined";
  if (code == ledger::ResultCode::kIdTooOld) outcome = "unknown";
  std::cout << payment.account_id << ' ' << payment.amount << ' ' << outcome << ' ' << get_name(code) << '\n';
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    if (argument_count != 4) throw std::runtime_error("usage: gateway CLUSTER_TOML PAYMENTS JOURNAL");
    // The journal must not get the descriptor of a closed standard output or error. Writes to these still fail.
    for (int descriptor = 0; descriptor >= 0 && descriptor < STDERR_FILENO;) descriptor = open("/dev/null", O_RDONLY);
    const Journal journal(arguments[3]);
    auto [payments, has_partial_line] = read_payments(arguments[2], journal);
    load_records(journal, payments);
    Gateway(arguments[1], payments, journal).charge_payments();
    for (const Payment& payment : payments) print_outcome(payment);
    if (!std::cout.flush()) throw std::runtime_error("cannot write to standard output");
    if (has_partial_line) {
      throw std::runtime_error("the last line has no newline, so it was not charged; complete it and run again");
    }
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "gateway: " << error.what() << '\n';
    return 1;
  }
}
