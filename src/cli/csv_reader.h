// Tables in CSV files, as programs and spreadsheets save them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string_view>

namespace flatlog {

struct CsvRow {
  std::uint64_t number = 0;                 // As a spreadsheet shows it: from 1, and counting empty rows.
  std::span<const std::string_view> cells;  // Without quotes and surrounding blanks.
};

// Calls `visit_row` for the header and each later row that is not empty. The header is the first row that `is_header`
// accepts with one of the delimiters comma, semicolon, tab and bar; rows above it are skipped. UTF-16 needs a byte
// order mark, and any other encoding is passed on as bytes. Returns false if the first 100 rows have no header. Throws
// Error if the file cannot be read or has a misplaced quote.
bool read_csv_file(const std::filesystem::path& path, const std::function<bool(const CsvRow&)>& is_header,
                   const std::function<void(const CsvRow&)>& visit_row);

}  // namespace flatlog
