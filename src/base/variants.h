// Temporary switches that let one build compare transport and threading designs.
#pragma once

namespace flatlog {

struct Variants {
  // 1: direct reads of active peer sockets, without epoll. 2: epoll, but every 200 us in an idle agent.
  int peer_poll = 0;
  int raw_syscalls = 0;
  int combining = 0;      // Threads that run the sequencer. Bit 0: peer threads. Bit 1: client threads.
  int inline_writer = 0;  // The sequencer's thread polls the log writer. 1: on followers. 2: always.
  int client_uring = 0;   // 1: batched sends. 2: also multishot receive.
  int udp = 0;            // Bit 0: peers. Bit 1: clients. No retransmission, and no TLS.
  int peer_threads = 0;
  int client_threads = 0;
};

inline Variants active_variants;

}  // namespace flatlog
