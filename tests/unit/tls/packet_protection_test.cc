// tests/vectors/datagram.json, against the product and against OpenSSL's key derivation and cipher.
#include "tls/packet_protection.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "io/packet.h"
#include "support/hex.h"
#include "tls/openssl.h"

namespace flatlog {
namespace {

using nlohmann::json;
using ByteVector = std::vector<std::byte>;

std::string expand_with_openssl(const std::string& secret_hex, std::string label, Bytes context,
                                std::size_t size_bytes) {
  const OpensslPointer<EVP_KDF, EVP_KDF_free> function(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> state(EVP_KDF_CTX_new(function.get()));
  ByteVector secret = decode_hex(secret_hex);
  ByteVector data(context.begin(), context.end());
  data.reserve(1);  // OpenSSL refuses a null pointer.
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                              OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_DATA, data.data(), data.size()),
                              OSSL_PARAM_construct_end()};
  ByteVector output(size_bytes);
  CHECK(EVP_KDF_derive(state.get(), get_octets(output), output.size(), parameters.data()) == 1);
  return encode_hex(output);
}

std::string protect_with_openssl(const json& keys, std::uint64_t packet_number, ByteVector packet) {
  ByteVector key = decode_hex(keys.at("key"));
  ByteVector nonce = decode_hex(keys.at("iv"));
  for (auto position = nonce.rbegin(); packet_number != 0; ++position, packet_number >>= 8U) {
    *position ^= static_cast<std::byte>(packet_number);
  }
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> state(EVP_CIPHER_CTX_new());
  const MutableBytes body = MutableBytes(packet).subspan(sizeof(PacketHeader));
  ByteVector tag(sizeof(PacketCipher::Tag));
  int size_bytes = 0;
  CHECK(EVP_EncryptInit_ex(state.get(), EVP_aes_128_gcm(), nullptr, get_octets(key), get_octets(nonce)) == 1);
  CHECK(EVP_EncryptUpdate(state.get(), nullptr, &size_bytes, get_octets(packet), sizeof(PacketHeader)) == 1);
  CHECK(EVP_EncryptUpdate(state.get(), get_octets(body), &size_bytes, get_octets(body),
                          static_cast<int>(body.size())) == 1);
  CHECK(EVP_EncryptFinal_ex(state.get(), get_octets(tag), &size_bytes) == 1);
  CHECK(EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_GET_TAG, static_cast<int>(tag.size()), tag.data()) == 1);
  return encode_hex(packet) + encode_hex(tag);
}

std::string encode_frame(const json& packet, const json& frame) {
  const std::string payload = frame.at("payload");
  const auto type = frame.at("type").get<RequestType>();
  if (packet.at("sender") == "node") {
    const ReplyHeader header{.frame = make_frame_header(type, sizeof(ReplyHeader) + payload.size() / 2),
                             .session_id = frame.at("session_id"),
                             .sequence = frame.at("sequence"),
                             .index = frame.at("index"),
                             .request_number = frame.at("request_number")};
    return encode_hex(view_bytes(header)) + payload;
  }
  RequestHeader header{make_frame_header(type, sizeof(RequestHeader) + payload.size() / 2), frame.at("session_id"),
                       frame.at("sequence"), frame.at("mark")};
  header.frame.reserved = frame.at("request_number").get<int>() - packet.at("min_request_number").get<int>();
  return encode_hex(view_bytes(header)) + payload;
}

class PacketProtectionTest : public testing::Test {
 protected:
  [[nodiscard]] PacketKeys derive_keys(bool is_client, std::uint64_t channel_id) const {
    return DatagramSecret(load_struct<TlsSecret>(decode_hex(vectors_.at("root"))))
        .derive_keys(channel_id, is_client ? TlsSide::kDialing : TlsSide::kAccepting);
  }

  json vectors_ = json::parse(std::ifstream(FLATLOG_DATAGRAM_VECTORS));
  std::uint64_t channel_id_ = vectors_.at("channel_id");
  AesGcmPacketCipher cipher_;
};

