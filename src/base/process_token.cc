#include "base/process_token.h"

#include <pthread.h>
#include <sys/mman.h>

#include <atomic>
#include <mutex>
#include <new>
#include <random>
#include <tuple>

#include "base/check.h"

namespace flatlog {
namespace {

using Token = std::atomic<std::uint64_t>;

// The result is 0 in a new child.
Token& get_token_storage() {
  static constinit Token* token = nullptr;
  // Unlike the guard of a static variable, it does not stay locked in a child that was forked during the call.
  static constinit std::once_flag once;
  std::call_once(once, [] {
    void* page = mmap(nullptr, sizeof(Token), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(page != MAP_FAILED);
    token = new (page) Token(0);
    // _Fork and clone run no handler, and some sandboxes lack MADV_WIPEONFORK.
    std::ignore = madvise(page, sizeof(Token), MADV_WIPEONFORK);
    CHECK(pthread_atfork(nullptr, nullptr, [] { *token = 0; }) == 0);
  });
  return *token;
}

}  // namespace

std::uint64_t get_process_token() noexcept {
  Token& token = get_token_storage();
  if (std::uint64_t unset = 0; token == unset) {
    std::random_device device;
    token.compare_exchange_strong(unset, std::uniform_int_distribution<std::uint64_t>(1)(device));
  }
  return token;
}

}  // namespace flatlog
