// What the holders of a socket, and the agent, tell each other through the kernel's socket itself.
//
// A mark is an fcntl lock on some bytes of the socket. Any holder may set one, whatever its user, and every
// holder sees it, however it came by the socket. There are two kinds:
//
//   A process's mark (F_SETLK) goes when that process dies or closes any of its descriptors of the socket.
//   It survives exec, and a child does not inherit it.
//   A lasting mark (F_OFD_SETLK) belongs to the socket, and stays until some holder removes it.
//
// Each field below is a range of bytes, far from any that a program would lock. A mark carries a number by
// where in its field it lies. Fields do not touch, since the kernel merges locks that do.
#pragma once

#include <cstdint>

namespace nearwire::wire {

struct MarkField {
  int64_t start;
  int64_t length;
};

inline constexpr int64_t kMarkValues = int64_t{1} << 40;

constexpr MarkField mark_field(int index) {
  return {(int64_t{1} << 62) + 2 * kMarkValues * index, kMarkValues};
}

// A process's: it holds the socket, which another process may hold too.
inline constexpr MarkField kHolderMark = mark_field(0);
// Lasting: the socket may have a holder that has no kHolderMark.
inline constexpr MarkField kOutsideMark = mark_field(1);
// A process's, exclusive: it alone may read the saved bytes, or have the socket rebuilt.
inline constexpr MarkField kTurnMark = mark_field(2);
// Lasting: its length, less 1, is how many of the saved bytes are unread.
inline constexpr MarkField kUnreadMark = mark_field(3);
// Lasting: the program's own values of the options that are changed while saved bytes are unread.
inline constexpr MarkField kOptionsMark = mark_field(4);
// Lasting: a hand-back has been asked for. The number is the socket's stamp (positions.hpp) before that.
inline constexpr MarkField kAskedMark = mark_field(5);
// Lasting: the agent may begin the hand-back whose request has this number.
inline constexpr MarkField kWantedMark = mark_field(6);
// Lasting: a holder has reset the connection for lost bytes, and left the error in the kernel's socket.
inline constexpr MarkField kResetMark = mark_field(7);
// Lasting: the holders have stopped waiting for a hand-back, and no agent may revive the connection.
inline constexpr MarkField kAbandonedMark = mark_field(8);
// Lasting: the socket has taken a slot, so a process that takes it with pidfd_getfd must ask the agent.
inline constexpr MarkField kRingsMark = mark_field(9);
// Lasting: a guest saw the socket made, so the kernel's byte counts began at its handshake. The number is its
// SO_COOKIE, which a socket that is restored from a checkpoint does not keep.
inline constexpr MarkField kOriginMark = mark_field(10);
// Lasting: a process has left the socket to its next program (guest/process/exec.hpp).
inline constexpr MarkField kBequestMark = mark_field(11);
// A process's: the number is the page at which it has the saved bytes.
inline constexpr MarkField kCopyMark = mark_field(12);
// Lasting, on a Unix socket: it holds a TCP socket and its parcel (guest/process/passing.hpp).
inline constexpr MarkField kWrapperMark = mark_field(13);
// Lasting: the program has asked for kernel TLS, and the kernel has yet to be told
// (guest/socket/kernel_tls.hpp).
inline constexpr MarkField kTlsMark = mark_field(14);

// From the start of one field to the end of a later one.
constexpr MarkField mark_fields(MarkField first, MarkField last) {
  return {first.start, last.start + last.length - first.start};
}

}  // namespace nearwire::wire
