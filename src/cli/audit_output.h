// What `tail`, `read-archive` and `ledger list` share.
#pragma once

#include <functional>

#include "cli/common_options.h"
#include "flatlog/audit.h"

namespace flatlog {

inline constexpr int kNotRetainedExitCode = 3;

// `report` has the error's name and message, and its other fields.
[[noreturn]] void exit_with_error(const Json& report, int exit_code, bool is_json);

// Adds --results.
CLI::Option* add_results_flag(CLI::App& command, bool& has_results);
// Adds the repeatable --archive.
CLI::Option* add_archive_option(CLI::App& command, AuditSource& source);

// Adds --previous-checksum, after --from.
void add_previous_checksum_option(CLI::App& command, std::uint64_t& checksum);

// Prints each command with its result, and each expiry, until the reader is finished. If the environment has
// FLATLOG_REPORT_COMPLETION, it then says so on standard error, for a parent that cannot get the exit status. With
// FLATLOG_REPORT_POSITION, it also prints the reader's position after entries without events.
void print_audit_events(AuditReader reader);

// Runs `read_log`, and reports IndexNotRetained, IndexBeyondLog and LogConflict with their own exit statuses.
// `index_option` is the option that selects the index.
void report_index_errors(std::string_view index_option, bool is_json, const std::function<void()>& read_log);

}  // namespace flatlog
