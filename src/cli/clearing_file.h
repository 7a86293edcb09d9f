// A clearing file, validated and in memory. docs/guide/clearing.md has its format.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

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
  // Covers every cell's value and the order of the rows, but not how they are spelled.
  ledger::card::Id batch_id;
  // An edited copy has another batch_id, but probably shares one of these: they cover only the accounts and amounts, of
  // all rows in any order, and of the first rows.
  std::vector<ledger::card::Id> similarity_ids;
};

struct ClearingFileOptions {
  std::vector<std::string> ignored_columns;
  std::string batch_name;  // Part of every id, so that it makes equal files different.
};

// Throws Error, with the row and the cause, unless every row is valid.
ClearingFile read_clearing_file(const std::filesystem::path& path, const ClearingFileOptions& options);

}  // namespace flatlog
