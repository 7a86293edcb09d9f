#include "support/simulated_disk.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/units.h"

namespace flatlog {

class SimulatedDisk::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<SimulatedInode> inode) : disk_(disk), inode_(std::move(inode)) {}

  std::size_t read_at(std::uint64_t offset, MutableBytes buffer) override {
    disk_.check_alignment(offset, buffer);
    disk_.wait_for_device();
    if (offset >= get_size_bytes()) return 0;
    const std::size_t size_bytes = std::min(buffer.size(), get_size_bytes() - offset);
    const auto unreadable = inode_->unreadable_blocks.lower_bound(offset / disk_.get_block_size_bytes());
    if (unreadable != inode_->unreadable_blocks.end() &&
        *unreadable * disk_.get_block_size_bytes() < offset + size_bytes) {
      throw UnreadableBlock(fmt::format("cannot read offset {} of {}: Input/output error", offset, disk_.get_path()));
    }
    copy_bytes(buffer, Bytes(inode_->cached).subspan(offset, size_bytes));
    disk_.read_bytes_ += size_bytes;
    return size_bytes;
  }

  std::future<std::size_t> start_read(std::uint64_t offset, MutableBytes buffer) override {
    std::promise<std::size_t> promise;
    try {
      promise.set_value(read_at(offset, buffer));
    } catch (const UnreadableBlock&) {
      promise.set_exception(std::current_exception());
    }
    return promise.get_future();
  }

  void write_at(std::uint64_t offset, Bytes bytes) override {
    disk_.begin_operation();
    disk_.check_write_failure();
    disk_.check_snapshot_space(*inode_, offset);
    disk_.write_cache(*inode_, offset, bytes);
    disk_.wait_for_device();
  }

  void sync_data() override {
    disk_.begin_operation();
    disk_.wait_for_device();
    disk_.check_write_failure();
    disk_.flush_range(*inode_, 0, get_size_bytes());
  }

  void redirect_to(const File& other) override { inode_ = dynamic_cast<const SimulatedFile&>(other).inode_; }

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return inode_->cached.size(); }
  [[nodiscard]] std::size_t get_block_size_bytes() const override { return disk_.get_block_size_bytes(); }
  [[nodiscard]] const std::shared_ptr<SimulatedInode>& get_inode() const { return inode_; }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<SimulatedInode> inode_;
};

class SimulatedDisk::SimulatedWriteQueue final : public WriteQueue {
 public:
  SimulatedWriteQueue(SimulatedDisk& disk, std::size_t depth) : disk_(disk), depth_(depth) {}
  SimulatedWriteQueue(const SimulatedWriteQueue&) = delete;
  SimulatedWriteQueue& operator=(const SimulatedWriteQueue&) = delete;
  ~SimulatedWriteQueue() override {
    std::erase_if(disk_.queued_writes_, [this](const QueuedWrite& write) { return write.queue == this; });
  }

  void submit_write(File& file, std::uint64_t offset, Bytes bytes, std::uint64_t token,
                    Nanoseconds /*yield_timeout_ns*/) override {
    const auto& inode = dynamic_cast<SimulatedFile&>(file).get_inode();
    CHECK(offset + bytes.size() <= inode->cached.size());
    std::size_t in_flight_count = 0;
    for (const QueuedWrite& write : disk_.queued_writes_) {
      if (write.queue == this) ++in_flight_count;
      CHECK(write.inode != inode || write.offset + write.size_bytes <= offset || offset + bytes.size() <= write.offset);
    }
    CHECK(in_flight_count < depth_);
    disk_.begin_operation();
    disk_.write_cache(*inode, offset, bytes);
    const Nanoseconds due_time_ns = disk_.clock_.get_monotonic_ns() + disk_.draw_queued_write_latency_ns();
    disk_.queued_writes_.push_back({this, inode, offset, bytes.size(), token, due_time_ns});
  }

