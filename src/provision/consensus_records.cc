#include "provision/consensus_records.h"

#include <memory>
#include <system_error>
#include <thread>
#include <utility>

#include "base/logging.h"
#include "os/small_file.h"
#include "storage/disk_format.h"
#include "storage/identity/metadata_file.h"

namespace flatlog {
namespace {

struct StoredMembership {
  static constexpr std::uint32_t kMagic = 0x534d4c46;  // "FLMS"

  RecordPrefix prefix;
  MembershipRecord record;
};

struct StoredSeal {
  static constexpr std::uint32_t kMagic = 0x4c534c46;  // "FLSL"

  RecordPrefix prefix;
  SealGeneration generation = 0;
};

template <FixedLayout Record>
using RecordBytes = std::array<std::byte, sizeof(Record)>;

template <FixedLayout Record>
RecordBytes<Record> encode_file(Record record) {
  RecordBytes<Record> bytes{};
  encode_record(record, 0, bytes);
  return bytes;
}

// Returns `initial_record` if there is no file. `remedy` continues the error message about a corrupt one.
template <FixedLayout Record>
Record load_file(const std::filesystem::path& path, const Record& initial_record, std::string_view remedy) {
  RecordBytes<Record> bytes{};
  if (!read_file_prefix(path, bytes)) return initial_record;
  const std::optional<Record> record = decode_record<Record>(bytes, 0);
  if (!record) throw_error("{} is corrupt{}", path.native(), remedy);
  return *record;
}

// The founders need no record, since no membership precedes theirs. But cluster.toml may have been edited, so they are
// trusted only if they show that no member was removed.
MembershipRecord get_initial_record(const Membership& founders) {
  const bool are_all_listed = founders.highest_used_id == founders.member_count;
  return {.rank = are_all_listed ? founders.get_rank() : MembershipRecord::kInitialRank};
}

}  // namespace

ConsensusRecords::ConsensusRecords(const ExternalFiles& files, const Config& config, ReplicaId id, TaskState& tasks)
    : tasks_(tasks),
      removal_file_{files.removal_record, "cannot record the removal of this replica"},
      membership_file_{files.membership_record,
                       "cannot record the membership, and no voter is added or removed until a majority has"},
      seal_file_{files.seal_record, "cannot save the seal of this replica"},
      is_removal_saved_(read_file_prefix(files.removal_record, {})),
      seal_copy_file_{config.get_node(id).data_directory / fmt::format("metadata.seal-{}", config.cluster_id),
                      "cannot copy the seal of this replica to its data directory"} {
  tasks.latches.is_removed = is_removal_saved_;
  if (is_removal_saved_) {
    log_message(LogLevel::kWarning, "this replica was removed from the cluster, as {} records",
                files.removal_record.native());
  }
  const StoredMembership initial_membership{.record = get_initial_record(config.get_founding_membership())};
  const char* membership_remedy = "; replace it with that file of a current voter, or delete it";
  tasks.saved_membership_record.store(load_file(files.membership_record, initial_membership, membership_remedy).record);
  const std::string seal_remedy = fmt::format(
      ", so it is unknown whether replica {} is sealed. If no cluster was recovered from this one, delete the file; "
      "otherwise keep the replica stopped",
      id);
  const SealGeneration generation = load_file(files.seal_record, StoredSeal(), seal_remedy).generation;
  try {
    copied_generation_ = load_file(seal_copy_file_.path, StoredSeal(), seal_remedy).generation;
  } catch (const Error&) {
    if (generation == 0) throw;
  }
  tasks.seal.saved_generation = generation;
  const bool uses_copy = copied_generation_ && supersedes_generation(*copied_generation_, generation);
  tasks.seal.generation = uses_copy ? *copied_generation_ : generation;
}

void ConsensusRecords::check_last_index(Index last_index) const {
  const Index recorded_index = tasks_.saved_membership_record.load().committed_id.index;
  if (last_index >= recorded_index) return;
  log_message(LogLevel::kWarning,
              "the log ends at index {}, but {} records a membership that was committed by index {}; this replica "
              "elects no leader without that entry. See \"Later log\" in docs/operations/runbook.md",
              last_index, membership_file_.path.native(), recorded_index);
}

void ConsensusRecords::copy_seal(Nanoseconds now_ns) {
  if (seal_copy_write_.valid()) {
    if (seal_copy_write_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    seal_copy_file_ = seal_copy_write_.get();
    if (seal_copy_file_.retry_time_ns != 0) copied_generation_.reset();
  }
  const SealGeneration generation = tasks_.seal.generation;
  if (generation == copied_generation_ || now_ns < seal_copy_file_.retry_time_ns) return;
  copied_generation_ = generation;
  const auto write =
      std::make_shared<std::packaged_task<RecordFile()>>([file = seal_copy_file_, generation, now_ns]() mutable {
        // A directory without metadata may be the mount point of a missing volume.
        if (std::error_code error; std::filesystem::exists(file.path.parent_path() / kMetadataFileName, error)) {
          std::ignore = file.try_save_content(encode_file(StoredSeal{.generation = generation}), now_ns);
        } else {
          file.retry_time_ns = now_ns + kSecond;
        }
        return file;
      });
  seal_copy_write_ = write->get_future();
  try {
    std::thread([write] { (*write)(); }).detach();
  } catch (const std::system_error&) {
    (*write)();  // At the limit of tasks.
  }
}

void ConsensusRecords::save_changes(const MembershipRecord& membership, Nanoseconds now_ns) {
  copy_seal(now_ns);
  const SealGeneration generation = tasks_.seal.generation;
  if (generation != tasks_.seal.saved_generation &&
      seal_file_.try_save_content(encode_file(StoredSeal{.generation = generation}), now_ns)) {
    tasks_.seal.saved_generation = generation;
  }
  if (tasks_.latches.is_removed && !is_removal_saved_) is_removal_saved_ = removal_file_.try_save_content({}, now_ns);
  if (membership.rank > tasks_.saved_membership_record.load().rank &&
      membership_file_.try_save_content(encode_file(StoredMembership{.record = membership}), now_ns)) {
    tasks_.saved_membership_record.store(membership);
  }
}

bool ConsensusRecords::RecordFile::try_save_content(Bytes content, Nanoseconds now_ns) {
  if (now_ns < retry_time_ns) return false;
  try {
    replace_file(path, content, std::filesystem::perms{0644});
    retry_time_ns = 0;
    return true;
  } catch (const std::exception& error) {
    if (std::exchange(retry_time_ns, now_ns + kSecond) == 0)
      log_message(LogLevel::kError, "{}: {}", failure_message, error.what());
    return false;
  }
}

}  // namespace flatlog
