#include "cli/clearing_file.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "cli/csv_reader.h"
#include "json/text_encoding.h"

namespace flatlog {
namespace {

namespace card = ledger::card;

enum Column : std::uint8_t { kAccount, kCounterparty, kAmount, kCurrency, kHoldId, kHoldKey, kFinal, kReference };
constexpr std::array<std::string_view, 8> kColumnNames = {"account", "counterparty", "amount", "currency",
                                                          "hold_id", "hold_key",     "final",  "reference"};
constexpr std::size_t kRequiredColumnCount = 4;

// Two files that start with this many equal rows are taken for versions of one.
constexpr std::size_t kPrefixRowCount = 8;
constexpr std::size_t kMaxReferenceBytes = ledger::kMaxRequestBytes - card::kRequestBytes;
constexpr std::size_t kSpreadsheetDigitCount = 15;
constexpr std::size_t kMaxQuotedBytes = 60;

bool is_visible_ascii(char character) { return character > ' ' && character <= '~'; }
bool is_digit(char character) { return character >= '0' && character <= '9'; }

// U+0300 to U+036F in UTF-8.
bool starts_with_combining_mark(std::string_view text) {
  const std::string_view bytes = text.substr(0, 2);
  return bytes >= "\xCC\x80" && bytes <= "\xCD\xAF" && bytes.size() == 2 && (bytes[1] & 0xC0) == 0x80;
}

std::string quote_cell(std::string_view cell) {
  return fmt::format("{:?}{}", cell.substr(0, kMaxQuotedBytes), cell.size() > kMaxQuotedBytes ? "..." : "");
}

// "Hold ID", "hold-id" and "hold_id" are equal.
std::string normalize_name(std::string_view name) {
  std::string result;
  for (const char character : name) {
    if (character != ' ' && character != '_' && character != '-') {
      result += static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
    }
  }
  return result;
}

std::optional<Column> find_column(std::string_view name) {
  const auto* match = std::ranges::find(kColumnNames, normalize_name(name), normalize_name);
  return match == kColumnNames.end() ? std::nullopt : std::optional(static_cast<Column>(match - kColumnNames.begin()));
}

bool is_header(const CsvRow& row) {
  return std::ranges::count_if(row.cells, [](std::string_view cell) { return find_column(cell).has_value(); }) >= 2;
}

// Such as 4.11111E+15, which is how a spreadsheet saves a long number.
bool has_exponent(std::string_view cell) {
  return cell.size() > 3 && is_digit(cell.front()) && is_digit(cell.back()) &&
         (cell.find("E+") != std::string_view::npos || cell.find("e+") != std::string_view::npos);
}

// A SHA-256 chain over any amount of input.
class ContentHash {
 public:
  explicit ContentHash(std::string_view prefix) { add_bytes(view_bytes(card::derive_id(prefix))); }

  void add_bytes(Bytes bytes) {
    input_.insert(input_.end(), bytes.begin(), bytes.end());
    if (input_.size() < 64 * kKibibyte) return;
    const card::Id digest = get_digest();
    input_.resize(sizeof(digest));
    store_struct(MutableBytes(input_), digest);
  }
  [[nodiscard]] card::Id get_digest() const { return card::derive_id(Bytes(input_)); }

 private:
  std::vector<std::byte> input_;
};

struct ParsedRow {
  ClearingRow values;
  std::uint64_t text_checksum = 0;
};

// Validates one row at a time. Each thread has its own copy.
class RowParser {
 public:
  RowParser(const CsvRow& header, const ClearingFileOptions& options) : row_(header) { read_header(options); }

  // Appends the row's reference to `references`.
  ParsedRow read_row(const CsvRow& row, std::string& references) {
    row_ = row;
    if (row.cells.size() < min_cell_count_) {
      throw_error("row {} has {} cells, but the header has {}", row.number, row.cells.size(), header_.size());
    }
    if (row.number > card::kMaxRowNumber) throw_error("it has over {} rows; split it", card::kMaxRowNumber);
    references += get_cell(kReference);
    return {parse_row(), hash_text_cells()};
  }

 private:
  void read_header(const ClearingFileOptions& options) {
    header_.assign(row_.cells.begin(), row_.cells.end());
    for (std::size_t index = 0; index < header_.size(); ++index) {
      const std::string& name = header_[index];
      const bool is_ignored = std::ranges::count(options.ignored_columns, normalize_name(name), normalize_name) != 0;
      const std::optional<Column> column = is_ignored ? std::nullopt : find_column(name);
      if (column && std::exchange(cell_indexes_.at(*column), index)) {
        throw_error("row {} has the column {} twice", row_.number, quote_cell(name));
      }
      if (!column && !is_ignored && !name.empty()) {
        throw_error(
            "row {} has the unknown column {}; the columns are {}. If it does not affect the booking, pass "
            "--ignore-column with its name",
            row_.number, quote_cell(name), fmt::join(kColumnNames, ", "));
      }
      if (is_ignored || column == kReference) text_indexes_.push_back(index);
      if (!is_ignored && !column) unnamed_indexes_.push_back(index);
      if (column) min_cell_count_ = index + 1;
    }
    for (std::size_t column = 0; column < kRequiredColumnCount; ++column) {
      if (!cell_indexes_.at(column)) throw_error("row {} lacks the column {}", row_.number, kColumnNames.at(column));
    }
  }

