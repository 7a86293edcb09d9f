// Compares client transports under an open-loop Poisson load: 300,000 requests/s of 320 bytes from 2,000 gateways,
// each answered with 32 bytes. Latency is from the due time. Results: journal/transport.md.
//
// Build: g++ -std=c++20 -O2 -pthread xdp_echo.cc -lxdp -lbpf -o xdp_echo
// Usage (root): xdp_echo tcp|udp|xdp-server|xdp-both|shm SERVER_THREADS CLIENT_THREADS HOLD_US DURATION_MS FIRST_CPU
//
// The process creates two anonymous network namespaces and a veth pair between them, with one queue for each pair of
// a client thread and a server thread. The kernel deletes all of them when the process exits.
#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_link.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <bitset>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <memory>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kGatewayCount = 2000, kRequestsPerSecond = 300'000, kBatchSize = 64;
constexpr int kServerBasePort = 9000, kGatewayBasePort = 10000;
constexpr size_t kRequestBytes = 320, kReplyBytes = 32;
constexpr int64_t kWarmupNs = 500'000'000, kReleaseIntervalNs = 20'000, kLostLatencyNs = 1'000'000'000;
constexpr int64_t kDrainTimeoutNs = 200'000'000, kStallNs = 200'000, kMessageAllowanceNs = 10'000;
constexpr int64_t kWindowNs = 10'000'000;

int server_count, client_count;

void check_result(bool succeeded, const char* operation) {
  if (succeeded) return;
  std::fprintf(stderr, "%s failed (errno: %s)\n", operation, std::strerror(errno));
  _exit(1);
}

