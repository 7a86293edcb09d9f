#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "io/network.h"
#include "protocol/frame.h"

namespace flatlog {

// A Connection with fixed input and output buffers. Only the constructor and reserve_input allocate.
class FrameConnection {
 public:
  // Each capacity is at least the size of the largest frame in its direction.
  FrameConnection(std::size_t input_capacity_bytes, std::size_t output_capacity_bytes)
      : input_buffer_(input_capacity_bytes), output_buffer_(output_capacity_bytes) {}

  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  // Precondition: is_open().
  [[nodiscard]] const Connection& get_connection() const { return *connection_; }
  [[nodiscard]] bool has_output() const { return output_size_bytes_ > 0; }
  // See TransferResult. Refers to the last read_input.
  [[nodiscard]] Nanoseconds get_arrival_time_ns() const { return arrival_time_ns_; }

  // Returns the previous connection, and discards the buffered bytes.
  ConnectionPointer replace_connection(ConnectionPointer connection) {
    input_ = {};
    output_size_bytes_ = 0;
    return std::exchange(connection_, std::move(connection));
  }

  // Invalidates the frames that take_frame returned.
  void reserve_input(std::size_t capacity_bytes) {
    if (capacity_bytes <= input_buffer_.size()) return;
    std::vector<std::byte> buffer(capacity_bytes);
    std::ranges::copy(input_, buffer.begin());
    input_ = Bytes(buffer).first(input_.size());
    input_buffer_.swap(buffer);
  }

  // Reads once. Invalidates the frames that take_frame returned. Returns false if the connection is closed.
  [[nodiscard]] bool read_input() {
    const MutableBytes buffer(input_buffer_);
    if (input_.data() != buffer.data()) std::ranges::copy(input_, buffer.begin());
    const TransferResult result = connection_->read_bytes(buffer.subspan(input_.size()));
    input_ = buffer.first(input_.size() + result.size_bytes);
    arrival_time_ns_ = result.arrival_time_ns;
    return !result.is_closed;
  }

  // Removes the first frame from the input, if it is complete.
  FrameResult take_frame(std::size_t min_size_bytes, std::size_t max_size_bytes) {
    const FrameResult result = peek_frame(input_, min_size_bytes, max_size_bytes);
    input_ = input_.subspan(result.frame.size());
    return result;
  }

  // Returns `size_bytes` > 0 at the end of the output for the caller to fill, or an empty span if they do not fit.
  MutableBytes append_output(std::size_t size_bytes) {
    if (size_bytes > output_buffer_.size() - output_size_bytes_) return {};
    output_size_bytes_ += size_bytes;
    return MutableBytes(output_buffer_).subspan(output_size_bytes_ - size_bytes, size_bytes);
  }

  // Returns false, appending nothing, if the frame does not fit.
  template <FixedLayout Header>
  [[nodiscard]] bool append_frame(const Header& header, Bytes payload = {}) {
    const MutableBytes frame = append_output(sizeof(Header) + payload.size());
    if (frame.empty()) return false;
    store_struct(frame, header);
    copy_bytes(frame.subspan(sizeof(Header)), payload);
    return true;
  }

  // Writes once, and keeps what the connection did not accept. Returns false if the connection is closed.
  [[nodiscard]] bool write_output() {
    if (!has_output()) return true;
    const Bytes output = Bytes(output_buffer_).first(output_size_bytes_);
    const TransferResult result = connection_->write_bytes(output);
    if (result.size_bytes > 0) std::ranges::copy(output.subspan(result.size_bytes), output_buffer_.begin());
    output_size_bytes_ -= result.size_bytes;
    return !result.is_closed;
  }

 private:
  ConnectionPointer connection_;
  std::vector<std::byte> input_buffer_;
  std::vector<std::byte> output_buffer_;
  Bytes input_;  // The part of input_buffer_ that was read and not yet taken.
  std::size_t output_size_bytes_ = 0;
  Nanoseconds arrival_time_ns_ = 0;
};

}  // namespace flatlog
