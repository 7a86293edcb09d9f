#include "cli/ledger_options.h"

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/standard_output.h"
#include "json/text_encoding.h"

namespace flatlog {

Config load_ledger_config(const std::filesystem::path& config_path) {
  Config config = load_checked_config(config_path);
  if (config.state_machine != get_ledger_type().name) {
    throw_error(R"(this cluster has state_machine = "{}", not "ledger"; use `flatlog submit`)", config.state_machine);
  }
  return config;
}

CLI::Option* add_id_option(CLI::App& command, const std::string& name, ledger::HoldId& id,
                           const std::string& description) {
  const auto read_id = [name, &id](const std::string& text) {
    const std::optional<ledger::HoldId> parsed = parse_hold_id(text);
    if (!parsed) {
      throw CLI::ValidationError(
          name, fmt::format("'{}' is not valid; use a decimal integer from 0 to {}", text, ~Unsigned128{0}));
    }
    id = *parsed;
  };
  return command.add_option_function<std::string>(name, read_id, description)->type_name("UINT");
}

std::string format_id(ledger::HoldId id) {
  fmt::memory_buffer text;
  append_hold_id(text, id);
  return fmt::to_string(text);
}

void print_id(ledger::HoldId id, bool is_json) {
  write_standard_output((is_json ? format_json({{"id", format_id(id)}}) : format_id(id)) + "\n");
}

const char* explain_card_decline(ledger::ResultCode code) {
  using enum ledger::ResultCode;
  switch (code) {
    case kMalformedRequest:
      return "card commands need ledger version 3, so upgrade every member first";
    case kUnknownAccount:
      return "create the account with `flatlog ledger set-account`";
    case kCurrencyMismatch:
      return "an account has another currency, which `flatlog ledger get-account` shows";
    case kStaleVersion:
      return "--version must be above the account's, which `flatlog ledger get-account` shows";
    case kIdConflict:
      return "an earlier message with this id and origin time had other fields or was approved only in part, or had "
             "--force and its reversal lacks it";
    case kIdTooOld:
      return "the origin time is too long ago; `flatlog tail --results` shows whether an earlier attempt was applied";
    case kIdTooNew:
      return "the origin time is over 60 s ahead of log time; use seconds since the Unix epoch, and check the clocks "
             "in `flatlog status`, then repeat the message";
    case kIdsFull:
    case kBatchesFull:
    case kHoldsFull:
      return "raise max_card_records, or for holds max_packed_holds";
    default:
      return "docs/guide/ledger.md explains each decline";
  }
}

}  // namespace flatlog
