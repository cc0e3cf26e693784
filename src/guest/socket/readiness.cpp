#include "guest/socket/readiness.hpp"

#include <sys/ioctl.h>

#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/progress.hpp"

namespace nearwire::guest {
namespace {

// Longer than a thread keeps a turn, unless it is moving bytes or handing them back.
constexpr int64_t kPatience = 100 * kMicrosecond;

// Another holder's hand-back makes the kernel's socket look closed for a moment.
uint32_t ask_again_after_rebuilding(Socket& socket, uint32_t wanted) {
  if (!socket.out.turn.try_for(kPatience)) return kReadable;
  const OnExit ended([&] { end_turn(socket, socket.out.turn); });
  const KeptIntact intact(socket.descriptor);
  return poll_now(socket.descriptor, wanted);
}

bool may_be_room_in_hand_back(const Socket& socket, uint32_t events) {
  return (events & kWritable) != 0 && has_any_holder_saved(socket) && is_being_rebuilt(socket.descriptor);
}

// A FIN would then be a reset, which even a wait that has not asked about reading must report. The agent may
// have told of the peer's death before its FIN came.
bool may_have_lost_bytes(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && (socket.is(State::kDraining) || socket.kernel_news.is_set()) &&
         has_unread(socket.outgoing(*slot));
}

// A frozen ring looks unread for ever, so saved bytes speak for it. They are looked for again after the ring,
// since another thread may save the bytes and leave the slot meanwhile.
bool has_ring_or_saved_bytes(Socket& socket) {
  if (socket.saved.load() == nullptr && unread_by_any_holder(socket) > 0) return true;
  if (socket.saved.load() == nullptr || socket.saved_are_gone.load()) return false;
  if (!socket.in.turn.try_for(kPatience)) return true;
  const SavedBytes* saved = socket.saved.load();
  const bool has_saved = saved != nullptr && saved->unread_now(socket.descriptor) > 0;
  end_turn(socket, socket.in.turn);
  return has_saved;
}

}  // namespace

bool has_buffered(Socket& socket) {
  return has_ring_or_saved_bytes(socket) && !(may_call_unseen && is_surely_closed_unseen(socket));
}

uint32_t amend_events(Socket& socket, uint32_t from_kernel, uint32_t wanted) {
  // The kernel's socket looks closed for part of that time, and then empty. Otherwise it may have spent an
  // edge on its room.
  if (socket.is(State::kHandingBack) && (held_error(socket) != 0 || !socket.saved_are_gone.load())) {
    const bool has_room = (from_kernel & kAlwaysReported) == 0 && socket.had_room.load();
    return (kReadable | (has_room ? from_kernel & kWritable : 0)) & wanted;
  }
  const bool is_buffered = has_buffered(socket);
  uint32_t events = from_kernel;
  if (is_buffered && may_be_rebuilt(socket) &&
      ((events & kAlwaysReported) != 0 || may_be_room_in_hand_back(socket, events)))
    events = ask_again_after_rebuilding(socket, wanted);
  // Another holder or thread may have handed the bytes back since the kernel was asked.
  if (has_any_holder_saved(socket) ? !is_buffered : may_come_from_hand_back(socket, events))
    events = poll_now(socket.descriptor, wanted);
  if ((events & POLLERR) != 0 && drop_second_reset(socket)) events = poll_now(socket.descriptor, wanted);
  // A closing peer wakes this end before its reset arrives, so the kernel may be half-way through that. The
  // ioctl waits for the socket's lock.
  if ((events & POLLERR) != 0) {
    queued_bytes(socket.descriptor, FIONREAD);
    events |= poll_now(socket.descriptor, wanted);
  }
  socket.kernel_news.note_error_queue((events & POLLERR) != 0);
  if ((wanted & (POLLIN | POLLRDHUP)) == 0 && may_have_lost_bytes(socket))
    events |= poll_now(socket.descriptor, POLLRDHUP);
  if (socket.slot.load() != nullptr && (events & ~kWritable) != 0) {
    socket.kernel_news.set();
    events |= events_of_loss(socket, events);
  }
  if ((events & kWritable) != 0) {
    socket.out.kernel_has_room.store_release(true);
  } else if ((wanted & kWritable) != 0 && has_early_room(socket)) {
    events |= kWritable;
  }
  if (is_buffered) events |= kReadable;
  if (held_error(socket) != 0) events |= POLLERR;
  return events & (wanted | kAlwaysReported);
}

uint32_t current_events(Socket& socket, uint32_t wanted) {
  channel::Slot* slot = socket.slot.load();
  if (slot != nullptr) {
    // In this order, since another thread may seal the ring and then leave the slot.
    const uint32_t events = ring_events(socket, *slot);
    if (rings_tell_all(socket, *slot, wanted) && socket.slot.load() == slot) return events & wanted;
  }
  return amend_events(socket, poll_now(socket.descriptor, wanted), wanted);
}

}  // namespace nearwire::guest
