#include <algorithm>
#include <bit>
#include <optional>
#include <variant>
#include <vector>

#include "base/check.h"
#include "c_api/errors.h"
#include "flatlog/audit.h"
#include "flatlog/subscriber.h"

static_assert(sizeof(flatlog_subscription_options) == 64 && sizeof(flatlog_event) == 128);
static_assert(sizeof(flatlog_subscription_status) == 64);

namespace flatlog {
namespace {

using LogReader = std::variant<Subscriber, AuditReader>;

SubscriberOptions convert_options(const flatlog_subscription_options& options) {
  if (options.start > FLATLOG_START_TIME) throw_error("start={} is not a flatlog_start", options.start);
  if (options.start_timestamp_ns != 0 && options.start != FLATLOG_START_TIME) {
    throw_error("start_timestamp_ns={} needs start=FLATLOG_START_TIME", options.start_timestamp_ns);
  }
  SubscriberOptions values{.previous_checksum = options.previous_checksum,
                           .start = {static_cast<StartMode>(options.start), options.start_timestamp_ns}};
  if (options.first_index != 0) values.first_index = options.first_index;
  if (options.last_index != 0) values.last_index = options.last_index;
  if (options.unavailable_timeout_ns != 0) values.unavailable_timeout_ns = options.unavailable_timeout_ns;
  if (options.certificate_name != nullptr) values.certificate_name = options.certificate_name;
  for (const char* const* path = options.archive_directories; path != nullptr && *path != nullptr; ++path) {
    values.archive_directories.emplace_back(*path);
  }
  return values;
}

LogReader open_reader(const char* config_path, const flatlog_subscription_options& options,
                      std::string& last_disconnect) {
  SubscriberOptions values = convert_options(options);
  if (config_path == nullptr && values.archive_directories.empty()) throw_error("config_path is NULL");
  const std::filesystem::path path = config_path == nullptr ? "" : config_path;
  values.on_disconnect = [&](const Disconnect& disconnect) { last_disconnect = disconnect.message; };
  if (options.includes_results == 0) return Subscriber(path, values);
  return AuditReader({path, values.archive_directories, values.node_id, values.unavailable_timeout_ns,
                      values.on_disconnect, values.certificate_name},
                     ReadPosition{values.first_index, values.previous_checksum}, values.last_index, values.start);
}

flatlog_event convert_command(const CommandContext& context, Bytes payload, Bytes result) {
  return {.index = context.index,
          .timestamp_ns = context.timestamp_ns,
          .session_id = context.session_id,
          .sequence = context.sequence,
          .payload = reinterpret_cast<const std::uint8_t*>(payload.data()),
          .result = reinterpret_cast<const std::uint8_t*>(result.data()),
          .payload_size_bytes = static_cast<std::uint32_t>(payload.size()),
          .result_size_bytes = static_cast<std::uint32_t>(result.size()),
          .type = FLATLOG_EVENT_COMMAND};
}

flatlog_event convert_expiry(const CommandContext& context, const ledger::Expiry& expiry) {
  return {.index = context.index,
          .timestamp_ns = context.timestamp_ns,
          .expiry = {.hold_id = std::bit_cast<flatlog_ledger_id>(expiry.hold.hold_id),
                     .account_id = expiry.hold.account_id,
                     .amount = expiry.hold.amount,
                     .deadline_ns = expiry.hold.deadline_ns,
                     .available = expiry.available,
                     .held = expiry.held},
          .type = FLATLOG_EVENT_EXPIRY,
          .expiry_is_card_hold = expiry.hold.is_card_hold ? 1U : 0U,
          .expiry_overdraft = static_cast<std::uint64_t>(std::max<ledger::Balance>(-get_available_balance(expiry), 0))};
}

using Batch = std::variant<std::span<const CommittedCommand>, std::span<const AuditEvent>>;

Batch read_batch(Subscriber& reader, Nanoseconds timeout_ns) { return reader.read_commands(timeout_ns); }

Batch read_batch(AuditReader& reader, Nanoseconds timeout_ns) { return reader.read_events(timeout_ns); }

flatlog_event convert_event(const CommittedCommand& command) {
  return convert_command(command.context, command.payload, {});
}

flatlog_event convert_event(const AuditEvent& event) {
  return event.type == AuditEventType::kExpiry ? convert_expiry(event.context, event.expiry)
                                               : convert_command(event.context, event.payload, event.result);
}

ReadPosition get_position(const LogReader& log_reader) {
  return std::visit([](const auto& reader) { return reader.get_position(); }, log_reader);
}

// What a failed read reports beyond flatlog_error.
struct ReadFailure {
  std::optional<IndexNotRetained> gap;
  std::optional<Index> commit_index;
  bool is_rejected = false;
};

ReadFailure describe_current_exception() noexcept {
  ReadFailure failure;
  try {
    try {
      throw;
    } catch (const IndexNotRetained& error) {
      failure.gap = error;
    } catch (const IndexBeyondLog& error) {
      failure.commit_index = error.get_commit_index();
    } catch (const SubscriberRejected&) {
      failure.is_rejected = true;
    }
  } catch (const std::exception&) {
    return {};  // Another error, or no memory for the copy.
  }
  return failure;
}

}  // namespace
}  // namespace flatlog