int64_t get_time_ns() {
  timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

int get_client_index(int gateway) { return gateway % client_count; }
int get_server_index(int gateway) { return gateway / client_count % server_count; }
int get_queue_index(int gateway) { return get_client_index(gateway) * server_count + get_server_index(gateway); }
int get_queue_count() { return client_count * server_count; }

// The first bytes of each request and reply. The rest is zero.
struct Header {
  uint32_t gateway;
  uint32_t sequence;
};

void write_message(void* destination, Header header, size_t size) {
  std::memset(destination, 0, size);
  std::memcpy(destination, &header, sizeof header);
}

Header read_header(const void* source) {
  Header header;
  std::memcpy(&header, source, sizeof header);
  return header;
}

// One network namespace with its end of the veth pair.
struct Side {
  bool is_server;
  const char* device;
  const char* ip_address;
  size_t send_bytes, receive_bytes;
  int namespace_fd = -1, xsk_map_fd = -1;

  void enter_namespace() const { check_result(setns(namespace_fd, CLONE_NEWNET) == 0, "setns"); }
  int get_thread_index(int gateway) const { return is_server ? get_server_index(gateway) : get_client_index(gateway); }
  int get_port(int gateway) const {
    return is_server ? kServerBasePort + get_server_index(gateway) : kGatewayBasePort + gateway;
  }
  sockaddr_in get_address(int gateway) const {
    return {AF_INET, htons(get_port(gateway)), {inet_addr(ip_address)}, {}};
  }
  std::string get_mac_address() const { return is_server ? "02:00:00:00:00:01" : "02:00:00:00:00:02"; }
  // Returns the indexes of the queues that thread `thread_index` of this side uses.
  std::vector<int> get_queues(int thread_index) const {
    std::vector<int> queues;
    for (int queue = 0; queue < get_queue_count(); ++queue)
      if ((is_server ? queue % server_count : queue / server_count) == thread_index) queues.push_back(queue);
    return queues;
  }
};

Side server_side{true, "echo-server", "10.99.0.1", kReplyBytes, kRequestBytes};
Side client_side{false, "echo-client", "10.99.0.2", kRequestBytes, kReplyBytes};

const Side& get_peer(const Side& side) { return side.is_server ? client_side : server_side; }

void run_command(const std::string& command) { check_result(std::system(command.c_str()) == 0, command.c_str()); }

void create_network() {
  for (Side* side : {&server_side, &client_side}) {
    check_result(unshare(CLONE_NEWNET) == 0, "unshare");
    side->namespace_fd = open("/proc/thread-self/ns/net", O_RDONLY);
  }
  const std::string count = std::to_string(get_queue_count());
  const std::string queues = " numtxqueues " + count + " numrxqueues " + count;
  run_command("ip link add echo-client" + queues + " type veth peer name echo-server" + queues +
              " netns /proc/self/fd/" + std::to_string(server_side.namespace_fd));
  for (const Side* side : {&server_side, &client_side}) {
    side->enter_namespace();
    const std::string device = std::string(" dev ") + side->device;
    run_command("ip link set" + device + " addrgenmode none address " + side->get_mac_address());
    run_command("ip link set" + device + " up");
    run_command(std::string("ip address add ") + side->ip_address + "/24" + device);
    run_command(std::string("ip neighbor add ") + get_peer(*side).ip_address + " lladdr " +
                get_peer(*side).get_mac_address() + device);
  }
}

int load_program(bpf_prog_type type, std::span<const bpf_insn> program) {
  const int fd = bpf_prog_load(type, "xdp_echo", "GPL", program.data(), program.size(), nullptr);
  check_result(fd >= 0, "bpf_prog_load");
  return fd;
}

// Makes SO_MARK - 1 the transmit queue of each socket of `side`. veth receives on the queue of the same index, so this
// does the job of a NIC's flow steering.
void attach_queue_selector(const Side& side) {
  side.enter_namespace();
  const bpf_insn program[] = {
      {BPF_LDX | BPF_MEM | BPF_W, 2, 1, offsetof(__sk_buff, mark), 0},
      {BPF_STX | BPF_MEM | BPF_W, 1, 2, offsetof(__sk_buff, queue_mapping), 0},
      {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, 0},
      {BPF_JMP | BPF_EXIT, 0, 0, 0, 0},
  };
  bpf_tc_hook hook{.sz = sizeof hook, .ifindex = int(if_nametoindex(side.device)), .attach_point = BPF_TC_EGRESS};
  bpf_tc_opts options;
  std::memset(&options, 0, sizeof options);
  options.sz = sizeof options;
  options.prog_fd = load_program(BPF_PROG_TYPE_SCHED_CLS, program);
  check_result(bpf_tc_hook_create(&hook) == 0 && bpf_tc_attach(&hook, &options) == 0, "bpf_tc_attach");
}

// Attaches `return bpf_redirect_map(&xsk_map, context->rx_queue_index, XDP_DROP)` in native mode.
void attach_redirect(Side& side) {
  side.enter_namespace();
  side.xsk_map_fd = bpf_map_create(BPF_MAP_TYPE_XSKMAP, "xsk_map", 4, 4, get_queue_count(), nullptr);
  check_result(side.xsk_map_fd >= 0, "bpf_map_create");
  const bpf_insn program[] = {
      {BPF_LDX | BPF_MEM | BPF_W, 2, 1, offsetof(xdp_md, rx_queue_index), 0},
      {BPF_LD | BPF_DW | BPF_IMM, 1, BPF_PSEUDO_MAP_FD, 0, side.xsk_map_fd},
      {},
      {BPF_ALU64 | BPF_MOV | BPF_K, 3, 0, 0, XDP_DROP},
      {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map},
      {BPF_JMP | BPF_EXIT, 0, 0, 0, 0},
  };
  const int program_fd = load_program(BPF_PROG_TYPE_XDP, program);
  check_result(bpf_xdp_attach(if_nametoindex(side.device), program_fd, XDP_FLAGS_DRV_MODE, nullptr) == 0,
               "bpf_xdp_attach");
}

// One thread's transport. A message that does not fit in a queue is dropped, and its request is reported as lost.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  virtual void send_messages(std::span<const Header> headers) = 0;
  virtual void receive_messages(std::vector<Header>& headers) = 0;
};

using Endpoints = std::vector<std::unique_ptr<Endpoint>>;

// One connected TCP or UDP socket per gateway, polled with epoll.
class ConnectedEndpoint : public Endpoint {
 public:
  ConnectedEndpoint(const Side& side, int thread_index, const std::vector<int>& sockets)
      : side_(side), sockets_(sockets) {
    for (int gateway = 0; gateway < kGatewayCount; ++gateway) {
      if (side.get_thread_index(gateway) != thread_index) continue;
      epoll_event event{EPOLLIN, {.fd = sockets[gateway]}};
      check_result(epoll_ctl(epoll_fd_, EPOLL_CTL_ADD, sockets[gateway], &event) == 0, "epoll_ctl");
    }
  }

