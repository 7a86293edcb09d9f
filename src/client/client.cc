#include "flatlog/client.h"

#include "client/endpoint.h"
#include "client/event_loop.h"
#include "config/config_file.h"
#include "os/linux_clock.h"

namespace flatlog {

struct Client::Implementation {
  Implementation(const std::filesystem::path& config_path, const ClientOptions& options)
      : config_reloader(config_path),
        config(load_config(config_path)),
        network(create_client_network(config, options.certificate_name)) {}

  ConfigReloader config_reloader;
  Config config;
  std::unique_ptr<Network> network;
  LinuxClock clock;
};

Client::Client(const std::filesystem::path& config_path, const ClientOptions& options)
    : implementation_(std::make_unique<Implementation>(config_path, options)) {}

Client::~Client() = default;

std::unique_ptr<EventLoop> Client::create_event_loop(const EventLoopOptions& options) {
  return flatlog::create_event_loop(implementation_->config, *implementation_->network, implementation_->clock, options,
                                    kDefaultChannelNumberLimit, implementation_->config_reloader);
}

}  // namespace flatlog
