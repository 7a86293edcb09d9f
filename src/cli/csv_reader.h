// Tables in CSV files, as programs and spreadsheets save them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string_view>

namespace flatlog {

struct CsvCell {
  std::string_view text;     // Exactly what is between the quotes, or without surrounding blanks if there are none.
  bool was_trimmed = false;  // The cell has no quotes, and had such blanks.
};

struct CsvRow {
  std::uint64_t number = 0;  // As a spreadsheet shows it: from 1, and counting empty rows.
  std::span<const CsvCell> cells;
};

// Removes the surrounding spaces and tabs.
std::string_view trim_blanks(std::string_view text);

struct CsvOptions {
  bool checks_joined_rows = true;  // Refuses a quoted cell whose lines look like rows of numbers.
};

using CsvRowVisitor = std::function<void(const CsvRow&)>;

// Takes the consecutive rows of one block of a file.
class CsvBlockReader {
 public:
  virtual ~CsvBlockReader() = default;
  // Called on any thread, at the same time as the methods of other blocks.
  virtual void add_row(const CsvRow& row) = 0;
  // Called on the thread of read_csv_file, in the order of the blocks.
  virtual void finish_block() = 0;
};

// Calls `read_header` for the first row with the highest `score_header` that starts in the first 100 lines, with one of
// the delimiters comma, semicolon, tab and bar. Passes each later row that is not empty to a result of
// `create_block_reader`. UTF-16 needs a byte order mark, and any other encoding is passed on as bytes. Returns false if
// all scores are 0. Throws Error if the file cannot be read, has a row of numbers above the header or a misplaced quote
// below it, and rethrows the exception of the earliest block.
bool read_csv_file(const std::filesystem::path& path, const CsvOptions& options,
                   const std::function<std::size_t(const CsvRow&)>& score_header, const CsvRowVisitor& read_header,
                   const std::function<std::unique_ptr<CsvBlockReader>()>& create_block_reader);

}  // namespace flatlog
