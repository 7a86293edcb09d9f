// For tests that run on every disk back end.
#pragma once

#include <gtest/gtest.h>
#include <liburing.h>

#include <array>

#include "io/disk.h"

namespace flatlog {

inline bool is_io_uring_allowed() {
  io_uring ring{};
  if (io_uring_queue_init(1, &ring, 0) != 0) return false;
  io_uring_queue_exit(&ring);
  return true;
}

inline auto get_all_backends() {
  return testing::Values(DiskBackend::kAio, DiskBackend::kIoUring, DiskBackend::kBlocking);
}

inline std::string get_backend_name(const testing::TestParamInfo<DiskBackend>& parameter) {
  constexpr std::array kNames{"Aio", "IoUring", "Blocking"};
  return kNames.at(parameter.index);
}

}  // namespace flatlog
