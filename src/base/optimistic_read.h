// Reads of memory that its owner may be overwriting. The caller discards the result if it did, or uses it only as a
// hint, so ThreadSanitizer is told to ignore them. A suppression would make it search its history for each address.
#pragma once

#include <cstring>

#include "base/bytes.h"

#ifdef __SANITIZE_THREAD__
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace flatlog {

inline void copy_optimistically(void* output, const void* input, std::size_t size_bytes) {
#ifdef __SANITIZE_THREAD__
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
#endif
  std::memcpy(output, input, size_bytes);
#ifdef __SANITIZE_THREAD__
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
#endif
}

// Unlike a prefetch, it waits for the cache line. The empty asm keeps the compiler from removing or repeating the load.
template <std::integral T>
T load_optimistically(const void* address) {
  T value{};
  copy_optimistically(&value, address, sizeof(value));
  asm volatile("" : "+r"(value));
  return value;
}

}  // namespace flatlog
