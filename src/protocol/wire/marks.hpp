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

// A process's: it uses the socket, which a forked relative may hold too. The mark has a second byte, except
// while that process waits for another's rings to end.
inline constexpr MarkField kHolderMark = mark_field(0);
inline constexpr MarkField kSettledHolderMark{kHolderMark.start + 1, 1};
// Its third byte: that process has the slot, so it is the one to ask for the ring's bytes.
inline constexpr MarkField kOwnerMark{kHolderMark.start + 2, 1};
// Lasting: the socket has been taken with pidfd_getfd, or handed on by a holder that had barred it from
// rings. It never takes a slot again.
inline constexpr MarkField kOutsideMark = mark_field(1);
// The agent's own, exclusive: it is recalling the socket's ring (channel/recall.hpp).
inline constexpr MarkField kRecallMark = mark_field(2);
// Lasting: a relative has handed the socket on, so the kHolderMarks do not show all its users.
inline constexpr MarkField kHandedOnMark = mark_field(4);
// Lasting: a holder has a slot. The first byte goes once its rings are sealed and its own run is over, and
// another holder may then write. The second goes once the peer's run can bring the kernel no more.
// slot_marks.hpp decides both.
inline constexpr MarkField kRingsMark{mark_field(9).start, 2};
inline constexpr MarkField kWritingRingMark{kRingsMark.start, 1};
inline constexpr MarkField kReadingRingMark{kRingsMark.start + 1, 1};
// Lasting, and set with those: a holder's ring may have bytes that the kernel lacks. Only a guest that has
// seen otherwise removes it, so it outlasts their writer, the agent and that holder. It has a byte for each
// that the kernel may receive, and is cut off behind the ring's last once that is known.
inline constexpr MarkField kRingBytesMark{kRingsMark.start + kRingsMark.length, kMarkValues};
inline constexpr MarkField kSlotMarks{kRingsMark.start, kRingsMark.length + kRingBytesMark.length};
// Lasting: a guest has left the socket to a program that seems to have one too, and should follow it.
// That program removes the one whose number is twice its process id.
inline constexpr MarkField kInheritedMark = mark_field(10);
// Lasting: a holder has closed the socket on bytes that had yet to reach the kernel, and set it to reset on
// close. The next to join undoes that. The number stands for the program's own linger.
inline constexpr MarkField kUnreadMark = mark_field(11);
// Lasting: a holder has put off its shutdown for reading. The next to join makes it.
inline constexpr MarkField kShutMark = mark_field(12);
// A process's: it is making a later step of a write, which could take the socket's error.
inline constexpr MarkField kTakingMark = mark_field(22);
// Lasting: a holder has taken this error too early, and holds it.
inline constexpr MarkField kTakenMark = mark_field(23);
// Lasting: the socket's reset stood for a killed peer's FIN, and no holder has written since.
inline constexpr MarkField kPeerHasClosedMark = mark_field(24);
// Lasting: a holder has reported the held error (guest/socket/pending_error.hpp).
inline constexpr MarkField kToldMark = mark_field(25);
// A process's, exclusive: it alone may test and set the kToldMark.
inline constexpr MarkField kTellingMark = mark_field(26);
// Lasting: the number is 32 bits of the address that the socket had before a guest disconnected it.
inline constexpr int kNameWords = 7;
constexpr MarkField name_mark(int word) {
  return mark_field(27 + word);
}
// Lasting: a holder has set a timeout below zero, which the kernel shows as none. The number is 1 while that
// is its latest value.
inline constexpr MarkField kPastReceiveTimeoutMark = mark_field(35);
inline constexpr MarkField kPastSendTimeoutMark = mark_field(36);

// From the start of one field to the end of a later one.
constexpr MarkField mark_fields(MarkField first, MarkField last) {
  return {first.start, last.start + last.length - first.start};
}

}  // namespace nearwire::wire
