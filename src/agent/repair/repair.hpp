// Takes a TCP socket apart and puts it together again in place, with TCP_REPAIR. The caller is in the
// socket's network namespace, holds a Guard on its flow, and keeps the socket's other holders away.
#pragma once

#include <array>

#include "agent/repair/image.hpp"

namespace nearwire::sockets {

// The options that `take_image` and the functions below change for a while.
struct Settings {
  static constexpr size_t kCount = 7;

  static Settings of(int socket);
  // For a socket that a killed process was working on. Also ends repair mode.
  void restore(int socket) const;

  std::array<int, kCount> values;
};

// Whatever the socket holds is lost, so this can be made again after any of its steps.
void rebuild(int socket, const Image& image);

// Once the Guard is lifted, asks the peer for an acknowledgement, which sets the send queue moving.
void resume(int socket);

// Ends a connection in whatever state the functions above left it.
void abandon(int socket);

}  // namespace nearwire::sockets
