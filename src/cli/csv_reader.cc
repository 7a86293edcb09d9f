#include "cli/csv_reader.h"

#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <deque>
#include <future>
#include <memory>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace flatlog {
namespace {

constexpr std::size_t kChunkBytes = kMebibyte;
constexpr std::size_t kMaxHeaderRowNumber = 100;
constexpr std::size_t kMaxHeaderBytes = 64 * kKibibyte;
constexpr unsigned kMaxThreadCount = 12;
constexpr std::array kDelimiters = {',', ';', '\t', '|'};
// A row above the header that has this many integers is data, perhaps with one invalid value, and not a title.
constexpr std::size_t kMinDataIntegerCount = 3;

bool is_blank(char character) { return character == ' ' || character == '\t'; }

// Reads a file as UTF-8 or another superset of ASCII, without a byte order mark.
class TextFile {
 public:
  explicit TextFile(const std::filesystem::path& path) : file_(std::fopen(path.c_str(), "rbe"), std::fclose) {
    if (!file_) throw_error("cannot open it: {}", std::generic_category().message(errno));
    read_bytes();
    if (input_.starts_with("\xEF\xBB\xBF")) input_.erase(0, 3);
    if (input_.starts_with("\xFF\xFE") || input_.starts_with("\xFE\xFF")) {
      iconv_t converter = iconv_open("UTF-8", "UTF-16");
      if (std::bit_cast<std::intptr_t>(converter) == -1)
        throw_error("this host cannot convert UTF-16; save it as UTF-8");
      converter_.reset(converter);
    }
    partial_row_ = read_chunk();
  }

  // The start of the file. Both methods must precede read_block.
  [[nodiscard]] std::string_view get_first_chunk() const { return partial_row_; }
  void skip_text(std::size_t size_bytes) { partial_row_.erase(0, size_bytes); }

  // Returns whole rows, unless a quote is misplaced. Empty at the end of the file.
  std::string read_block() {
    std::string block = std::exchange(partial_row_, {});
    bool is_quoted = std::ranges::count(block, '"') % 2 != 0;
    for (std::string chunk = read_chunk(); !chunk.empty(); chunk = read_chunk()) {
      is_quoted ^= std::ranges::count(chunk, '"') % 2 != 0;
      const std::size_t end = find_last_row_end(chunk, is_quoted);
      block.append(chunk, 0, end);
      if (end == std::string::npos) continue;
      partial_row_ = chunk.substr(end);
      break;
    }
    return block;
  }

 private:
  // `is_quoted` applies to the end of `text`. A carriage return at that end may be followed by a line feed.
  static std::size_t find_last_row_end(std::string_view text, bool is_quoted) {
    for (std::size_t end = text.size(); end != 0; --end) {
      const char character = text[end - 1];
      if (!is_quoted && (character == '\n' || (character == '\r' && end != text.size()))) return end;
      is_quoted ^= character == '"';
    }
    return std::string::npos;
  }

  // Empty at the end of the file.
  std::string read_chunk() {
    read_bytes();
    if (!converter_) return std::exchange(input_, {});
    std::string text(2 * input_.size(), '\0');
    char* input = input_.data();
    char* output = text.data();
    std::size_t input_bytes = input_.size();
    std::size_t free_bytes = text.size();
    iconv(converter_.get(), &input, &input_bytes, &output, &free_bytes);
    // The rest is a partial character or an error, which the next call tells apart.
    if (input_bytes != 0 && input_bytes == input_.size()) throw_error("it is not valid UTF-16");
    input_.erase(0, input_.size() - input_bytes);
    text.resize(text.size() - free_bytes);
    return text;
  }

  void read_bytes() {
    const std::size_t size_bytes = input_.size();
    input_.resize(kChunkBytes);
    input_.resize(size_bytes + std::fread(input_.data() + size_bytes, 1, kChunkBytes - size_bytes, file_.get()));
    if (std::ferror(file_.get()) != 0) throw_error("cannot read it: {}", std::generic_category().message(errno));
  }

  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  std::unique_ptr<void, int (*)(iconv_t)> converter_{nullptr, iconv_close};
  std::string input_;
  std::string partial_row_;
};

// The rows of one block of the file, other than the empty ones. Their numbers start at 1.
struct RowBlock {
  struct Row {
    std::uint64_t number = 0;
    std::size_t cell_count = 0;
  };

  struct Cell {
    std::size_t size_bytes : 63 = 0;
    std::size_t was_trimmed : 1 = 0;
  };

  std::string text;  // All cells.
  std::vector<Cell> cells;
  std::vector<Row> rows;
  std::uint64_t row_count = 0;  // With the empty ones.
  bool is_valid = true;         // Otherwise the next row has a misplaced quote.

  void visit_rows(std::uint64_t earlier_row_count, const CsvRowVisitor& visit_row) const {
    std::vector<CsvCell> row_cells;
    const char* start = text.data();
    auto cell = cells.begin();
    for (const Row& row : rows) {
      for (row_cells.clear(); row_cells.size() < row.cell_count; start += cell++->size_bytes) {
        row_cells.push_back({{start, cell->size_bytes}, cell->was_trimmed != 0});
      }
      visit_row(CsvRow{earlier_row_count + row.number, row_cells});
    }
  }
};

class CsvParser {
 public:
  explicit CsvParser(char delimiter) : delimiter_(delimiter) {
    CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
    csv_set_delim(&parser_, delimiter);
  }
  ~CsvParser() { csv_free(&parser_); }
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;