struct flatlog_subscription {  // NOLINT(readability-identifier-naming)
  flatlog_subscription(const char* config_path, const flatlog_subscription_options& options)
      : reader(flatlog::open_reader(config_path, options, last_disconnect)) {}

  std::string last_disconnect;
  flatlog::LogReader reader;
  flatlog::ReadFailure failure;  // Of the last read.
  std::vector<flatlog_event> events;
  std::vector<flatlog_entry_id> entry_ids;
  std::optional<flatlog::Batch> undelivered_batch;  // Set from its read until its conversion succeeds.
  flatlog::ReadPosition position = flatlog::get_position(reader);
};

flatlog_subscription* flatlog_subscription_open(const char* config_path, const flatlog_subscription_options* options,
                                                flatlog_error* error) {
  try {
    return new flatlog_subscription(config_path, options == nullptr ? flatlog_subscription_options{} : *options);
  } catch (...) {
    flatlog::store_current_exception(error);
    return nullptr;
  }
}

int64_t flatlog_subscription_read(flatlog_subscription* subscription, const flatlog_event** events, int64_t timeout_ns,
                                  flatlog_error* error) {
  try {
    std::optional<flatlog::Batch>& batch = subscription->undelivered_batch;
    subscription->failure = {};
    if (!batch) {
      batch = std::visit([&](auto& reader) { return flatlog::read_batch(reader, std::max<int64_t>(timeout_ns, 0)); },
                         subscription->reader);
    }
    subscription->events.clear();
    subscription->entry_ids.clear();
    const auto append_events = [&](const auto& sources) {
      for (const auto& source : sources) {
        subscription->events.push_back(flatlog::convert_event(source));
        subscription->entry_ids.push_back({source.term, source.checksum});
      }
    };
    std::visit(append_events, *batch);
    batch.reset();
    subscription->position = flatlog::get_position(subscription->reader);
    *events = subscription->events.data();
    return std::ssize(subscription->events);
  } catch (...) {
    flatlog::store_current_exception(error);
    subscription->failure = flatlog::describe_current_exception();
    return -1;
  }
}

const flatlog_entry_id* flatlog_subscription_get_entry_ids(const flatlog_subscription* subscription) {
  return subscription->entry_ids.data();
}

void flatlog_subscription_get_status(const flatlog_subscription* subscription, flatlog_subscription_status* status) {
  const flatlog::ReadFailure& failure = subscription->failure;
  const auto* subscriber = std::get_if<flatlog::Subscriber>(&subscription->reader);
  *status = {.commit_index = failure.commit_index.value_or(subscriber == nullptr ? 0 : subscriber->get_commit_index()),
             .last_disconnect = subscription->last_disconnect.c_str(),
             .is_rejected = failure.is_rejected ? 1U : 0U};
  if (!failure.gap) return;
  status->unanswered_node_ids = failure.gap->get_unanswered_node_ids().data();
  status->unanswered_node_count = static_cast<std::uint32_t>(failure.gap->get_unanswered_node_ids().size());
}

bool flatlog_subscription_is_finished(const flatlog_subscription* subscription) {
  return !subscription->undelivered_batch &&
         std::visit([](const auto& reader) { return reader.is_finished(); }, subscription->reader);
}

uint64_t flatlog_subscription_get_next_index(const flatlog_subscription* subscription) {
  return subscription->position.next_index;
}

uint64_t flatlog_subscription_get_previous_checksum(const flatlog_subscription* subscription) {
  return subscription->position.previous_checksum;
}

void flatlog_subscription_close(flatlog_subscription* subscription) { delete subscription; }