  void send_messages(std::span<const Header> headers) override {
    for (const Header header : headers) {
      write_message(buffer_, header, side_.send_bytes);
      send(sockets_[header.gateway], buffer_, side_.send_bytes, MSG_DONTWAIT);
    }
  }

  void receive_messages(std::vector<Header>& headers) override {
    epoll_event events[kBatchSize];
    const int event_count = epoll_wait(epoll_fd_, events, kBatchSize, 0);
    for (int index = 0; index < event_count; ++index) {
      const ssize_t size = recv(events[index].data.fd, buffer_, sizeof buffer_, MSG_DONTWAIT);
      check_result(size <= 0 || size % side_.receive_bytes == 0, "recv of whole messages");
      for (ssize_t offset = 0; offset < size; offset += side_.receive_bytes)
        headers.push_back(read_header(buffer_ + offset));
    }
  }

 private:
  const Side& side_;
  const std::vector<int> sockets_;
  const int epoll_fd_ = epoll_create1(0);
  char buffer_[kRequestBytes * 1024]{};
};

int bind_socket(const Side& side, int type, int gateway) {
  side.enter_namespace();
  const int fd = socket(AF_INET, type, 0), enabled = 1;
  if (type == SOCK_STREAM) {
    check_result(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) == 0, "TCP_NODELAY");
    check_result(setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4) == 0, "TCP_CONGESTION");
  }
  const sockaddr_in address = side.get_address(gateway);
  check_result(bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0, "bind");
  return fd;
}

int connect_gateway(int type, int gateway) {
  const int fd = bind_socket(client_side, type, gateway), mark = get_queue_index(gateway) + 1;
  check_result(setsockopt(fd, SOL_SOCKET, SO_MARK, &mark, sizeof mark) == 0, "SO_MARK");
  const sockaddr_in address = server_side.get_address(gateway);
  check_result(connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0, "connect");
  return fd;
}

// One UDP socket per server thread, with recvmmsg and sendmmsg.
class UdpServerEndpoint : public Endpoint {
 public:
  explicit UdpServerEndpoint(int thread_index)
      : fd_(bind_socket(server_side, SOCK_DGRAM, thread_index * client_count)) {
    const int buffer_bytes = 4 << 20;
    check_result(setsockopt(fd_, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes) == 0, "SO_RCVBUF");
    for (int index = 0; index < kBatchSize; ++index) {
      peers_[index] = client_side.get_address(0);
      request_vectors_[index] = {buffers_[index], kRequestBytes};
      reply_vectors_[index] = {buffers_[index], kReplyBytes};
      requests_[index].msg_hdr = {nullptr, 0, &request_vectors_[index], 1, nullptr, 0, 0};
      replies_[index].msg_hdr = {&peers_[index], sizeof(sockaddr_in), &reply_vectors_[index], 1, nullptr, 0, 0};
    }
  }

  void send_messages(std::span<const Header> headers) override {
    for (size_t index = 0; index < headers.size(); ++index) {
      write_message(buffers_[index], headers[index], kReplyBytes);
      peers_[index].sin_port = htons(client_side.get_port(headers[index].gateway));
    }
    sendmmsg(fd_, replies_, headers.size(), MSG_DONTWAIT);
  }

  void receive_messages(std::vector<Header>& headers) override {
    const int message_count = recvmmsg(fd_, requests_, kBatchSize, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < message_count; ++index) headers.push_back(read_header(buffers_[index]));
  }

 private:
  const int fd_;
  char buffers_[kBatchSize][kRequestBytes]{};
  sockaddr_in peers_[kBatchSize];
  iovec request_vectors_[kBatchSize], reply_vectors_[kBatchSize];
  mmsghdr requests_[kBatchSize]{}, replies_[kBatchSize]{};
};

uint32_t get_ring_size() { return std::bit_ceil(16384U / get_queue_count()); }

struct [[gnu::packed]] PacketHeaders {
  ether_header ethernet;
  iphdr ip;
  udphdr udp;
};

