// What the holders of a socket, and the agent, tell each other through the kernel's socket itself.
//
// A mark is an fcntl lock on some bytes of the socket. Any holder may set one, whatever its user, and every
// holder sees it, however it came by the socket. There are two kinds:
//
//   A process's mark (F_SETLK) goes when that process dies or closes any of its descriptors of the socket.
//   It survives exec, and a child does not inherit it.
//   A lasting mark (F_OFD_SETLK) belongs to the socket, and stays until some holder removes it.
//
// Each field below is a range of bytes from kFirstMark on, where the guest lets no lock of the program's
// reach. A mark carries a number by where in its field it lies. Fields do not touch, since the kernel merges
// locks that do.
//
// A security module may refuse to set marks. A socket with one holder needs none.
#pragma once

#include <cstdint>

namespace nearwire::wire {

struct MarkField {
  int64_t start;
  int64_t length;
};

inline constexpr int64_t kFirstMark = int64_t{1} << 62;
inline constexpr int64_t kMarkValues = int64_t{1} << 40;

constexpr MarkField mark_field(int index) {
  return {kFirstMark + 2 * kMarkValues * index, kMarkValues};
}

// A process's: it holds the socket, which another process may hold too.
inline constexpr MarkField kHolderMark = mark_field(0);
// Lasting: the socket has been taken with pidfd_getfd, or handed on by a holder that had barred it from
// rings. It never takes a slot again.
inline constexpr MarkField kOutsideMark = mark_field(1);
// A process's, exclusive: it alone may read the saved bytes, or ask for a hand-back.
inline constexpr MarkField kTurnMark = mark_field(2);
// Lasting: its length, less 1, is how many of the saved bytes are unread.
inline constexpr MarkField kUnreadMark = mark_field(3);
// Lasting: the holder that has the turn is putting saved bytes in a pipe. It lies just past the kUnreadMark's
// field, so that one call counts the bytes as read and removes it.
inline constexpr MarkField kSplicingMark{kUnreadMark.start + kMarkValues + 1, 1};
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
// Lasting: a guest has left the socket to a program that seems to have one too, and should follow it.
inline constexpr MarkField kInheritedMark = mark_field(10);
// Lasting: a program of release 0.3.0 has left unread bytes in a way that this release cannot open.
inline constexpr MarkField kRetiredMark = mark_field(11);
// Lasting, on a Unix socket: it holds a TCP socket and its parcel (guest/process/wrapper.hpp).
inline constexpr MarkField kWrapperMark = mark_field(13);
// Lasting: the program has asked for kernel TLS, and the kernel has yet to be told
// (guest/socket/kernel_tls.hpp).
inline constexpr MarkField kTlsMark = mark_field(14);
// Lasting: every holder is a forked relative of the socket's maker, and so has a kHolderMark.
inline constexpr MarkField kFamilyMark = mark_field(15);
// A process's: it is making a call on the kernel's socket, so no hand-back may begin.
inline constexpr MarkField kIntactMark = mark_field(16);
// Lasting: the bytes that this end wrote to its last ring are safe (guest/socket/lost_bytes.hpp).
inline constexpr MarkField kProofMark = mark_field(17);
// A process's: the number is the address at which it has the saved bytes, in units of kCopyUnit.
inline constexpr MarkField kCopyMark = mark_field(18);
inline constexpr int64_t kCopyUnit = 128;
// Lasting: a holder has closed the socket on bytes that were unread in its ring, or at stake in its peer's.
inline constexpr MarkField kDiscardMark = mark_field(19);
// A process's: it has no other way to serve the socket's next reader, so a hand-back may risk a reset.
inline constexpr MarkField kLastResortMark = mark_field(21);
// A process's: it is making a later step of a write, which could take the socket's error.
inline constexpr MarkField kTakingMark = mark_field(22);
// Lasting: a holder has taken this error too early, and holds it.
inline constexpr MarkField kTakenMark = mark_field(23);
// Lasting: a holder has shut the socket down for lost bytes, and holds the error.
inline constexpr MarkField kLossMark = mark_field(24);
// Lasting: a holder has reported the held error (guest/socket/pending_error.hpp).
inline constexpr MarkField kToldMark = mark_field(25);
// A process's, exclusive: it alone may test and set the kToldMark.
inline constexpr MarkField kTellingMark = mark_field(26);
// Lasting: the number is 32 bits of the address that the socket had before a guest disconnected it.
inline constexpr int kNameWords = 7;
constexpr MarkField name_mark(int word) {
  return mark_field(27 + word);
}
// A process's: it is an idle child or its parent, may be resending a last byte, and is alive.
inline constexpr MarkField kResendingMark = mark_field(34);
// Lasting: a holder has set a timeout below zero, which the kernel shows as none. The number is 1 while that
// is its latest value.
inline constexpr MarkField kPastReceiveTimeoutMark = mark_field(35);
inline constexpr MarkField kPastSendTimeoutMark = mark_field(36);

// From the start of one field to the end of a later one.
constexpr MarkField mark_fields(MarkField first, MarkField last) {
  return {first.start, last.start + last.length - first.start};
}

}  // namespace nearwire::wire
