#include "cli/clearing_ids.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <utility>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/units.h"
#include "cli/clearing_file.h"

namespace flatlog {
namespace {

namespace card = ledger::card;

constexpr std::size_t kPrefixRowCount = 8;
constexpr std::size_t kChainInputBytes = 64 * kKibibyte;

bool is_visible_ascii(char character) { return character > ' ' && character <= '~'; }

// U+0300 to U+036F in UTF-8.
bool starts_with_combining_mark(std::string_view text) {
  const std::string_view bytes = text.substr(0, 2);
  return bytes >= "\xCC\x80" && bytes <= "\xCD\xAF" && bytes.size() == 2 && (bytes[1] & 0xC0) == 0x80;
}

// Also the voicing marks of kana, U+3099 and U+309A, and the conjoining jamo of Hangul, U+1100 to U+11FF.
bool starts_with_decomposed_character(std::string_view text) {
  const std::string_view bytes = text.substr(0, 3);
  return starts_with_combining_mark(text) || bytes == "\xE3\x82\x99" || bytes == "\xE3\x82\x9A" ||
         (bytes >= "\xE1\x84\x80" && bytes <= "\xE1\x87\xBF");
}

bool starts_with_unaccented_ascii(std::string_view text) {
  return is_visible_ascii(text.front()) && !starts_with_combining_mark(text.substr(1));
}

std::uint8_t get_encoding_flags(std::string_view text) {
  constexpr std::uint8_t kNonAscii = 1;
  constexpr std::uint8_t kDecomposed = 2;
  constexpr std::uint8_t kNotUtf8 = 4;
  constexpr std::uint8_t kQuestionMark = 8;
  std::uint8_t flags = text.find('?') == std::string_view::npos ? 0 : kQuestionMark;
  int continuation_count = 0;  // Of the bytes that the current UTF-8 sequence still needs.
  for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(1)) {
    const int leading_one_count = std::countl_one(static_cast<std::uint8_t>(rest.front()));
    if ((leading_one_count == 1) != (continuation_count != 0)) return kNotUtf8;
    if (leading_one_count == 1) {
      --continuation_count;
    } else if (leading_one_count > 1) {
      continuation_count = leading_one_count - 1;
      flags |= starts_with_decomposed_character(rest) ? kDecomposed : kNonAscii;
    }
  }
  return continuation_count == 0 ? flags : kNotUtf8;
}

std::uint64_t hash_string(std::string_view text) {
  return text.empty() ? 0 : compute_checksum(std::as_bytes(std::span(text)), 0);
}

void append_bytes(std::vector<std::byte>& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

TextChecksums hash_text(std::string_view text, std::string& buffer) {
  buffer.clear();
  for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(1)) {
    if (starts_with_unaccented_ascii(rest)) buffer += rest.front();
  }
  const std::uint64_t ascii_checksum = hash_string(buffer);
  const bool is_plain_ascii = buffer.size() == text.size() && buffer.find('?') == std::string::npos;
  // A character's second byte in Shift_JIS, GBK and Big5 can be any from `@` on.
  const bool has_erased_bytes = std::erase_if(buffer, [](char byte) { return byte >= '?'; }) != 0;
  const std::uint64_t portable_checksum = has_erased_bytes ? hash_string(buffer) : ascii_checksum;
  if (is_plain_ascii) return {ascii_checksum, ascii_checksum, portable_checksum};
  buffer.clear();
  for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(1)) {
    if (!rest.starts_with("\r\n")) buffer += rest.front() == '\r' ? '\n' : rest.front();
  }
  return {hash_string(buffer), ascii_checksum, portable_checksum, get_encoding_flags(text)};
}

ClearingHasher::ClearingHasher(std::string batch_name) : batch_name_(std::move(batch_name)) {
  append_bytes(chain_input_, view_bytes(card::derive_id("clearing file:" + batch_name_)));
}

void ClearingHasher::add_row(const ClearingRow& row, const RowText& text) {
  constexpr std::size_t kTransferBytes = 4 * sizeof(std::uint64_t);
  const std::array<std::uint64_t, 8> fields{row.account_id, row.counterparty_id,      row.amount,
                                            row.currency,   text.trimmed_hold_id.low, text.trimmed_hold_id.high,
                                            row.is_final,   text.checksum_sums.ascii};
  append_bytes(chain_input_, view_bytes(fields));
  if (chain_input_.size() >= kChainInputBytes) {
    const card::Id digest = card::derive_id(Bytes(chain_input_));
    chain_input_.clear();
    append_bytes(chain_input_, view_bytes(digest));
  }
  const std::array<std::uint64_t, 4> exact_fields{text_checksum_, row.hold_id.low, row.hold_id.high,
                                                  text.checksum_sums.exact};
  text_checksum_ = compute_checksum(view_bytes(exact_fields), 0);
  std::array<std::uint64_t, 8> row_fields = fields;
  row_fields.back() = text.reference_checksums.exact;
  row_checksum_sum_ += compute_checksum(view_bytes(row_fields), 0);
  row_fields.back() = text.reference_checksums.portable;
  ascii_row_checksum_sum_ += compute_checksum(view_bytes(row_fields), 0);
  encoding_flags_ |= text.reference_checksums.encoding_flags;
  transfer_checksum_sum_ += compute_checksum(view_bytes(fields).first(kTransferBytes), 0);
  if (++row_count_ == kPrefixRowCount) prefix_checksum_sum_ = transfer_checksum_sum_;
}

ClearingIds ClearingHasher::get_ids() const {
  const card::Id batch_id = card::derive_id(Bytes(chain_input_));
  return {
      .batch_id = batch_id,
      .name_id = batch_name_.empty() ? std::nullopt : std::optional(card::derive_id("clearing name:" + batch_name_)),
      .content_digest =
          card::derive_id(fmt::format("clearing content:{}:{}:{}", batch_id.high, batch_id.low, text_checksum_)).high,
      .rows_id = card::derive_id(fmt::format("clearing rows:{}:{}", row_count_, row_checksum_sum_)),
      .ascii_rows_id = card::derive_id(fmt::format("clearing ASCII rows:{}:{}", row_count_, ascii_row_checksum_sum_)),
      .encoding_flags = encoding_flags_,
      .similarity_ids = make_similarity_ids(batch_name_),
      .unnamed_similarity_ids = make_similarity_ids("")};
}

std::vector<card::Id> ClearingHasher::make_similarity_ids(std::string_view batch_name) const {
  const auto make_id = [&](std::string_view scope, std::uint64_t checksum_sum) {
    return card::derive_id(fmt::format("clearing file, {}:{}:{}", scope, checksum_sum, batch_name));
  };
  std::vector<card::Id> ids;
  if (prefix_checksum_sum_) ids.push_back(make_id("first rows", *prefix_checksum_sum_));
  ids.push_back(make_id("all rows", transfer_checksum_sum_));
  return ids;
}

}  // namespace flatlog
