#include "event_server/event_server.h"

#include <malloc.h>

#include "base/logging.h"
#include "client/process_metrics.h"
#include "config/config_file.h"
#include "disk/volatile_storage.h"
#include "event_server/revocation_store.h"
#include "events/event_follower.h"
#include "kafka/broker.h"
#include "os/descriptor_limit.h"
#include "os/linux_clock.h"
#include "os/private_directory.h"
#include "os/stop_signals.h"
#include "service/connection_server.h"
#include "service/http.h"

namespace flatlog {
namespace events {
namespace {

constexpr std::size_t kMaxMetricsConnectionCount = 64;
// For the store's own files, the archives, and the connections to nodes and peers.
constexpr std::size_t kSpareDescriptorCount = 352;
// A Kafka connection has a socket, and reads one segment at a time.
constexpr std::size_t kMinDescriptorCount =
    (2 * (kafka::kMaxConnectionCount + service::ConnectionServer::kMaxClosingCount)) + kMaxMetricsConnectionCount +
    service::ConnectionServer::kMaxClosingCount + kMaxExtensionDescriptorCount + kSpareDescriptorCount;
static_assert(kMinDescriptorCount <= 4096, "Linux's default hard limit must suffice");
// By default, glibc has eight for each core, and each keeps the memory of its threads' largest responses.
constexpr int kMaxArenaCount = 8;
constexpr Nanoseconds kPollIntervalNs = 100 * kMillisecond;
constexpr Nanoseconds kReloadIntervalNs = 500 * kMillisecond;

EventStoreOptions make_store_options(const EventServerOptions& options, const Config& config) {
  if (options.retention_s == 0 || options.retention_s > kNoDeadline / kSecond) {
    throw_error("retention_s={} is not in the range from 1 to {}", options.retention_s, kNoDeadline / kSecond);
  }
  create_private_directory(options.directory);
  if (!config.allow_volatile_storage && is_volatile_storage(options.directory)) {
    throw_error("{} does not survive a reboot; use a disk, or set allow_volatile_storage = true for a test",
                options.directory.native());
  }
  return {options.directory, config.cluster_id, options.partition_count,
          static_cast<Nanoseconds>(options.retention_s) * kSecond, options.retention_bytes};
}

kafka::BrokerOptions make_broker_options(const EventServerOptions& options) {
  kafka::BrokerOptions result{.directory = options.directory,
                              .topic = options.topic,
                              .address = service::parse_address(options.kafka_address, "--kafka-address"),
                              .allows_offset_reset = options.allows_offset_reset,
                              .follows_log = options.follows_log};
  for (const std::string& text : options.peer_addresses) {
    result.peer_addresses.push_back(service::parse_address(text, "--peer"));
  }
  return result;
}

class EventServer {
 public:
  EventServer(const EventServerOptions& options, EventPublisher& publisher, const ExtensionFactory& create_extension)
      : retention_s_(options.retention_s),
        config_(load_config(options.config_path)),
        broker_options_(make_broker_options(options)),
        transport_(config_, options.certificate_name,
                   service::ServerUse{broker_options_.address, !options.peer_addresses.empty()}),
        store_(make_store_options(options, config_)),
        revocations_(options.directory, transport_, options.follows_log ? &config_ : nullptr, store_),
        follower_(options.follows_log
                      ? std::make_unique<EventFollower>(AuditSource{options.config_path, options.archive_directories},
                                                        options.first_index, publisher, store_)
                      : nullptr),
        extension_(create_extension ? create_extension(store_, transport_) : nullptr),
        broker_(broker_options_, transport_, store_, publisher),
        kafka_server_("kafka", broker_options_.address, transport_, kafka::kMaxConnectionCount,
                      std::bind_front(&kafka::Broker::serve_connection, &broker_)) {
    if (options.metrics_port == 0) return;
    metrics_server_.emplace(
        "metrics", make_address(config_.metrics_host, options.metrics_port), metrics_transport_,
        kMaxMetricsConnectionCount,
        [this](service::ServiceConnection& connection) {
          serve_http(connection, std::bind_front(&EventServer::answer_probe, this));
        },
        service::ListenScope::kHostOnly);
  }

