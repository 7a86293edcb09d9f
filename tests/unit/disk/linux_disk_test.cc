#include "disk/linux_disk.h"

#include <fcntl.h>
#include <liburing.h>

#include <array>
#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "backends.h"
#include "base/units.h"
#include "disk/linux_file.h"
#include "disk/write_backend.h"
#include "os/cpu_set.h"
#include "os/linux_clock.h"
#include "support/io_test_support.h"
#include "support/system_call_failure.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBlockBytes = kDiskBufferAlignment;
constexpr const char* kVolatileParent = "/dev/shm";
constexpr fs::perms kPrivateFileMode = fs::perms::owner_read | fs::perms::owner_write;

struct alignas(kBlockBytes) Block {
  explicit Block(std::uint8_t value = 0) { bytes.fill(std::byte{value}); }
  std::array<std::byte, kBlockBytes> bytes;
};

// The working directory is in the build tree, which is on a real disk more often than /tmp is.
class LinuxDiskTest : public testing::Test {
 protected:
  TestDirectory directory_{fs::current_path()};
  fs::path path_ = directory_.get_path() / "parent" / "data";
  LinuxDiskOptions options_{.allow_volatile_storage = true};
};

TEST_F(LinuxDiskTest, CreatesPrivateDirectoryAndDirectFiles) {
  const auto disk = open_linux_disk(path_ / "", options_);
  const auto file = disk->open_file("segment");
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(path_ / "segment").permissions(), kPrivateFileMode);
  EXPECT_NE(fcntl(dynamic_cast<LinuxFile&>(*file).get_descriptor(), F_GETFL) & O_DIRECT, 0);
  EXPECT_GT(disk->get_free_bytes(), 0);
}

TEST_F(LinuxDiskTest, WritesRenamesAndReadsToTheEndOfTheFile) {
  const auto disk = open_linux_disk(path_, options_);
  const Block written(7);
  disk->open_file("old")->write_at(kBlockBytes, written.bytes);
  disk->rename_file("old", "new");
  disk->sync_directory();
  EXPECT_THAT(disk->list_files(), testing::ElementsAre("new"));

  const auto file = disk->open_file("new");
  std::array<Block, 3> blocks;
  EXPECT_EQ(file->read_at(0, std::as_writable_bytes(std::span(blocks))), 2 * kBlockBytes);
  EXPECT_EQ(blocks[1].bytes, written.bytes);
  auto first_read = file->start_read(kBlockBytes, blocks[2].bytes);
  EXPECT_EQ(file->start_read(2 * kBlockBytes, blocks[0].bytes).get(), 0);
  EXPECT_EQ(first_read.get(), kBlockBytes);
  EXPECT_EQ(blocks[2].bytes, written.bytes);
  fs::resize_file(path_ / "new", kBlockBytes + 100);
  EXPECT_EQ(file->read_at(0, std::as_writable_bytes(std::span(blocks))), kBlockBytes + 100);
  EXPECT_EQ(file->get_size_bytes(), kBlockBytes + 100);
}

TEST_F(LinuxDiskTest, ReadErrorAndLackOfSpaceHaveTypesOfTheirOwn) {
  Block block;
  const auto open_file = [](const char* path) {
    return LinuxFile(FileDescriptor(open(path, O_RDWR | O_CLOEXEC)), path, nullptr);
  };
  // Address 0 is not mapped, which gives EIO.
  EXPECT_THROW(open_file("/proc/self/mem").read_at(0, block.bytes), UnreadableBlock);
  EXPECT_THROW(open_file("/dev/full").write_at(0, block.bytes), DiskFull);
}

TEST_F(LinuxDiskTest, FileSizeLimitCountsAsAFullDisk) {
  const auto file = open_linux_disk(path_, options_)->open_file("snapshot-0");
  std::async(std::launch::async, [&] {
    fail_system_call(SYS_pwrite64, EFBIG);
    EXPECT_THROW(file->write_at(0, Block().bytes), DiskFull);
  }).get();
}

TEST_F(LinuxDiskTest, WriterExcludesEveryoneAndReadersExcludeWriters) {
  const LinuxDiskOptions read_only{.is_read_only = true};
  EXPECT_THAT([&] { open_linux_disk(path_, read_only); }, match_error("No such file"));
  auto disk = open_linux_disk(path_, options_);
  EXPECT_THAT([&] { open_linux_disk(path_, options_); }, match_error("locked by another process"));
  EXPECT_THAT([&] { open_linux_disk(path_, read_only); }, match_error("locked by another process"));
  disk.reset();
  disk = open_linux_disk(path_, read_only);
  EXPECT_THAT([&] { open_linux_disk(path_, read_only)->open_file("missing"); }, match_error("No such file"));
  EXPECT_THAT([&] { open_linux_disk(path_, options_); }, match_error("locked by another process"));
}

