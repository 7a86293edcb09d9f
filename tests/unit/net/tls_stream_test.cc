// The record layer, against OpenSSL's and against malformed records.
#include "tls/tls_stream.h"

#include <openssl/err.h>

#include "network_fixture.h"
#include "tls/tls_context.h"
#include "tls/tls_handshake.h"

namespace flatlog {
namespace {

using Type = TlsContentType;
using ByteVector = std::vector<std::byte>;

ByteVector make_bytes(std::initializer_list<int> values) {
  ByteVector bytes;
  for (const int value : values) bytes.push_back(static_cast<std::byte>(value));
  return bytes;
}

ByteVector make_pattern(std::size_t size_bytes) {
  ByteVector bytes(size_bytes);
  for (std::size_t index = 0; index < size_bytes; ++index) bytes[index] = static_cast<std::byte>(index % 251);
  return bytes;
}

struct SocketPair {
  SocketPair() {
    std::array<int, 2> sockets{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    local = FileDescriptor(sockets[0]);
    remote = FileDescriptor(sockets[1]);
  }

  FileDescriptor local;
  FileDescriptor remote;
};

ByteVector read_available(TlsStream& stream) {
  ByteVector bytes;
  std::array<std::byte, 1000> buffer{};
  while (const std::size_t size_bytes = stream.read_bytes(buffer).size_bytes) {
    bytes.insert(bytes.end(), buffer.data(), buffer.data() + size_bytes);
  }
  return bytes;
}

// The remote side is OpenSSL with its default settings, which include session tickets and middlebox compatibility.
class TlsInteroperabilityTest : public NetworkFixture, public testing::WithParamInterface<TlsSide> {
 protected:
  static constexpr std::size_t kKeyUpdateIntervalBytes = 100'000;

  TlsInteroperabilityTest() {
    enable_tls();
    const TlsFiles files = get_tls_files(directory_.get_path(), "node-1");
    CHECK(SSL_use_certificate_chain_file(remote_.get(), files.certificate_path.c_str()) == 1);
    CHECK(SSL_use_PrivateKey_file(remote_.get(), files.key_path.c_str(), SSL_FILETYPE_PEM) == 1);
    SSL_set_fd(remote_.get(), sockets_.remote.get());
    (GetParam() == TlsSide::kDialing ? SSL_set_accept_state : SSL_set_connect_state)(remote_.get());
    SSL_set_msg_callback_arg(remote_.get(), &key_update_count_);
    SSL_set_msg_callback(
        remote_.get(), [](int is_sent, int, int type, const void* message, std::size_t, SSL*, void* count) {
          if (is_sent != 0 || type != SSL3_RT_HANDSHAKE) return;
          *static_cast<int*>(count) += *static_cast<const std::uint8_t*>(message) == SSL3_MT_KEY_UPDATE ? 1 : 0;
        });
    handshake_.emplace(TlsContext(files, kClusterId, 1).create_ssl(), sockets_.local, GetParam(),
                       kKeyUpdateIntervalBytes);
  }

  // The remote side sends `first_data` as soon as it can, so an accepting stream finds it behind the handshake.
  void finish_handshake(const ByteVector& first_data = {}) {
    bool is_remote_finished = false;
    for (int step = 0; step < 10; ++step) {
      if (!is_remote_finished && SSL_do_handshake(remote_.get()) == 1) {
        is_remote_finished = true;
        if (!first_data.empty()) write_remote(first_data);
      }
      if (!stream_) stream_ = handshake_->advance_handshake();
    }
    CHECK(stream_ != nullptr && is_remote_finished);
  }

  void write_remote(const ByteVector& bytes) {
    ASSERT_EQ(SSL_write(remote_.get(), bytes.data(), static_cast<int>(bytes.size())), bytes.size());
  }

  ByteVector read_remote() {
    ByteVector bytes;
    std::array<std::byte, 1000> buffer{};
    for (std::size_t size_bytes = 0; SSL_read_ex(remote_.get(), buffer.data(), buffer.size(), &size_bytes) == 1;) {
      bytes.insert(bytes.end(), buffer.data(), buffer.data() + size_bytes);
    }
    return bytes;
  }

