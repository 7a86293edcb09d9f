// flatlog ledger load.
#include <algorithm>

#include "base/check.h"
#include "cli/batch_loader.h"
#include "cli/csv_reader.h"
#include "cli/ledger_options.h"
#include "cli/standard_output.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

// A load takes at most this share of max_window_slots.
constexpr std::size_t kWindowSlotDivisor = 16;
constexpr const char* kEarlierLoadCheck = "earlier-load";
constexpr const char* kRoundingCheck = "rounding";
constexpr const char* kJoinedRowsCheck = "joined-rows";

struct LoadArguments {
  RequestArguments request{.timeout_ms = 30'000};
  std::filesystem::path path;
  std::vector<std::string> ignored_columns;
  std::string batch_name;
  std::uint32_t shared_rows_per_s = 100'000;
  bool only_checks = false;
  std::vector<std::string> skipped_checks;

  [[nodiscard]] bool skips_check(std::string_view name) const { return std::ranges::count(skipped_checks, name) != 0; }
};

Json describe_file(const ClearingFile& file) {
  Json currencies = Json::array();
  for (const auto& [currency, total] : file.totals) {
    currencies.push_back({{"currency", currency}, {"row_count", total.row_count}, {"amount", total.amount}});
  }
  return {{"batch_id", format_id(file.ids.batch_id)}, {"row_count", file.rows.size()}, {"currencies", currencies}};
}

void print_report(const LoadArguments& arguments, Json report) {
  if (arguments.request.is_json) return print_json(report);
  for (const Json& currency : report["currencies"]) fmt::print("{}\n", format_fields(currency));
  report.erase("currencies");
  report.erase("declines");
  fmt::print("{}\n", format_fields(report));
  flush_standard_output();
}

BatchLoadResult book_file(const LoadArguments& arguments, const Config& config, const ClearingFile& file,
                          Json& declines) {
  LinuxClock clock;
  Nanoseconds print_time_ns = clock.get_monotonic_ns() + kSecond;
  const auto print_progress = [&](std::uint64_t booked_row_count) {
    if (clock.get_monotonic_ns() < print_time_ns) return;
    print_time_ns = clock.get_monotonic_ns() + kSecond;
    fmt::print(stderr, "Booked {} of {} rows ({}%).\n", booked_row_count, file.rows.size(),
               100 * booked_row_count / file.rows.size());
  };
  const auto report_decline = [&](const ClearingRow& row, ledger::ResultCode code) {
    if (arguments.request.is_json) declines.push_back({{"row", row.file_row_number}, {"result", get_name(code)}});
    // At once, because no later run sees this decline if this one fails.
    fmt::print(arguments.request.is_json ? stderr : stdout, "row={} result={}\n", row.file_row_number, get_name(code));
    flush_standard_output();
  };
  const BatchLoaderOptions options{.window_size = static_cast<std::uint32_t>(std::min<std::size_t>(
                                       config.max_window_slots / kWindowSlotDivisor, kMaxWindowSize)),
                                   .origin_time_s = static_cast<std::uint32_t>(clock.get_wall_ns() / kSecond),
                                   .repeats_earlier_rows = arguments.skips_check(kEarlierLoadCheck),
                                   .timeout_ns = arguments.request.get_timeout_ns(),
                                   .shared_rows_per_s = arguments.shared_rows_per_s,
                                   .on_decline = report_decline,
                                   .on_progress = print_progress};
  Client client(arguments.request.config_path, {arguments.request.certificate_name});
  const std::unique_ptr<EventLoop> loop = client.create_event_loop();
  try {
    const BatchLoadResult result = load_batch(*loop, file, options);
    loop->close_all_sessions(kSecond);
    return result;
  } catch (const Error& error) {
    loop->close_all_sessions(kSecond / 4);
    if (dynamic_cast<const RefusedFileError*>(&error) != nullptr) throw;
    throw_error("the load is incomplete, and the same command continues it. The cause: {}", error.what());
  }
}

void run_load(const LoadArguments& arguments) {
  const Config config = load_ledger_config(arguments.request.config_path);
  const ClearingFile file =
      read_clearing_file(arguments.path, {.ignored_columns = arguments.ignored_columns,
                                          .batch_name = arguments.batch_name,
                                          .checks_rounding = !arguments.skips_check(kRoundingCheck),
                                          .checks_joined_rows = !arguments.skips_check(kJoinedRowsCheck)});
  Json report = describe_file(file);
  if (arguments.only_checks) return print_report(arguments, report);
  Json declines = Json::array();
  const auto [earlier_row_count, batch] = book_file(arguments, config, file, declines);
  report.update({{"earlier_row_count", earlier_row_count},
                 {"applied_count", batch.applied_count},
                 {"applied_sum", batch.applied_sum},
                 {"declined_count", batch.declined_count},
                 {"declined_sum", batch.declined_sum},
                 {"declines", declines}});
  print_report(arguments, report);
  if (earlier_row_count != 0 && earlier_row_count == file.rows.size()) {
    fmt::print(stderr, "All rows had been loaded before. This run booked nothing.\n");
  }
  if (batch.declined_count != 0) {
    throw_error(
        "the ledger declined {} of {} rows, and applied the others. Correct the cause, and load those rows as a new "
        "file with its own --batch-name",
        batch.declined_count, file.rows.size());
  }
}

}  // namespace

void add_load_command(CLI::App& ledger_command) {
  auto arguments = std::make_shared<LoadArguments>();
  CLI::App* command =
      ledger_command.add_subcommand("load", "Book each row of a clearing CSV file once; repeat it to resume");
  command
      ->add_option("FILE", arguments->path,
                   "Columns: account, counterparty, amount, currency; optional: hold_id, hold_key, final, reference")
      ->required();
  command->add_flag("--check", arguments->only_checks, "Only validate the file and print its totals");
  command
      ->add_option("--ignore-column", arguments->ignored_columns,
                   "A column that does not affect the booking; repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command
      ->add_option("--batch-name", arguments->batch_name,
                   "The sender's id of the file, which is bound to its content for good; a new load needs it")
      ->type_name("NAME")
      ->check([](const std::string& name) { return trim_blanks(name).empty() ? "the name is empty" : ""; });
  command
      ->add_option("--skip-check", arguments->skipped_checks,
                   "Book rows that were loaded under another name, long numbers that end in zeros, or a text that "
                   "looks like rows; repeatable")
      ->check(CLI::IsMember({kEarlierLoadCheck, kRoundingCheck, kJoinedRowsCheck}))
      ->allow_extra_args(false);
  add_decimal_option(*command, "--shared-rate", arguments->shared_rows_per_s,
                     "Rows per second while other clients are active", 1)
      ->capture_default_str();
  add_request_options(*command, arguments->request);
  command->get_option("--timeout-ms")->description("Fail after this long without progress");
  command->callback([arguments] { run_load(*arguments); });
}

}  // namespace flatlog
