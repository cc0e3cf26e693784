#include "guest/socket/readiness.hpp"

#include <sys/ioctl.h>

#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/transfer.hpp"

namespace nearwire::guest {
namespace {

// Asks again, since another holder's hand-back makes the kernel's socket look closed for a moment.
uint32_t events_with_residue(Socket& socket, uint32_t wanted) {
  const Locked locked(socket.in.lock);
  Residue* residue = socket.residue.load();
  const Residue::Turn turn(residue);
  return poll_now(socket.descriptor, wanted) | (residue != nullptr && residue->unread() > 0 ? kReadable : 0);
}

}  // namespace

// The slot first: a socket gains its residue before its ring is emptied.
bool has_buffered(Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot != nullptr && has_unread(socket.incoming(*slot))) return true;
  return socket.residue.load() != nullptr && buffered_bytes(socket) > 0;
}

uint32_t amend_events(Socket& socket, uint32_t from_kernel, uint32_t wanted) {
  uint32_t events = from_kernel;
  // A closing peer wakes this end before its reset arrives, so the kernel may be half-way through that. The
  // ioctl waits for the socket's lock.
  if ((events & POLLERR) != 0) {
    queued_bytes(socket.descriptor, FIONREAD);
    events |= poll_now(socket.descriptor, wanted);
  }
  const bool may_have_lost = socket.slot.load() != nullptr || socket.unguarded.load();
  const uint32_t of_loss = may_have_lost && (events & ~kWritable) != 0 ? events_of_loss(socket, events) : 0;
  events |= of_loss;
  if (channel::Slot* slot = socket.slot.load()) {
    if ((events & ~kWritable) != 0) socket.kernel_has_news.store(true);
    if (has_unread(socket.incoming(*slot))) events |= kReadable;
    if ((events & kAlwaysReported) == 0 && is_throttled(socket)) events &= ~kWritable;
  }
  if (socket.residue.load() != nullptr) events = events_with_residue(socket, wanted) | of_loss;
  if (socket.error.load() != 0) events |= POLLERR;
  return events & (wanted | kAlwaysReported);
}

uint32_t current_events(Socket& socket, uint32_t wanted) {
  channel::Slot* slot = socket.slot.load();
  if (slot != nullptr) {
    // In this order, since another thread may seal the ring and then move its bytes to a residue.
    const uint32_t events = ring_events(socket, *slot);
    if (rings_tell_all(socket, *slot, wanted) && socket.slot.load() == slot) return events & wanted;
  }
  return amend_events(socket, poll_now(socket.descriptor, wanted), wanted);
}

}  // namespace nearwire::guest
