// The ways to wait for readable sockets, behind one interface. Each thread has its own.
#pragma once

#include <memory>
#include <string>
#include <vector>

namespace nearwire::bench {

class Waiter {
 public:
  virtual ~Waiter() = default;

  // Sockets are numbered from 0 in order. Giving a number again replaces a socket that has been closed.
  virtual void set(size_t number, int socket) = 0;
  // Adds the numbers of the readable sockets.
  virtual void wait(std::vector<size_t>& ready) = 0;
};

// "select", "poll", "epoll", or "block", which leaves the waiting to the read of its one socket.
std::unique_ptr<Waiter> make_waiter(const std::string& kind);

}  // namespace nearwire::bench
