// Ownership and errors of OpenSSL objects, and the fields of a certificate subject.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "tls/certificates.h"
#include "tls/openssl_cleanup.h"

namespace flatlog {

template <auto kFree>
struct OpensslDeleter {
  template <typename T>
  void operator()(T* object) const {
    if (!has_openssl_cleanup_started()) kFree(object);
  }
};
template <typename T, auto kFree>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<kFree>>;

using BioPointer = OpensslPointer<BIO, BIO_free>;
using SslPointer = OpensslPointer<SSL, SSL_free>;

// Returns the data of a contiguous range of std::byte as the pointer that C libraries take.
template <typename Range>
auto* get_octets(Range& bytes) {
  using Octet = std::conditional_t<std::is_const_v<std::remove_pointer_t<decltype(bytes.data())>>, const std::uint8_t,
                                   std::uint8_t>;
  return reinterpret_cast<Octet*>(bytes.data());
}

// Returns the root cause in this thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

// Throws Error "cannot <action>: <cause>" unless `is_successful`.
void check_openssl(bool is_successful, std::string_view action);

// The passphrase callback that makes an encrypted key fail to load instead of prompting on the terminal.
int refuse_passphrase(char* buffer, int size_bytes, int is_writing, void* context);

// What a certificate's subject grants. Each check returns the cause of a refusal, or an empty string.
class CertificateSubject {
 public:
  explicit CertificateSubject(const X509& certificate);

  [[nodiscard]] std::string check_role(ClusterId cluster_id, CertificateRole role) const;
  [[nodiscard]] std::string check_node(ClusterId cluster_id, ReplicaId node_id) const;
  [[nodiscard]] const std::vector<std::string>& get_roles() const { return roles_; }
  // Returns the first CN, or the whole subject if it has none.
  [[nodiscard]] const std::string& get_display_name() const { return names_.empty() ? text_ : names_.front(); }
  [[nodiscard]] const std::string& get_text() const { return text_; }
  [[nodiscard]] CertificateStamp get_stamp() const {
    return {hash_certificate_name(get_display_name()), start_time_s_};
  }
  [[nodiscard]] bool is_observer() const;
  [[nodiscard]] bool is_learner() const;
  [[nodiscard]] bool is_consumer() const;
  // Returns the bits of the command roles that it does not name. A client that names none has all, as in version 0.3.
  [[nodiscard]] std::uint8_t get_withheld_roles() const;
  [[nodiscard]] bool has_cluster_id(ClusterId cluster_id) const;
  // Never 0. It depends only on the subject, so it survives renewal.
  [[nodiscard]] std::uint64_t compute_identity() const;

 private:
  std::string text_;  // RFC 2253 form, in ASCII.
  std::vector<std::string> organizations_;
  std::vector<std::string> roles_;
  std::vector<std::string> names_;
  std::int64_t start_time_s_ = 0;
};

}  // namespace flatlog
