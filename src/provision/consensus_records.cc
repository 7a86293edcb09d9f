#include "provision/consensus_records.h"

#include <algorithm>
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

// Follows a StoredSeal, where version 0.4 ignores it.
struct StoredSealSequence {
  static constexpr std::uint32_t kMagic = 0x51534c46;  // "FLSQ"

  RecordPrefix prefix;
  std::uint64_t sequence = 0;
};

using SealFileBytes = std::array<std::byte, sizeof(StoredSeal) + sizeof(StoredSealSequence)>;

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

SealFileBytes encode_seal_file(const SealRecord& record) {
  SealFileBytes bytes{};
  StoredSeal seal{.generation = record.generation};
  StoredSealSequence sequence{.sequence = record.sequence};
  encode_record(seal, 0, bytes);
  encode_record(sequence, 0, MutableBytes(bytes).subspan(sizeof(StoredSeal)));
  return bytes;
}

SealRecord load_seal_file(const std::filesystem::path& path, std::string_view remedy) {
  SealFileBytes bytes{};
  if (!read_file_prefix(path, bytes)) return {};
  const auto sequence = decode_record<StoredSealSequence>(Bytes(bytes).subspan(sizeof(StoredSeal)), 0);
  return {load_file(path, StoredSeal(), remedy).generation, sequence ? sequence->sequence : 0};
}

// A file that was not writable may have missed several generations. The sequences alone prove no order, because the
// files may be from different hosts of the replica, and nor do the generations, because a peer's seal may be lower.
SealGeneration select_seal_generation(const SealRecord& original, const SealRecord& copy) {
  const auto is_outdated = [](const SealRecord& record, const SealRecord& other) {
    return record.sequence != 0 && record.sequence < other.sequence && record.generation < other.generation;
  };
  if (is_outdated(copy, original)) return original.generation;
  const bool uses_copy = is_outdated(original, copy) || supersedes_generation(copy.generation, original.generation);
  return uses_copy ? copy.generation : original.generation;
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
  const SealRecord original = load_seal_file(files.seal_record, seal_remedy);
  std::optional<SealRecord> loaded_copy;
  try {
    loaded_copy = load_seal_file(seal_copy_file_.path, seal_remedy);
    copied_generation_ = loaded_copy->generation;
  } catch (const Error&) {
    if (original.generation == 0) throw;
  }
  const SealRecord copy = loaded_copy.value_or(SealRecord());
  seal_ = {select_seal_generation(original, copy), std::max(original.sequence, copy.sequence)};
  tasks.seal.saved_generation = original.generation;
  tasks.seal.generation = seal_.generation;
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
  if (seal_.generation == copied_generation_ || now_ns < seal_copy_file_.retry_time_ns) return;
  copied_generation_ = seal_.generation;
  const auto write =
      std::make_shared<std::packaged_task<RecordFile()>>([file = seal_copy_file_, seal = seal_, now_ns]() mutable {
        // A directory without metadata may be the mount point of a missing volume.
        if (std::error_code error; std::filesystem::exists(file.path.parent_path() / kMetadataFileName, error)) {
          std::ignore = file.try_save_content(encode_seal_file(seal), now_ns);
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
  const SealGeneration generation = tasks_.seal.generation;
  if (generation != seal_.generation) seal_ = {generation, seal_.sequence + 1};
  copy_seal(now_ns);
  if (generation != tasks_.seal.saved_generation && seal_file_.try_save_content(encode_seal_file(seal_), now_ns)) {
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
