#include "guest/socket/peers_death.hpp"

#include <sys/ioctl.h>

#include "guest/link/notices.hpp"
#include "guest/socket/claims.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/run.hpp"
#include "guest/socket/slot_marks.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

// By its own count, which it gives after each read of its kernel's queue.
bool has_peer_read_everything(const Socket& socket, channel::Slot& slot) {
  const channel::Ring& outgoing = socket.outgoing(slot);
  return socket.out.tcp.known && outgoing.tcp_taken.load() == socket.out.tcp.bytes &&
         (!has_unread(outgoing) || has_written_behind_end(socket));
}

// Another holder of the peer's socket has then outlived it, and the reset is that one's.
bool has_had_others_bytes(const Socket& socket) {
  tcp_info info{};
  if (!socket.in.tcp.known || socket.flow.recalled.load() == Recalled::kThawed ||
      !get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info))
    return false;
  const uint32_t arrived = info.tcpi_bytes_received - socket.flow.rerouting.taken_origin;
  const channel::Ring& incoming = socket.in.ring.ring();
  if (!is_frozen(incoming)) return arrived != incoming.tcp_taken.load();
  return socket.in.tcp.calls == 0 &&
         arrived != socket.in.tcp.bytes + queued_bytes(socket.descriptor, FIONREAD);
}

// Nanoseconds since the peer's FIN or reset came, or 0 if there is none or the socket has no ticket.
int64_t time_since_end(const Socket& socket) {
  return static_cast<int64_t>(ask_for_ticket(socket.descriptor, wire::Question::kLook).ended_ago);
}

bool has_peer_written_just_before_end(const Socket& socket) {
  return !socket.mapping->joins_two_kernels &&
         stamp_of(socket.in.ring.ring()) > ticks_ago(time_since_end(socket) + kHeirsLeastWait / 2);
}

// Of a killed peer. No heir gives up so soon after its last write. Otherwise only the agent can tell, and its
// word follows the reset.
bool may_have_chosen_reset(Socket& socket) {
  const channel::End& peers = peers_end(socket);
  const auto awaits_agent = [&] {
    return peers.may_have_heir() && peers.fate.load() == channel::Fate::kUnjudged &&
           !socket.mapping->sealed();
  };
  if (peers.has_chosen_reset()) return true;
  if (awaits_agent() && has_peer_written_just_before_end(socket)) return false;
  const channel::Desk& peer = socket.mapping->peer_in(socket.slot_index);
  while (awaits_agent() && (peer.state.load() & channel::Desk::kCleared) == 0 &&
         socket.mapping->nap_within_ration()) {
  }
  return peers.is_reset_in_doubt();
}

// Such a reset may come from a crashed VM's next run, unless the agent has seen that VM outlive the peer.
bool may_answer_probe(const Socket& socket) {
  return peers_end(socket).fate.load() != channel::Fate::kKilled && has_unanswered_probe(socket.descriptor);
}

void end_rings_at_next_call(Socket& socket) {
  if (socket.slot.load() == nullptr || socket.has(Fact::kKernelHasEnded)) return;
  socket.note(Fact::kKernelHasEnded);
  post_news(socket, SocketNews::kUnsettled);
}

// A socket that has the peer's FIN is writable, and hangs up only once it has sent its own.
uint32_t as_after_fin(const Socket& socket, uint32_t events) {
  return events & ~(POLLERR | (socket.has(Fact::kShutForWriting) ? 0 : POLLHUP));
}

}  // namespace

// A thread that is held up between its two clocks gets too late a time, so it takes the best of a few.
uint64_t time_of_kernels_end(const Socket& socket) {
  constexpr int kTries = 3;
  uint64_t earliest = UINT64_MAX;
  for (int tries = 0; tries < kTries; ++tries) {
    const int64_t ago = time_since_end(socket);
    if (ago == 0) return 0;
    earliest = std::min(earliest, ticks_ago(ago));
  }
  return earliest;
}

