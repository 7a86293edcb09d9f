#include "stream/membership_scan.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr std::size_t kMaxSnapshotCount = 3;

// The start of what ReplicatedState::save_snapshot writes, in every format version.
struct SnapshotPrefix {
  std::uint64_t version = 0;
  Membership membership;
};

void append_memberships(Bytes entries, Index first_index, std::vector<Membership>& memberships) {
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->header.type != EntryType::kMembership || entry->header.index < first_index) continue;
    memberships.push_back(load_struct<Membership>(entry->payload));
  }
}

}  // namespace

void MembershipScan::skip_to_snapshot(EntryStream& stream, Index min_index) {
  SnapshotPrefix prefix;
  stream.seek_to_index(min_index);
  const auto info = stream.download_snapshot([&](Term /*term*/, const SnapshotInfo& snapshot, SnapshotInput& content) {
    content.read_bytes(view_mutable_bytes(prefix));
    // Only the last read verifies the checksum.
    std::vector<std::byte> buffer(kMebibyte);
    for (std::uint64_t remaining_bytes = snapshot.size_bytes - sizeof(prefix); remaining_bytes > 0;
         remaining_bytes -= buffer.size()) {
      buffer.resize(std::min<std::uint64_t>(buffer.size(), remaining_bytes));
      content.read_bytes(buffer);
    }
  });
  if (!info) return stream.seek_to_index(last_index_ + 1);
  last_index_ = info->last_id.index;
  membership_ = prefix.membership;
}

void MembershipScan::advance_to_index(EntryStream stream, Index index, Nanoseconds entry_timeout_ns) {
  Index min_snapshot_index = last_index_ + 1;
  for (std::size_t snapshot_count = 0; last_index_ < index; ++snapshot_count) {
    if (snapshot_count == kMaxSnapshotCount) {
      throw ClusterUnavailable(fmt::format(
          "the membership is unknown, because no node sends entry {}; check `flatlog status`", last_index_ + 1));
    }
    skip_to_snapshot(stream, min_snapshot_index);
    try {
      while (last_index_ < index) {
        const Bytes entries = stream.read_entries(entry_timeout_ns).entries;
        if (entries.empty()) break;
        std::vector<Membership> memberships;
        append_memberships(entries, last_index_ + 1, memberships);
        if (!memberships.empty()) membership_ = memberships.back();
        last_index_ = stream.get_next_index() - 1;
      }
    } catch (const IndexNotRetained& error) {
      min_snapshot_index = std::max<Index>(error.get_first_available_index(), 1) - 1;
    }
    min_snapshot_index = std::max(min_snapshot_index, last_index_ + 1);
  }
}

std::vector<Membership> MembershipScan::list_memberships(const std::vector<LogEnd>& log_ends) const {
  std::vector<Membership> memberships;
  if (membership_.member_count > 0) memberships.push_back(membership_);
  for (const LogEnd& log_end : log_ends) append_memberships(log_end.entries, last_index_ + 1, memberships);
  return memberships;
}

}  // namespace flatlog
