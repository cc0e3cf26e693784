// Waits for all the sessions' sockets at once.
#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "agent/common/scheduling.hpp"

namespace nearwire::agent {

class Hearing {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Gets epoll's events, once for each change. It must not end any listener.
    virtual void hear(uint32_t events) = 0;
  };

  explicit Hearing(asio::io_context& loop);

  // False if the descriptor cannot be watched.
  bool add(int descriptor, Listener& listener);
  void set_wants_room(int descriptor, Listener& listener, bool wants_room);
  void remove(int descriptor);

 private:
  void await_events();

  asio::posix::stream_descriptor set_;
};

}  // namespace nearwire::agent