  void expect_exchange(std::size_t size_bytes) {
    const ByteVector expected = make_pattern(size_bytes);
    write_remote(expected);
    EXPECT_TRUE(read_available(*stream_) == expected) << size_bytes;
    EXPECT_EQ(stream_->write_bytes(expected).size_bytes, size_bytes);
    EXPECT_TRUE(read_remote() == expected) << size_bytes;
  }

  SocketPair sockets_;
  OpensslPointer<SSL_CTX, SSL_CTX_free> remote_context_{SSL_CTX_new(TLS_method())};
  SslPointer remote_{SSL_new(remote_context_.get())};
  int key_update_count_ = 0;  // Received by the remote side.
  std::optional<TlsHandshake> handshake_;
  std::unique_ptr<TlsStream> stream_;
};

TEST_P(TlsInteroperabilityTest, DataBehindTheHandshakeIsNotLost) {
  finish_handshake(make_pattern(50));
  EXPECT_TRUE(read_available(*stream_) == make_pattern(50));
}

TEST_P(TlsInteroperabilityTest, RecordsOfEverySmallSizeAndOfTheMaximumSizeArrive) {
  finish_handshake();
  for (std::size_t size_bytes = 1; size_bytes < 1100; ++size_bytes) expect_exchange(size_bytes);
  for (int pass = 0; pass < 2; ++pass) {
    for (const std::size_t size_bytes : {16'383, 16'384, 16'385, 70'000}) expect_exchange(size_bytes);
    stream_->enlarge_buffers();
  }
}

TEST_P(TlsInteroperabilityTest, PaddingIsRemovedAndTrailingZerosOfTheDataAreKept) {
  SSL_set_block_padding(remote_.get(), kMaxTlsContentBytes);
  finish_handshake();
  for (const std::size_t size_bytes : {1, 252, 16'384}) expect_exchange(size_bytes);
}

TEST_P(TlsInteroperabilityTest, KeyUpdateIsAnsweredOnlyIfRequested) {
  finish_handshake();
  for (const int request : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(remote_.get(), request), 1);
    expect_exchange(10);
    expect_exchange(10);
    EXPECT_EQ(key_update_count_, request);
  }
}

TEST_P(TlsInteroperabilityTest, KeyIsUpdatedAfterEachInterval) {
  finish_handshake();
  for (int count = 0; count < 350; ++count) expect_exchange(kKeyUpdateIntervalBytes / 100);
  EXPECT_EQ(key_update_count_, 3);
}

TEST_P(TlsInteroperabilityTest, MaximumFragmentLengthIsRespected) {
  SSL_set_tlsext_max_fragment_length(remote_.get(), TLSEXT_max_fragment_length_512);
  finish_handshake();
  expect_exchange(5000);
}

TEST_P(TlsInteroperabilityTest, CloseNotificationsFollowTheData) {
  finish_handshake(make_pattern(50));
  SSL_shutdown(remote_.get());
  EXPECT_TRUE(read_available(*stream_) == make_pattern(50));
  std::array<std::byte, 1> buffer{};
  EXPECT_TRUE(stream_->read_bytes(buffer).is_closed);
  EXPECT_FALSE(stream_->get_fatal_alert());
  stream_->send_close_notification();
  EXPECT_EQ(SSL_shutdown(remote_.get()), 1);
}

TEST_P(TlsInteroperabilityTest, RemoteSideReceivesTheAlertForACorruptRecord) {
  finish_handshake();
  send_to_socket(sockets_.remote.get(), make_bytes({23, 3, 3, 0, 1, 0}));
  EXPECT_TRUE(read_available(*stream_).empty());
  EXPECT_TRUE(read_remote().empty());
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(TlsInteroperabilityTest, DatagramKeysComeFromTheExporterOfTheRemoteSide) {
  finish_handshake();
  constexpr std::string_view kLabel = "EXPERIMENTAL flatlog datagram";
  TlsSecret root{};
  ASSERT_EQ(SSL_export_keying_material(remote_.get(), get_octets(root), root.size(), kLabel.data(), kLabel.size(),
                                       nullptr, 0, 0),
            1);
  const PacketKeys remote_keys =
      DatagramSecret(root).derive_keys(5, GetParam() == TlsSide::kDialing ? TlsSide::kAccepting : TlsSide::kDialing);
  const PacketKeys keys = stream_->derive_packet_keys(5);
  EXPECT_EQ(keys.sending, remote_keys.receiving);
  EXPECT_EQ(keys.receiving, remote_keys.sending);
  EXPECT_NE(keys.sending, keys.receiving);
}

INSTANTIATE_TEST_SUITE_P(Sides, TlsInteroperabilityTest, testing::Values(TlsSide::kDialing, TlsSide::kAccepting));

// A stream, and the key with which the test seals its input.
struct RecordReceiver {
  static constexpr TlsSecret kReadSecret{std::byte{1}};

  explicit RecordReceiver(TlsSide side = TlsSide::kDialing)
      : stream(sockets.local, {.side = side, .read_secret = kReadSecret, .key_update_interval_bytes = SIZE_MAX}) {}

  ByteVector seal_record(Type type, const ByteVector& content) {
    ByteVector record(content.size() + kTlsOverheadBytes);
    key.seal_record({type, content}, record);
    return record;
  }
  void send_bytes(Bytes bytes) const { CHECK(send_to_socket(sockets.remote.get(), bytes).size_bytes == bytes.size()); }
  void send_record(Type type, const ByteVector& content) { send_bytes(seal_record(type, content)); }

  // Also checks that no later record is delivered.
  void expect_alert(int description) {
    send_record(Type::kApplicationData, make_pattern(10));
    EXPECT_TRUE(read_available(stream).empty());
    EXPECT_EQ(stream.get_fatal_alert().value_or(TlsStream::Alert{}).description, description);
    EXPECT_TRUE(stream.has_buffered_input());
    EXPECT_TRUE(stream.write_bytes(kReadSecret).is_closed);
  }

  SocketPair sockets;
  TlsTrafficKey key{kReadSecret};
  TlsStream stream;
};

TEST(TlsRecordTest, NoByteIsDeliveredBeforeItsRecordIsComplete) {
  RecordReceiver receiver;
  for (const std::byte byte : receiver.seal_record(Type::kApplicationData, make_pattern(40))) {
    EXPECT_TRUE(read_available(receiver.stream).empty());
    EXPECT_FALSE(receiver.stream.has_buffered_input());
    receiver.send_bytes({&byte, 1});
  }
  EXPECT_TRUE(read_available(receiver.stream) == make_pattern(40));
}

TEST(TlsRecordTest, BufferedInputSurvivesEnlargingTheBuffers) {
  RecordReceiver receiver;
  for (const int value : {1, 3}) receiver.send_record(Type::kApplicationData, make_bytes({value, value + 1}));
  std::array<std::byte, 1> buffer{};
  EXPECT_EQ(receiver.stream.read_bytes(buffer).size_bytes, 1);
  receiver.stream.enlarge_buffers();
  for (const int expected : {2, 3, 4}) {
    EXPECT_TRUE(receiver.stream.has_buffered_input());
    EXPECT_EQ(receiver.stream.read_bytes(buffer).size_bytes, 1);
    EXPECT_EQ(std::to_integer<int>(buffer[0]), expected);
  }
  EXPECT_FALSE(receiver.stream.has_buffered_input());
}

TEST(TlsRecordTest, EveryFlippedBitIsDetected) {
  for (std::size_t bit_index = 0; bit_index < (3 + kTlsOverheadBytes) * 8; ++bit_index) {
    RecordReceiver receiver;
    ByteVector record = receiver.seal_record(Type::kApplicationData, make_pattern(3));
    record[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    record.resize(kMaxTlsRecordBytes);  // Completes a record whose length grew.
    receiver.send_bytes(record);
    receiver.expect_alert(get_tls_record_size(record) > record.size() ? SSL_AD_RECORD_OVERFLOW : SSL_AD_BAD_RECORD_MAC);
  }
}

TEST(TlsRecordTest, RepeatedOrMissingRecordIsDetected) {
  for (const int copy_count : {0, 2}) {
    RecordReceiver receiver;
    const ByteVector record = receiver.seal_record(Type::kApplicationData, {});
    for (int count = 0; count < copy_count; ++count) receiver.send_bytes(record);
    receiver.expect_alert(SSL_AD_BAD_RECORD_MAC);
  }
}

TEST(TlsRecordTest, InvalidContentGetsItsAlert) {
  const std::vector<std::tuple<Type, ByteVector, int>> cases{
      {Type::kInvalid, make_bytes({0, 0}), SSL_AD_UNEXPECTED_MESSAGE},
      {Type{20}, make_bytes({1}), SSL_AD_UNEXPECTED_MESSAGE},
      {Type::kAlert, {}, SSL_AD_UNEXPECTED_MESSAGE},
      {Type::kAlert, make_bytes({1, 0, 0}), SSL_AD_DECODE_ERROR},
      {Type::kAlert, make_bytes({1, SSL_AD_INTERNAL_ERROR}), SSL_AD_INTERNAL_ERROR},
      {Type::kHandshake, {}, SSL_AD_UNEXPECTED_MESSAGE},
      {Type::kHandshake, make_bytes({SSL3_MT_CERTIFICATE_REQUEST, 0, 0, 0}), SSL_AD_UNEXPECTED_MESSAGE},
      {Type::kHandshake, make_bytes({SSL3_MT_NEWSESSION_TICKET, 0, 0, 1, 0}), SSL_AD_UNEXPECTED_MESSAGE},
      {Type::kHandshake, make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 0}), SSL_AD_DECODE_ERROR},
      {Type::kHandshake, make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 2, 0, 0}), SSL_AD_DECODE_ERROR},
      {Type::kHandshake, make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 1, 2}), SSL_AD_ILLEGAL_PARAMETER},
      {Type::kHandshake, make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 1, 0, SSL3_MT_KEY_UPDATE}), SSL_AD_UNEXPECTED_MESSAGE},
      {Type::kHandshake, make_bytes({SSL3_MT_KEY_UPDATE, 0}), SSL_AD_UNEXPECTED_MESSAGE},       // Data interrupts it.
      {Type::kHandshake, make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 1, 0}), SSL_AD_BAD_RECORD_MAC},  // The old key follows.
  };
  for (const auto& [type, content, description] : cases) {
    SCOPED_TRACE(testing::PrintToString(content));
    RecordReceiver receiver(TlsSide::kAccepting);
    receiver.send_record(type, content);
    receiver.expect_alert(description);
  }
}

