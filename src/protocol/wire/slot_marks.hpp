// Which of a slot's marks (marks.hpp) may go. A new holder waits for them, so the guest and the agent remove
// only what this file allows. tests/model/holders.pml is a model of that.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/channel/end.hpp"
#include "protocol/channel/reader.hpp"
#include "protocol/wire/marks.hpp"

namespace nearwire::wire {

// What one end of a slot whose rings are sealed has still to settle with the kernel.
struct Owed {
  // A socket that has been reset sends nothing more, so its run does not count.
  Owed(const channel::End& own, const channel::End& peer, const channel::Ring& incoming,
       bool was_reset = false)
      : has_run(!was_reset && own.run() != channel::Run::kNone),
        has_peers_run(peer.run() != channel::Run::kNone),
        has_bytes(channel::has_unread(incoming) && (has_peers_run || !channel::is_frozen(incoming))) {}

  bool has_run;
  bool has_peers_run;
  bool has_bytes;  // the incoming ring may have some that the kernel lacks
};

// Whether the party will look at the slot again. If not, it leaves no mark for the sake of the peer's run,
// and the kRingBytesMark alone then keeps a new holder from taking an end for a clean one.
enum class Look { kAgain, kLast };

inline std::optional<MarkField> spent_marks(const Owed& owed, Look look) {
  const bool is_peer_awaited = owed.has_bytes && owed.has_peers_run && look == Look::kAgain;
  const int64_t first = kSlotMarks.start + (owed.has_run ? kWritingRingMark.length : 0);
  const MarkField last = is_peer_awaited ? kWritingRingMark : owed.has_bytes ? kRingsMark : kSlotMarks;
  const int64_t length = last.start + last.length - first;
  return length > 0 ? std::optional(MarkField{first, length}) : std::nullopt;
}

// The part of the kRingBytesMark for the kernel's next byte, when it has `received` so many. That count only
// ever begins again from a lower one, so a mistake keeps the mark.
inline MarkField mark_of_next_byte(uint64_t received) {
  return {kRingBytesMark.start + static_cast<int64_t>(std::min<uint64_t>(received, kMarkValues - 1)), 1};
}

// The part for what follows a sealed ring's unread bytes. `origin` is the kernel's count less the ring's.
inline std::optional<MarkField> marks_behind(const channel::Ring& incoming, uint64_t received,
                                             uint32_t origin = 0) {
  const uint32_t unread = channel::unread_in(incoming);
  const uint32_t arrived = static_cast<uint32_t>(received) - origin - incoming.tcp_taken.load();
  const uint64_t end = received + unread - (channel::is_frozen(incoming) && arrived <= unread ? arrived : 0);
  if (unread == 0 || end >= kMarkValues) return std::nullopt;
  return MarkField{kRingBytesMark.start + static_cast<int64_t>(end), kMarkValues - static_cast<int64_t>(end)};
}

}  // namespace nearwire::wire
