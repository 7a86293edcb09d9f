#include "io/uring_sockets.h"

#include <liburing.h>

#include <cstring>

#include "base/variants.h"
#include "io/linux_connection.h"

namespace flatlog {
namespace {

constexpr unsigned kBufferCount = 1024;
constexpr std::size_t kBufferBytes = 2048;
constexpr std::uint64_t kSendTag = std::uint64_t{1} << 63;

struct ThreadRing {
  alignas(4096) std::array<io_uring_buf, kBufferCount> descriptors{};
  std::array<std::array<std::byte, kBufferBytes>, kBufferCount> buffers{};
  std::array<std::byte, 1 << 20> output{};
  std::size_t output_size_bytes = 0;
  io_uring ring{};
};

thread_local ThreadRing* thread_ring = nullptr;

}  // namespace

void enable_thread_uring() {
  thread_ring = new ThreadRing();
  io_uring_params parameters{.cq_entries = 8192,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
                                      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
  CHECK(io_uring_queue_init_params(256, &thread_ring->ring, &parameters) == 0);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uint64_t>(thread_ring->descriptors.data()),
                                .ring_entries = kBufferCount};
  CHECK(io_uring_register_buf_ring(&thread_ring->ring, &registration, 0) == 0);
  for (const auto& buffer : thread_ring->buffers) recycle_uring_buffer(buffer);
}

bool has_thread_uring() { return thread_ring != nullptr; }

void recycle_uring_buffer(Bytes buffer) {
  const std::size_t index = (buffer.data() - thread_ring->buffers[0].data()) / kBufferBytes;
  // The tail overlays the reserved field of the first descriptor.
  std::uint16_t& tail = thread_ring->descriptors[0].resv;
  io_uring_buf& descriptor = thread_ring->descriptors[tail % kBufferCount];
  descriptor.addr = reinterpret_cast<std::uint64_t>(thread_ring->buffers[index].data());
  descriptor.len = kBufferBytes;
  descriptor.bid = index;
  std::atomic_ref(tail).store(tail + 1, std::memory_order_release);
}

void queue_uring_send(int socket, Bytes bytes) {
  std::byte* copy = thread_ring->output.data() + thread_ring->output_size_bytes;
  std::memcpy(copy, bytes.data(), bytes.size());
  thread_ring->output_size_bytes += bytes.size();
  io_uring_sqe* entry = io_uring_get_sqe(&thread_ring->ring);
  io_uring_prep_send(entry, socket, copy, bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  entry->user_data = kSendTag | bytes.size();
}

void start_multishot_receive(LinuxConnection& connection) {
  io_uring_sqe* entry = io_uring_get_sqe(&thread_ring->ring);
  io_uring_prep_recv_multishot(entry, connection.get_socket(), nullptr, 0, 0);
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = 0;
  entry->user_data = reinterpret_cast<std::uint64_t>(&connection);
}

std::size_t reap_uring_input(std::span<std::uint64_t> tokens) {
  io_uring& ring = thread_ring->ring;
  if (io_uring_sq_ready(&ring) > 0) io_uring_submit(&ring);
  thread_ring->output_size_bytes = 0;
  std::size_t count = 0;
  for (io_uring_cqe* entry = nullptr; count < tokens.size() && io_uring_peek_cqe(&ring, &entry) == 0;) {
    if ((entry->user_data & kSendTag) != 0) {
      CHECK(entry->res < 0 || std::cmp_equal(entry->res, entry->user_data & ~kSendTag));
    } else {
      auto& connection = *reinterpret_cast<LinuxConnection*>(entry->user_data);
      if (!connection.received_input.empty()) break;
      if (entry->res > 0) {
        connection.received_input =
            Bytes(thread_ring->buffers[entry->flags >> IORING_CQE_BUFFER_SHIFT]).first(entry->res);
      }
      connection.has_input_ended = entry->res <= 0 && entry->res != -ENOBUFS;
      if (!connection.has_input_ended && (entry->flags & IORING_CQE_F_MORE) == 0) start_multishot_receive(connection);
      tokens[count++] = connection.get_token();
    }
    io_uring_cqe_seen(&ring, entry);
  }
  return count;
}

}  // namespace flatlog
