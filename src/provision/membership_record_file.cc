#include "provision/membership_record_file.h"

#include <utility>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/small_file.h"
#include "provision/directory_record_file.h"

namespace flatlog {
namespace {

struct FileContent {
  std::array<char, 4> magic{'F', 'L', 'M', 'S'};
  std::uint32_t version = 1;
  MembershipRecord record;
  std::uint64_t checksum = 0;  // Of `record`.

  bool operator==(const FileContent&) const = default;
};

FileContent encode_record(const MembershipRecord& record) {
  return {.record = record, .checksum = compute_checksum(view_bytes(record))};
}

}  // namespace

std::filesystem::path get_membership_record_path(const std::filesystem::path& config_path, ClusterId cluster_id,
                                                 ReplicaId id) {
  return get_directory_record_path(config_path, cluster_id, id).concat(".membership");
}

MembershipRecordFile::MembershipRecordFile(const std::filesystem::path& config_path, const Config& config, ReplicaId id)
    : path_(get_membership_record_path(config_path, config.cluster_id, id)) {
  FileContent content;
  if (!read_file_prefix(path_, std::as_writable_bytes(std::span(&content, 1)))) {
    // The founders need no record, since no membership precedes theirs. But cluster.toml may have been edited, so
    // they are trusted only if they show that no member was removed.
    const Membership founders = config.get_founding_membership();
    if (founders.highest_used_id == founders.member_count) saved_record_.rank = founders.get_rank();
    return;
  }
  if (content != encode_record(content.record)) {
    throw_error("{} is corrupt; replace it with that file of a current voter, or delete it", path_.native());
  }
  saved_record_ = content.record;
}

bool MembershipRecordFile::save_record(const MembershipRecord& record, Nanoseconds now_ns) {
  if (record.rank <= saved_record_.rank || now_ns < retry_time_ns_) return false;
  try {
    replace_file(path_, view_bytes(encode_record(record)), std::filesystem::perms{0644});
  } catch (const Error& error) {
    if (std::exchange(retry_time_ns_, now_ns + kSecond) != 0) return false;
    log_message(LogLevel::kWarning,
                "cannot record the membership, and no voter is added or removed until a majority has: {}",
                error.what());
    return false;
  }
  retry_time_ns_ = 0;
  saved_record_ = record;
  return true;
}

void MembershipRecordFile::check_last_index(Index last_index) const {
  if (last_index >= saved_record_.committed_id.index) return;
  log_message(LogLevel::kWarning,
              "the log ends at index {}, but {} records a membership that was committed by index {}; this replica "
              "elects no leader without that entry. See \"Later log\" in docs/operations/runbook.md",
              last_index, path_.native(), saved_record_.committed_id.index);
}

}  // namespace flatlog
