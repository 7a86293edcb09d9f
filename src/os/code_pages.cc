#include "os/code_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <cstdint>
#include <span>

namespace flatlog {
namespace {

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

void populate_code_pages() { dl_iterate_phdr(populate_object_pages, nullptr); }

}  // namespace flatlog
