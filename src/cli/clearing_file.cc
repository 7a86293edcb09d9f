#include "cli/clearing_file.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <regex>
#include <set>

#include "base/check.h"
#include "cli/csv_reader.h"
#include "json/text_encoding.h"

namespace flatlog {
namespace {

namespace card = ledger::card;

enum Column : std::uint8_t { kAccount, kCounterparty, kAmount, kCurrency, kHoldId, kHoldKey, kFinal, kReference };
constexpr std::array<std::string_view, 8> kColumnNames = {"account", "counterparty", "amount", "currency",
                                                          "hold_id", "hold_key",     "final",  "reference"};
constexpr std::size_t kRequiredColumnCount = 4;

constexpr std::size_t kMaxReferenceBytes = ledger::kMaxRequestBytes - card::kRequestBytes;
constexpr std::size_t kSpreadsheetDigitCount = 15;
// Random numbers have this many given digits by chance in one of a million files.
constexpr std::size_t kMinRoundedDigitCount = 6;
constexpr std::size_t kMaxQuotedBytes = 60;

constexpr std::array kLongNumberColumns = {kAccount, kCounterparty, kHoldId, kHoldKey};

bool is_printable_ascii(char character) { return character >= ' ' && character <= '~'; }

std::string quote_cell(std::string_view cell) {
  return fmt::format("{:?}{}", cell.substr(0, kMaxQuotedBytes), cell.size() > kMaxQuotedBytes ? "..." : "");
}

// "Hold ID", "hold-id" and "hold_id" are equal.
std::string normalize_name(std::string_view name) {
  std::string result;
  for (const char character : trim_blanks(name)) {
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

std::size_t count_required_columns(const CsvRow& row) {
  std::set<Column> columns;
  for (const CsvCell& cell : row.cells) {
    if (const auto column = find_column(cell.text); column && *column < kRequiredColumnCount) columns.insert(*column);
  }
  return columns.size();
}

// Such as 4.11111E+15, which is how a spreadsheet saves a long number.
bool has_exponent(std::string_view cell) {
  static const std::regex kPattern(R"(\d([.,]\d{1,30})?[Ee]\+\d{1,3})");
  return cell.find('+') != std::string_view::npos && std::regex_match(cell.begin(), cell.end(), kPattern);
}

// Detects a column in which a spreadsheet has replaced the digits after the 15th by 0.
class RoundingDetector {
 public:
  void add_cell(std::string_view cell, std::uint64_t row_number) {
    if (has_exact_number_ || cell.size() <= kSpreadsheetDigitCount || cell.front() == '0' ||
        cell.find_first_not_of("0123456789") != std::string_view::npos) {
      return;
    }
    has_exact_number_ = cell.find_first_not_of('0', kSpreadsheetDigitCount) != std::string_view::npos;
    if (row_numbers_.size() < kMinRoundedDigitCount) row_numbers_.emplace(cell, row_number);
  }

  void merge_later_rows(const RoundingDetector& other) {
    has_exact_number_ |= other.has_exact_number_;
    for (const auto& [cell, row_number] : other.row_numbers_) add_cell(cell, row_number);
  }

  void check_column(Column column) const {
    std::size_t digit_count = 0;
    for (const auto& [cell, row_number] : row_numbers_) digit_count += cell.size() - kSpreadsheetDigitCount;
    if (has_exact_number_ || digit_count < kMinRoundedDigitCount) return;
    const auto& [cell, row_number] = *std::ranges::min_element(row_numbers_, {}, [](auto& row) { return row.second; });
    throw_error(
        "row {}: {}={} has only zeros after the 15th digit, like all long numbers of that column, so it was rounded by "
        "a spreadsheet. Use the original file, or pass --skip-check rounding if the numbers are exact",
        row_number, kColumnNames[column], quote_cell(cell));
  }

 private:
  bool has_exact_number_ = false;
  std::map<std::string, std::uint64_t> row_numbers_;  // The first row of some distinct long numbers.
};

using RoundingDetectors = std::array<RoundingDetector, kColumnNames.size()>;

struct ParsedRow {
  ClearingRow values;
  RowText text;
};

// Validates one row at a time. Each thread has its own copy.
class RowParser {
 public:
  RowParser(const CsvRow& header, const ClearingFileOptions& options) : row_(header) { read_header(options); }

  // Appends the row's reference to `references`.
  ParsedRow read_row(const CsvRow& row, std::string& references) {
    row_ = row;
    if (row.cells.size() != header_cell_count_) {
      throw_error("row {} has {} cells, but the header has {}{}", row.number, row.cells.size(), header_cell_count_,
                  row.cells.size() > header_cell_count_
                      ? "; write numbers without separators, and put text with a delimiter in quotes"
                      : "");
    }
    if (row.number > card::kMaxRowNumber) throw_error("it has over {} rows; split it", card::kMaxRowNumber);
    references += get_exact_cell(kReference).text;
    const ClearingRow values = parse_row();
    for (const Column column : kLongNumberColumns) rounding_detectors_[column].add_cell(get_cell(column), row.number);
    return {values, summarize_text(values)};
  }

  [[nodiscard]] const RoundingDetectors& get_rounding_detectors() const { return rounding_detectors_; }

 private:
  void read_header(const ClearingFileOptions& options) {
    header_cell_count_ = row_.cells.size();
    for (std::size_t index = 0; index < header_cell_count_; ++index) {
      const std::string_view name = trim_blanks(row_.cells[index].text);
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
      if (is_ignored) ignored_indexes_.push_back(index);
      if (!is_ignored && !column) unnamed_indexes_.push_back(index);
    }
    for (std::size_t column = 0; column < kRequiredColumnCount; ++column) {
      if (!cell_indexes_.at(column)) throw_error("row {} lacks the column {}", row_.number, kColumnNames.at(column));
    }
  }

  [[nodiscard]] CsvCell get_exact_cell(Column column) const {
    const std::optional<std::size_t> index = cell_indexes_[column];
    return index ? row_.cells[*index] : CsvCell();
  }
  [[nodiscard]] std::string_view get_cell(Column column) const { return trim_blanks(get_exact_cell(column).text); }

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
    if (!get_cell(kHoldKey).empty()) {
      if (!digits.empty()) reject_cell(kHoldKey, "is given together with hold_id; use one of them");
      const CsvCell key = get_exact_cell(kHoldKey);
      if (key.was_trimmed) {
        reject_cell(kHoldKey, "has blanks around it; put the key in quotes, with any spaces that belong to it");
      }
      // Other characters would give another id in another encoding.
      if (has_exponent(key.text) || !std::ranges::all_of(key.text, is_printable_ascii)) {
        reject_cell(kHoldKey, "is not printable ASCII; use hold_id");
      }
      return card::derive_id(key.text);
    }
    if (digits.empty()) return {};
    const std::optional<card::Id> id = parse_hold_id(digits);
    if (!id) reject_cell(kHoldId, "is not a decimal integer below 2^128; for text, use hold_key");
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
    for (const std::size_t index : unnamed_indexes_) {
      if (const std::string_view cell = trim_blanks(row_.cells[index].text); !cell.empty()) {
        throw_error("row {}: cell {} has {}, but that column has no name in the header", row_.number, index + 1,
                    quote_cell(cell));
      }
    }
  }

  [[nodiscard]] ClearingRow parse_row() const {
    constexpr std::string_view kAccountCause = "is not a decimal integer below 2^64";
    check_unnamed_cells();
    const std::size_t reference_size_bytes = get_exact_cell(kReference).text.size();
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

  RowText summarize_text(const ClearingRow& values) {
    const std::string_view key = get_cell(kHoldKey);
    const bool is_key_padded = !key.empty() && key.size() != get_exact_cell(kHoldKey).text.size();
    RowText text{.trimmed_hold_id = is_key_padded ? card::derive_id(key) : values.hold_id};
    const TextChecksums reference = hash_text(get_cell(kReference), text_buffer_);
    text.reference_checksums = reference;
    text.checksum_sums = reference;
    for (const std::size_t index : ignored_indexes_) {
      const TextChecksums cell = hash_text(trim_blanks(row_.cells[index].text), text_buffer_);
      text.checksum_sums.exact += cell.exact;
      text.checksum_sums.ascii += cell.ascii;
    }
    return text;
  }

  CsvRow row_;
  std::size_t header_cell_count_ = 0;
  std::array<std::optional<std::size_t>, kColumnNames.size()> cell_indexes_;
  std::vector<std::size_t> ignored_indexes_;
  std::vector<std::size_t> unnamed_indexes_;
  RoundingDetectors rounding_detectors_;
  std::string text_buffer_;
};

// Takes the rows in order.
class ClearingFileBuilder {
 public:
  explicit ClearingFileBuilder(const ClearingFileOptions& options)
      : checks_rounding_(options.checks_rounding), hasher_(options.batch_name) {}

  void add_rows(std::span<const ParsedRow> rows, std::string_view references, const RoundingDetectors& detectors) {
    for (const Column column : kLongNumberColumns) rounding_detectors_[column].merge_later_rows(detectors[column]);
    std::uint64_t reference_offset = file_.references.size();
    file_.references += references;
    for (const auto& [values, text] : rows) {
      file_.rows.emplace_back(values).reference_offset = reference_offset;
      reference_offset += values.reference_size_bytes;
      if (__builtin_add_overflow(amount_sum_, values.amount, &amount_sum_)) {
        throw_error(R"(row {}: amount="{}" makes the file's sum exceed 2^64 - 1)", values.file_row_number,
                    values.amount);
      }
      ClearingTotal& total = file_.totals[values.currency];
      ++total.row_count;
      total.amount += values.amount;
      hasher_.add_row(values, text);
    }
  }

  ClearingFile finish_file() && {
    if (checks_rounding_) {
      for (const Column column : kLongNumberColumns) rounding_detectors_[column].check_column(column);
    }
    file_.ids = hasher_.get_ids();
    return std::move(file_);
  }

 private:
  bool checks_rounding_;
  ClearingFile file_;
  ledger::Amount amount_sum_ = 0;
  RoundingDetectors rounding_detectors_;
  ClearingHasher hasher_;
};

class ClearingBlockReader final : public CsvBlockReader {
 public:
  ClearingBlockReader(RowParser parser, ClearingFileBuilder& builder) : parser_(std::move(parser)), builder_(builder) {}

  void add_row(const CsvRow& row) override { rows_.push_back(parser_.read_row(row, references_)); }
  void finish_block() override { builder_.add_rows(rows_, references_, parser_.get_rounding_detectors()); }

 private:
  RowParser parser_;
  ClearingFileBuilder& builder_;
  std::vector<ParsedRow> rows_;
  std::string references_;
};

}  // namespace

ClearingFile read_clearing_file(const std::filesystem::path& path, const ClearingFileOptions& options) {
  try {
    ClearingFileBuilder builder(options);
    std::optional<RowParser> parser;
    const auto read_header = [&](const CsvRow& row) { parser.emplace(row, options); };
    const auto create_block_reader = [&] { return std::make_unique<ClearingBlockReader>(parser.value(), builder); };
    if (!read_csv_file(path, {.checks_joined_rows = options.checks_joined_rows}, count_required_columns, read_header,
                       create_block_reader)) {
      throw_error("it has no header row with the columns {}; if it has one, save it as CSV in UTF-8",
                  fmt::join(std::span(kColumnNames).first(kRequiredColumnCount), ", "));
    }
    return std::move(builder).finish_file();
  } catch (const Error& error) {
    throw_error("nothing was booked from {}: {}", path.string(), error.what());
  }
}

}  // namespace flatlog
