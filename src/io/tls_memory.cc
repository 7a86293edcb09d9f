#include "io/tls_memory.h"

#include <link.h>
#include <openssl/crypto.h>
#include <openssl/err.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <mutex>

#include "base/arena.h"
#include "base/logging.h"

namespace flatlog {
namespace {

// Equal blocks, with one bit for each. CPUs start their search at different words of the bitmap,
// so that they do not share a cache line.
class BlockPool {
 public:
  constexpr BlockPool(std::size_t block_size_bytes, std::size_t word_count)
      : block_size_bytes_(block_size_bytes), word_count_(word_count) {}

  void reserve_blocks(Arena& arena) {
    words_ = arena.allocate_array<Word>(word_count_);
    base_.store(arena.allocate_array<std::byte>(get_size_bytes()).data(), std::memory_order_relaxed);
  }

  // Returns null if no block is free.
  void* allocate_block(std::size_t first_word_index) {
    for (std::size_t step = 0; step < word_count_; ++step) {
      const std::size_t word_index = (first_word_index + step) % word_count_;
      std::atomic<std::uint64_t>& used_bits = words_[word_index].used_bits;
      for (std::uint64_t bits = used_bits.load(std::memory_order_relaxed); ~bits != 0;) {
        const auto bit_index = static_cast<std::size_t>(std::countr_one(bits));
        if (used_bits.compare_exchange_weak(bits, bits | (std::uint64_t{1} << bit_index), std::memory_order_acquire)) {
          return base_.load(std::memory_order_relaxed) + ((word_index * kWordBits + bit_index) * block_size_bytes_);
        }
      }
    }
    return nullptr;
  }

  void free_block(const void* block) {
    const std::size_t index = get_offset(block) / block_size_bytes_;
    words_[index / kWordBits].used_bits.fetch_and(~(std::uint64_t{1} << (index % kWordBits)),
                                                  std::memory_order_release);
  }

  [[nodiscard]] bool owns_block(const void* block) const {
    return base_.load(std::memory_order_relaxed) != nullptr && get_offset(block) < get_size_bytes();
  }
  [[nodiscard]] std::size_t get_block_size_bytes() const { return block_size_bytes_; }

 private:
  static constexpr std::size_t kWordBits = 64;

  struct alignas(kCacheLineBytes) Word {
    std::atomic<std::uint64_t> used_bits = 0;
  };

  [[nodiscard]] std::size_t get_size_bytes() const { return word_count_ * kWordBits * block_size_bytes_; }
  [[nodiscard]] std::size_t get_offset(const void* block) const {
    return std::bit_cast<std::uintptr_t>(block) - std::bit_cast<std::uintptr_t>(base_.load(std::memory_order_relaxed));
  }

  std::size_t block_size_bytes_;
  std::size_t word_count_;
  std::atomic<std::byte*> base_ = nullptr;
  std::span<Word> words_;
};

// Small blocks serve each record, medium ones error queues and cipher contexts, and large ones key updates.
constinit std::array pools{BlockPool(256, 64), BlockPool(2 * kKibibyte, 16), BlockPool(24 * kKibibyte, 1)};
constexpr std::size_t kPoolAddressSpaceBytes = 8 * kMebibyte;

[[gnu::tls_model("initial-exec")]] thread_local bool is_in_pool_scope = false;

BlockPool* find_owner(const void* block) {
  for (BlockPool& pool : pools) {
    if (pool.owns_block(block)) return &pool;
  }
  return nullptr;
}

// NOLINTBEGIN(cppcoreguidelines-no-malloc): these functions implement OpenSSL's allocator.
void* allocate_memory(std::size_t size_bytes, const char* /*file*/, int /*line*/) {
  for (BlockPool& pool : pools) {
    if (!is_in_pool_scope || size_bytes > pool.get_block_size_bytes()) continue;
    if (void* block = pool.allocate_block(static_cast<std::size_t>(sched_getcpu()))) return block;
  }
  // A handshake allocates the record buffers that a hot thread fills later, so touch all their pages now.
  void* block = std::malloc(size_bytes);
  if (block != nullptr) explicit_bzero(block, size_bytes);
  return block;
}

void free_memory(void* block, const char* /*file*/, int /*line*/) {
  if (BlockPool* pool = find_owner(block)) {
    pool->free_block(block);
  } else {
    std::free(block);
  }
}

void* reallocate_memory(void* block, std::size_t size_bytes, const char* file, int line) {
  if (block == nullptr) return allocate_memory(size_bytes, file, line);
  BlockPool* pool = find_owner(block);
  if (pool == nullptr) return std::realloc(block, size_bytes);
  if (size_bytes <= pool->get_block_size_bytes()) return block;
  void* new_block = allocate_memory(size_bytes, file, line);
  if (new_block == nullptr) return nullptr;
  std::memcpy(new_block, block, pool->get_block_size_bytes());
  pool->free_block(block);
  return new_block;
}
// NOLINTEND(cppcoreguidelines-no-malloc)

// OpenSSL accepts an allocator only before its first allocation, hence the static initializer.
const bool kIsAllocatorInstalled = install_tls_allocator();

// Maps the pages of one loaded object, so that rarely executed code, such as an error path, does not fault.
int populate_object_pages(dl_phdr_info* object, std::size_t /*size_bytes*/, void* /*context*/) {
  const auto page_size_bytes = static_cast<std::uintptr_t>(getpagesize());
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const std::uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t page_offset = address % page_size_bytes;
    madvise(std::bit_cast<void*>(address - page_offset), segment.p_filesz + page_offset, MADV_POPULATE_READ);
  }
  return 0;
}

}  // namespace

bool install_tls_allocator() {
  CRYPTO_malloc_fn installed_function = nullptr;
  CRYPTO_get_mem_functions(&installed_function, nullptr, nullptr);
  return installed_function == allocate_memory ||
         CRYPTO_set_mem_functions(allocate_memory, reallocate_memory, free_memory) == 1;
}

void prepare_tls_memory() {
  static std::once_flag once;
  std::call_once(once, [] {
    if (!kIsAllocatorInstalled) {
      log_message(LogLevel::kWarning, "OpenSSL was used before flatlog was initialized, so TLS records call malloc");
    }
    // Never destroyed: OpenSSL frees blocks in its exit handler.
    static auto* const arena = new Arena(kPoolAddressSpaceBytes);
    for (BlockPool& pool : pools) pool.reserve_blocks(*arena);
    arena->commit_memory();
    dl_iterate_phdr(populate_object_pages, nullptr);
  });
}

void prepare_tls_thread() { ERR_clear_error(); }

TlsPoolScope::TlsPoolScope() { is_in_pool_scope = true; }

TlsPoolScope::~TlsPoolScope() { is_in_pool_scope = false; }

}  // namespace flatlog
