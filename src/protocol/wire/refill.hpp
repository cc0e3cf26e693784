// Puts a failed connection's last bytes into its reader's socket, for a holder with no ring.
//
// Nobody can recall a killed writer's bytes. But that connection is over, so its socket is free for another.
// It dials a listener, which sends those bytes and resets it. It is then closed as before, and every holder
// reads the bytes and then the end. See journal/bugs/killed_writers_bytes_miss_next_holder.md.
#pragma once

#include "protocol/wire/recall.hpp"

namespace nearwire::wire {

// `Kernel` is as for a RecallingSocket. Its `open` is `call` for a new descriptor in the socket's namespace,
// and its `nap` waits a little, or returns false once kLongestRefillMs has been spent.
template <typename Kernel>
class Refill {
 public:
  Refill(int descriptor, Kernel kernel) : descriptor_(descriptor), kernel_(kernel) {}

  // `send(socket, left)` sends some of the last `left` of `all` bytes, and returns how many, or a negative
  // number to give up. True if the socket is closed, with all of them and a reset behind.
  template <typename Send>
  bool deliver(uint32_t all, Send send) {
    const int sender = reconnect();
    bool is_whole = sender >= 0;
    for (uint32_t left = all; is_whole && left > 0;) {
      const long sent = send(sender, left);
      is_whole = sent > 0 || (sent == 0 && kernel_.nap());
      left -= sent;
    }
    const int on = 1;
    Kernel::call(SYS_setsockopt, sender, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    for (uint32_t queued = 0; is_whole; is_whole = kernel_.nap()) {
      if (Kernel::call(SYS_ioctl, descriptor_, FIONREAD, &queued); queued == all) break;
    }
    Kernel::call(SYS_close, sender);
    while (is_whole && RecallingSocket<Kernel>(descriptor_).given()) is_whole = kernel_.nap();
    return is_whole;
  }

 private:
  bool dial_without_waiting(const sockaddr_in6& name, socklen_t size) const {
    const sockaddr nowhere{AF_UNSPEC, {}};
    if (Kernel::call(SYS_connect, descriptor_, &nowhere, sizeof nowhere) != 0) return false;
    const long flags = Kernel::call(SYS_fcntl, descriptor_, F_GETFL);
    Kernel::call(SYS_fcntl, descriptor_, F_SETFL, flags | O_NONBLOCK);
    const long result = Kernel::call(SYS_connect, descriptor_, &name, size);
    Kernel::call(SYS_fcntl, descriptor_, F_SETFL, flags);
    return result == 0 || result == -EINPROGRESS;
  }

  // Returns the other end of the socket's new connection, or a negative number. Anyone may call the listener.
  int reconnect() {
    sockaddr_in6 name{};
    socklen_t size = sizeof name;
    Kernel::call(SYS_getsockname, descriptor_, &name, &size);
    name.sin6_port = 0;  // in the same place for IPv4
    const long listener =
        Kernel::open(SYS_socket, name.sin6_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
    // Its connection inherits this, so no kill can make that send a FIN.
    Kernel::call(SYS_setsockopt, listener, SOL_SOCKET, SO_LINGER, &kResetOnClose, sizeof kResetOnClose);
    long accepted = -1;
    sockaddr_in6 caller{};
    if (Kernel::call(SYS_bind, listener, &name, size) == 0 && Kernel::call(SYS_listen, listener, 1) == 0 &&
        Kernel::call(SYS_getsockname, listener, &name, &size) == 0 && dial_without_waiting(name, size)) {
      do {
        accepted = Kernel::open(SYS_accept4, listener, &caller, &size, SOCK_CLOEXEC);
      } while (accepted == -EAGAIN && kernel_.nap());
    }
    Kernel::call(SYS_close, listener);
    Kernel::call(SYS_getsockname, descriptor_, &name, &size);
    if (__builtin_memcmp(&name, &caller, size) == 0) return static_cast<int>(accepted);
    Kernel::call(SYS_close, accepted);
    return -1;
  }

  int descriptor_;
  Kernel kernel_;
};

// The kernel answers within each call, unless it delays an acknowledgement or a firewall is in the way.
inline constexpr int kLongestRefillMs = 500;

}  // namespace nearwire::wire
