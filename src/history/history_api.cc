#include "history/history_api.h"

#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "events/ledger_publisher.h"
#include "json/json_integer.h"
#include "os/linux_clock.h"
#include "service/connection_server.h"

namespace flatlog::history {
namespace {

using events::get_offset_after;
using events::Offset;

constexpr std::size_t kMaxConnectionCount = 256;
// A connection has a socket, and reads up to two segments at a time.
static_assert((3 * (kMaxConnectionCount + service::ConnectionServer::kMaxClosingCount)) + kMaxOpenFileCount <=
              events::kMaxExtensionDescriptorCount);
constexpr std::uint64_t kDefaultLimit = 100;
constexpr std::uint64_t kMaxLimit = 1000;
constexpr Index kMaxQueryIndex = (~Offset{0} / kMaxEventsPerEntry) - 1;

class RequestError : public Error {
 public:
  RequestError(unsigned http_status, const char* error_name, const std::string& message)
      : Error(message), status(http_status), name(error_name) {}

  unsigned status;
  const char* name;
};

template <typename... Args>
[[noreturn]] void throw_invalid_request(fmt::format_string<Args...> format, Args&&... args) {
  throw RequestError(400, "invalid_request", fmt::format(format, std::forward<Args>(args)...));
}

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, separator)) parts.emplace_back(part.begin(), part.end());
  return parts;
}

std::uint64_t parse_number(std::string_view name, std::string_view text, std::uint64_t minimum, std::uint64_t maximum) {
  const std::optional<ledger::HoldId> value = parse_hold_id(text);
  if (!value || value->high != 0 || value->low < minimum || value->low > maximum) {
    throw_invalid_request("{}={} is not valid; use a decimal integer from {} to {}", name, text, minimum, maximum);
  }
  return value->low;
}

// No valid name or value needs percent-encoding.
class Parameters {
 public:
  explicit Parameters(std::string_view query) {
    for (const std::string_view item : split_text(query, '&')) {
      const std::string_view name = item.substr(0, item.find('='));
      if (!values_.emplace(name, item.substr(std::min(item.size(), name.size() + 1))).second) {
        throw_invalid_request("the parameter {} is repeated", name);
      }
    }
  }

  std::optional<std::string_view> take_text(std::string_view name) {
    auto node = values_.extract(name);
    return node ? std::optional(node.mapped()) : std::nullopt;
  }
  std::optional<std::uint64_t> take_number(std::string_view name, std::uint64_t minimum, std::uint64_t maximum) {
    const std::optional<std::string_view> text = take_text(name);
    return text ? std::optional(parse_number(name, *text, minimum, maximum)) : std::nullopt;
  }
  void check_all_taken() const {
    if (!values_.empty()) throw_invalid_request("this resource has no parameter {}", values_.begin()->first);
  }

 private:
  std::map<std::string_view, std::string_view> values_;
};

struct HistoryRequest {
  HistoryQuery query;
  Index first_index = 0;  // The page claims no earlier event.
  Index min_index = 0;
  Index to_index = kMaxQueryIndex;
  std::optional<Offset> required_offset;  // It is an error if the events from here on are not retained.
  std::optional<Nanoseconds> from_time_ns;
  std::optional<Nanoseconds> to_time_ns;
};

HistoryQuery parse_path(std::string_view path) {
  static const std::map<std::string_view, KeyKind> kinds = {
      {"accounts", KeyKind::kAccount}, {"messages", KeyKind::kId}, {"holds", KeyKind::kHold}};
  const std::vector<std::string_view> parts = split_text(path, '/');
  if (parts.size() != 3 || !parts[0].empty() || !kinds.contains(parts[1])) {
    throw RequestError(404, "not_found", "the resources are /accounts/ID, /messages/ID and /holds/ID");
  }
  const KeyKind kind = kinds.at(parts[1]);
  if (kind == KeyKind::kAccount) return {kind, {parse_number("account", parts[2], 0, ~std::uint64_t{0})}};
  const std::optional<ledger::HoldId> id = parse_hold_id(parts[2]);
  if (!id || *id == ledger::HoldId{}) {
    throw_invalid_request("id={} is not valid; use a decimal integer from 1 to 2^128 - 1", parts[2]);
  }
  return {kind, *id};
}

HistoryRequest parse_request(std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  HistoryRequest request{parse_path(path)};
  HistoryQuery& query = request.query;
  Parameters parameters(target.substr(std::min(target.size(), path.size() + 1)));
  query.max_event_count = parameters.take_number("limit", 1, kMaxLimit).value_or(kDefaultLimit);
  request.min_index = parameters.take_number("min_index", 0, kMaxQueryIndex).value_or(0);
  const std::string_view order = parameters.take_text("order").value_or("asc");
  if (order != "asc" && order != "desc") throw_invalid_request("order={} is not valid; use asc or desc", order);
  query.is_descending = order == "desc";
  if (const auto index = parameters.take_number("from_index", 1, kMaxQueryIndex)) {
    request.required_offset = query.first_offset = get_offset_after(*index - 1);
  }
  request.to_index = parameters.take_number("to_index", 1, kMaxQueryIndex).value_or(kMaxQueryIndex);
  if (query.kind == KeyKind::kAccount) {
    request.from_time_ns = parameters.take_number("from_time_ns", 0, kNoDeadline);
    request.to_time_ns = parameters.take_number("to_time_ns", 0, kNoDeadline - 1);
  } else {
    query.account_id = parameters.take_number("account", 0, ~std::uint64_t{0});
  }
  if (const auto cursor = parameters.take_number("cursor", 0, ~Offset{0} - 1)) {
    request.required_offset = std::min(*cursor, request.required_offset.value_or(*cursor));
    // The previous page was complete up to the cursor, and this instance may be behind the one that served it.
    request.min_index = std::max(request.min_index, std::min(*cursor / kMaxEventsPerEntry, request.to_index));
    if (query.is_descending) {
      query.end_offset = std::min(query.end_offset, *cursor + 1);
      // Only the first page has the newest events, and min_index is all that is known about its complete_index.
      request.to_index = std::min(request.to_index, request.min_index);
    } else {
      query.first_offset = std::max(query.first_offset, *cursor);
      // The instance that served the first page may retain less.
      request.first_index = *cursor / kMaxEventsPerEntry;
    }
  }
  parameters.check_all_taken();
  return request;
}

