#include "cli/csv_reader.h"

#include <csv.h>
#include <iconv.h>

#include <bit>
#include <cstdio>
#include <exception>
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

class CsvParser {
 public:
  CsvParser(char delimiter, std::function<void(const CsvRow&)> visit_row) : visit_row_(std::move(visit_row)) {
    CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
    csv_set_delim(&parser_, delimiter);
  }
  ~CsvParser() { csv_free(&parser_); }
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;

  // Empty `text` ends the file. Returns false at a misplaced quote, which is in the row get_row_number().
  [[nodiscard]] bool parse_text(std::string_view text) {
    const bool is_valid = text.empty()
                              ? csv_fini(&parser_, on_cell, on_row_end, this) == 0
                              : csv_parse(&parser_, text.data(), text.size(), on_cell, on_row_end, this) == text.size();
    if (error_) std::rethrow_exception(error_);
    return is_valid;
  }
  [[nodiscard]] std::uint64_t get_row_number() const { return row_number_; }

 private:
  // An exception must not unwind the C library.
  template <typename Function>
  static void call_member(void* context, const Function& function) noexcept {
    auto& self = *static_cast<CsvParser*>(context);
    try {
      if (!self.error_) function(self);
    } catch (...) {
      self.error_ = std::current_exception();
    }
  }
  static void on_cell(void* bytes, std::size_t size_bytes, void* context) {
    call_member(context, [&](CsvParser& self) { self.add_cell({static_cast<const char*>(bytes), size_bytes}); });
  }
  static void on_row_end(int terminator, void* context) {
    call_member(context, [&](CsvParser& self) { self.finish_row(terminator); });
  }

  void add_cell(std::string_view cell) {
    while (!cell.empty() && (cell.front() == ' ' || cell.front() == '\t')) cell.remove_prefix(1);
    while (!cell.empty() && (cell.back() == ' ' || cell.back() == '\t')) cell.remove_suffix(1);
    text_ += cell;
    cell_sizes_.push_back(cell.size());
  }

  void finish_row(int terminator) {
    const bool follows_return = std::exchange(last_terminator_, terminator) == '\r';
    if (follows_return && terminator == '\n' && cell_sizes_.empty()) return;
    cells_.clear();
    std::size_t offset = 0;
    for (const std::size_t size_bytes : cell_sizes_)
      cells_.emplace_back(text_.data() + std::exchange(offset, offset + size_bytes), size_bytes);
    if (!text_.empty()) visit_row_({row_number_, cells_});
    ++row_number_;
    text_.clear();
    cell_sizes_.clear();
  }

  csv_parser parser_{};
  std::function<void(const CsvRow&)> visit_row_;
  std::exception_ptr error_;
  std::uint64_t row_number_ = 1;
  int last_terminator_ = 0;
  std::string text_;  // The cells of the current row.
  std::vector<std::size_t> cell_sizes_;
  std::vector<std::string_view> cells_;
};

std::optional<std::uint64_t> find_header(std::string_view text, char delimiter,
                                         const std::function<bool(const CsvRow&)>& is_header) {
  std::optional<std::uint64_t> row_number;
  CsvParser parser(delimiter, [&](const CsvRow& row) {
    if (!row_number && row.number <= kMaxHeaderRowNumber && is_header(row)) row_number = row.number;
  });
  std::ignore = parser.parse_text(text) && parser.parse_text({});
  return row_number;
}

}  // namespace

bool read_csv_file(const std::filesystem::path& path, const std::function<bool(const CsvRow&)>& is_header,
                   const std::function<void(const CsvRow&)>& visit_row) {
  TextFile file(path);
  std::string text = file.read_chunk();
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const std::optional<std::uint64_t> header_number = find_header(text, delimiter, is_header);
    if (!header_number) continue;
    CsvParser parser(delimiter, [&](const CsvRow& row) {
      if (row.number >= *header_number) visit_row(row);
    });
    for (; parser.parse_text(text); text = file.read_chunk()) {
      if (text.empty()) return true;
    }
    throw_error("row {} has a misplaced or unclosed quote", parser.get_row_number());
  }
  return false;
}

}  // namespace flatlog