// A stamp is taken before its write.
bool has_written_behind_end(const Socket& socket) {
  const uint64_t ended_at = time_of_kernels_end(socket);
  return ended_at != 0 && stamp_of(socket.out.ring.ring()) > ended_at;
}

bool has_peer_closed(Socket& socket) {
  if (socket.has(Fact::kPeerHasClosed)) return true;
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr || socket.has(Fact::kHasFailed) || socket.has(Fact::kWasReset) ||
      socket.error.load() != 0)
    return false;
  const channel::End& peers = peers_end(socket);
  if (peers.run() == Run::kNone || !has_peer_read_everything(socket, *slot)) return false;
  if (peers.ending.load() != channel::Ending::kResetIsFin &&
      (peers.has_left() || may_answer_probe(socket) || has_had_others_bytes(socket) ||
       !socket.mapping->has_peer_been_killed(socket.slot_index) || may_have_chosen_reset(socket)))
    return false;
  socket.note(Fact::kPeerHasClosed);
  if (has_unread(socket.outgoing(*slot))) note_write_to_closed_peer(socket);
  post_news(socket, SocketNews::kUnsettled);
  return true;
}

void take_reset_for_fin(Socket& socket) {
  int error = 0;
  const MayTakeError taking(socket);
  take_unread_reset(socket.descriptor);
  if (!get_option(socket.descriptor, SOL_SOCKET, SO_ERROR, error) || error == 0 || error == ECONNRESET)
    return;
  if (error != EPIPE) socket.forget(Fact::kPeerHasClosed);
  hold_taken_error(socket, static_cast<int>(-as_reported(socket, -error)));
}

void note_write_to_closed_peer(Socket& socket) {
  if (!has_unread_in_ring(socket)) take_reset_for_fin(socket);
  if (socket.error.load() == 0) hold_error(socket, EPIPE);
  socket.note(Fact::kShutForWriting);
  if (socket.holders.may_be_shared()) remove_lasting_marks(socket.descriptor, wire::kPeerHasClosedMark);
}

void share_peers_close(Socket& socket) {
  if (!socket.holders.may_be_shared() || socket.has(Fact::kShutForWriting)) return;
  if (socket.has(Fact::kPeerHasClosed)) {
    set_lasting_mark(socket.descriptor, wire::kPeerHasClosedMark);
  } else if (surely_has_lasting_mark(socket.descriptor, wire::kPeerHasClosedMark)) {
    socket.note(Fact::kPeerHasClosed);
    post_news(socket, SocketNews::kUnsettled);
  }
}

uint32_t events_after_death(Socket& socket, uint32_t events) {
  if (socket.has(Fact::kPeerHasClosed)) return as_after_fin(socket, events);
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return events;
  const auto has_ended = [&] {
    // poll needs no lock of the kernel's socket, which a call that waits for a page may hold.
    return poll_now(socket.descriptor, POLLRDHUP) != 0 &&
           peers_stream_has_ended(tcp_state(socket.descriptor));
  };
  if ((events & POLLERR) != 0) {
    if ((events & POLLHUP) == 0 || !has_ended()) return events;
    const bool is_fin = has_peer_closed(socket);
    end_rings_at_next_call(socket);
    return is_fin ? as_after_fin(socket, events) : events;
  }
  // Otherwise the kernel may just have bytes. The agent seals a dead peer's rings a moment before it posts
  // the notice.
  const channel::Ring& incoming = socket.incoming(*slot);
  const bool may_be_fin = (events & (POLLRDHUP | POLLHUP)) != 0 || is_running(incoming) ||
                          channel::Tail{incoming.tail.load()}.sealed();
  if (!may_be_fin || has_peer_announced_end(socket) || !has_ended() || has_peer_announced_end(socket))
    return events;
  const bool is_lost =
      has_bytes_at_stake(socket) && !has_written_behind_end(socket) && has_peer_died_alone(socket);
  end_rings_at_next_call(socket);
  return events | (is_lost ? POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM | POLLRDHUP | POLLERR | POLLHUP : 0);
}