// A write in flight keeps its file open, as `file` does here, after the directory's lock is gone.
TEST_F(LinuxDiskTest, OpeningWaitsForTheFileOfAnEarlierWrite) {
  for (const char* name : {"segment-0000", "metadata"}) {
    auto file = open_linux_disk(path_, options_)->open_file(name);
    auto disk = std::async(std::launch::async, [&] { return open_linux_disk(path_, options_); });
    EXPECT_EQ(disk.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
    file.reset();
    EXPECT_THAT(disk.get()->list_files(), testing::ElementsAre(name));
    fs::remove(path_ / name);
  }
}

TEST_F(LinuxDiskTest, OpeningIgnoresTheLocksOfOtherFiles) {
  std::vector<std::unique_ptr<File>> locked_files;
  for (const char* name : {"serve.lock", "metadata.lock", "segment-0000.lock"}) {
    auto disk = std::async(std::launch::async, [&] { return open_linux_disk(path_, options_); });
    if (disk.wait_for(std::chrono::seconds(30)) == std::future_status::timeout) locked_files.clear();
    locked_files.push_back(disk.get()->open_file(name));
  }
  EXPECT_EQ(locked_files.size(), 3);
}

TEST_F(LinuxDiskTest, FileLosesItsPathWhenAParentDirectoryIsReplaced) {
  const auto disk = open_linux_disk(path_, options_);
  const std::string name = "segment";
  const auto file = disk->open_file(name);
  const fs::path old_parent = directory_.get_path() / "old";
  fs::rename(path_.parent_path(), old_parent);
  fs::copy(old_parent, path_.parent_path(), fs::copy_options::recursive);
  std::ofstream(path_ / "other") << "text";
  EXPECT_FALSE(disk->has_directory());
  EXPECT_EQ(disk->find_file_size(name, *file), std::nullopt);
  EXPECT_THAT(disk->list_files(), testing::ElementsAre(name));

  fs::remove_all(path_.parent_path());
  fs::rename(old_parent, path_.parent_path());
  EXPECT_TRUE(disk->has_directory());
  EXPECT_EQ(disk->find_file_size(name, *file), 0);
}

TEST_F(LinuxDiskTest, RefusesVolatileStorageByDefault) {
  const TestDirectory directory(kVolatileParent);
  EXPECT_THAT([&] { open_linux_disk(directory.get_path()); }, match_error("allow_volatile_storage = true"));
  EXPECT_THAT(describe_disk(directory.get_path()), testing::HasSubstr("not durable"));
}

TEST_F(LinuxDiskTest, DescribesWriteCacheAndFua) {
  if (is_volatile_storage(directory_.get_path())) GTEST_SKIP() << "the working directory is on tmpfs";
  EXPECT_THAT(describe_disk(directory_.get_path()), testing::ContainsRegex("write cache.*FUA"));
}

TEST_F(LinuxDiskTest, IoUringSetupFailureNamesTheAlternative) {
  options_.backend = DiskBackend::kIoUring;
  const auto disk = open_linux_disk(path_, options_);
  constexpr std::size_t kDepthAboveKernelLimit = 100'000;
  EXPECT_THAT([&] { disk->create_write_queue(kDepthAboveKernelLimit); }, match_error("disk_backend = \"aio\""));
}

// Makes io_uring_setup fail in this process. The default profile of a container does so with EPERM.
void fail_io_uring_setup(std::uint32_t error_number) { fail_system_call(SYS_io_uring_setup, error_number); }

TEST_F(LinuxDiskTest, ReadAheadWorksAtTheLimitOfTasks) {
  // A new process has no read-ahead thread yet.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto read_without_threads = [this] {
    Block block(1);
    LinuxFile file(FileDescriptor(open("/dev/zero", O_RDONLY | O_CLOEXEC)), "/dev/zero", nullptr);
    fs::remove_all(directory_.get_path());
    fail_system_call(SYS_clone, EAGAIN);
    fail_system_call(SYS_clone3, EAGAIN);
    _exit(file.start_read(0, block.bytes).get() == kBlockBytes && block.bytes == Block().bytes ? 0 : 1);
  };
  EXPECT_EXIT(read_without_threads(), testing::ExitedWithCode(0), "");
}

