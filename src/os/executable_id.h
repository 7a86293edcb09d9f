#pragma once

#include <cstdint>
#include <cstring>
#include <functional>

namespace flatlog {

// Returns a checksum of the code and initial data of the executable, and of the shared library that contains
// `address`, if one does. Other libraries differ between hosts that run the same program. If one of these files is
// unreadable, nothing shows that another process has the same code, so the result is random.
std::uint64_t compute_executable_id(const void* address);

// Returns an address in the executable or shared library that defines the target of `function`.
template <typename Signature>
const void* get_target_address(const std::function<Signature>& function) {
  const std::type_info& type = function.target_type();
  const void* address = &type;
  // The mangled name of a pointer type starts with P. std::function stores such a target at its start; its target()
  // would need the exact type, which may be noexcept or return a derived class.
  if (*type.name() == 'P') {
    std::memcpy(static_cast<void*>(&address), static_cast<const void*>(&function), sizeof(address));
  }
  return address;
}

}  // namespace flatlog
