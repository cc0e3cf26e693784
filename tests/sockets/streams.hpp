// Reading, writing and looking at the test's connections.
#pragma once

#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>

#include <thread>
#include <utility>

#include "protocol/wire/positions.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {

inline constexpr int kPatienceMs = 20000;

inline std::string pattern(uint64_t start, size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<char>(((start + index) * 0x9e3779b97f4a7c15) >> 56);
  }
  return bytes;
}

inline bool await(int socket, short event) {
  pollfd watched{socket, event, 0};
  return poll(&watched, 1, kPatienceMs) == 1;
}

// Stops early at the end of the stream, at an error, or after a long silence.
inline std::string take(int socket, size_t size) {
  std::string bytes(size, '\0');
  size_t done = 0;
  while (done < size && await(socket, POLLIN)) {
    const ssize_t got = recv(socket, &bytes[done], size - done, MSG_DONTWAIT);
    if (got <= 0) break;
    done += got;
  }
  bytes.resize(done);
  return bytes;
}

// What the next read gives: 0 at the end of the stream, or minus an errno.
inline int ending(int socket) {
  char byte = 0;
  EXPECT_TRUE(await(socket, POLLIN));
  const auto result = static_cast<int>(recv(socket, &byte, 1, MSG_DONTWAIT));
  return result < 0 ? -errno : result;
}

inline void put(int socket, std::string_view bytes, int flags = 0) {
  ASSERT_EQ(send(socket, bytes.data(), bytes.size(), flags | MSG_NOSIGNAL), bytes.size());
}

// Writes the pattern from `position` on, until the socket takes no more. Returns the new position.
inline size_t fill(int socket, size_t position = 0) {
  while (true) {
    const std::string bytes = pattern(position, 50000);
    const ssize_t size = send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size <= 0) return position;
    position += size;
  }
}

inline void reset(int& socket) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{1, 0});
  close(std::exchange(socket, -1));
}

inline tcp_info info_of(int socket) {
  return get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
}

inline std::pair<uint64_t, uint64_t> sent_and_taken(int socket) {
  struct stat inode {};
  fstat(socket, &inode);
  while (query(socket, SIOCOUTQ) != 0) std::this_thread::yield();
  return {wire::bytes_sent(info_of(socket), 0, inode),
          wire::bytes_taken(info_of(socket), query(socket, SIOCINQ), inode)};
}

}  // namespace nearwire::sockets