TEST_F(PacketProtectionTest, VectorsMatchOpenssl) {
  for (const std::string sender : {"client", "node"}) {
    const json& keys = vectors_.at("keys").at(sender);
    EXPECT_EQ(keys.at("secret"),
              expand_with_openssl(vectors_.at("root"), "flatlog " + sender, view_bytes(channel_id_), 32));
    EXPECT_EQ(keys.at("key"), expand_with_openssl(keys.at("secret"), "quic key", {}, 16));
    EXPECT_EQ(keys.at("iv"), expand_with_openssl(keys.at("secret"), "quic iv", {}, 12));
  }
  for (const json& packet : vectors_.at("packets")) {
    EXPECT_EQ(packet.at("protected_hex"),
              protect_with_openssl(vectors_.at("keys").at(packet.at("sender").get<std::string>()),
                                   packet.at("packet_number"), decode_hex(packet.at("hex"))));
  }
}

TEST_F(PacketProtectionTest, ChannelRequestAndReplyMatchTheVectors) {
  constexpr RequestType kType = RequestType::kOpenDatagramChannel;
  const json& request = vectors_.at("open_request");
  const RequestHeader request_header{make_frame_header(kType, sizeof(RequestHeader) + sizeof(OpenChannelRequest)),
                                     request.at("session_id")};
  EXPECT_EQ(request.at("hex"), encode_hex(view_bytes(request_header)) +
                                   encode_hex(view_bytes(OpenChannelRequest{request.at("client_token")})));
  const json& reply = vectors_.at("open_reply");
  const ReplyHeader reply_header{make_frame_header(kType, sizeof(ReplyHeader) + sizeof(OpenChannelResult)),
                                 reply.at("session_id")};
  EXPECT_EQ(reply.at("hex"),
            encode_hex(view_bytes(reply_header)) + encode_hex(view_bytes(OpenChannelResult{channel_id_})));
}

TEST_F(PacketProtectionTest, PacketsMatchTheVectors) {
  ASSERT_FALSE(vectors_.at("packets").empty());
  for (const json& packet : vectors_.at("packets")) {
    const bool is_client = packet.at("sender") == "client";
    const PacketHeader header{channel_id_, packet.at("packet_number"), packet.at("client_token"),
                              packet.at("min_request_number")};
    std::string body_hex;
    for (const json& frame : packet.at("frames")) body_hex += encode_frame(packet, frame);
    PacketBuffer buffer{};
    copy_bytes(get_packet_body(buffer), decode_hex(body_hex));
    EXPECT_EQ(packet.at("hex"), encode_hex(seal_packet(nullptr, {}, header, buffer, body_hex.size() / 2)));
    const MutableBytes sealed =
        seal_packet(&cipher_, derive_keys(is_client, channel_id_).sending, header, buffer, body_hex.size() / 2);
    EXPECT_EQ(packet.at("protected_hex"), encode_hex(sealed));
    const std::optional<Bytes> body = open_packet(&cipher_, derive_keys(!is_client, channel_id_).receiving, sealed);
    EXPECT_EQ(body ? encode_hex(*body) : "not authentic", body_hex);
  }
}

TEST_F(PacketProtectionTest, ChangedTruncatedOrMisdirectedPacketIsRejected) {
  const ByteVector packet = decode_hex(vectors_.at("packets").at(0).at("protected_hex"));
  const auto is_accepted = [&](const PacketKey& key, ByteVector copy) {
    return open_packet(&cipher_, key, copy).has_value();
  };
  const PacketKeys keys = derive_keys(/*is_client=*/false, channel_id_);
  EXPECT_TRUE(is_accepted(keys.receiving, packet));
  EXPECT_FALSE(is_accepted(keys.sending, packet));
  EXPECT_FALSE(is_accepted(derive_keys(/*is_client=*/false, channel_id_ + 1).receiving, packet));
  for (std::size_t offset = 0; offset < packet.size(); ++offset) {
    ByteVector changed = packet;
    changed[offset] ^= std::byte{1};
    EXPECT_FALSE(is_accepted(keys.receiving, changed)) << "offset=" << offset;
    changed.resize(offset);
    EXPECT_FALSE(changed.size() >= sizeof(PacketHeader) && is_accepted(keys.receiving, changed))
        << "size_bytes=" << offset;
  }
}

}  // namespace
}  // namespace flatlog