  RowBlock parse_block(std::string_view text) && {
    input_ = text;
    block_.text.reserve(text.size());
    block_.is_valid = csv_parse(&parser_, text.data(), text.size(), add_cell, finish_row, this) == text.size() &&
                      csv_fini(&parser_, add_cell, finish_row, this) == 0;
    return std::move(block_);
  }

 private:
  void skip_input_blanks() {
    while (offset_ < input_.size() && is_blank(input_[offset_]) && input_[offset_] != delimiter_) ++offset_;
  }

  // libcsv trims a cell without quotes silently, so its size is compared with the input.
  static void add_cell(void* bytes, std::size_t size_bytes, void* context) noexcept {
    CsvParser& self = *static_cast<CsvParser*>(context);
    const std::string_view cell(static_cast<const char*>(bytes), size_bytes);
    const std::size_t start_offset = self.offset_;
    self.skip_input_blanks();
    const bool is_quoted = self.input_.substr(self.offset_).starts_with('"');
    self.offset_ += size_bytes + (is_quoted ? 2 + std::ranges::count(cell, '"') : 0);
    self.skip_input_blanks();
    self.block_.text += cell;
    self.block_.cells.push_back({size_bytes, !is_quoted && self.offset_ - start_offset != size_bytes ? 1U : 0U});
    if (self.offset_ < self.input_.size() && self.input_[self.offset_] == self.delimiter_) ++self.offset_;
  }

  static void finish_row(int terminator, void* context) noexcept {
    CsvParser& self = *static_cast<CsvParser*>(context);
    RowBlock& block = self.block_;
    self.skip_input_blanks();
    ++self.offset_;
    const std::size_t cell_count = block.cells.size() - self.row_cell_offset_;
    const bool follows_return = std::exchange(self.last_terminator_, terminator) == '\r';
    if (follows_return && terminator == '\n' && cell_count == 0) return;
    if (!trim_blanks(std::string_view(block.text).substr(self.row_text_offset_)).empty()) {
      block.rows.push_back({block.row_count + 1, cell_count});
    } else {
      block.text.resize(self.row_text_offset_);
      block.cells.resize(self.row_cell_offset_);
    }
    ++block.row_count;
    self.row_text_offset_ = block.text.size();
    self.row_cell_offset_ = std::ssize(block.cells);
  }

