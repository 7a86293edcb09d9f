#include "cli/audit_output.h"

#include <charconv>
#include <cstdlib>

#include "cli/command_json.h"
#include "cli/standard_output.h"

namespace flatlog {
namespace {

constexpr int kBeyondLogExitCode = 4;
constexpr int kLogConflictExitCode = 5;
constexpr int kUnansweredNodesExitCode = 6;
constexpr Nanoseconds kPositionIntervalNs = 20 * kMillisecond;

}  // namespace

void exit_with_error(const Json& report, int exit_code, bool is_json) {
  if (is_json) {
    fmt::print(stderr, "{}\n", format_json(report));
  } else {
    fmt::print(stderr, "flatlog: {}: {}\n", report.at("error").get<std::string>(),
               report.at("message").get<std::string>());
  }
  throw CLI::RuntimeError(exit_code);
}

CLI::Option* add_results_flag(CLI::App& command, bool& has_results) {
  return command.add_flag("--results", has_results, "Also print each ledger command's result, and each expiry");
}

CLI::Option* add_archive_option(CLI::App& command, AuditSource& source) {
  return command.add_option("--archive", source.archive_directories, "An archive or backup to read from; repeatable")
      ->type_name("DIRECTORY");
}

void add_previous_checksum_option(CLI::App& command, std::uint64_t& checksum) {
  const auto read_checksum = [&checksum](const std::string& text) {
    const char* end = text.data() + text.size();
    if (text.size() != 2 * sizeof(checksum) || std::from_chars(text.data(), end, checksum, 16).ptr != end) {
      throw CLI::ValidationError(
          "--previous-checksum",
          fmt::format("'{}' is not valid; use the 16 hexadecimal digits of a line's checksum", text));
    }
  };
  command
      .add_option_function<std::string>("--previous-checksum", read_checksum,
                                        "Fail unless the entry before --from has this checksum")
      ->type_name("HEX")
      ->needs("--from");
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
      const std::string checksum = fmt::format("{:016x}", reader.get_position().previous_checksum);
      write_standard_output(format_json({{"next_index", printed_index}, {"checksum", checksum}}) + "\n");
    }
  }
  if (secure_getenv("FLATLOG_REPORT_COMPLETION") != nullptr) fmt::print(stderr, "{{\"complete\":true}}\n");
}

void report_index_errors(std::string_view index_option, bool is_json, const std::function<void()>& read_log) {
  try {
    read_log();
  } catch (const IndexNotRetained& error) {
    const Index first_index = error.get_first_available_index();
    const bool is_certain = error.get_unanswered_node_ids().empty();
    const std::string message = is_certain ? fmt::format("{}; use {} {}, or read older entries from an archive",
                                                         error.what(), index_option, first_index)
                                           : error.what();
    exit_with_error({{"error", "index_not_retained"},
                     {"first_available_index", first_index},
                     {"unanswered_node_ids", error.get_unanswered_node_ids()},
                     {"message", message}},
                    is_certain ? kNotRetainedExitCode : kUnansweredNodesExitCode, is_json);
  } catch (const IndexBeyondLog& error) {
    exit_with_error(
        {{"error", "index_beyond_log"}, {"commit_index", error.get_commit_index()}, {"message", error.what()}},
        kBeyondLogExitCode, is_json);
  } catch (const LogConflict& error) {
    exit_with_error({{"error", "log_conflict"}, {"message", error.what()}}, kLogConflictExitCode, is_json);
  }
}

}  // namespace flatlog
