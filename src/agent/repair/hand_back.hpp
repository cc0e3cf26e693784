// Hand-back: puts bytes at the front of a TCP socket's receive queue, so that a holder who cannot see a ring
// reads them from the kernel. The peer notices nothing but a few lost packets.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string_view>

#include "agent/repair/guard.hpp"
#include "protocol/wire/marks.hpp"

namespace nearwire::sockets {

// The most that a receive queue may hold afterwards.
inline constexpr size_t kLargestReceiveQueue = size_t{64} << 20;

struct Note;
class NoteFile;
class Probe;

struct Oversight {
  // The folder for a note, from which another process can finish the work. Empty for none.
  std::filesystem::path notes{};
  // Asked once the socket has its stamp (protocol/wire/positions.hpp). If not, nothing is done.
  std::function<bool()> is_wanted = [] { return true; };
  // Called as soon as the socket's holders may use it again. Nothing touches the socket afterwards.
  std::function<void()> done = [] {};
  // Called before that, and before the note goes, if the peer has not yet been heard from.
  std::function<void(const Probe&)> unanswered = [](const Probe&) {};
  Guard::Spares* spares = nullptr;  // of the socket's namespace
};

// Blocks for some milliseconds, in which no other holder may use the socket. The stream's positions
// (protocol/wire/positions.hpp) are what they were once `bytes` have been read. An `error` other than 0
// leaves the socket closed, with EPIPE pending if that is it, and else ECONNRESET.
//
// It throws on any failure. It first checks all that it can, and leaves the socket alone if that fails. A
// later failure resets the connection at both ends. The socket's stamp tells which it was.
void hand_back(int socket, std::string_view bytes, int error = 0, const Oversight& oversight = {});

// Finishes the hand-back of a process that was killed, in the same way. `socket` is -1 if nobody holds it any
// more.
void take_over(Note& note, NoteFile& file, int netns, int socket, const Oversight& oversight);

// Whether a holder has set this mark on the socket (protocol/wire/marks.hpp).
bool has_mark(int socket, wire::MarkField field, int64_t number = 0);

}  // namespace nearwire::sockets
