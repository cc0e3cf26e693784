// What the kernel says of a TCP socket.
#pragma once

#include <linux/tcp.h>

#include <optional>

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

enum class TcpState : uint8_t {
  kEstablished = 1,
  kSynSent = 2,
  kFinWait1 = 4,
  kFinWait2 = 5,
  kClosed = 7,
  kCloseWait = 8
};
TcpState tcp_state(int descriptor);

inline bool peers_stream_has_ended(TcpState state) {
  return state > TcpState::kFinWait2;
}

// Only an acknowledgement makes the kernel forget one.
bool has_unanswered_probe(int descriptor);

// One of the kernel's queues, and its counters at the same moment.
struct KernelQueue {
  tcp_info info;
  uint32_t length;
};
// Makes the ioctl while `counter` stands still. Nothing if it will not, or the connection is ending.
std::optional<KernelQueue> look_at_queue(int descriptor, unsigned long request, __u64 tcp_info::*counter);

// For the send queue: all that the kernel has taken to send, from an origin of its own.
inline uint32_t sequence_sent(const KernelQueue& queue) {
  return static_cast<uint32_t>(queue.info.tcpi_bytes_acked) + queue.length;
}

}  // namespace nearwire::guest
