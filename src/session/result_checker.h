#pragma once

#include <cstdint>
#include <optional>

#include "protocol/result_record.h"

namespace flatlog {

// A result checksum in the log that an instance did not reproduce.
struct Divergence {
  ResultProbe expected;
  std::uint64_t own_checksum = 0;
  Index last_matching_index = 0;  // The first differing result lies after it. 0 if unknown.
};

// Compares one instance's results with the records in the log. Snapshots do not hold it: the checksum is chained, so
// a record that cannot be compared is covered by the next one.
class ResultChecker {
 public:
  // `checksum` is the instance's own at `index`, where `record` is.
  void check_record(const ResultRecord& record, Index index, std::uint64_t checksum) {
    if (record.is_current) {
      compare_checksums(record.confirmed, checksum);
      recorded_checksum_ = record.confirmed.checksum;
    } else {
      check_probe(record.confirmed);
    }
    probe_ = {index, checksum};
  }

  // Does nothing unless `expected` has the index of the last record.
  void check_probe(const ResultProbe& expected) {
    if (expected.index == probe_.index) compare_checksums(expected, probe_.checksum);
  }

  // The probe at the last record.
  [[nodiscard]] const ResultProbe& get_probe() const { return probe_; }
  // The checksum in the last record that had is_current set.
  [[nodiscard]] std::uint64_t get_recorded_checksum() const { return recorded_checksum_; }
  [[nodiscard]] Index get_last_matching_index() const { return last_matching_index_; }
  [[nodiscard]] const std::optional<Divergence>& get_divergence() const { return divergence_; }

 private:
  void compare_checksums(const ResultProbe& expected, std::uint64_t own_checksum) {
    if (expected.index == 0 || divergence_) return;
    if (own_checksum == expected.checksum) {
      last_matching_index_ = expected.index;
    } else {
      divergence_ = {expected, own_checksum, last_matching_index_};
    }
  }

  std::optional<Divergence> divergence_;
  ResultProbe probe_;
  std::uint64_t recorded_checksum_ = 0;
  Index last_matching_index_ = 0;
};

}  // namespace flatlog
