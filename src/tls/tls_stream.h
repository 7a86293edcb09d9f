#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/block_pool.h"
#include "io/network.h"
#include "os/file_descriptor.h"
#include "tls/packet_protection.h"
#include "tls/tls_record.h"

namespace flatlog {

// What a completed handshake hands over. Neither secret has protected a record yet.
struct TlsParameters {
  TlsSide side{};
  TlsSecret read_secret{};
  TlsSecret write_secret{};
  TlsSecret datagram_secret{};                          // Exported under kDatagramExporterLabel.
  std::size_t max_content_bytes = kMaxTlsContentBytes;  // Of a record that this side sends.
  std::size_t key_update_interval_bytes = 0;
  // The records that OpenSSL has already protected with each secret.
  std::uint64_t read_record_count = 0;
  std::uint64_t write_record_count = 0;
};

// A TLS 1.3 connection after its handshake, over a non-blocking socket that the caller owns.
// Section numbers refer to RFC 8446.
class TlsStream : public ResourceAllocated {
 public:
  struct Alert {
    int description = 0;  // An SSL_AD_ code.
    bool is_remote = false;
  };

  // `socket` must outlive the stream. It may be renumbered between calls.
  TlsStream(const FileDescriptor& socket, const TlsParameters& parameters,
            std::pmr::memory_resource& memory = *std::pmr::new_delete_resource());

  // Returns the size of `stream_count` streams with their buffers, if `enlarged_count` have called enlarge_buffers.
  static std::size_t compute_memory_bytes(std::size_t stream_count, std::size_t enlarged_count);

  // These have the contracts of Connection.
  TransferResult read_bytes(MutableBytes buffer);
  TransferResult write_bytes(Bytes bytes);
  [[nodiscard]] PacketKeys derive_packet_keys(std::uint64_t channel_id) const {
    return datagram_secret_.derive_keys(channel_id, side_);
  }
  // Returns whether read_bytes may have a result although the socket is not readable.
  [[nodiscard]] bool has_buffered_input() const { return !unread_data_.empty() || is_input_closed_ || has_record(); }

  // Returns the alert that ended the connection, unless it was closed without an error.
  [[nodiscard]] const std::optional<Alert>& get_fatal_alert() const { return fatal_alert_; }
  // Allocates buffers of several records, so that a bulk transfer needs fewer system calls.
  void enlarge_buffers();
  void send_close_notification();
  // Ends the connection with a fatal alert, an SSL_AD_ code.
  void fail_connection(int alert_description);
  // Keeps the result of CertificateExpiries::record_client_expiry for the life of the stream.
  void set_certificate_use(std::shared_ptr<const void> use) { certificate_use_ = std::move(use); }

 private:
  // Returns whether process_record can proceed: the first record of input_ is complete, or too long.
  [[nodiscard]] bool has_record() const;
  // Returns the number of bytes received.
  std::size_t receive_input();
  void process_record();
  void process_alert(Bytes content);
  void process_handshake_fragment(Bytes content);

  void seal_data(Bytes bytes);
  void append_record(TlsContentType type, Bytes content);
  // Returns whether the kernel has all output.
  bool flush_output();
  void send_last_alert(int level, int description);

  const FileDescriptor& socket_;
  TlsSide side_;
  bool is_input_closed_ = false;
  bool is_output_closed_ = false;
  std::optional<Alert> fatal_alert_;

  std::pmr::vector<std::byte> input_buffer_;
  MutableBytes input_;               // The part of input_buffer_ that was received and not yet decrypted.
  Bytes unread_data_;                // The part before it that was decrypted and not yet returned.
  Nanoseconds arrival_time_ns_ = 0;  // Of the last bytes received.
  // A handshake message may span records. Its first bytes are the type, the length and a KeyUpdate's only field.
  std::array<std::uint8_t, 5> message_prefix_{};
  std::size_t message_offset_ = 0;

  std::pmr::vector<std::byte> output_buffer_;
  Bytes output_;                      // The part of output_buffer_ that the kernel has yet to accept.
  std::size_t unreported_bytes_ = 0;  // Were sealed, and not yet counted in a result of write_bytes.
  std::size_t max_content_bytes_;
  std::size_t key_update_interval_bytes_;
  std::size_t key_usage_bytes_ = 0;
  bool is_key_update_requested_ = false;

  TlsTrafficKey read_key_;
  TlsTrafficKey write_key_;
  DatagramSecret datagram_secret_;
  std::shared_ptr<const void> certificate_use_;
};

}  // namespace flatlog
