#include "guest/socket/readiness.hpp"

#include <sys/ioctl.h>

#include "guest/socket/echo.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/progress.hpp"

namespace nearwire::guest {

// A read waits a moment for bytes that are on their way from the ring to the kernel.
bool has_buffered(Socket& socket) {
  return (has_unread_in_ring(socket) || (is_being_recalled(socket) && awaits_peers_run(socket))) &&
         !(may_call_unseen && is_surely_closed_unseen(socket));
}

uint32_t amend_events(Socket& socket, uint32_t from_kernel, uint32_t wanted) {
  const bool is_buffered = has_buffered(socket);
  note_any_recall(socket);
  // A recall may have ended since the kernel was asked. Its bytes wait while another call has the lock of the
  // kernel's socket, and so does the ioctl.
  const bool is_recalled = is_being_recalled(socket);
  if (is_recalled && !is_buffered) queued_bytes(socket.descriptor, FIONREAD);
  uint32_t events = is_recalled ? poll_now(socket.descriptor, wanted) : from_kernel;
  // A closing peer wakes this end before its reset arrives, so the kernel may be half-way through that. The
  // ioctl waits for the socket's lock.
  if ((events & POLLERR) != 0) {
    queued_bytes(socket.descriptor, FIONREAD);
    events |= poll_now(socket.descriptor, wanted);
  }
  socket.kernel_news.note_error_queue((events & POLLERR) != 0);
  // A FIN would be a reset, which even a wait that has not asked about reading must report.
  if ((wanted & (POLLIN | POLLRDHUP)) == 0 && (socket.is(State::kDraining) || socket.kernel_news.is_set()) &&
      has_bytes_at_stake(socket))
    events |= poll_now(socket.descriptor, POLLRDHUP);
  if ((events & ~kWritable) != 0) {
    socket.kernel_news.set();
    events = events_after_death(socket, events);
  }
  if ((events & kWritable) != 0) {
    socket.out.kernel_has_room.store_release(true);
  } else if ((wanted & kWritable) != 0 && has_early_room(socket)) {
    events |= kWritable;
  }
  if (is_buffered) events |= kReadable;
  if (socket.flow.owes_shutdown.load())
    events |= POLLRDHUP | (socket.has(Fact::kShutForWriting) ? POLLHUP : 0);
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
