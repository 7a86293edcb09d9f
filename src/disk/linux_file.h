#pragma once

#include <string>

#include "io/disk.h"
#include "io/faults.h"
#include "os/inode_status.h"

namespace flatlog {

// Throws the subclass of Error that matches `error_number`.
[[noreturn]] void throw_modification_error(int error_number, const std::string& message);

class LinuxFile final : public File {
 public:
  // `faults` may be null.
  LinuxFile(FileDescriptor descriptor, std::string path, const InjectedFaults* faults)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), faults_(faults) {}

  std::size_t read_at(std::uint64_t offset, MutableBytes buffer) override;
  std::future<std::size_t> start_read(std::uint64_t offset, MutableBytes buffer) override;
  void write_at(std::uint64_t offset, Bytes bytes) override;
  void sync_data() override;
  void redirect_to(const File& other) override;
  [[nodiscard]] std::uint64_t get_size_bytes() const override;
  [[nodiscard]] std::size_t get_block_size_bytes() const override { return kDiskBufferAlignment; }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const InodeId& get_inode_id() const { return inode_id_; }
  [[nodiscard]] FaultSettings load_faults() const { return faults_ == nullptr ? FaultSettings{} : faults_->load(); }
  // `result` is the number of bytes written, or a negated errno.
  [[noreturn]] void throw_write_error(std::uint64_t offset, std::size_t size_bytes, std::int64_t result) const;

 private:
  FileDescriptor descriptor_;
  InodeId inode_id_ = read_inode_id(descriptor_);
  std::string path_;
  const InjectedFaults* faults_;
};

}  // namespace flatlog
