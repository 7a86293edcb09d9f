#include "cli/csv_reader.h"

#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <deque>
#include <future>
#include <memory>
#include <optional>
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
constexpr unsigned kMaxThreadCount = 12;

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
  }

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

  std::string text;  // All cells.
  std::vector<std::size_t> cell_sizes;
  std::vector<Row> rows;
  std::uint64_t row_count = 0;  // With the empty ones.
  bool is_valid = true;         // Otherwise the next row has a misplaced quote.

  void visit_rows(std::uint64_t earlier_row_count, const CsvRowVisitor& visit_row) const {
    std::vector<std::string_view> cells;
    const char* start = text.data();
    auto size = cell_sizes.begin();
    for (const Row& row : rows) {
      for (cells.clear(); cells.size() < row.cell_count; start += *size++) cells.emplace_back(start, *size);
      visit_row(CsvRow{earlier_row_count + row.number, cells});
    }
  }
};

class CsvParser {
 public:
  explicit CsvParser(char delimiter) {
    CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
    csv_set_delim(&parser_, delimiter);
  }
  ~CsvParser() { csv_free(&parser_); }
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;

  RowBlock parse_block(std::string_view text) && {
    block_.text.reserve(text.size());
    block_.is_valid = csv_parse(&parser_, text.data(), text.size(), add_cell, finish_row, this) == text.size() &&
                      csv_fini(&parser_, add_cell, finish_row, this) == 0;
    return std::move(block_);
  }

 private:
  static void add_cell(void* bytes, std::size_t size_bytes, void* context) noexcept {
    RowBlock& block = static_cast<CsvParser*>(context)->block_;
    std::string_view cell(static_cast<const char*>(bytes), size_bytes);
    while (!cell.empty() && (cell.front() == ' ' || cell.front() == '\t')) cell.remove_prefix(1);
    while (!cell.empty() && (cell.back() == ' ' || cell.back() == '\t')) cell.remove_suffix(1);
    block.text += cell;
    block.cell_sizes.push_back(cell.size());
  }

  static void finish_row(int terminator, void* context) noexcept {
    CsvParser& self = *static_cast<CsvParser*>(context);
    RowBlock& block = self.block_;
    const std::size_t cell_count = block.cell_sizes.size() - self.row_cell_offset_;
    const bool follows_return = std::exchange(self.last_terminator_, terminator) == '\r';
    if (follows_return && terminator == '\n' && cell_count == 0) return;
    if (block.text.size() > self.row_text_offset_) {
      block.rows.push_back({block.row_count + 1, cell_count});
    } else {
      block.cell_sizes.resize(self.row_cell_offset_);
    }
    ++block.row_count;
    self.row_text_offset_ = block.text.size();
    self.row_cell_offset_ = std::ssize(block.cell_sizes);
  }

  csv_parser parser_{};
  RowBlock block_;
  int last_terminator_ = 0;
  // Where the current row starts in block_.
  std::size_t row_text_offset_ = 0;
  std::ptrdiff_t row_cell_offset_ = 0;
};

// Returns the header's row number, after it has called `read_header`.
std::optional<std::uint64_t> find_header(std::string_view text, char delimiter,
                                         const std::function<bool(const CsvRow&)>& is_header,
                                         const CsvRowVisitor& read_header) {
  std::optional<std::uint64_t> row_number;
  CsvParser(delimiter).parse_block(text).visit_rows(0, [&](const CsvRow& row) {
    if (row_number || row.number > kMaxHeaderRowNumber || !is_header(row)) return;
    row_number = row.number;
    read_header(row);
  });
  return row_number;
}

// Each block is split into cells at once. It learns its row numbers from the block before it.
void read_blocks(TextFile& file, std::string text, char delimiter, std::uint64_t header_number,
                 const std::function<std::unique_ptr<CsvBlockReader>()>& create_block_reader) {
  const auto read_block = [=](const std::string& block_text, std::unique_ptr<CsvBlockReader> reader,
                              std::future<std::uint64_t> earlier_rows, std::promise<std::uint64_t> rows_until_end) {
    const RowBlock block = CsvParser(delimiter).parse_block(block_text);
    const std::uint64_t earlier_count = earlier_rows.valid() ? earlier_rows.get() : 0;
    rows_until_end.set_value(earlier_count + block.row_count);
    block.visit_rows(earlier_count, [&](const CsvRow& row) {
      if (row.number > header_number) reader->add_row(row);
    });
    if (!block.is_valid) throw_error("row {} has a misplaced or unclosed quote", earlier_count + block.row_count + 1);
    return reader;
  };
  const std::size_t thread_count = std::clamp(std::thread::hardware_concurrency(), 2U, kMaxThreadCount);
  std::deque<std::future<std::unique_ptr<CsvBlockReader>>> tasks;
  std::future<std::uint64_t> earlier_rows;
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

bool read_csv_file(const std::filesystem::path& path, const std::function<bool(const CsvRow&)>& is_header,
                   const CsvRowVisitor& read_header,
                   const std::function<std::unique_ptr<CsvBlockReader>()>& create_block_reader) {
  TextFile file(path);
  std::string text = file.read_block();
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const std::optional<std::uint64_t> header_number = find_header(text, delimiter, is_header, read_header);
    if (!header_number) continue;
    read_blocks(file, std::move(text), delimiter, *header_number, create_block_reader);
    return true;
  }
  return false;
}

}  // namespace flatlog
