#include "history/history_index.h"

#include <gtest/gtest.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/arena.h"
#include "events/ledger_publisher.h"
#include "flatlog/ledger_card.h"
#include "os/linux_clock.h"
#include "os/scoped_directory.h"

namespace {

std::atomic<bool> blocks_compactions = false;
std::atomic<bool> has_blocked_compaction = false;

}  // namespace

// These replace the C library's functions, also for the shared libraries of C++ and RocksDB.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

// Reports a volume of 1 MiB, two fifths of which the first compaction's input exceeds.
extern "C" int statvfs(const char* /*path*/, struct statvfs* status) noexcept {
  *status = {.f_bsize = 4096, .f_frsize = 4096, .f_blocks = 256};
  return 0;
}

extern "C" int fdatasync(int descriptor) {
  std::array<char, 16> thread_name{};
  pthread_getname_np(pthread_self(), thread_name.data(), thread_name.size());
  while (blocks_compactions && std::string_view(thread_name.data()).starts_with("rocksdb:low")) {
    has_blocked_compaction = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace flatlog::history {
namespace {

class HistoryIndexTest : public testing::Test {
 protected:
  HistoryIndexTest() {
    machine_->apply_version(publisher_->get_type().max_version);
    machine_->apply_settings(machine_->get_local_settings());
    store_.start_stream({});
  }
  ~HistoryIndexTest() override { blocks_compactions = false; }

  // Each event has three keys.
  void append_holds(int hold_count) {
    events::BlockBuilder builder(store_.get_last_header());
    std::array<std::byte, kMaxResultBytes> result{};
    while (hold_count-- > 0) {
      const CommandContext context{++last_index_};
      const auto request = ledger::card::encode_request({.operation = ledger::card::Operation::kHold,
                                                         .id = {last_index_},
                                                         .account_id = last_index_,
                                                         .hold_id = {last_index_},
                                                         .amount = 1});
      publisher_->prepare_command(*machine_, get_bytes(request));
      const std::size_t size_bytes = machine_->apply_command(context, get_bytes(request), result);
      builder.start_entry({last_index_});
      publisher_->publish_entry(*machine_, {context, 0, true, 0, get_bytes(request), Bytes(result).first(size_bytes)},
                                builder);
    }
    store_.append_block(builder.take_block());
  }

  [[nodiscard]] bool is_indexed() const { return index_.get_complete_index() == last_index_; }

  ScopedDirectory directory_{create_unique_directory("/dev/shm", "flatlog-history-")};
  std::unique_ptr<EventPublisher> publisher_ = events::create_ledger_publisher();
  Arena arena_;
  std::unique_ptr<StateMachine> machine_ = publisher_->get_type().create(
      {{"max_accounts", 64}, {"max_holds", 64}, {"max_early_releases", 64}, {"max_card_records", 8192}}, arena_);
  events::EventStore store_{{.directory = directory_.get_path(), .retention_bytes = 8 * kMebibyte}};
  HistoryIndex index_{directory_.get_path() / "history", store_};
  Index last_index_ = 0;
};

TEST_F(HistoryIndexTest, IndexAboveItsPartOfTheVolumeWaitsForARunningCompaction) {
  blocks_compactions = true;
  while (!has_blocked_compaction) {
    if (is_indexed()) append_holds(1000);
    ASSERT_LT(last_index_, 2'000'000U);
    LinuxClock().sleep_for(kMillisecond);
  }
  // A shard repeats its check after 100 ms, so it can pass only one that preceded the compaction.
  int attempt_count = 0;
  do {
    ASSERT_LT(++attempt_count, 10);
    append_holds(1);
    LinuxClock().sleep_for(300 * kMillisecond);
  } while (is_indexed());

  blocks_compactions = false;
  while (!is_indexed()) LinuxClock().sleep_for(kMillisecond);
}

}  // namespace
}  // namespace flatlog::history