TEST_F(LinuxDiskTest, AutomaticBackendWritesThroughAioWhereIoUringIsForbidden) {
  const auto disk = open_linux_disk(path_, options_);
  const auto file = disk->open_file("segment");
  const Block written(7);
  const auto write_block = [&] {
    fail_io_uring_setup(EPERM);
    const auto queue = disk->create_write_queue(1);
    queue->submit_write(*file, 0, written.bytes, 5);
    _exit(wait_until([&] { return queue->poll_completion() == 5; }) ? 0 : 1);
  };
  EXPECT_EXIT(write_block(), testing::ExitedWithCode(0), "uses Linux AIO.*forbids io_uring");
  Block block;
  ASSERT_EQ(file->read_at(0, block.bytes), kBlockBytes);
  EXPECT_EQ(block.bytes, written.bytes);
}

// The rings of all processes of a user count against one RLIMIT_MEMLOCK.
TEST_F(LinuxDiskTest, ExhaustedLockLimitIsReportedWhenTheQueueIsCreated) {
  const auto disk = open_linux_disk(path_, options_);
  const auto create_queue = [&] {
    const rlimit limit{4096, 4096};
    CHECK(setrlimit(RLIMIT_MEMLOCK, &limit) == 0);
    fail_io_uring_setup(ENOMEM);
    _exit(disk->create_write_queue(1) != nullptr ? 0 : 1);
  };
  EXPECT_EXIT(create_queue(), testing::ExitedWithCode(0), "uses Linux AIO.*RLIMIT_MEMLOCK=4096 bytes");
}

// On tmpfs the flags of a file alone decide whether its writes need a kernel worker.
class IoUringWorkerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!is_io_uring_allowed()) GTEST_SKIP() << "io_uring is forbidden here";
    try {
      file_ = disk_->open_file("segment");
    } catch (const Error& error) {
      GTEST_SKIP() << error.what();
    }
    file_->write_at(0, block_.bytes);
  }

  [[nodiscard]] int get_descriptor() const { return dynamic_cast<LinuxFile&>(*file_).get_descriptor(); }

  // Writes from a new thread, which has its own workers, and returns the affinity of each of them.
  std::vector<cpu_set_t> write_and_list_workers(std::span<const int> worker_cpus) {
    std::vector<cpu_set_t> affinities;
    std::jthread([&] {
      const auto backend = create_io_uring_backend(1, worker_cpus);
      for (int count = 0; count < 16; ++count) {
        backend->start_write({get_descriptor(), 0, block_.bytes});
        std::optional<WriteCompletion> completion;
        ASSERT_TRUE(wait_until([&] { return (completion = backend->reap_completion()).has_value(); }));
        EXPECT_EQ(completion.value_or(WriteCompletion{}).result, kBlockBytes);
      }
      for (const fs::directory_entry& task : fs::directory_iterator("/proc/self/task")) {
        std::string name;
        std::ifstream(task.path() / "comm") >> name;
        if (name != fmt::format("iou-wrk-{}", gettid())) continue;
        sched_getaffinity(std::stoi(task.path().filename()), sizeof(cpu_set_t), &affinities.emplace_back());
      }
    }).join();
    return affinities;
  }

  TestDirectory directory_{kVolatileParent};
  std::unique_ptr<Disk> disk_ = open_linux_disk(directory_.get_path(), {.allow_volatile_storage = true});
  std::unique_ptr<File> file_;
  Block block_;
};

// io_uring runs every fsync on a worker, so a durable write must be a single request.
TEST_F(IoUringWorkerTest, DurableOverwriteStartsNoWorker) {
  const int flags = fcntl(get_descriptor(), F_GETFL);
  EXPECT_EQ(flags & O_SYNC, 0);
  if (!FileDescriptor(open((directory_.get_path() / "segment").c_str(), O_RDONLY | O_DIRECT)).is_open())
    GTEST_SKIP() << "tmpfs has no O_DIRECT before Linux 6.6";
  EXPECT_NE(flags & O_DIRECT, 0);
  EXPECT_EQ(write_and_list_workers({}).size(), 0);
}

TEST_F(IoUringWorkerTest, WorkersAreLimitedToTheDepthAndRunOnWorkerCpus) {
  ASSERT_EQ(fcntl(get_descriptor(), F_SETFL, fcntl(get_descriptor(), F_GETFL) & ~O_NONBLOCK), 0);
  const std::array worker_cpus = {sched_getcpu()};
  const std::vector<cpu_set_t> affinities = write_and_list_workers(worker_cpus);
  if (affinities.empty()) GTEST_SKIP() << "this kernel writes to tmpfs without a worker";
  EXPECT_EQ(affinities.size(), 1);
  const cpu_set_t expected = make_cpu_set(worker_cpus);
  EXPECT_TRUE(CPU_EQUAL(affinities.data(), &expected));
}

