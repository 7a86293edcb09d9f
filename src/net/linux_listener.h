// The hand-over of accepted connections from background threads to their consumers.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "net/linux_connection.h"

namespace flatlog {

// Thread-safe. Consumers take its mutex only to create and destroy listeners.
class ListenerRegistry {
 public:
  std::unique_ptr<Listener> create_listener(std::span<const Channel> channels);
  bool has_listener(Channel channel);
  // True once a listener was destroyed, which happens only when the node shuts down.
  [[nodiscard]] bool is_closing() const { return is_closing_; }
  // Gives `connection` to the next listener of its channel, or closes it if there is none.
  void deliver_connection(std::unique_ptr<LinuxConnection> connection);

 private:
  class LinuxListener;

  std::atomic<bool> is_closing_ = false;
  std::mutex mutex_;
  std::map<Channel, std::vector<LinuxListener*>> listeners_;  // The next one is first.
};

}  // namespace flatlog