  void run_until_signal(const StopSignals& signals) {
    log_message(LogLevel::kInfo, "serving topic {} with {} partitions on {}:{}", broker_options_.topic,
                store_.get_partition_count(), broker_options_.address.get_host(), broker_options_.address.port);
    for (Nanoseconds reload_time_ns = 0; !signals.wait_for_signal(follower_ ? 0 : kPollIntervalNs);) {
      store_.check_writer();
      if (follower_) follow_log();
      if (read_monotonic_ns() < reload_time_ns) continue;
      reload_time_ns = read_monotonic_ns() + kReloadIntervalNs;
      transport_.reload_certificates();
    }
  }

  // The entries behind the unwritten events may not be retained until the next start.
  void flush_events() { store_.flush_blocks(); }

 private:
  void follow_log() {
    follower_->follow_log(kPollIntervalNs);
    if (const ReplicatedState* state = follower_->find_state()) {
      revocations_.update_revocations(state->get_operator_records(), store_.is_current());
    }
  }

  service::HttpResponse answer_probe(std::string_view target) {
    const std::string_view path = target.substr(0, target.find('?'));
    if (path == "/metrics") return {200, format_metrics(), "text/plain; version=0.0.4"};
    if (path == "/livez") return {200, "live\n", "text/plain"};
    if (path != "/readyz") return {404, "the paths are /metrics, /livez and /readyz\n", "text/plain"};
    const std::int64_t now_s = std::time(nullptr);
    const CertificateStatus certificates = transport_.get_certificate_status(now_s);
    if (config_.tls.is_enabled && std::min(certificates.node_expiry_s, certificates.authority_expiry_s) < now_s) {
      return {503, "not ready: this instance's certificate or its CA has expired; renew it\n", "text/plain"};
    }
    if (store_.is_current()) return {200, "ready\n", "text/plain"};
    return {503, "not ready: the events are not current; see this instance's log\n", "text/plain"};
  }

  std::string format_metrics() {
    const StoreStatus status = store_.get_status();
    const kafka::BrokerCounters& counters = broker_.get_counters();
    MetricsWriter writer;
    add_start_time_metric(writer);
    add_certificate_metrics(writer, transport_.get_certificate_name(),
                            transport_.get_certificate_status(std::time(nullptr)));
    writer.add_gauge(
        "events_source_age_seconds",
        convert_to_seconds(read_monotonic_ns() - std::max(store_.get_up_to_date_time_ns(), start_time_ns_)),
        "Time since this instance had the events of all committed entries, or else since its start.");
    writer.add_gauge("events_first_index", status.first.index + 1, "The first index whose events are retained.");
    writer.add_gauge("events_last_index", status.last.index, "The last index whose events are published.");
    writer.add_gauge("events_durable_index", status.durable_index, "The last index whose events are on disk.");
    if (status.has_started) write_retention(writer, status);
    writer.add_gauge("events_stored_bytes", status.size_bytes, "The size of the event files.");
    writer.add_counter("events_published_total", status.appended_event_count, "Events computed by this process.");
    writer.add_counter("events_sent_total", counters.sent_event_count, "Events sent to Kafka consumers.");
    writer.add_counter("events_sent_bytes_total", counters.sent_bytes, "Their size as Kafka records.");
    writer.add_counter("events_gaps_total", counters.gap_count,
                       "Fetches of an offset that is not retained, or not in this log.");
    writer.add_counter("events_read_failures_total", counters.read_failure_count,
                       "Reads of damaged or unreadable files.");
    writer.add_gauge("events_connections", kafka_server_.get_connection_count(), "Open Kafka connections.");
    writer.add_counter("events_refused_connections_total", kafka_server_.get_refusal_count(),
                       "Kafka connections that were closed for a certificate, a limit or a malformed request.");
    writer.add_gauge("events_is_primary", broker_.get_instances().is_primary(), "1 if it coordinates the groups.");
    writer.add_gauge("events_unreachable_peers", broker_.get_instances().count_unreachable_peers(),
                     "Peers that miss committed offsets, because they do not answer or do not store them.");
    writer.add_gauge("events_offset_store_ratio",
                     static_cast<double>(broker_.get_offsets().get_size_bytes()) / kafka::kMaxOffsetStoreBytes,
                     "The used part of the space for committed offsets.");
    if (status.has_started) write_group_lags(writer, status);
    if (extension_) extension_->write_metrics(writer);
    return writer.get_text();
  }