// Narrows the query to the times of `request`. The account's partition has all of its events.
void apply_time_range(HistoryRequest& request, const events::EventStore& store) {
  HistoryQuery& query = request.query;
  const auto find_offset = [&](Nanoseconds time_ns) {
    const auto partition = events::compute_account_partition(query.key.low, store.get_partition_count());
    return store.find_event_by_time(partition, time_ns).value_or(Event{.offset = query.end_offset}).offset;
  };
  if (request.to_time_ns) query.end_offset = std::min(query.end_offset, find_offset(*request.to_time_ns + 1));
  if (request.from_time_ns) query.first_offset = std::max(query.first_offset, find_offset(*request.from_time_ns));
}

void check_retention(const HistoryRequest& request, const events::EntryPosition& first) {
  const bool is_too_early = first.index != 0 && request.from_time_ns && *request.from_time_ns <= first.timestamp_ns;
  if (!is_too_early && request.required_offset.value_or(~Offset{0}) >= get_offset_after(first.index)) return;
  throw RequestError(410, "not_retained",
                     fmt::format("the events are retained only from first_index={}, after timestamp_ns={}",
                                 first.index + 1, first.timestamp_ns));
}

Index wait_for_index(const HistoryApi& api, Index min_index) {
  const Nanoseconds deadline_ns = read_monotonic_ns() + api.min_index_timeout_ns;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    const bool has_started = api.store.get_status().has_started;
    const Index complete_index = api.index.get_complete_index();
    if (has_started && complete_index >= min_index) return complete_index;
    if (read_monotonic_ns() < deadline_ns) continue;
    throw RequestError(
        503, "not_current",
        fmt::format("the history has complete_index={}, and needs {}; try again, or ask another instance",
                    complete_index, std::max<Index>(min_index, 1)));
  }
}

std::string find_page(const HistoryApi& api, HistoryRequest request) {
  const Index complete_index = std::min(wait_for_index(api, request.min_index), request.to_index);
  request.query.end_offset = std::min(request.query.end_offset, get_offset_after(complete_index));
  apply_time_range(request, api.store);
  std::string body = R"({"events":[)";
  const std::optional<Offset> next_offset = api.index.find_events(request.query, [&](const Event& event) {
    if (body.back() != '[') body += ',';
    api.publisher.format_value(event, body);
  });
  // After the search, during which the retention may have deleted events.
  const events::EntryPosition first = api.store.get_status().first;
  check_retention(request, first);
  fmt::memory_buffer fields;
  append_json_field(fields, "first_index", std::max(first.index + 1, request.first_index));
  append_json_field(fields, "complete_index", complete_index);
  return fmt::format("{}]{},\"next_cursor\":{}}}\n", body, std::string_view(fields.data(), fields.size()),
                     next_offset ? fmt::format("\"{}\"", *next_offset) : "null");
}

service::HttpResponse make_error_response(const RequestError& error) {
  const nlohmann::json body = {{"error", error.name}, {"message", error.what()}};
  return {error.status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

class HistoryServer final : public events::ServerExtension {
 public:
  HistoryServer(const std::filesystem::path& directory, const Address& address, const EventPublisher& publisher,
                const events::EventStore& store, const service::Transport& transport)
      : index_(directory, store),
        api_{store, index_, publisher},
        server_("history", address, transport, kMaxConnectionCount, [this](service::ServiceConnection& connection) {
          serve_http(connection, std::bind_front(&HistoryServer::answer_request, this));
        }) {}

  void write_metrics(MetricsWriter& writer) const override {
    writer.add_gauge("history_complete_index", index_.get_complete_index(), "The last index that lookups cover.");
    writer.add_gauge("history_stored_bytes", index_.get_size_bytes(), "The size of the index's files.");
    writer.add_counter("history_requests_total", request_count_, "HTTP requests.");
    writer.add_counter("history_failures_total", failure_count_, "Requests that met a damaged or unreadable file.");
  }

 private:
  service::HttpResponse answer_request(std::string_view target) {
    service::HttpResponse response = api_.answer_request(target);
    ++request_count_;
    if (response.status == 500) ++failure_count_;
    return response;
  }

  HistoryIndex index_;
  HistoryApi api_;
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<std::uint64_t> failure_count_ = 0;
  service::ConnectionServer server_;
};

}  // namespace

service::HttpResponse HistoryApi::answer_request(std::string_view target) const try {
  return {200, find_page(*this, parse_request(target))};
} catch (const RequestError& error) {
  return make_error_response(error);
} catch (const Error& error) {
  return make_error_response({500, "storage_failure", error.what()});
}

events::ExtensionFactory make_history_extension(const std::filesystem::path& directory, const Address& address,
                                                const EventPublisher& publisher) {
  return [directory, address, &publisher](const events::EventStore& store, const service::Transport& transport) {
    return std::make_unique<HistoryServer>(directory, address, publisher, store, transport);
  };
}

}  // namespace flatlog::history
