// Keeps OpenSSL from calling malloc or touching new pages on hot threads.
#pragma once

namespace flatlog {

// Pre-touches the pools and the code of all loaded libraries. Thread-safe; only the first call has an effect.
void prepare_tls_memory();

// While one exists, OpenSSL allocates from lock-free pools on this thread, and from the heap only if
// they are exhausted. Any thread may free the blocks. Precondition: prepare_tls_memory has returned.
class TlsPoolScope {
 public:
  TlsPoolScope();
  ~TlsPoolScope();
  TlsPoolScope(const TlsPoolScope&) = delete;
  TlsPoolScope& operator=(const TlsPoolScope&) = delete;
};

}  // namespace flatlog
