// Feeds a TlsStream authentic records with arbitrary content, and arbitrary bytes. What it delivers must be a prefix
// of the authentic application data, and all of it unless the connection failed.
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/bytes.h"
#include "os/socket.h"
#include "tls/tls_stream.h"

namespace flatlog {
namespace {

constexpr TlsSecret kReadSecret{std::byte{1}};

class TlsRecordFuzzer {
 public:
  TlsRecordFuzzer(Bytes input, const std::array<int, 2>& sockets)
      : input_(input),
        local_socket_(sockets[0]),
        remote_socket_(sockets[1]),
        stream_(local_socket_, {.side = static_cast<TlsSide>(draw_byte() % 2),
                                .read_secret = kReadSecret,
                                .key_update_interval_bytes = 100}) {}

  void run_steps() {
    static constexpr std::array kSteps{&TlsRecordFuzzer::append_record, &TlsRecordFuzzer::append_raw_bytes,
                                       &TlsRecordFuzzer::update_key, &TlsRecordFuzzer::deliver_input,
                                       &TlsRecordFuzzer::write_data};
    while (!input_.empty()) (this->*kSteps.at(draw_byte() % kSteps.size()))();
    while (!is_closed_ && has_pending_input()) transfer_bytes(unsent_.size(), kMaxTlsContentBytes);
    CHECK(is_closed_ || has_raw_bytes_ || received_bytes_ == expected_.size());
  }

 private:
  Bytes take_bytes(std::size_t max_size_bytes) {
    const Bytes bytes = input_.first(std::min(max_size_bytes, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  std::size_t draw_byte() { return input_.empty() ? 0 : std::to_integer<std::size_t>(take_bytes(1).front()); }

  void append_record() {
    const auto type = static_cast<TlsContentType>(20 + (draw_byte() % 4));
    const Bytes prefix = take_bytes(draw_byte());
    std::vector<std::byte> content(prefix.begin(), prefix.end());
    if (draw_byte() == UINT8_MAX) content.resize(kMaxTlsContentBytes - draw_byte());
    if (type == TlsContentType::kApplicationData) expected_.insert(expected_.end(), content.begin(), content.end());
    unsent_.resize(unsent_.size() + content.size() + kTlsOverheadBytes);
    key_.seal_record({type, content}, MutableBytes(unsent_).last(content.size() + kTlsOverheadBytes));
  }

  void append_raw_bytes() {
    const Bytes bytes = take_bytes(draw_byte());
    unsent_.insert(unsent_.end(), bytes.begin(), bytes.end());
    has_raw_bytes_ = true;
  }

  void update_key() { key_.update_key(); }

  void deliver_input() {
    const std::size_t send_bytes = draw_byte();
    transfer_bytes(send_bytes, draw_byte());
  }

  void write_data() { stream_.write_bytes(take_bytes(draw_byte())); }

  [[nodiscard]] bool has_pending_input() const {
    std::byte byte{};
    return !unsent_.empty() || stream_.has_buffered_input() ||
           receive_from_socket(local_socket_.get(), {&byte, 1}, MSG_PEEK).size_bytes > 0;
  }

  void transfer_bytes(std::size_t send_bytes, std::size_t read_bytes) {
    const Bytes part = Bytes(unsent_).first(std::min(send_bytes, unsent_.size()));
    const std::size_t sent_bytes = send_to_socket(remote_socket_.get(), part).size_bytes;
    unsent_.erase(unsent_.begin(), unsent_.begin() + static_cast<std::ptrdiff_t>(sent_bytes));
    std::vector<std::byte> buffer(read_bytes);
    const TransferResult result = stream_.read_bytes(buffer);
    CHECK(result.size_bytes <= expected_.size() - received_bytes_ && (!is_closed_ || result.size_bytes == 0));
    CHECK(std::ranges::equal(Bytes(buffer).first(result.size_bytes),
                             Bytes(expected_).subspan(received_bytes_, result.size_bytes)));
    received_bytes_ += result.size_bytes;
    is_closed_ = is_closed_ || result.is_closed;
  }

  Bytes input_;
  FileDescriptor local_socket_;
  FileDescriptor remote_socket_;
  std::vector<std::byte> unsent_;
  std::vector<std::byte> expected_;
  std::size_t received_bytes_ = 0;
  bool has_raw_bytes_ = false;
  bool is_closed_ = false;
  TlsTrafficKey key_{kReadSecret};
  TlsStream stream_;
};

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::array<int, 2> sockets{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  flatlog::TlsRecordFuzzer(std::as_bytes(std::span(data, size)), sockets).run_steps();
  return 0;
}