  std::optional<std::uint64_t> poll_completion() override {
    auto& writes = disk_.queued_writes_;
    if (writes.empty()) return std::nullopt;
    const Nanoseconds now_ns = disk_.clock_.get_monotonic_ns();
    const std::size_t start_index = disk_.random_() % writes.size();
    for (std::size_t step = 0; step < writes.size(); ++step) {
      QueuedWrite& write = writes[(start_index + step) % writes.size()];
      if (write.queue != this || std::max(write.due_time_ns, disk_.stall_end_ns_) > now_ns) continue;
      std::swap(write, writes.back());
      const QueuedWrite completed = std::move(writes.back());
      writes.pop_back();
      disk_.check_write_failure();
      disk_.flush_range(*completed.inode, completed.offset, completed.size_bytes);
      if (disk_.flush_hook_ && !completed.uncorrupted_bytes.empty()) disk_.flush_hook_(completed.uncorrupted_bytes);
      return completed.token;
    }
    return std::nullopt;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return -1; }

 private:
  SimulatedDisk& disk_;
  std::size_t depth_;
};

SimulatedDisk::SimulatedDisk(Clock& clock, const SimulatedDiskOptions& options)
    : clock_(clock), options_(options), random_(options.seed) {}

std::uint64_t SimulatedDisk::get_free_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, inode] : directory_) used_bytes += inode->cached.size();
  return options_.capacity_bytes - std::min(used_bytes, options_.capacity_bytes);
}

std::vector<std::string> SimulatedDisk::list_files() const {
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, inode] : directory_) names.push_back(name);
  return names;
}

std::optional<std::uint64_t> SimulatedDisk::find_file_size(const std::string& name, const File& file) const {
  ++lookup_count_;
  const auto entry = directory_.find(name);
  if (entry == directory_.end() || entry->second != dynamic_cast<const SimulatedFile&>(file).get_inode()) {
    return std::nullopt;
  }
  return file.get_size_bytes();
}

void SimulatedDisk::delete_file(const std::string& name) {
  directory_.erase(name);
  durable_directory_.erase(name);
  record_name_change(name);
}

void SimulatedDisk::record_name_change(const std::string& name) {
  ++directory_version_;
  if (is_watching_names_) file_events_.push_back({FileEvent::Type::kNameChange, *changed_names_.insert(name).first});
}

void SimulatedDisk::start_watching() {
  file_events_.clear();
  is_watching_names_ = false;
}

void SimulatedDisk::overwrite_file(const std::string& name, const std::vector<std::byte>& content) {
  *directory_.at(name) = {content, content, std::vector<bool>(content.size() / get_block_size_bytes()), {}};
}

std::optional<FileEvent> SimulatedDisk::poll_file_event() {
  if (file_events_.empty()) return std::nullopt;
  const FileEvent event = file_events_.front();
  file_events_.pop_front();
  return event;
}

std::unique_ptr<File> SimulatedDisk::open_file(const std::string& name) {
  if (!directory_.contains(name)) {
    begin_operation();
    directory_[name] = std::make_shared<SimulatedInode>();
    ++directory_version_;
    directory_changes_.push_back({"", name, directory_[name]});
  }
  return std::make_unique<SimulatedFile>(*this, directory_[name]);
}

void SimulatedDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  begin_operation();
  const auto node = directory_.extract(old_name);
  if (node.empty()) throw_error("cannot rename {}/{}: the file does not exist", get_path(), old_name);
  directory_[new_name] = node.mapped();
  record_name_change(old_name);
  record_name_change(new_name);
  directory_changes_.push_back({old_name, new_name, node.mapped()});
}

void SimulatedDisk::sync_directory() {
  begin_operation();
  wait_for_device();
  durable_directory_ = directory_;
  directory_changes_.clear();
}

std::unique_ptr<WriteQueue> SimulatedDisk::create_write_queue(std::size_t depth) {
  return std::make_unique<SimulatedWriteQueue>(*this, depth);
}