  [[nodiscard]] std::string_view get_cell_at(std::optional<std::size_t> index) const {
    return index && *index < row_.cells.size() ? row_.cells[*index] : std::string_view();
  }
  [[nodiscard]] std::string_view get_cell(Column column) const { return get_cell_at(cell_indexes_[column]); }

  [[noreturn]] void reject_cell(Column column, std::string_view cause) const {
    const std::string_view cell = get_cell(column);
    throw_error("row {}: {}={} {}", row_.number, kColumnNames[column], quote_cell(cell),
                has_exponent(cell)
                    ? "was rounded by a spreadsheet; use the original file, or import that column as text"
                    : cause);
  }

  [[nodiscard]] std::uint64_t parse_number(Column column, std::uint64_t maximum, std::string_view cause) const {
    const std::string_view cell = get_cell(column);
    std::uint64_t value = 0;
    const auto result = std::from_chars(cell.begin(), cell.end(), value);
    if (result.ec != std::errc() || result.ptr != cell.end() || value > maximum) {
      reject_cell(column, cell.empty() ? "is empty" : cause);
    }
    return value;
  }

  [[nodiscard]] card::Id parse_hold() const {
    const std::string_view digits = get_cell(kHoldId);
    if (const std::string_view key = get_cell(kHoldKey); !key.empty()) {
      if (!digits.empty()) reject_cell(kHoldKey, "is given together with hold_id; use one of them");
      // Other characters would give another id in another encoding.
      if (has_exponent(key) ||
          !std::ranges::all_of(key, [](char value) { return value == ' ' || is_visible_ascii(value); })) {
        reject_cell(kHoldKey, "is not printable ASCII; use hold_id");
      }
      return card::derive_id(key);
    }
    if (digits.empty()) return {};
    const std::optional<card::Id> id = parse_hold_id(digits);
    if (!id) reject_cell(kHoldId, "is not a decimal integer below 2^128; for text, use hold_key");
    if (digits.size() >= 2 * kSpreadsheetDigitCount &&
        digits.find_first_not_of('0', kSpreadsheetDigitCount) == std::string_view::npos && digits[0] != '0') {
      reject_cell(kHoldId, "has lost the digits after the 15th, as in a spreadsheet; use the original file");
    }
    return *id;
  }

  [[nodiscard]] bool parse_final() const {
    const std::string_view cell = get_cell(kFinal);
    if (cell.empty()) return false;
    const auto is_one_of = [&](std::initializer_list<std::string_view> words) {
      return std::ranges::any_of(words, [&](std::string_view word) {
        return std::ranges::equal(word, cell, {}, {}, [](unsigned char character) { return std::tolower(character); });
      });
    };
    if (is_one_of({"1", "true", "yes", "y"})) return true;
    if (!is_one_of({"0", "false", "no", "n"})) reject_cell(kFinal, "is not true, false, 1, 0, yes or no");
    return false;
  }

  // A value outside the named columns is usually the rest of a number with a separator, such as 1,250.
  void check_unnamed_cells() const {
    const auto check_cell = [&](std::size_t index) {
      if (get_cell_at(index).empty()) return;
      throw_error("row {}: cell {} has {}, but that column has no name in the header", row_.number, index + 1,
                  quote_cell(get_cell_at(index)));
    };
    for (const std::size_t index : unnamed_indexes_) check_cell(index);
    for (std::size_t index = header_.size(); index < row_.cells.size(); ++index) check_cell(index);
  }

  [[nodiscard]] ClearingRow parse_row() const {
    constexpr std::string_view kAccountCause = "is not a decimal integer below 2^64";
    check_unnamed_cells();
    const std::size_t reference_size_bytes = get_cell(kReference).size();
    if (reference_size_bytes > kMaxReferenceBytes) reject_cell(kReference, "has over 448 bytes");
    ClearingRow values{
        .account_id = parse_number(kAccount, ~std::uint64_t{0}, kAccountCause),
        .counterparty_id = parse_number(kCounterparty, ~std::uint64_t{0}, kAccountCause),
        .amount = parse_number(kAmount, ledger::kMaxBalance,
                               "is not a whole number of minor units from 0 to 2^63 - 1; write 12.50 as 1250, without "
                               "separators, and a refund with the accounts exchanged"),
        .hold_id = parse_hold(),
        .file_row_number = static_cast<std::uint32_t>(row_.number),
        .currency = static_cast<ledger::Currency>(
            parse_number(kCurrency, ledger::kMaxCurrency, "is not an ISO 4217 number, such as 840 for USD"))};
    values.reference_size_bytes = reference_size_bytes;
    values.is_final = parse_final() ? 1 : 0;
    if (values.account_id == values.counterparty_id) reject_cell(kCounterparty, "equals the account");
    return values;
  }