  void write_retention(MetricsWriter& writer, const StoreStatus& status) {
    const std::optional<Nanoseconds> first_time_ns = find_first_time_ns(status);
    writer.add_gauge(
        "events_retained_seconds",
        convert_to_seconds(first_time_ns ? std::max<Nanoseconds>(status.last.timestamp_ns - *first_time_ns, 0) : 0),
        "The log time that the retained events cover.");
    const double age_s = convert_to_seconds(first_time_ns ? LinuxClock().get_wall_ns() - *first_time_ns : 0);
    const double size_ratio =
        static_cast<double>(status.size_bytes) / static_cast<double>(std::max<std::uint64_t>(status.max_size_bytes, 1));
    writer.add_gauge("events_retention_ratio",
                     std::min(std::max(age_s / static_cast<double>(retention_s_), size_ratio), 1.0),
                     "The used part of the retention's time or size, whichever is larger. At 1, events are deleted.");
  }

  // The position before the log's first entry has no time, so this then takes that of the first event.
  std::optional<Nanoseconds> find_first_time_ns(const StoreStatus& status) {
    if (status.first.timestamp_ns != 0) return status.first.timestamp_ns;
    if (first_event_time_ns_ == kNoDeadline) {
      Nanoseconds time_ns = kNoDeadline;
      for (PartitionIndex partition = 0; partition < store_.get_partition_count(); ++partition) {
        try {
          if (const auto event = store_.find_event_by_time(partition, 1))
            time_ns = std::min(time_ns, event->timestamp_ns);
        } catch (const Error&) {  // NOLINT(bugprone-empty-catch): damaged events must not fail the scrape.
        }
      }
      first_event_time_ns_ = time_ns;
    }
    const Nanoseconds time_ns = first_event_time_ns_;
    return time_ns == kNoDeadline ? std::nullopt : std::optional(time_ns);
  }

  void write_group_lags(MetricsWriter& writer, const StoreStatus& status) const {
    std::map<std::string, Index> lags;
    for (const kafka::CommittedOffset& committed : broker_.get_offsets().list_offsets()) {
      const auto offset = static_cast<Offset>(committed.offset);
      const bool is_behind = offset < store_.get_range(static_cast<PartitionIndex>(committed.partition)).end_offset;
      // A label must be UTF-8, and a group id is any bytes.
      std::string name = committed.group_id;
      std::ranges::replace_if(name, [](char character) { return character < ' ' || character > '~'; }, '?');
      Index& lag = lags[name];
      if (is_behind) lag = std::max(lag, status.last.index - std::min(status.last.index, offset / kMaxEventsPerEntry));
    }
    writer.start_family("events_group_lag_entries", "gauge",
                        "Log entries after the group's oldest committed offset that has unread events.");
    for (const auto& [name, lag] : lags) writer.add_sample(format_label("group", name), lag);
  }

  Nanoseconds start_time_ns_ = read_monotonic_ns();
  std::uint64_t retention_s_;
  std::atomic<Nanoseconds> first_event_time_ns_ = kNoDeadline;
  Config config_;
  kafka::BrokerOptions broker_options_;
  service::Transport transport_;
  service::Transport metrics_transport_;
  EventStore store_;
  RevocationStore revocations_;
  std::unique_ptr<EventFollower> follower_;
  std::unique_ptr<ServerExtension> extension_;
  kafka::Broker broker_;
  service::ConnectionServer kafka_server_;
  std::optional<service::ConnectionServer> metrics_server_;
};

}  // namespace

void run_extended_server(const EventServerOptions& options, EventPublisher& publisher,
                         const ExtensionFactory& create_extension) {
  const StopSignals signals;
  ignore_write_signals();
  raise_descriptor_limit(kMinDescriptorCount);
  mallopt(M_ARENA_MAX, kMaxArenaCount);
  EventServer server(options, publisher, create_extension);
  try {
    server.run_until_signal(signals);
  } catch (const Error&) {
    server.flush_events();
    throw;
  }
  server.flush_events();
}

}  // namespace events

void run_event_server(const EventServerOptions& options, EventPublisher& publisher) {
  events::run_extended_server(options, publisher, {});
}

}  // namespace flatlog
