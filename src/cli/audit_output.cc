#include "cli/audit_output.h"

#include <cstdlib>

#include "cli/command_json.h"
#include "cli/standard_output.h"

namespace flatlog {
namespace {

constexpr int kNotRetainedExitCode = 3;
constexpr int kBeyondLogExitCode = 4;
constexpr Nanoseconds kPositionIntervalNs = 20 * kMillisecond;

// `report` has the error's name and message, and its other fields.
[[noreturn]] void exit_with_error(const Json& report, int exit_code, bool is_json) {
  if (is_json) {
    fmt::print(stderr, "{}\n", report.dump());
  } else {
    fmt::print(stderr, "flatlog: {}: {}\n", report.at("error").get<std::string>(),
               report.at("message").get<std::string>());
  }
  throw CLI::RuntimeError(exit_code);
}

}  // namespace

CLI::Option* add_results_flag(CLI::App& command, bool& has_results) {
  return command.add_flag("--results", has_results, "Also print each ledger command's result, and each expiry");
}

CLI::Option* add_archive_option(CLI::App& command, AuditSource& source) {
  return command.add_option("--archive", source.archive_directories, "An archive or backup to read from; repeatable")
      ->type_name("DIRECTORY");
}

void print_audit_events(AuditReader reader) {
  CommandPrinter printer(get_ledger_type().name);
  const bool reports_position = secure_getenv("FLATLOG_REPORT_POSITION") != nullptr;
  for (Index printed_index = reader.get_next_index(); !reader.is_finished();) {
    const std::span<const AuditEvent> events = reader.read_events(kPositionIntervalNs);
    printer.print_events(events);
    printer.flush_output();
    if (!events.empty()) printed_index = events.back().context.index + 1;
    if (reports_position && std::exchange(printed_index, reader.get_next_index()) != reader.get_next_index()) {
      write_standard_output(fmt::format("{{\"next_index\":{}}}\n", printed_index));
    }
  }
  if (secure_getenv("FLATLOG_REPORT_COMPLETION") != nullptr) fmt::print(stderr, "{{\"complete\":true}}\n");
}

void report_index_errors(std::string_view index_option, bool is_json, const std::function<void()>& read_log) {
  try {
    read_log();
  } catch (const IndexNotRetained& error) {
    const Index first_index = error.get_first_available_index();
    const std::string message =
        fmt::format("{}; use {} {}, or read older entries from an archive", error.what(), index_option, first_index);
    exit_with_error({{"error", "index_not_retained"},
                     {"first_available_index", first_index},
                     {"unanswered_node_ids", error.get_unanswered_node_ids()},
                     {"message", message}},
                    kNotRetainedExitCode, is_json);
  } catch (const IndexBeyondLog& error) {
    exit_with_error(
        {{"error", "index_beyond_log"}, {"commit_index", error.get_commit_index()}, {"message", error.what()}},
        kBeyondLogExitCode, is_json);
  }
}

}  // namespace flatlog
