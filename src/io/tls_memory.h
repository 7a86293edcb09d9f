// Keeps OpenSSL from calling malloc or touching new pages on hot threads.
#pragma once

namespace flatlog {

// Makes OpenSSL allocate through the pools, which it accepts only before its first allocation. Returns whether it
// does so now. It may be called repeatedly, and before static initializers run.
bool install_tls_allocator();

// Pre-touches the pools and the code of all loaded libraries. Thread-safe; only the first call has an effect.
void prepare_tls_memory();

// Creates OpenSSL's state for the calling thread. Otherwise the thread's first TLS call does so, which takes a global
// lock and may reallocate OpenSSL's list of threads on the heap.
void prepare_tls_thread();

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