class WriteQueueTest : public LinuxDiskTest, public testing::WithParamInterface<DiskBackend> {
 protected:
  static constexpr std::size_t kDepth = 4;

  void SetUp() override {
    if (GetParam() == DiskBackend::kIoUring && !is_io_uring_allowed()) GTEST_SKIP() << "io_uring is forbidden here";
  }

  void open_queue() {
    options_.backend = GetParam();
    options_.faults = &faults_;
    disk_ = open_linux_disk(path_, options_);
    file_ = disk_->open_file("segment");
    for (std::size_t index = 0; index < kDepth; ++index) file_->write_at(index * kBlockBytes, block_.bytes);
    queue_ = disk_->create_write_queue(kDepth);
  }

  std::optional<std::uint64_t> wait_completion() {
    std::optional<std::uint64_t> token;
    return wait_until([&] { return (token = queue_->poll_completion()).has_value(); }) ? token : std::nullopt;
  }

  Block block_;
  InjectedFaults faults_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<File> file_;
  std::unique_ptr<WriteQueue> queue_;
};

TEST_P(WriteQueueTest, CompletesEachWriteOnceWithItsData) {
  open_queue();
  EXPECT_EQ(queue_->get_wait_descriptor(), -1);
  const std::array blocks{Block(1), Block(2), Block(3), Block(4)};
  for (std::size_t index = 0; index < kDepth; ++index) {
    queue_->submit_write(*file_, index * kBlockBytes, blocks[index].bytes, 10 + index);
  }
  std::set<std::optional<std::uint64_t>> tokens;
  for (std::size_t index = 0; index < kDepth; ++index) tokens.insert(wait_completion());
  EXPECT_THAT(tokens, testing::ElementsAre(10, 11, 12, 13));
  EXPECT_EQ(queue_->poll_completion(), std::nullopt);
  for (std::size_t index = 0; index < kDepth; ++index) {
    ASSERT_EQ(file_->read_at(index * kBlockBytes, block_.bytes), kBlockBytes);
    EXPECT_EQ(block_.bytes, blocks[index].bytes);
  }
}

