// Conversions between fixed-layout structs and bytes. All formats are little-endian.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "base/check.h"
#include "flatlog/types.h"

namespace flatlog {

static_assert(std::endian::native == std::endian::little);

// A struct without padding, whose bytes are therefore deterministic.
template <typename T>
concept FixedLayout = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T>;

template <FixedLayout T>
Bytes view_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <FixedLayout T>
MutableBytes view_mutable_bytes(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

// Copies a T from the start of `bytes`, which need not be aligned.
template <FixedLayout T>
T load_struct(Bytes bytes) {
  CHECK(bytes.size() >= sizeof(T));
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(T));
  return value;
}

template <FixedLayout T>
void store_struct(MutableBytes bytes, const T& value) {
  CHECK(bytes.size() >= sizeof(T));
  std::memcpy(bytes.data(), &value, sizeof(T));
}

inline void copy_bytes(MutableBytes destination, Bytes source) {
  CHECK(destination.size() >= source.size());
  if (!source.empty()) std::memcpy(destination.data(), source.data(), source.size());
}

// Like load_struct, for a T that has grown at its end: the fields that `bytes` lacks are zero.
template <FixedLayout T>
T load_extended_struct(Bytes bytes) {
  std::array<std::byte, sizeof(T)> extended{};
  copy_bytes(extended, bytes.first(std::min(bytes.size(), sizeof(T))));
  return load_struct<T>(extended);
}

constexpr std::size_t round_up(std::size_t value, std::size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

}  // namespace flatlog