  // Only unaccented, visible ASCII counts, which is equal in every encoding and with every line ending.
  std::uint64_t hash_text_cells() {
    std::uint64_t checksum_sum = 0;
    for (const std::size_t index : text_indexes_) {
      visible_text_.clear();
      for (std::string_view text = get_cell_at(index); !text.empty(); text.remove_prefix(1)) {
        if (is_visible_ascii(text.front()) && !starts_with_combining_mark(text.substr(1)))
          visible_text_ += text.front();
      }
      if (!visible_text_.empty()) checksum_sum += compute_checksum(std::as_bytes(std::span(visible_text_)), 0);
    }
    return checksum_sum;
  }

  CsvRow row_;
  std::vector<std::string> header_;
  std::array<std::optional<std::size_t>, kColumnNames.size()> cell_indexes_;
  std::vector<std::size_t> text_indexes_;  // The reference and the ignored columns.
  std::vector<std::size_t> unnamed_indexes_;
  std::size_t min_cell_count_ = 0;
  std::string visible_text_;
};

// Takes the rows in order. A change to what the hashes cover makes files that were loaded before count as new.
class ClearingFileBuilder {
 public:
  explicit ClearingFileBuilder(const std::string& batch_name)
      : batch_name_(batch_name), content_hash_("clearing file:" + batch_name) {}

  void add_rows(std::span<const ParsedRow> rows, std::string_view references) {
    std::uint64_t reference_offset = file_.references.size();
    file_.references += references;
    for (const auto& [values, text_checksum] : rows) {
      file_.rows.emplace_back(values).reference_offset = reference_offset;
      reference_offset += values.reference_size_bytes;
      if (__builtin_add_overflow(amount_sum_, values.amount, &amount_sum_)) {
        throw_error(R"(row {}: amount="{}" makes the file's sum exceed 2^64 - 1)", values.file_row_number,
                    values.amount);
      }
      ClearingTotal& total = file_.totals[values.currency];
      ++total.row_count;
      total.amount += values.amount;
      hash_row(values, text_checksum);
    }
  }

  ClearingFile finish_file() && {
    file_.batch_id = card::make_row_id(content_hash_.get_digest(), 0);
    file_.similarity_ids.push_back(make_similarity_id("all rows"));
    return std::move(file_);
  }

 private:
  void hash_row(const ClearingRow& values, std::uint64_t text_checksum) {
    constexpr std::size_t kTransferBytes = 4 * sizeof(std::uint64_t);
    const std::array<std::uint64_t, 8> fields{values.account_id, values.counterparty_id, values.amount,
                                              values.currency,   values.hold_id.low,     values.hold_id.high,
                                              values.is_final,   text_checksum};
    content_hash_.add_bytes(view_bytes(fields));
    transfer_checksum_sum_ += compute_checksum(view_bytes(fields).first(kTransferBytes), 0);
    if (file_.rows.size() == kPrefixRowCount) file_.similarity_ids.push_back(make_similarity_id("first rows"));
  }

  [[nodiscard]] card::Id make_similarity_id(std::string_view scope) const {
    return card::derive_id(fmt::format("clearing file, {}:{}:{}", scope, transfer_checksum_sum_, batch_name_));
  }

  std::string batch_name_;
  ClearingFile file_;
  ledger::Amount amount_sum_ = 0;
  ContentHash content_hash_;
  std::uint64_t transfer_checksum_sum_ = 0;
};

class ClearingBlockReader final : public CsvBlockReader {
 public:
  ClearingBlockReader(RowParser parser, ClearingFileBuilder& builder) : parser_(std::move(parser)), builder_(builder) {}

  void add_row(const CsvRow& row) override { rows_.push_back(parser_.read_row(row, references_)); }
  void finish_block() override { builder_.add_rows(rows_, references_); }

 private:
  RowParser parser_;
  ClearingFileBuilder& builder_;
  std::vector<ParsedRow> rows_;
  std::string references_;
};

}  // namespace

ClearingFile read_clearing_file(const std::filesystem::path& path, const ClearingFileOptions& options) {
  try {
    ClearingFileBuilder builder(options.batch_name);
    std::optional<RowParser> parser;
    const auto read_header = [&](const CsvRow& row) { parser.emplace(row, options); };
    const auto create_block_reader = [&] { return std::make_unique<ClearingBlockReader>(parser.value(), builder); };
    if (!read_csv_file(path, is_header, read_header, create_block_reader)) {
      throw_error("it has no header row with the columns {}; if it has one, save it as CSV in UTF-8",
                  fmt::join(std::span(kColumnNames).first(kRequiredColumnCount), ", "));
    }
    return std::move(builder).finish_file();
  } catch (const Error& error) {
    throw_error("nothing was booked from {}: {}", path.string(), error.what());
  }
}

}  // namespace flatlog
