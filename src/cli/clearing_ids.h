// The ids and digests by which the ledger recognizes a clearing file. A change to what they cover makes files that were
// loaded before count as new. See journal/bugs/ledger/clearing-file-identity.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "flatlog/ledger_card.h"

namespace flatlog {

struct ClearingRow;

struct ClearingIds {
  // Covers the name, the order of the rows and their values, but of their text only the visible ASCII characters.
  ledger::card::Id batch_id;
  std::optional<ledger::card::Id> name_id;  // Covers only the name, if there is one.
  std::uint64_t content_digest = 0;         // Covers batch_id and the exact text.
  ledger::card::Id rows_id;                 // Covers the rows in any order, without the name and the ignored columns.
  // Like rows_id, but of the references it covers only the portable characters, which are equal in each encoding.
  ledger::card::Id ascii_rows_id;
  std::uint8_t encoding_flags = 0;  // Of all references.
  // What version 0.4.0 claimed for a load with this name, and for one without a name. They cover only accounts, amounts
  // and currencies: of the first rows, and last of all rows in any order.
  std::vector<ledger::card::Id> similarity_ids;
  std::vector<ledger::card::Id> unnamed_similarity_ids;
};

// All fields are 0 for an empty text, and equal for all line endings.
struct TextChecksums {
  std::uint64_t exact = 0;
  std::uint64_t ascii = 0;     // Of the unaccented, visible ASCII characters.
  std::uint64_t portable = 0;  // The same with only the digits and signs below `?`, which no conversion adds.
  // 0 for ASCII without `?`. Otherwise it differs between composed UTF-8, decomposed UTF-8 and legacy encodings.
  std::uint8_t encoding_flags = 0;
};

// Overwrites `buffer`.
TextChecksums hash_text(std::string_view text, std::string& buffer);

struct RowText {
  ledger::card::Id trimmed_hold_id;  // Derived from hold_key without its surrounding spaces.
  TextChecksums reference_checksums;
  TextChecksums checksum_sums;  // Of the reference and the ignored columns.
};

// Takes the rows in order.
class ClearingHasher {
 public:
  explicit ClearingHasher(std::string batch_name);

  void add_row(const ClearingRow& row, const RowText& text);
  [[nodiscard]] ClearingIds get_ids() const;

 private:
  [[nodiscard]] std::vector<ledger::card::Id> make_similarity_ids(std::string_view batch_name) const;

  std::string batch_name_;
  std::vector<std::byte> chain_input_;  // The digest of a SHA-256 chain so far, and the rows since.
  std::uint64_t row_count_ = 0;
  std::uint64_t text_checksum_ = 0;
  std::uint64_t row_checksum_sum_ = 0;
  std::uint64_t ascii_row_checksum_sum_ = 0;
  std::uint8_t encoding_flags_ = 0;
  std::uint64_t transfer_checksum_sum_ = 0;
  std::optional<std::uint64_t> prefix_checksum_sum_;
};

}  // namespace flatlog
