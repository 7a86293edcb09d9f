#include "net/linux_dialer.h"

#include <algorithm>

namespace flatlog {
namespace {

using Phase = DialRequest::Phase;

class LinuxDialer final : public Dialer {
 public:
  explicit LinuxDialer(RequestQueue<DialRequest>& requests) : requests_(requests) {}
  ~LinuxDialer() override {
    if (attempt_->phase.exchange(Phase::kAbandoned, std::memory_order_acq_rel) != Phase::kPending) delete attempt_;
  }
  LinuxDialer(const LinuxDialer&) = delete;
  LinuxDialer& operator=(const LinuxDialer&) = delete;

  void start_dial(const Address& address, Channel channel, ReplicaId recipient_id) override {
    CHECK(attempt_->phase.exchange(Phase::kPending, std::memory_order_acquire) != Phase::kPending);
    attempt_->connection.reset();
    attempt_->address = address;
    attempt_->channel = channel;
    attempt_->recipient_id = recipient_id;
    requests_.push_request(attempt_);
  }

  DialResult poll_dial() override {
    const Phase phase = attempt_->phase.load(std::memory_order_acquire);
    if (phase != Phase::kFinished) return {phase == Phase::kPending ? DialStatus::kPending : DialStatus::kIdle};
    attempt_->phase.store(Phase::kIdle, std::memory_order_relaxed);
    return {attempt_->status, std::move(attempt_->connection), {attempt_->error.data(), attempt_->error_size_bytes}};
  }

 private:
  RequestQueue<DialRequest>& requests_;
  DialRequest* attempt_ = new DialRequest;
};

}  // namespace

void DialRequest::finish_attempt(DialStatus final_status, std::unique_ptr<LinuxConnection> new_connection,
                                 std::string_view cause) {
  status = final_status;
  connection.reset(new_connection.release());
  error_size_bytes = cause.copy(error.data(), error.size());
  if (phase.exchange(Phase::kFinished, std::memory_order_acq_rel) == Phase::kAbandoned) delete this;
}

std::unique_ptr<Dialer> create_linux_dialer(RequestQueue<DialRequest>& requests) {
  return std::make_unique<LinuxDialer>(requests);
}

}  // namespace flatlog