std::optional<Nanoseconds> SimulatedDisk::get_next_completion_time_ns() const {
  if (queued_writes_.empty()) return std::nullopt;
  return std::max(std::ranges::min_element(queued_writes_, {}, &QueuedWrite::due_time_ns)->due_time_ns, stall_end_ns_);
}

void SimulatedDisk::lose_power() {
  constexpr std::array kSurvivalProbabilities = {0.0, 0.5, 0.9, 1.0};
  lose_power(kSurvivalProbabilities[random_() % kSurvivalProbabilities.size()]);
}

void SimulatedDisk::lose_power(double survival_probability) {
  crash_process();
  std::bernoulli_distribution draw_survival(survival_probability);
  for (const DirectoryChange& change : std::exchange(directory_changes_, {})) {
    if (!draw_survival(random_)) continue;
    durable_directory_.erase(change.old_name);
    durable_directory_[change.new_name] = change.inode;
  }
  directory_ = durable_directory_;
  const std::size_t block_size_bytes = options_.block_size_bytes;
  for (const auto& [name, inode] : directory_) {
    for (std::size_t block = 0; block < inode->is_block_dirty.size(); ++block) {
      if (inode->is_block_dirty[block] && draw_survival(random_)) {
        flush_range(*inode, block * block_size_bytes, block_size_bytes);
      }
    }
    inode->cached = inode->durable;
    inode->is_block_dirty.assign(inode->cached.size() / block_size_bytes, false);
  }
}

void SimulatedDisk::flip_bit(const std::string& name, std::uint64_t offset, unsigned bit_index) {
  SimulatedInode& inode = *directory_.at(name);
  for (QueuedWrite& write : queued_writes_) {
    if (write.inode.get() != &inode || !write.uncorrupted_bytes.empty()) continue;
    const Bytes bytes = Bytes(inode.cached).subspan(write.offset, write.size_bytes);
    write.uncorrupted_bytes.assign(bytes.begin(), bytes.end());
  }
  inode.cached.at(offset) ^= std::byte{1} << bit_index;
  if (offset < inode.durable.size()) inode.durable[offset] ^= std::byte{1} << bit_index;
}

void SimulatedDisk::fail_block_reads(const std::string& name, std::uint64_t offset) {
  directory_.at(name)->unreadable_blocks.insert(offset / options_.block_size_bytes);
}

void SimulatedDisk::clear_read_failures() {
  for (const auto& [name, inode] : directory_) inode->unreadable_blocks.clear();
}

bool SimulatedDisk::has_unreadable_blocks() const {
  return std::ranges::any_of(directory_, [](const auto& file) { return !file.second->unreadable_blocks.empty(); });
}

void SimulatedDisk::flip_random_bit() {
  const std::uint64_t used_bytes = options_.capacity_bytes - get_free_bytes();
  if (used_bytes == 0) return;
  std::uint64_t offset = random_() % used_bytes;
  for (const auto& [name, inode] : directory_) {
    if (offset < inode->cached.size()) {
      flip_bit(name, offset, draw_uniform(random_, 0U, 7U));
      return;
    }
    offset -= inode->cached.size();
  }
}

DiskImage SimulatedDisk::copy_image() const {
  DiskImage image;
  for (const auto& [name, inode] : directory_) image[name] = inode->cached;
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  crash_process();
  directory_.clear();
  directory_changes_.clear();
  for (const auto& [name, content] : image) {
    const std::size_t block_count = content.size() / options_.block_size_bytes;
    directory_[name] =
        std::make_shared<SimulatedInode>(SimulatedInode{content, content, std::vector<bool>(block_count), {}});
  }
  durable_directory_ = directory_;
}

void SimulatedDisk::begin_operation() {
  if (operation_hook_) operation_hook_();
  if (operations_until_crash_ == 0) return;
  if (--operations_until_crash_ == 0) throw SimulatedCrash{};
}

void SimulatedDisk::check_write_failure() const {
  if (is_failing_) throw_error("cannot write to {}: Input/output error", get_path());
}

