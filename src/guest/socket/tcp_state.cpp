#include "guest/socket/tcp_state.hpp"

#include <netinet/in.h>

namespace nearwire::guest {

TcpState tcp_state(int descriptor) {
  uint8_t state = 0;  // the first field of tcp_info
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, state);
  return static_cast<TcpState>(state);
}

bool has_unanswered_probe(int descriptor) {
  tcp_info info{};
  return get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) && info.tcpi_probes != 0;
}

std::optional<KernelQueue> look_at_queue(int descriptor, unsigned long request, __u64 tcp_info::*counter) {
  KernelQueue queue{};
  if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, queue.info)) return std::nullopt;
  for (int tries = 0; tries < 4; ++tries) {
    const uint64_t before = queue.info.*counter;
    queue.length = queued_bytes(descriptor, request);
    if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, queue.info) ||
        static_cast<TcpState>(queue.info.tcpi_state) != TcpState::kEstablished)
      break;
    if (queue.info.*counter == before) return queue;
  }
  return std::nullopt;
}

}  // namespace nearwire::guest
