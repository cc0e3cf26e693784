// The socket options that a hand-back changes for a while, or that the kernel resets when it disconnects.
#pragma once

#include <array>
#include <cstddef>

namespace nearwire::sockets {

// Those that release 0.2.0 kept in its notes too.
struct Settings {
  static constexpr size_t kCount = 7;

  static Settings of(int socket);
  // Also ends repair mode, for a socket that a killed process was working on.
  void restore(int socket) const;

  std::array<int, kCount> values;
};

// The rest.
struct LaterSettings {
  static LaterSettings of(int socket);
  // The mark goes last, since it is what keeps a socket in repair mode from sending (guard.hpp).
  void restore(int socket) const;

  int mark;          // SO_MARK
  int device;        // SO_BINDTOIFINDEX
  int transparent;   // IP_TRANSPARENT
  int window_clamp;  // TCP_WINDOW_CLAMP
  int peek_offset;   // SO_PEEK_OFF, or -1
};

}  // namespace nearwire::sockets