// Returns the headers of a datagram from `side`, without ports. The optional UDP checksum is zero.
PacketHeaders build_packet_headers(const Side& side) {
  iphdr ip{};
  ip.version = 4;
  ip.ihl = 5;
  ip.tot_len = htons(sizeof(iphdr) + sizeof(udphdr) + side.send_bytes);
  ip.ttl = 64;
  ip.protocol = IPPROTO_UDP;
  ip.saddr = inet_addr(side.ip_address);
  ip.daddr = inet_addr(get_peer(side).ip_address);
  uint16_t words[sizeof ip / 2];
  std::memcpy(words, &ip, sizeof ip);
  uint32_t sum = 0;
  for (const uint16_t word : words) sum += word;
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  ip.check = ~sum;
  const uint8_t source = side.is_server ? 1 : 2, destination = 3 - source;
  PacketHeaders headers{{{2, 0, 0, 0, 0, destination}, {2, 0, 0, 0, 0, source}, htons(ETHERTYPE_IP)}, ip, {}};
  headers.udp.len = htons(sizeof(udphdr) + side.send_bytes);
  return headers;
}

// One AF_XDP socket with its own UMEM: `ring_size_` receive frames, then `ring_size_` transmit frames.
class XdpSocket {
 public:
  XdpSocket(const Side& side, int queue) : side_(side), packet_headers_(build_packet_headers(side)) {
    side.enter_namespace();
    const size_t size = 2 * ring_size_ * kFrameBytes;
    frames_ = static_cast<char*>(
        mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
    // The kernel publishes a received frame before it releases the fill entry, so the fill ring needs spare entries.
    const xsk_umem_config umem_config{2 * ring_size_, ring_size_, kFrameBytes, 0, 0};
    xsk_umem* umem;
    check_result(xsk_umem__create(&umem, frames_, size, &fill_, &completion_, &umem_config) == 0, "xsk_umem__create");
    // XDP_ECHO_ZEROCOPY=1 requires zero-copy mode. Otherwise the kernel uses it if the driver has it.
    const uint16_t bind_flags = XDP_USE_NEED_WAKEUP | (std::getenv("XDP_ECHO_ZEROCOPY") ? XDP_ZEROCOPY : 0);
    const xsk_socket_config config{ring_size_, ring_size_, {XSK_LIBBPF_FLAGS__INHIBIT_PROG_LOAD}, 0, bind_flags};
    xsk_socket* socket;
    errno = -xsk_socket__create(&socket, side.device, queue, umem, &receive_, &transmit_, &config);
    check_result(errno == 0, "xsk_socket__create");
    fd_ = xsk_socket__fd(socket);
    check_result(bpf_map_update_elem(side.xsk_map_fd, &queue, &fd_, 0) == 0, "bpf_map_update_elem");
    for (uint32_t index = 0; index < ring_size_; ++index) refill_frame(index * kFrameBytes);
  }

  void enqueue_message(Header header) {
    uint32_t index;
    if (in_flight_count_ == ring_size_ || xsk_ring_prod__reserve(&transmit_, 1, &index) != 1) return;
    const uint64_t offset = (ring_size_ + index % ring_size_) * kFrameBytes;
    packet_headers_.udp.source = htons(side_.get_port(header.gateway));
    packet_headers_.udp.dest = htons(get_peer(side_).get_port(header.gateway));
    std::memcpy(frames_ + offset, &packet_headers_, sizeof packet_headers_);
    write_message(frames_ + offset + sizeof packet_headers_, header, side_.send_bytes);
    *xsk_ring_prod__tx_desc(&transmit_, index) = {offset, uint32_t(sizeof packet_headers_ + side_.send_bytes), 0};
    xsk_ring_prod__submit(&transmit_, 1);
    ++in_flight_count_;
  }

  // In copy mode only a system call transmits, and each call takes at most 32 frames.
  void flush_messages() {
    if (in_flight_count_ == 0) return;
    while (xsk_prod_nb_free(&transmit_, ring_size_) < ring_size_) {
      const bool succeeded = sendto(fd_, nullptr, 0, MSG_DONTWAIT, nullptr, 0) == 0;
      check_result(succeeded || errno == EAGAIN || errno == EBUSY, "sendto");
    }
    uint32_t index;
    const uint32_t completed_count = xsk_ring_cons__peek(&completion_, ring_size_, &index);
    xsk_ring_cons__release(&completion_, completed_count);
    in_flight_count_ -= completed_count;
  }

  void receive_messages(std::vector<Header>& headers) {
    uint32_t first_index;
    const uint32_t frame_count = xsk_ring_cons__peek(&receive_, kBatchSize, &first_index);
    if (frame_count == 0) return;
    for (uint32_t index = 0; index < frame_count; ++index) {
      const xdp_desc& frame = *xsk_ring_cons__rx_desc(&receive_, first_index + index);
      if (frame.len == sizeof(PacketHeaders) + side_.receive_bytes) {
        std::memcpy(buffer_, frames_ + frame.addr + sizeof(PacketHeaders), side_.receive_bytes);
        headers.push_back(read_header(buffer_));
      }
      refill_frame(frame.addr);
    }
    xsk_ring_cons__release(&receive_, frame_count);
  }

 private:
  static constexpr uint32_t kFrameBytes = 2048;

  void refill_frame(uint64_t offset) {
    uint32_t index = 0;
    check_result(xsk_ring_prod__reserve(&fill_, 1, &index) == 1, "xsk_ring_prod__reserve of the fill ring");
    *xsk_ring_prod__fill_addr(&fill_, index) = offset;
    xsk_ring_prod__submit(&fill_, 1);
  }

  const Side& side_;
  const uint32_t ring_size_ = get_ring_size();
  PacketHeaders packet_headers_;
  char* frames_;
  char buffer_[kRequestBytes];
  int fd_;
  uint32_t in_flight_count_ = 0;
  xsk_ring_prod fill_{}, transmit_{};
  xsk_ring_cons completion_{}, receive_{};
};

// A single-producer, single-consumer ring.
struct SharedRing {
  struct alignas(64) Slot {
    char bytes[kRequestBytes];
  };
  std::vector<Slot> slots = std::vector<Slot>(get_ring_size());
  alignas(64) std::atomic<uint64_t> write_count = 0;
  alignas(64) std::atomic<uint64_t> read_count = 0;
};

// One side's end of a pair of shared-memory rings.
class SharedMemoryChannel {
 public:
  SharedMemoryChannel(const Side& side, int queue)
      : side_(side), output_(get_ring(queue, side.is_server)), input_(get_ring(queue, !side.is_server)) {}

