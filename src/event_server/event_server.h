#pragma once

#include "base/metrics_writer.h"
#include "events/event_store.h"
#include "service/service_connection.h"

namespace flatlog::events {

// The most descriptors that an extension may have open.
inline constexpr std::size_t kMaxExtensionDescriptorCount = 1408;

// A further service on the stored events. It keeps its dependencies out of the library for embedded state machines.
class ServerExtension {
 public:
  virtual ~ServerExtension() = default;
  // Called on other threads.
  virtual void write_metrics(MetricsWriter& writer) const = 0;
};

// Called before the store gets new events. Both arguments outlive the extension. It may return null.
using ExtensionFactory = std::function<std::unique_ptr<ServerExtension>(const EventStore&, const service::Transport&)>;

// See flatlog::run_event_server.
void run_extended_server(const EventServerOptions& options, EventPublisher& publisher,
                         const ExtensionFactory& create_extension);

}  // namespace flatlog::events