TEST_P(WriteQueueTest, SplitWriteCompletesOnceWithItsData) {
  options_.background_part_size_bytes = kBlockBytes;
  options_.uses_wait_descriptor = true;
  open_queue();
  const std::array blocks{Block(1), Block(2), Block(3)};
  queue_->submit_write(*file_, kBlockBytes, std::as_bytes(std::span(blocks)), 7, 3600 * kSecond);
  std::optional<std::uint64_t> token;
  while (!token && is_readable(queue_->get_wait_descriptor(), 30'000)) token = queue_->poll_completion();
  EXPECT_EQ(token, 7);
  EXPECT_EQ(queue_->poll_completion(), std::nullopt);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    ASSERT_EQ(file_->read_at((index + 1) * kBlockBytes, block_.bytes), kBlockBytes);
    EXPECT_EQ(block_.bytes, blocks[index].bytes);
  }
}

TEST_P(WriteQueueTest, WrapsTheCompletionRingWithoutAllocatingOrFaulting) {
  const TestDirectory directory(kVolatileParent);
  path_ = directory.get_path();
  open_queue();
  std::uint64_t completion_count = 0;
  const auto write_blocks = [&](int count) {
    for (int index = 0; index < count; ++index) {
      queue_->submit_write(*file_, 0, block_.bytes, 1);
      completion_count += wait_completion().value_or(0);
    }
  };
  write_blocks(1);
  expect_no_allocation_or_fault([&] { write_blocks(2000); });
  EXPECT_EQ(completion_count, 2001);
}

TEST_P(WriteQueueTest, WaitDescriptorSignalsEachDelayedCompletionAndThenClears) {
  options_.uses_wait_descriptor = true;
  options_.emulated_write_latency_ns = 2 * kMillisecond;
  faults_.store({.disk_delay_ns = 3 * kMillisecond});
  open_queue();
  const int descriptor = queue_->get_wait_descriptor();
  EXPECT_FALSE(is_readable(descriptor));
  const Nanoseconds start_ns = read_monotonic_ns();
  queue_->submit_write(*file_, 0, block_.bytes, 1);
  queue_->submit_write(*file_, kBlockBytes, block_.bytes, 1);
  for (int completion_count = 0; completion_count < 2;) {
    ASSERT_TRUE(is_readable(descriptor, 30'000));
    if (!queue_->poll_completion()) continue;
    EXPECT_GE(read_monotonic_ns() - start_ns, 5 * kMillisecond);
    ++completion_count;
  }
  EXPECT_TRUE(wait_until([&] { return !queue_->poll_completion() && !is_readable(descriptor); }));
}

TEST_P(WriteQueueTest, InjectedDelayHoldsOnlyItsOwnWriteAndDoesNotBlock) {
  open_queue();
  faults_.store({.disk_delay_ns = 3600 * kSecond});
  queue_->submit_write(*file_, 0, block_.bytes, 1);
  faults_.store({});
  queue_->submit_write(*file_, kBlockBytes, block_.bytes, 2);
  EXPECT_EQ(wait_completion(), 2);
  EXPECT_EQ(queue_->poll_completion(), std::nullopt);
}

TEST_P(WriteQueueTest, InjectedErrorFailsWrites) {
  open_queue();
  faults_.store({.disk_error_number = ENOSPC});
  queue_->submit_write(*file_, 0, block_.bytes, 1);
  EXPECT_THAT([&] { wait_completion(); }, match_error("segment: No space left"));
  EXPECT_THAT([&] { file_->write_at(0, block_.bytes); }, match_error("segment: No space left"));
}

TEST_P(WriteQueueTest, AlignmentErrorNamesTheBlockSize) {
  open_queue();
  faults_.store({.disk_error_number = EINVAL});
  EXPECT_THAT([&] { file_->write_at(0, block_.bytes); }, match_error("logical blocks of at most 4096 bytes"));
}

TEST_P(WriteQueueTest, KernelErrorFailsTheWrite) {
  open_queue();
  LinuxFile read_only_file(FileDescriptor(open((path_ / "segment").c_str(), O_RDONLY | O_CLOEXEC)), "segment", nullptr);
  queue_->submit_write(read_only_file, 0, block_.bytes, 1);
  EXPECT_THAT([&] { wait_completion(); }, match_error("cannot write 4096 bytes at offset 0 of segment"));
}

TEST_P(WriteQueueTest, ShortWriteFails) {
  open_queue();
  const std::array<Block, 2> blocks;
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{kBlockBytes, original_limit.rlim_max};
  const auto write_across_limit = [&] {
    setrlimit(RLIMIT_FSIZE, &limit);
    queue_->submit_write(*file_, 0, std::as_bytes(std::span(blocks)), 1);
    wait_completion();
  };
  const bool is_reported = testing::Value(write_across_limit, match_error("short write of 4096 bytes"));
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  EXPECT_TRUE(is_reported);
}

INSTANTIATE_TEST_SUITE_P(Backends, WriteQueueTest, get_all_backends(), get_backend_name);

class MarkerPageTest : public testing::Test {
 protected:
  std::unique_ptr<MarkerPage> open_page() { return open_marker_page(directory_.get_path(), 7, 1); }

  TestDirectory directory_{kVolatileParent};
  fs::path path_ = get_marker_path(directory_.get_path(), 7, 1);
};

TEST_F(MarkerPageTest, StartsZeroAndSurvivesReopening) {
  auto page = open_page();
  const MutableBytes bytes = page->get_bytes();
  expect_no_allocation_or_fault([&] { bytes.back() = std::byte{9}; });
  EXPECT_THAT(bytes.first(bytes.size() - 1), testing::Each(std::byte{0}));
  page.reset();
  EXPECT_EQ(open_page()->get_bytes().back(), std::byte{9});
  EXPECT_EQ(open_marker_page(directory_.get_path(), 7, 2)->get_bytes().back(), std::byte{0});
  EXPECT_EQ(fs::status(path_).permissions(), kPrivateFileMode);
}

TEST_F(MarkerPageTest, RefusesLinksAndSharedFiles) {
  const fs::path target = directory_.get_path() / "target";
  std::ofstream(target) << "text";
  fs::permissions(target, kPrivateFileMode);
  fs::create_symlink(target, path_);
  EXPECT_THAT([&] { open_page(); }, match_error("symbolic link"));
  fs::remove(path_);
  fs::create_hard_link(target, path_);
  EXPECT_THAT([&] { open_page(); }, match_error("2 links"));
  fs::remove(target);
  fs::permissions(path_, fs::perms::others_write, fs::perm_options::add);
  EXPECT_THAT([&] { open_page(); }, match_error("mode 602"));
  EXPECT_EQ(fs::file_size(path_), 4);
}

TEST_F(MarkerPageTest, RefusesPersistentDirectory) {
  const TestDirectory directory(fs::current_path());
  if (is_volatile_storage(directory.get_path())) GTEST_SKIP() << "the working directory is on tmpfs";
  EXPECT_THAT([&] { open_marker_page(directory.get_path(), 7, 1); }, match_error("must not survive a reboot"));
}

}  // namespace
}  // namespace flatlog