  void enqueue_message(Header header) {
    const uint64_t count = output_.write_count.load(std::memory_order_relaxed), size = output_.slots.size();
    if (count - cached_read_count_ == size) cached_read_count_ = output_.read_count.load(std::memory_order_acquire);
    if (count - cached_read_count_ == size) return;
    write_message(output_.slots[count % size].bytes, header, side_.send_bytes);
    output_.write_count.store(count + 1, std::memory_order_release);
  }

  void flush_messages() {}

  void receive_messages(std::vector<Header>& headers) {
    const uint64_t end = input_.write_count.load(std::memory_order_acquire);
    for (uint64_t count = input_.read_count.load(std::memory_order_relaxed); count < end; ++count) {
      std::memcpy(buffer_, input_.slots[count % input_.slots.size()].bytes, side_.receive_bytes);
      headers.push_back(read_header(buffer_));
      input_.read_count.store(count + 1, std::memory_order_release);
    }
  }

 private:
  static SharedRing& get_ring(int queue, bool carries_replies) {
    static std::vector<SharedRing> rings(2 * get_queue_count());
    return rings[2 * queue + carries_replies];
  }

  const Side& side_;
  SharedRing &output_, &input_;
  uint64_t cached_read_count_ = 0;
  char buffer_[kRequestBytes];
};

// One `Channel` per thread of the other side, polled without system calls.
template <typename Channel>
class RingEndpoint : public Endpoint {
 public:
  RingEndpoint(const Side& side, int thread_index) : peer_(get_peer(side)) {
    for (const int queue : side.get_queues(thread_index)) channels_.push_back(std::make_unique<Channel>(side, queue));
  }

  void send_messages(std::span<const Header> headers) override {
    for (const Header header : headers) channels_[peer_.get_thread_index(header.gateway)]->enqueue_message(header);
    for (auto& channel : channels_) channel->flush_messages();
  }

  void receive_messages(std::vector<Header>& headers) override {
    for (auto& channel : channels_) channel->receive_messages(headers);
  }

