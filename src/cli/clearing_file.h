// A clearing file, validated and in memory. docs/guide/clearing.md has its format.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/clearing_ids.h"
#include "flatlog/ledger_card.h"

namespace flatlog {

struct ClearingRow {
  ledger::AccountId account_id = 0;
  ledger::AccountId counterparty_id = 0;
  ledger::Amount amount = 0;
  ledger::card::Id hold_id;
  std::uint64_t reference_offset = 0;  // In ClearingFile::references.
  std::uint32_t file_row_number = 0;
  ledger::Currency currency = 0;
  std::uint16_t reference_size_bytes : 15 = 0;
  std::uint16_t is_final : 1 = 0;
};

struct ClearingTotal {
  std::uint64_t row_count = 0;
  ledger::Amount amount = 0;
};

struct ClearingFile {
  std::deque<ClearingRow> rows;
  std::string references;
  std::map<ledger::Currency, ClearingTotal> totals;
  ClearingIds ids;
};

struct ClearingFileOptions {
  std::vector<std::string> ignored_columns;
  std::string batch_name;
  bool checks_rounding = true;
  bool checks_joined_rows = true;
};

// Throws Error, with the row and the cause, unless every row is valid.
ClearingFile read_clearing_file(const std::filesystem::path& path, const ClearingFileOptions& options);

}  // namespace flatlog
