#include "stream/connection_offers.h"

#include <utility>

namespace flatlog {

class ConnectionOffers::OfferDialer final : public Dialer {
 public:
  OfferDialer(ConnectionOffers& offers, std::unique_ptr<Dialer> dialer, const Clock& clock)
      : offers_(offers), dialer_(std::move(dialer)), clock_(clock) {}

  // Precondition: this is the first attempt.
  void start_dial(const Address& address, Channel channel, ReplicaId recipient_id) override {
    recipient_id_ = recipient_id;
    if (address.port == 0) {
      result_ = {.status = DialStatus::kFailed, .error = "its address is unknown, and it has offered no connection"};
      return;
    }
    result_ = {.status = DialStatus::kPending};
    dialer_->start_dial(address, channel, recipient_id);
  }

  DialResult poll_dial() override {
    if (result_.status == DialStatus::kPending) result_ = dialer_->poll_dial();
    if (result_.connection && result_.connection->get_info().has_learner_certificate) {
      result_ = {.status = DialStatus::kFailed, .error = "it has a learner's certificate, so its log is not trusted"};
    }
    const std::scoped_lock lock(offers_.mutex_);
    if (result_.status != DialStatus::kConnected && result_.status != DialStatus::kIdle &&
        offers_.sender_id_ == recipient_id_ && clock_.get_monotonic_ns() < offers_.expiry_time_ns_) {
      if (!offers_.connection_) return {.status = DialStatus::kPending};
      result_ = {DialStatus::kConnected, std::move(offers_.connection_)};
    }
    if (result_.status == DialStatus::kPending) return {.status = DialStatus::kPending};
    return std::exchange(result_, {});
  }

 private:
  ConnectionOffers& offers_;
  std::unique_ptr<Dialer> dialer_;
  const Clock& clock_;
  ReplicaId recipient_id_ = 0;
  DialResult result_;
};

void ConnectionOffers::store_connection(ConnectionPointer connection, Nanoseconds expiry_time_ns) {
  if (connection->get_info().has_learner_certificate) return;
  const std::scoped_lock lock(mutex_);
  sender_id_ = connection->get_info().remote_id;
  connection_ = std::move(connection);
  expiry_time_ns_ = expiry_time_ns;
}

void ConnectionOffers::discard_connection() {
  const std::scoped_lock lock(mutex_);
  sender_id_ = 0;
  connection_.reset();
}

std::unique_ptr<Dialer> ConnectionOffers::wrap_dialer(std::unique_ptr<Dialer> dialer, const Clock& clock) {
  return std::make_unique<OfferDialer>(*this, std::move(dialer), clock);
}

}  // namespace flatlog