 private:
  const Side& peer_;
  std::vector<std::unique_ptr<Channel>> channels_;
};

template <typename Type, typename... Arguments>
Endpoints create_endpoints(const Side& side, const Arguments&... arguments) {
  Endpoints endpoints;
  for (int index = 0; index < (side.is_server ? server_count : client_count); ++index)
    endpoints.push_back(std::make_unique<Type>(side, index, arguments...));
  return endpoints;
}

// Returns the server threads' endpoints and the client threads' endpoints.
std::pair<Endpoints, Endpoints> create_transport(const std::string& variant) {
  if (variant == "shm") {
    using Type = RingEndpoint<SharedMemoryChannel>;
    return {create_endpoints<Type>(server_side), create_endpoints<Type>(client_side)};
  }
  std::vector<int> client_sockets, server_sockets, listeners;
  if (variant == "tcp") {
    for (int index = 0; index < server_count; ++index) {
      listeners.push_back(bind_socket(server_side, SOCK_STREAM, index * client_count));
      listen(listeners.back(), 128);
    }
    for (int gateway = 0; gateway < kGatewayCount; ++gateway) {
      client_sockets.push_back(connect_gateway(SOCK_STREAM, gateway));
      server_sockets.push_back(accept(listeners[get_server_index(gateway)], nullptr, nullptr));
    }
    return {create_endpoints<ConnectedEndpoint>(server_side, server_sockets),
            create_endpoints<ConnectedEndpoint>(client_side, client_sockets)};
  }
  Endpoints servers;
  if (variant == "udp") {
    for (int index = 0; index < server_count; ++index) servers.push_back(std::make_unique<UdpServerEndpoint>(index));
  } else {
    check_result(variant == "xdp-server" || variant == "xdp-both", "parsing the variant");
    attach_redirect(server_side);
    servers = create_endpoints<RingEndpoint<XdpSocket>>(server_side);
  }
  if (variant == "xdp-both") {
    attach_redirect(client_side);
    return {std::move(servers), create_endpoints<RingEndpoint<XdpSocket>>(client_side)};
  }
  if (variant == "xdp-server") attach_queue_selector(client_side);
  for (int gateway = 0; gateway < kGatewayCount; ++gateway)
    client_sockets.push_back(connect_gateway(SOCK_DGRAM, gateway));
  return {std::move(servers), create_endpoints<ConnectedEndpoint>(client_side, client_sockets)};
}

struct Timeline {
  int64_t start_ns, measurement_start_ns, end_ns;
};

// Sums the durations of a thread's steps in the measured interval. A step is one send or receive call.
struct alignas(64) StepTimer {
  int64_t previous_ns = 0;
  int64_t busy_ns = 0;        // Steps that moved a message, including the softirq work that they ran.
  int64_t idle_stall_ns = 0;  // Steps over `kStallNs` that moved none, so the thread was off its CPU.
  // The windows of `kWindowNs` that overlap a step over `kStallNs` plus `kMessageAllowanceNs` per message, or follow
  // one.
  std::bitset<8192> stalled_windows;