bool has_peer_died_alone(const Socket& socket) {
  return !peers_end(socket).may_have_heir() && socket.mapping->has_peer_died(socket.slot_index);
}

// The agent may have ended the run just now. The error is held only once this guest has seen that.
bool has_bytes_at_stake(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && has_unread(socket.outgoing(*slot)) && is_run_unsettled(socket) &&
         !has_peer_announced_end(socket) && !socket.mapping->may_be_parted(socket.slot_index) &&
         !socket.has(Fact::kHasFailed);
}

bool is_fin_in_doubt(const Socket& socket) {
  return socket.has(Fact::kKernelHasEnded) && !socket.has(Fact::kPeerHasClosed) &&
         has_bytes_at_stake(socket) && socket.mapping->has_peer_died(socket.slot_index) &&
         !has_written_behind_end(socket);
}

bool may_lack_ring_bytes(const Socket& socket) {
  const bool may_be_in_ring = socket.slot.load() != nullptr
                                  ? has_unread_in_ring(socket) || recalled_bytes_missing(socket) != 0
                                  : socket.holders.may_be_shared() && is_next_byte_marked(socket.descriptor);
  return may_be_in_ring && tcp_state(socket.descriptor) == TcpState::kClosed &&
         !fin_hides_errors(socket.descriptor) && queued_bytes(socket.descriptor, FIONREAD) == 0;
}

long error_for_skipped_bytes(Socket& socket) {
  if (socket.has(Fact::kKnowsOfCut) || !may_lack_ring_bytes(socket)) return 0;
  note_failed_read(socket);
  return -ECONNRESET;
}

void note_failed_read(Socket& socket) {
  socket.note(Fact::kKnowsOfCut);
  if (socket.holders.may_be_shared() && socket.slot.load() == nullptr)
    remove_lasting_marks(socket.descriptor, wire::kRingBytesMark);
}

void fail_if_bytes_are_stranded(Socket& socket) {
  if (!has_unread(socket.in.ring.ring())) return;
  const channel::End& peers = peers_end(socket);
  const bool is_recalled = is_frozen(socket.in.ring.ring()) && !socket.has(Fact::kPeerHasClosed);
  const bool will_be = peers.run() != Run::kNone && !peers.has_left() &&
                       !socket.mapping->has_peer_died(socket.slot_index) &&
                       !socket.has(Fact::kKernelHasEnded);
  if (is_recalled || will_be) return;
  socket.note(Fact::kRingIsNonsense);
  socket.forget(Fact::kPeerHasClosed);
  const bool has_error =
      (poll_now(socket.descriptor, 0) & POLLERR) != 0 && !fin_hides_errors(socket.descriptor);
  has_error ? socket.note(Fact::kWasReset) : reset_connection(socket, socket.descriptor);
}

void look_for_death(Socket& socket) {
  front::this_thread().looked_for_death_at = rough_now();
  if (const uint32_t events = poll_now(socket.descriptor, POLLRDHUP); events != 0)
    events_after_death(socket, events);
  handle_agent_notices();
}

// Unlike getpeername, this option still names the peer of a connection that has ended.
long get_closed_peers_name(const Call& call) {
  sockaddr_in6 name{};
  socklen_t size = sizeof name;
  int room = 0;
  sys(SYS_getsockname, call.arg[0], &name, &size);
  if (const long result = sys(SYS_getsockopt, call.arg[0], SOL_SOCKET, SO_PEERNAME, &name, &size))
    return result;
  if (!copy(&room, pointer<void>(call.arg[2]), sizeof room)) return -EFAULT;
  if (room < 0) return -EINVAL;
  return copy(pointer<void>(call.arg[1]), &name, std::min<size_t>(room, size)) &&
                 copy(pointer<void>(call.arg[2]), &size, sizeof size)
             ? 0
             : -EFAULT;
}

}  // namespace nearwire::guest