void SimulatedDisk::check_alignment(std::uint64_t offset, Bytes buffer) const {
  CHECK(std::bit_cast<std::uintptr_t>(buffer.data()) % kDiskBufferAlignment == 0);
  CHECK(offset % options_.block_size_bytes == 0 && buffer.size() % options_.block_size_bytes == 0);
}

void SimulatedDisk::check_snapshot_space(const SimulatedInode& inode, std::uint64_t offset) const {
  const auto is_snapshot = [&](const auto& file) {
    return file.second.get() == &inode && file.first.starts_with("snapshot-");
  };
  if ((is_volume_full_ && offset >= inode.cached.size()) ||
      (is_snapshot_volume_full_ && offset > 0 && std::ranges::any_of(directory_, is_snapshot))) {
    throw DiskFull(fmt::format("cannot write to {}: No space left on device", get_path()));
  }
}

Nanoseconds SimulatedDisk::draw_latency_ns() {
  return draw_uniform(random_, options_.min_latency_ns, options_.max_latency_ns) + extra_latency_ns_;
}

Nanoseconds SimulatedDisk::draw_queued_write_latency_ns() {
  const bool is_slow = slow_write_probability_ > 0 && std::bernoulli_distribution(slow_write_probability_)(random_);
  const Nanoseconds latency_ns = draw_latency_ns();
  return latency_ns + (is_slow ? draw_uniform<Nanoseconds>(random_, 0, max_slow_write_latency_ns_) : 0);
}

void SimulatedDisk::wait_for_device() {
  if (const Nanoseconds latency_ns = draw_latency_ns(); latency_ns > 0) clock_.sleep_for(latency_ns);
  // In steps, because stall_until may end the stall early.
  while (stall_end_ns_ > clock_.get_monotonic_ns()) {
    clock_.sleep_for(std::min(stall_end_ns_ - clock_.get_monotonic_ns(), 100 * kMillisecond));
  }
}

void SimulatedDisk::write_cache(SimulatedInode& inode, std::uint64_t offset, Bytes bytes) {
  check_alignment(offset, bytes);
  const std::size_t block_size_bytes = options_.block_size_bytes;
  const std::uint64_t end_offset = offset + bytes.size();
  if (end_offset > inode.cached.size()) {
    if (end_offset - inode.cached.size() > get_free_bytes()) {
      throw DiskFull(fmt::format("cannot write to {}: No space left on device", get_path()));
    }
    inode.cached.resize(end_offset);
    inode.is_block_dirty.resize(end_offset / block_size_bytes);
  }
  for (std::size_t block = offset / block_size_bytes; block < end_offset / block_size_bytes; ++block) {
    // The device may already have stored the unsynced version that this write replaces.
    if (inode.is_block_dirty[block] && random_() % 2 == 0)
      flush_range(inode, block * block_size_bytes, block_size_bytes);
    inode.is_block_dirty[block] = true;
    inode.unreadable_blocks.erase(block);
  }
  copy_bytes(MutableBytes(inode.cached).subspan(offset), bytes);
}

void SimulatedDisk::flush_range(SimulatedInode& inode, std::uint64_t offset, std::size_t size_bytes) const {
  const std::size_t block_size_bytes = options_.block_size_bytes;
  if (inode.durable.size() < offset + size_bytes) inode.durable.resize(offset + size_bytes);
  for (std::size_t block = offset / block_size_bytes; block < (offset + size_bytes) / block_size_bytes; ++block) {
    if (!inode.is_block_dirty[block]) continue;
    inode.is_block_dirty[block] = false;
    copy_bytes(MutableBytes(inode.durable).subspan(block * block_size_bytes),
               Bytes(inode.cached).subspan(block * block_size_bytes, block_size_bytes));
  }
  if (flush_hook_) flush_hook_(Bytes(inode.durable).subspan(offset, size_bytes));
}

}  // namespace flatlog
