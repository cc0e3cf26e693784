// What reading a socket's image and rebuilding it both need.
#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>

#include "sockets/diag.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {

inline constexpr size_t kLargestPacket = 65536;

inline void set_tcp(int socket, int name, uint32_t value) {
  set_option(socket, IPPROTO_TCP, name, value);
}

inline uint32_t get_tcp(int socket, int name) {
  return get_option<uint32_t>(socket, IPPROTO_TCP, name);
}

// Puts an option back as it was, at the end of the scope.
class Kept {
 public:
  Kept(int socket, int level, int name)
      : socket_(socket), level_(level), name_(name), value_(get_option(socket, level, name)) {}
  Kept(const Kept&) = delete;
  Kept& operator=(const Kept&) = delete;
  ~Kept() { setsockopt(socket_, level_, name_, &value_, sizeof value_); }

  [[nodiscard]] int value() const { return value_; }

 private:
  int socket_;
  int level_;
  int name_;
  int value_;
};

// False if the kernel refuses, as it does for a listener. With a queue left selected, any holder could go on
// reading the connection's sequence numbers.
inline bool leave_repair_mode(int socket) {
  const int no_queue = TCP_NO_QUEUE;
  const int off = TCP_REPAIR_OFF_NO_WP;
  setsockopt(socket, IPPROTO_TCP, TCP_REPAIR_QUEUE, &no_queue, sizeof no_queue);
  return setsockopt(socket, IPPROTO_TCP, TCP_REPAIR, &off, sizeof off) == 0;
}

// Repair mode for a scope. Entering and leaving it overwrite SO_REUSEADDR.
class Repairing {
 public:
  explicit Repairing(int socket) : reuse_(socket, SOL_SOCKET, SO_REUSEADDR), socket_(socket) {
    set_tcp(socket, TCP_REPAIR, TCP_REPAIR_ON);
  }
  Repairing(const Repairing&) = delete;
  Repairing& operator=(const Repairing&) = delete;
  ~Repairing() { leave_repair_mode(socket_); }

 private:
  Kept reuse_;
  int socket_;
};

// Selects a queue, and returns the sequence number after it.
inline uint32_t end_of(int socket, int queue) {
  set_tcp(socket, TCP_REPAIR_QUEUE, queue);
  return get_tcp(socket, TCP_QUEUE_SEQ);
}

inline bool polls(int socket, short event) {
  pollfd watched{socket, event, 0};
  base::check(poll(&watched, 1, 0), "cannot poll the socket");
  return (watched.revents & event) != 0;
}

inline bool is_one_of(uint8_t state, std::initializer_list<State> states) {
  return std::ranges::find(states, static_cast<State>(state)) != states.end();
}

}  // namespace nearwire::sockets
