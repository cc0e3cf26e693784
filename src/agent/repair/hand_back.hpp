// Hand-back: puts bytes at the front of a TCP socket's receive queue, so that a holder who cannot see a ring
// reads them from the kernel. The peer notices nothing but a few lost packets.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string_view>

namespace nearwire::sockets {

// The most that a receive queue may hold afterwards.
inline constexpr size_t kLargestReceiveQueue = size_t{64} << 20;

struct Note;

struct Oversight {
  // The folder for a note, from which another process can finish the work. Empty for none.
  std::filesystem::path notes;
  // Asked once the socket has its stamp (protocol/wire/positions.hpp). If not, nothing is done.
  std::function<bool()> is_wanted = [] { return true; };
  // Called as soon as the socket's holders may use it again. Nothing touches the socket afterwards.
  std::function<void()> done = [] {};
};

// Blocks for some milliseconds, in which no other holder may use the socket. The stream's positions
// (protocol/wire/positions.hpp) are what they were once `bytes` have been read. An `error` other than 0
// leaves the socket closed, with EPIPE pending if that is it, and else ECONNRESET. On a failure after the
// stamp it resets the connection at both ends, and throws.
void hand_back(int socket, std::string_view bytes, int error = 0, const Oversight& oversight = {});

// Finishes the hand-back of a process that was killed, in the same way, and removes its note. `socket` is -1
// if nobody holds it any more.
void take_over(Note& note, int netns, int socket, const std::function<void()>& done);

}  // namespace nearwire::sockets
