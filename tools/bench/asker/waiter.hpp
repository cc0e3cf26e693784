// The ways to wait for readable sockets, behind one interface. Each thread has its own.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace nearwire::bench {

class Waiter {
 public:
  virtual ~Waiter() = default;

  // Sockets are numbered from 0 in order. Giving a number again replaces a socket that has been closed;
  // a socket of -1 leaves the number empty.
  virtual void set(size_t number, int socket) = 0;
  // Adds the numbers of the readable sockets, and waits for one until `deadline` at most.
  virtual void wait(std::vector<size_t>& ready, int64_t deadline) = 0;
};

// "select", "poll", "epoll", or "block", which leaves the waiting to the read of its one socket. Given a
// deadline, "block" expects nothing to be read, and sleeps until then.
std::unique_ptr<Waiter> make_waiter(const std::string& kind);

}  // namespace nearwire::bench
