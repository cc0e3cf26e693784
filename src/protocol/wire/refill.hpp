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
  // number to give up. True if the socket is closed, with all of them and an error behind.
  template <typename Send>
  bool deliver(uint32_t all, Send send) {
    const int sender = reconnect();
    if (sender < 0) return all != 0 && deliver_by_repair(all, send);
    bool is_whole = send_all(sender, all, send);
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
  template <typename Send>
  bool send_all(int sender, uint32_t all, Send send) {
    for (uint32_t left = all; left > 0;) {
      const long sent = send(sender, left);
      if (sent < 0 || (sent == 0 && !kernel_.nap())) return false;
      left -= sent;
    }
    return true;
  }

  bool set_option(int level, int name, int value) {
    return Kernel::call(SYS_setsockopt, descriptor_, level, name, &value, sizeof value) == 0;
  }

  // Returns the value that it had.
  int exchange_option(int level, int name, int value) {
    int old = 0;
    socklen_t size = sizeof old;
    Kernel::call(SYS_getsockopt, descriptor_, level, name, &old, &size);
    set_option(level, name, value);
    return old;
  }

  // Where no packet reaches the socket's own address. With CAP_NET_ADMIN it can connect and fill its queue
  // without any. Its FIN then goes unanswered, which closes it with ETIMEDOUT in the reset's place.
  template <typename Send>
  bool deliver_by_repair(uint32_t all, Send send) {
    const int reuses = exchange_option(SOL_SOCKET, SO_REUSEADDR, 0);  // the repair mode overwrites it
    kernel_ = Kernel();
    const bool is_whole = set_option(IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON) &&
                          set_option(IPPROTO_TCP, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE) &&
                          dial_without_waiting(listened_, sizeof listened_) &&
                          send_all(descriptor_, all, send);
    set_option(IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
    set_option(SOL_SOCKET, SO_REUSEADDR, reuses);
    if (!is_whole) return false;
    const int timeout = exchange_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 1);
    Kernel::call(SYS_shutdown, descriptor_, SHUT_WR);
    const RecallingSocket<Kernel> socket(descriptor_);
    for (int round = 0; round < kRoundsToTimeOut && socket.given(); ++round) {
      for (kernel_ = Kernel(); socket.given() && kernel_.nap();) {
      }
    }
    set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, timeout);
    return !socket.given();
  }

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
    listened_ = name;
    Kernel::call(SYS_getsockname, descriptor_, &name, &size);
    if (__builtin_memcmp(&name, &caller, size) == 0) return static_cast<int>(accepted);
    Kernel::call(SYS_close, accepted);
    return -1;
  }

  static constexpr int kRoundsToTimeOut = 8;  // each of kLongestRefillMs

  int descriptor_;
  Kernel kernel_;
  sockaddr_in6 listened_{};
};

// The kernel answers within each call, unless it delays an acknowledgement or a firewall is in the way.
inline constexpr int kLongestRefillMs = 500;

}  // namespace nearwire::wire
