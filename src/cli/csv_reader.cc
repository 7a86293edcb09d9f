#include "cli/csv_reader.h"

#include <csv.h>
#include <iconv.h>

#include <bit>
#include <cstdio>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace flatlog {
namespace {

constexpr std::size_t kChunkBytes = kMebibyte;
constexpr std::size_t kMaxHeaderRowNumber = 100;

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

 private:
  void read_bytes() {
    const std::size_t size_bytes = input_.size();
    input_.resize(kChunkBytes);
    input_.resize(size_bytes + std::fread(input_.data() + size_bytes, 1, kChunkBytes - size_bytes, file_.get()));
    if (std::ferror(file_.get()) != 0) throw_error("cannot read it: {}", std::generic_category().message(errno));
  }

  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  std::unique_ptr<void, int (*)(iconv_t)> converter_{nullptr, iconv_close};
  std::string input_;
};

// The rows that end in one chunk of the file, other than the empty ones.
struct RowBlock {
  struct Row {
    std::uint64_t number = 0;
    std::size_t cell_count = 0;
  };

  std::string text;  // All cells.
  std::vector<std::size_t> cell_sizes;
  std::vector<Row> rows;
  std::uint64_t invalid_row_number = 0;  // Of a misplaced quote after these rows, or 0.
  bool is_last = false;

  template <typename Visitor>
  void visit_rows(const Visitor& visit_row) const {
    std::vector<std::string_view> cells;
    const char* start = text.data();
    auto size = cell_sizes.begin();
    for (const Row& row : rows) {
      for (cells.clear(); cells.size() < row.cell_count; start += *size++) cells.emplace_back(start, *size);
      visit_row(CsvRow{row.number, cells});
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

  // An empty `chunk` ends the file.
  RowBlock parse_chunk(std::string_view chunk) {
    const bool is_valid =
        chunk.empty() ? csv_fini(&parser_, add_cell, finish_row, this) == 0
                      : csv_parse(&parser_, chunk.data(), chunk.size(), add_cell, finish_row, this) == chunk.size();
    block_.invalid_row_number = is_valid ? 0 : row_number_;
    block_.is_last = chunk.empty() || !is_valid;
    RowBlock next{.text = block_.text.substr(row_text_offset_),
                  .cell_sizes = {block_.cell_sizes.begin() + row_cell_offset_, block_.cell_sizes.end()}};
    next.text.reserve(block_.text.size());
    next.cell_sizes.reserve(block_.cell_sizes.size());
    row_text_offset_ = 0;
    row_cell_offset_ = 0;
    return std::exchange(block_, std::move(next));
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
      block.rows.push_back({self.row_number_, cell_count});
    } else {
      block.cell_sizes.resize(self.row_cell_offset_);
    }
    ++self.row_number_;
    self.row_text_offset_ = block.text.size();
    self.row_cell_offset_ = std::ssize(block.cell_sizes);
  }

  csv_parser parser_{};
  RowBlock block_;
  std::uint64_t row_number_ = 1;
  int last_terminator_ = 0;
  // Where the current row starts in block_.
  std::size_t row_text_offset_ = 0;
  std::ptrdiff_t row_cell_offset_ = 0;
};

std::optional<std::uint64_t> find_header(const std::string& chunk, char delimiter,
                                         const std::function<bool(const CsvRow&)>& is_header) {
  std::optional<std::uint64_t> row_number;
  CsvParser(delimiter).parse_chunk(chunk + "\n").visit_rows([&](const CsvRow& row) {
    if (!row_number && row.number <= kMaxHeaderRowNumber && is_header(row)) row_number = row.number;
  });
  return row_number;
}

}  // namespace

bool read_csv_file(const std::filesystem::path& path, const std::function<bool(const CsvRow&)>& is_header,
                   const std::function<void(const CsvRow&)>& visit_row) {
  TextFile file(path);
  const std::string first_chunk = file.read_chunk();
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const std::optional<std::uint64_t> header_number = find_header(first_chunk, delimiter, is_header);
    if (!header_number) continue;
    CsvParser parser(delimiter);
    std::future<RowBlock> next_block;  // Splitting the next chunk takes about as long as visiting this one.
    for (RowBlock block = parser.parse_chunk(first_chunk);; block = next_block.get()) {
      if (!block.is_last)
        next_block = std::async(std::launch::async, [&] { return parser.parse_chunk(file.read_chunk()); });
      block.visit_rows([&](const CsvRow& row) {
        if (row.number >= *header_number) visit_row(row);
      });
      if (block.invalid_row_number != 0)
        throw_error("row {} has a misplaced or unclosed quote", block.invalid_row_number);
      if (block.is_last) return true;
    }
  }
  return false;
}

}  // namespace flatlog