  int64_t finish_step(const Timeline& timeline, int64_t message_count) {
    const int64_t now_ns = get_time_ns(), duration_ns = now_ns - previous_ns;
    const bool moved_messages = message_count > 0;
    if (previous_ns >= timeline.start_ns && duration_ns > kStallNs + message_count * kMessageAllowanceNs) {
      const int64_t first_window = std::max<int64_t>(previous_ns - timeline.start_ns - kStallNs, 0) / kWindowNs;
      for (int64_t window = first_window; window <= (now_ns - timeline.start_ns) / kWindowNs + 1; ++window)
        stalled_windows.set(window);
    }
    if (previous_ns >= timeline.measurement_start_ns && previous_ns < timeline.end_ns) {
      if (moved_messages) busy_ns += duration_ns;
      if (!moved_messages && duration_ns > kStallNs) idle_stall_ns += duration_ns;
    }
    return previous_ns = now_ns;
  }
};

// With `hold_ns` > 0, a reply leaves at the first multiple of `kReleaseIntervalNs` that is `hold_ns` after its request.
void run_server(Endpoint& endpoint, int64_t hold_ns, const Timeline& timeline, const std::atomic<bool>& stopping,
                StepTimer& timer) {
  constexpr size_t kCapacity = 1 << 16;
  std::vector<std::pair<int64_t, Header>> held(kCapacity);
  std::vector<Header> headers(kCapacity);
  size_t head = 0, tail = 0;
  while (!stopping.load(std::memory_order_relaxed)) {
    headers.clear();
    if (tail - head < kCapacity / 2) endpoint.receive_messages(headers);
    const int64_t now_ns = timer.finish_step(timeline, headers.size());
    for (const Header header : headers) held[tail++ % kCapacity] = {now_ns + hold_ns, header};
    const int64_t release_ns = hold_ns > 0 ? now_ns - now_ns % kReleaseIntervalNs : now_ns;
    while (head < tail && held[head % kCapacity].first <= release_ns) {
      headers.clear();
      while (head < tail && headers.size() < kBatchSize && held[head % kCapacity].first <= release_ns)
        headers.push_back(held[head++ % kCapacity].second);
      endpoint.send_messages(headers);
      timer.finish_step(timeline, headers.size());
    }
  }
}

struct Request {
  int64_t due_offset_ns;
  uint32_t gateway;
  int32_t latency_ns = kLostLatencyNs;
};

std::vector<Request> generate_requests(int client_index, int64_t duration_ns) {
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<double> interval_ns(kRequestsPerSecond / 1e9 / client_count);
  const int gateway_count = (kGatewayCount - client_index + client_count - 1) / client_count;
  std::vector<Request> requests;
  for (double due_ns = interval_ns(random); due_ns < duration_ns; due_ns += interval_ns(random))
    requests.push_back({int64_t(due_ns), uint32_t(random() % gateway_count * client_count + client_index)});
  return requests;
}

void run_client(Endpoint& endpoint, std::vector<Request>& requests, const Timeline& timeline, StepTimer& timer) {
  std::vector<Header> headers(1 << 16);
  uint32_t sent_count = 0, received_count = 0;
  int64_t now_ns = get_time_ns();
  while (received_count < requests.size() && now_ns < timeline.end_ns + kDrainTimeoutNs) {
    headers.clear();
    for (; sent_count < requests.size() && headers.size() < 32; ++sent_count) {
      if (timeline.start_ns + requests[sent_count].due_offset_ns > now_ns) break;
      headers.push_back({requests[sent_count].gateway, sent_count});
    }
    if (!headers.empty()) {
      endpoint.send_messages(headers);
      timer.finish_step(timeline, headers.size());
      headers.clear();
    }
    endpoint.receive_messages(headers);
    now_ns = timer.finish_step(timeline, headers.size());
    for (const Header header : headers) {
      check_result(header.sequence < sent_count, "validating the reply's sequence");
      Request& request = requests[header.sequence];
      check_result(request.gateway == header.gateway && request.latency_ns == kLostLatencyNs, "validating the reply");
      request.latency_ns = std::min(now_ns - timeline.start_ns - request.due_offset_ns, kLostLatencyNs - 1);
      ++received_count;
    }
  }
}

void pin_thread(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  check_result(sched_setaffinity(0, sizeof cpus, &cpus) == 0, "sched_setaffinity");
}

struct HostCounters {
  int64_t steal_ms;  // Of all CPUs.
  int64_t preemption_count;
};

HostCounters read_counters_at(int64_t time_ns) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(time_ns - get_time_ns()));
  std::ifstream file("/proc/stat");
  std::string field;
  for (int index = 0; index < 9; ++index) file >> field;
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return {std::stoll(field) * 1000 / sysconf(_SC_CLK_TCK), usage.ru_nivcsw};
}

// Returns the p99.99 of `latencies` plus an independent commit time of 67, 118 and 166 us at p50, p99 and p99.99,
// interpolated in the logarithm of the tail probability. This is a model, and is meaningful only with HOLD_US = 0.
double estimate_tail_with_commit_us(std::vector<int32_t> latencies) {
  std::mt19937_64 random(1);
  std::exponential_distribution<double> distribution;
  const double median = std::log(2.0), p99 = std::log(100.0);
  for (int32_t& latency : latencies) {
    const double value = std::max(distribution(random), median);
    latency += value < p99 ? std::lerp(67e3, 118e3, (value - median) / (p99 - median))
                           : std::lerp(118e3, 166e3, (value - p99) / p99);
  }
  std::ranges::sort(latencies);
  return latencies[size_t(latencies.size() * 0.9999)] / 1e3;
}

