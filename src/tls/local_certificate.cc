#include "tls/local_certificate.h"

#include <openssl/x509v3.h>

#include <ctime>

#include "base/checksum.h"

namespace flatlog {

LocalCertificate get_local_certificate(const SSL& ssl) {
  X509* certificate = SSL_get_certificate(&ssl);
  std::uint64_t identity = CertificateSubject(*certificate).compute_identity() ^ X509_issuer_name_hash(certificate);
  if (const ASN1_OCTET_STRING* key_id = X509_get0_authority_key_id(certificate)) {
    identity =
        compute_checksum(std::as_bytes(std::span(ASN1_STRING_get0_data(key_id), ASN1_STRING_length(key_id))), identity);
  }
  return {identity, get_expiry_s(*certificate)};
}

std::int64_t get_expiry_s(const X509& certificate) {
  std::tm time{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) == 1 ? timegm(&time) : 0;
}

}  // namespace flatlog
