// Reading a datagram socket that does not block.
#pragma once

#include <sys/socket.h>

#include <span>
#include <string_view>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Calls `visit` with each waiting datagram and its sender. A datagram is cut to the size of `buffer`.
template <typename Visit>
void receive_datagrams(int socket, std::span<char> buffer, const Visit& visit) {
  // A flood must not keep the caller from its other work.
  constexpr int kMostPerCall = 8192;
  for (int count = 0; count < kMostPerCall; ++count) {
    sockaddr_storage source{};
    socklen_t length = sizeof source;
    const ssize_t size =
        recvfrom(socket, buffer.data(), buffer.size(), 0, reinterpret_cast<sockaddr*>(&source), &length);
    if (size < 0) return;
    visit(std::string_view(buffer.data(), size), Endpoint::from(source));
  }
}

}  // namespace nearwire::sockets