void print_results(const std::vector<std::vector<Request>>& requests_by_client, const std::vector<StepTimer>& timers) {
  decltype(StepTimer::stalled_windows) stalled_windows;
  for (const StepTimer& timer : timers) stalled_windows |= timer.stalled_windows;
  std::vector<int32_t> latencies, filtered;
  for (const auto& requests : requests_by_client)
    for (const Request& request : requests) {
      if (request.due_offset_ns < kWarmupNs) continue;
      latencies.push_back(request.latency_ns);
      if (!stalled_windows[request.due_offset_ns / kWindowNs]) filtered.push_back(request.latency_ns);
    }
  std::ranges::sort(filtered);
  std::ranges::sort(latencies);
  const double count = latencies.size();
  for (const double percentile : {50.0, 99.0, 99.9, 99.99})
    std::printf(" p%g=%.1f", percentile, latencies[size_t(count * percentile / 100)] / 1e3);
  std::printf(" modelled_p99.99=%.0f", estimate_tail_with_commit_us(latencies));
  if (!filtered.empty())
    std::printf(" filtered_percent=%.0f filtered_p99.99=%.0f filtered_modelled_p99.99=%.0f",
                filtered.size() * 100 / count, filtered[size_t(filtered.size() * 0.9999)] / 1e3,
                estimate_tail_with_commit_us(filtered));
  int64_t server_ns = 0, client_ns = 0, idle_stall_ns = 0;
  for (size_t index = 0; index < timers.size(); ++index) {
    (int(index) < server_count ? server_ns : client_ns) += timers[index].busy_ns;
    idle_stall_ns += timers[index].idle_stall_ns;
  }
  std::printf(" max=%.0f over_250_us=%td lost=%td requests=%.0f server_us=%.2f client_us=%.2f idle_stall_ms=%.1f",
              latencies.back() / 1e3, latencies.end() - std::ranges::upper_bound(latencies, 250'000),
              std::ranges::count(latencies, kLostLatencyNs), count, server_ns / count / 1e3, client_ns / count / 1e3,
              idle_stall_ns / 1e6);
}

}  // namespace

int main(int argc, char** argv) {
  check_result(argc == 7, "parsing the arguments (see the top of xdp_echo.cc)");
  server_count = std::stoi(argv[2]);
  client_count = std::stoi(argv[3]);
  const int64_t hold_ns = std::stoll(argv[4]) * 1000, duration_ns = kWarmupNs + std::stoll(argv[5]) * 1'000'000;
  const int first_cpu = std::stoi(argv[6]);
  const rlimit file_limit{8192, 8192};
  check_result(setrlimit(RLIMIT_NOFILE, &file_limit) == 0, "setrlimit");
  create_network();
  const auto [servers, clients] = create_transport(argv[1]);
  std::vector<std::vector<Request>> requests;
  for (int index = 0; index < client_count; ++index) requests.push_back(generate_requests(index, duration_ns));

  const int64_t start_ns = get_time_ns() + 50'000'000;
  const Timeline timeline{start_ns, start_ns + kWarmupNs, start_ns + duration_ns};
  std::vector<StepTimer> timers(server_count + client_count);
  std::atomic<bool> stopping = false;
  std::vector<std::thread> threads;
  for (int index = 0; index < server_count + client_count; ++index)
    threads.emplace_back([&, index] {
      pin_thread(first_cpu + index);
      const int client_index = index - server_count;
      if (client_index < 0) return run_server(*servers[index], hold_ns, timeline, stopping, timers[index]);
      run_client(*clients[client_index], requests[client_index], timeline, timers[index]);
    });
  pin_thread(first_cpu - 1);
  const HostCounters before = read_counters_at(timeline.measurement_start_ns);
  const HostCounters after = read_counters_at(timeline.end_ns);
  for (int index = threads.size() - 1; index >= 0; --index) {
    if (index < server_count) stopping = true;
    threads[index].join();
  }
  std::printf("variant=%s threads=%d+%d hold=%s", argv[1], server_count, client_count, argv[4]);
  print_results(requests, timers);
  std::printf(" steal_ms=%ld preemptions=%ld\n", after.steal_ms - before.steal_ms,
              after.preemption_count - before.preemption_count);
  // Deletes the veth pair synchronously, so that its teardown does not overlap the next run.
  client_side.enter_namespace();
  run_command("ip link delete echo-client");
}
