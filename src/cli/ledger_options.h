// What the subcommands of `flatlog ledger` share.
#pragma once

#include "cli/common_options.h"
#include "flatlog/ledger.h"

namespace flatlog {

void add_card_commands(CLI::App& ledger_command);
void add_load_command(CLI::App& ledger_command);

// Throws Error unless the cluster's state machine is the ledger.
Config load_ledger_config(const std::filesystem::path& config_path);

// Adds an option whose value is a decimal integer below 2^128.
CLI::Option* add_id_option(CLI::App& command, const std::string& name, ledger::HoldId& id,
                           const std::string& description);

std::string format_id(ledger::HoldId id);

// Prints `id` alone, or as JSON.
void print_id(ledger::HoldId id, bool is_json);

// Returns the cause of a card command's decline, and the remedy.
const char* explain_card_decline(ledger::ResultCode code);

}  // namespace flatlog
