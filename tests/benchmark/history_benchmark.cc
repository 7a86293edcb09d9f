// Stores and indexes the events of card purchases without a cluster, and then times lookups of random keys.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/arena.h"
#include "base/checksum.h"
#include "base/random.h"
#include "events/ledger_publisher.h"
#include "flatlog/ledger_card.h"
#include "history/history_api.h"
#include "os/linux_clock.h"
#include "os/scoped_directory.h"

namespace flatlog {
namespace {

namespace card = ledger::card;

constexpr std::uint64_t kAccountCount = 1'000'000;
constexpr std::uint64_t kAcquirerCount = 100;
constexpr Nanoseconds kEntryIntervalNs = 3333;
constexpr std::size_t kLookupCount = 1000;

card::Id make_id(std::uint64_t number) { return {compute_checksum(view_bytes(number)), number + 1}; }

// After the accounts, each purchase is a hold and its capture. The accounts' ranks are log-uniform, as with Zipf's law.
card::Request make_request(Index index, Nanoseconds time_ns) {
  if (index <= kAccountCount) {
    return {.operation = card::Operation::kSetAccount, .account_id = index, .version = 1, .credit_limit = 1ULL << 50};
  }
  const card::Id hold_id = make_id((index - 1) / 2);
  const double fraction = static_cast<double>(hold_id.low % 1'000'000) / 1e6;
  const bool is_hold = index % 2 == 1;
  return {.operation = is_hold ? card::Operation::kHold : card::Operation::kPost,
          .id = make_id(index),
          .origin_time_s = static_cast<std::uint32_t>(time_ns / kSecond),
          .account_id = kAcquirerCount + static_cast<std::uint64_t>(std::pow(kAccountCount - kAcquirerCount, fraction)),
          .counterparty_id = is_hold ? 0 : 1 + (hold_id.high % kAcquirerCount),
          .hold_id = hold_id,
          .amount = 100};
}

Index fill_store(events::EventStore& store, EventPublisher& publisher, std::uint64_t event_count) {
  Arena arena;
  const auto machine = publisher.get_type().create({{"id_retention_s", 2}}, arena);
  machine->apply_version(publisher.get_type().max_version);
  machine->apply_settings(machine->get_local_settings());
  store.start_stream({});
  events::BlockBuilder builder(store.get_last_header());
  std::array<std::byte, kMaxResultBytes> result{};
  CommandContext context{.timestamp_ns = LinuxClock().get_wall_ns()};
  while (store.get_status().appended_event_count < event_count) {
    for (int count = 0; count < 500; ++count) {
      context = {context.index + 1, context.timestamp_ns + kEntryIntervalNs};
      const card::EncodedRequest request = encode_request(make_request(context.index, context.timestamp_ns));
      publisher.prepare_command(*machine, get_bytes(request));
      machine->advance_time(context.timestamp_ns);
      const std::size_t size_bytes = machine->apply_command(context, get_bytes(request), result);
      CHECK(result[0] == std::byte{0});
      builder.start_entry({context.index, 0, context.timestamp_ns});
      publisher.publish_entry(*machine, {context, 0, true, 0, get_bytes(request), Bytes(result).first(size_bytes)},
                              builder);
    }
    store.append_block(builder.take_block());
  }
  store.flush_blocks();
  return context.index;
}

void evict_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    fdatasync(file.get());
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

void time_lookups(const history::HistoryApi& api, std::string_view name,
                  const std::function<std::string()>& make_target) {
  std::vector<double> durations_ms;
  while (durations_ms.size() < kLookupCount) {
    const std::string target = make_target();
    const Nanoseconds start_time_ns = read_monotonic_ns();
    const service::HttpResponse response = api.answer_request(target);
    durations_ms.push_back(static_cast<double>(read_monotonic_ns() - start_time_ns) / kMillisecond);
    CHECK(response.body.starts_with(R"({"events":[{)"));
  }
  std::ranges::sort(durations_ms);
  fmt::print("  {}: p50={:.2f} p99={:.2f} max={:.2f} ms\n", name, durations_ms[kLookupCount / 2],
             durations_ms[kLookupCount * 99 / 100], durations_ms.back());
}

void run_benchmark(const std::filesystem::path& parent, std::uint64_t event_count) {
  const ScopedDirectory directory(create_unique_directory(parent, "flatlog-history-"));
  const std::unique_ptr<EventPublisher> publisher = events::create_ledger_publisher();
  events::EventStore store({.directory = directory.get_path()});
  const history::HistoryIndex index(directory.get_path() / "history", store);
  const Nanoseconds start_time_ns = read_monotonic_ns();
  const Index last_index = fill_store(store, *publisher, event_count);
  const auto get_rate = [&] {
    return last_index * kSecond / static_cast<std::uint64_t>(read_monotonic_ns() - start_time_ns);
  };
  fmt::print("stored {} commands/s in {} MiB\n", get_rate(), store.get_status().size_bytes / kMebibyte);
  while (index.get_complete_index() < last_index) LinuxClock().sleep_for(10 * kMillisecond);
  fmt::print("indexed {} commands/s in {} MiB\n", get_rate(), index.get_size_bytes() / kMebibyte);

  const history::HistoryApi api{store, index, *publisher};
  Random random = create_random();
  const auto draw_request = [&] { return make_request(draw_uniform(random, kAccountCount + 1, last_index), 0); };
  const auto format_id = [](card::Id id) { return fmt::to_string(__uint128_t{id.high} << 64 | id.low); };
  for (const bool is_cached : {true, false}) {
    fmt::print("{} the page cache:\n", is_cached ? "with" : "after emptying");
    if (!is_cached) evict_files(directory.get_path());
    time_lookups(api, "message", [&] { return "/messages/" + format_id(draw_request().id); });
    time_lookups(api, "hold", [&] { return "/holds/" + format_id(draw_request().hold_id); });
    time_lookups(api, "newest 100 of an account",
                 [&] { return fmt::format("/accounts/{}?order=desc", draw_request().account_id); });
  }
}

}  // namespace
}  // namespace flatlog

int main(int argc, char** argv) try {
  std::filesystem::path directory;
  std::uint64_t event_count = 100'000'000;
  CLI::App app("Times the history index.");
  app.add_option("--directory", directory, "Needs about 350 bytes per event")->required();
  app.add_option("--events", event_count)->check(CLI::Range(2'000'000UL, ~0UL))->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  flatlog::run_benchmark(directory, event_count);
} catch (const std::exception& error) {
  std::fprintf(stderr, "history_benchmark: %s\n", error.what());
  return 1;
}