  char delimiter_;
  csv_parser parser_{};
  std::string_view input_;
  std::size_t offset_ = 0;  // Of the next cell or line break in input_.
  RowBlock block_;
  int last_terminator_ = 0;
  // Where the current row starts in block_.
  std::size_t row_text_offset_ = 0;
  std::ptrdiff_t row_cell_offset_ = 0;
};

std::size_t get_line_size(std::string_view text) {
  const std::size_t end = text.find_first_of("\r\n");
  return end == std::string_view::npos ? text.size() : end + (text.substr(end, 2) == "\r\n" ? 2 : 1);
}

// Returns the first line of `text`, and those that a quoted cell joins to it.
std::string_view get_first_row(std::string_view text) {
  std::size_t size_bytes = 0;
  bool is_quoted = false;
  do {
    const std::string_view line = text.substr(size_bytes, get_line_size(text.substr(size_bytes)));
    is_quoted ^= std::ranges::count(line, '"') % 2 != 0;
    size_bytes += line.size();
  } while (is_quoted && size_bytes < text.size());
  return text.substr(0, size_bytes);
}

struct HeaderLocation {
  std::size_t score = 0;
  std::uint64_t row_number = 0;
  std::size_t offset = 0;
  std::size_t size_bytes = 0;
  char delimiter = 0;
};

// Each line is parsed by itself, since a title need not be valid CSV.
HeaderLocation find_header(std::string_view text, const std::function<std::size_t(const CsvRow&)>& score_header) {
  HeaderLocation header;
  std::size_t offset = 0;
  for (std::uint64_t number = 1; number <= kMaxHeaderRowNumber && offset < text.size(); ++number) {
    const std::string_view row_text = get_first_row(text.substr(offset, kMaxHeaderBytes));
    for (const char delimiter : kDelimiters) {
      CsvParser(delimiter).parse_block(row_text).visit_rows(0, [&](const CsvRow& row) {
        const std::size_t score = row.number == 1 ? score_header(row) : 0;
        if (score > header.score) header = {score, number, offset, row_text.size(), delimiter};
      });
    }
    offset += get_line_size(text.substr(offset));
  }
  return header;
}

std::size_t count_integers(std::string_view row_text, char delimiter) {
  std::size_t count = 0;
  for (std::size_t offset = 0; offset < row_text.size();) {
    const std::string_view cell = row_text.substr(offset, row_text.find(delimiter, offset) - offset);
    const std::size_t start = cell.find_first_not_of(" \t\"\r\n");
    const std::size_t end = cell.find_last_not_of(" \t\"\r\n");
    // A spreadsheet saves a long integer as 4.11111E+15.
    const char* characters = cell.find("E+") == std::string_view::npos ? "0123456789" : "0123456789.,E+";
    if (start != std::string_view::npos && cell.find_first_not_of(characters, start) > end) ++count;
    offset += cell.size() + 1;
  }
  return count;
}

// `title` is all text above the header.
void check_title(std::string_view title, std::uint64_t header_number) {
  for (std::uint64_t number = 1; !title.empty(); ++number, title.remove_prefix(get_line_size(title))) {
    const auto has_data = [row_text = get_first_row(title)](char delimiter) {
      return count_integers(row_text, delimiter) >= kMinDataIntegerCount;
    };
    if (std::ranges::any_of(kDelimiters, has_data)) {
      throw_error(
          "row {} looks like data, but is above the header in row {}. If the file was sorted, use the original; if "
          "that row is a title, delete it",
          number, header_number);
    }
  }
}

// An unescaped quote at the start of one cell, and another at the end of a later row's, make valid CSV of fewer rows.
void check_joined_rows(const CsvRow& row, char delimiter) {
  for (const CsvCell& cell : row.cells) {
    if (std::ranges::count(cell.text, delimiter) + 1 < std::ssize(row.cells)) continue;
    if (get_line_size(cell.text) == cell.text.size()) continue;
    // The last of the joined rows has as many cells before this one as the first.
    const std::ptrdiff_t cell_index = &cell - row.cells.data();
    if (std::ranges::count(cell.text.substr(cell.text.find_last_of("\r\n")), delimiter) < cell_index) continue;
    std::size_t integer_count = 0;
    for (std::string_view rest = cell.text; !rest.empty(); rest.remove_prefix(get_line_size(rest)))
      integer_count += count_integers(rest.substr(0, get_line_size(rest)), delimiter);
    if (integer_count >= kMinDataIntegerCount) {
      throw_error(
          "row {} has other rows inside its cell {}; write a quote in a text as two, and put that text in quotes. "
          "If that cell is one text, pass --skip-check joined-rows",
          row.number, cell_index + 1);
    }
  }
}

// Each block is split into cells at once. It learns its row numbers from the block before it.
void read_blocks(TextFile& file, char delimiter, std::uint64_t header_number, const CsvOptions& options,
                 const std::function<std::unique_ptr<CsvBlockReader>()>& create_block_reader) {
  const auto read_block = [=](const std::string& block_text, std::unique_ptr<CsvBlockReader> reader,
                              std::future<std::uint64_t> earlier_rows, std::promise<std::uint64_t> rows_until_end) {
    const RowBlock block = CsvParser(delimiter).parse_block(block_text);
    const std::uint64_t earlier_count = earlier_rows.valid() ? earlier_rows.get() : header_number;
    rows_until_end.set_value(earlier_count + block.row_count);
    const bool checks_rows = options.checks_joined_rows && block_text.find('"') != std::string::npos;
    block.visit_rows(earlier_count, [&](const CsvRow& row) {
      if (checks_rows) check_joined_rows(row, delimiter);
      reader->add_row(row);
    });
    if (!block.is_valid) throw_error("row {} has a misplaced or unclosed quote", earlier_count + block.row_count + 1);
    return reader;
  };
  const std::size_t thread_count = std::clamp(std::thread::hardware_concurrency(), 2U, kMaxThreadCount);
  std::deque<std::future<std::unique_ptr<CsvBlockReader>>> tasks;
  std::future<std::uint64_t> earlier_rows;
  std::string text = file.read_block();
  while (!text.empty() || !tasks.empty()) {
    if (text.empty() || tasks.size() == thread_count) {
      tasks.front().get()->finish_block();
      tasks.pop_front();
      continue;
    }
    std::promise<std::uint64_t> rows_until_end;
    std::future<std::uint64_t> previous = std::exchange(earlier_rows, rows_until_end.get_future());
    tasks.push_back(std::async(std::launch::async, read_block, std::exchange(text, {}), create_block_reader(),
                               std::move(previous), std::move(rows_until_end)));
    text = file.read_block();
  }
}

}  // namespace

std::string_view trim_blanks(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

bool read_csv_file(const std::filesystem::path& path, const CsvOptions& options,
                   const std::function<std::size_t(const CsvRow&)>& score_header, const CsvRowVisitor& read_header,
                   const std::function<std::unique_ptr<CsvBlockReader>()>& create_block_reader) {
  TextFile file(path);
  const std::string_view text = file.get_first_chunk();
  const HeaderLocation header = find_header(text, score_header);
  if (header.score == 0) return false;
  CsvParser(header.delimiter)
      .parse_block(text.substr(header.offset, header.size_bytes))
      .visit_rows(header.row_number - 1, read_header);
  check_title(text.substr(0, header.offset), header.row_number);
  file.skip_text(header.offset + header.size_bytes);
  read_blocks(file, header.delimiter, header.row_number, options, create_block_reader);
  return true;
}

}  // namespace flatlog