TEST(TlsRecordTest, HandshakeMessagesMaySpanAndShareRecords) {
  const ByteVector messages = make_bytes({SSL3_MT_NEWSESSION_TICKET, 0, 0, 3, 7, 7, 7, SSL3_MT_KEY_UPDATE, 0, 0, 1, 0});
  for (auto split = messages.begin() + 1; split != messages.end(); ++split) {
    RecordReceiver receiver;
    receiver.send_record(Type::kHandshake, {messages.begin(), split});
    receiver.send_record(Type::kHandshake, {split, messages.end()});
    receiver.key.update_key();
    receiver.send_record(Type::kApplicationData, make_pattern(5));
    EXPECT_TRUE(read_available(receiver.stream) == make_pattern(5));
  }
}

TEST(TlsRecordTest, OneReadProcessesABoundedNumberOfEmptyRecords) {
  RecordReceiver receiver;
  ByteVector records;
  while (records.size() < 7 * kMaxTlsRecordBytes) {
    std::ranges::copy(receiver.seal_record(Type::kApplicationData, {}), std::back_inserter(records));
  }
  receiver.send_bytes(records);
  EXPECT_TRUE(read_available(receiver.stream).empty());
  EXPECT_TRUE(is_readable(receiver.sockets.local.get()));
}

}  // namespace
}  // namespace flatlog
