// Whether a TCP socket is in a BPF socket map, whose programs may add, drop or reroute its bytes.
//
// No option shows that. But a map gives the socket another `recvmsg` (net/ipv4/tcp_bpf.c), which answers a
// read of no bytes with 0 before it looks at the flags, while TCP's own refuses MSG_OOB with EINVAL. The
// question needs no privilege, and takes no byte and no pending error. See journal/socket-maps.md.
#pragma once

#include <sys/socket.h>

#include <cerrno>

namespace nearwire::wire {

// `receive(message, flags)` is the socket's recvmsg, and returns -errno on failure. Unless the socket has
// SO_OOBINLINE, the answer is also yes while an urgent byte has been announced and has yet to arrive.
template <typename Receive>
bool is_in_socket_map(Receive receive) {
  msghdr nothing{};
  const long result = receive(&nothing, MSG_OOB | MSG_PEEK | MSG_DONTWAIT);
  // Older kernels look at the map's queue first.
  return result == -EAGAIN || (result == 0 && (nothing.msg_flags & MSG_OOB) == 0);
}

}  // namespace nearwire::wire
