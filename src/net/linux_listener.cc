#include "net/linux_listener.h"

#include <algorithm>

namespace flatlog {

// The semaphore is incremented once for each batch of the queue, and decremented after the batch is
// consumed. So it is readable whenever a connection waits.
class ListenerRegistry::LinuxListener final : public Listener {
 public:
  LinuxListener(ListenerRegistry& registry, std::span<const Channel> channels) : registry_(registry) {
    const std::scoped_lock lock(registry_.mutex_);
    for (const Channel channel : channels) registry_.listeners_[channel].push_back(this);
  }
  ~LinuxListener() override {
    registry_.is_closing_ = true;
    const std::scoped_lock lock(registry_.mutex_);
    for (auto& [channel, listeners] : registry_.listeners_) std::erase(listeners, this);
    while (LinuxConnection* connection = queue_.pop_node()) connection->release_connection();
  }
  LinuxListener(const LinuxListener&) = delete;
  LinuxListener& operator=(const LinuxListener&) = delete;

  ConnectionPointer accept_connection() override {
    ConnectionPointer connection(queue_.pop_node());
    if (connection != nullptr && queue_.is_batch_finished()) ++pending_decrement_count_;
    while (pending_decrement_count_ > 0 && semaphore_.try_decrement()) --pending_decrement_count_;
    return connection;
  }

  void set_full(bool is_full) override { is_full_ = is_full; }
  [[nodiscard]] bool is_full() const { return is_full_; }
  [[nodiscard]] int get_wait_descriptor() const override { return semaphore_.get_descriptor(); }

  void enqueue_connection(std::unique_ptr<LinuxConnection> connection) {
    if (queue_.push_node(connection.release())) semaphore_.increment();
  }

 private:
  ListenerRegistry& registry_;
  IntrusiveQueue<LinuxConnection> queue_;
  EventSemaphore semaphore_;
  std::atomic<bool> is_full_ = false;
  std::size_t pending_decrement_count_ = 0;
};

std::unique_ptr<Listener> ListenerRegistry::create_listener(std::span<const Channel> channels) {
  return std::make_unique<LinuxListener>(*this, channels);
}

bool ListenerRegistry::has_listener(Channel channel) {
  const std::scoped_lock lock(mutex_);
  return !listeners_[channel].empty();
}

void ListenerRegistry::deliver_connection(std::unique_ptr<LinuxConnection> connection) {
  const std::scoped_lock lock(mutex_);
  std::vector<LinuxListener*>& listeners = listeners_[connection->get_info().channel];
  if (listeners.empty()) return;
  std::ranges::rotate(listeners, std::ranges::find_if_not(listeners, &LinuxListener::is_full));
  listeners.front()->enqueue_connection(std::move(connection));
  std::ranges::rotate(listeners, listeners.begin() + 1);
}

}  // namespace flatlog
