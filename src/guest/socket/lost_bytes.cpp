#include "guest/socket/lost_bytes.hpp"

#include "guest/link/session.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/readiness.hpp"

namespace nearwire::guest {
namespace {

using channel::Header;
using channel::Tenancy;

// Lets the process wait a second in every ten, in all.
class Patience {
 public:
  // False if it is used up.
  bool wait_a_moment() {
    const int64_t now = rough_now();
    if (now - period_began_ > 10 * kSecond) {
      period_began_ = now;
      waited_ = 0;
    }
    if (waited_ >= kSecond) return false;
    nap(50 * kMicrosecond);
    waited_ += rough_now() - now;
    return true;
  }

 private:
  int64_t period_began_ = 0;
  int64_t waited_ = 0;
};

constinit Patience with_agent;
constinit Patience with_doubt;

bool report_unread(const Socket& socket) {
  return send_to_agent(
      wire::Unread{.side = socket.side, .slot = socket.slot_index, .channel = socket.mapping->id});
}

bool can_see_slot(const Socket& socket) {
  return socket.slot.load() != nullptr || socket.unguarded.load();
}

// The agent gives a slot out again only after both ends have left it.
bool has_bytes_at_stake(const Socket& socket) {
  const Tenancy& own = own_tenancy(socket);
  const bool reused = socket.unguarded.load() &&
                      (own.cookie != socket.offering.cookie || (own.state.load() & Tenancy::kLeft) == 0);
  return !reused && has_unread(socket.outgoing(socket.mapping->shared->slots[socket.slot_index])) &&
         (peer_state(socket) & Tenancy::kLeft) == 0;
}

}  // namespace

Fate fate_of_sent(const Socket& socket, int descriptor, bool ended) {
  if (socket.has_failed || !can_see_slot(socket) || !has_bytes_at_stake(socket)) return Fate::kSafe;
  // Before the shared words, which a living peer sets before its FIN.
  ended = ended || peers_stream_has_ended(tcp_state(descriptor));
  const uint32_t header = socket.mapping->shared->header.state.load();
  const uint32_t peer = peer_state(socket);
  if (!has_bytes_at_stake(socket)) return Fate::kSafe;
  if ((header & Header::died(1 - socket.side)) != 0) return Fate::kLost;
  if ((peer & Tenancy::kShut) != 0) return Fate::kSafe;  // its FIN is true, whatever follows
  // A new agent may have sealed the channel at this end, and not yet have come to the peer's socket.
  const bool guarded = (peer & (Tenancy::kLingerDone | Tenancy::kLingerFailed)) == Tenancy::kLingerDone;
  // After a seal the memory may have been parted, and then says nothing of what the peer did next.
  if ((header & Header::kSealed) != 0 && guarded) return Fate::kSafe;
  if (ended) return Fate::kLost;
  return guarded ? Fate::kSafe : Fate::kUnknown;
}

uint32_t events_of_loss(Socket& socket, uint32_t events) {
  if ((events & POLLERR) != 0) return 0;
  channel::Slot* slot = socket.slot.load();
  if (slot != nullptr) {
    // The agent seals a dead peer's rings a moment before it posts the notice.
    const channel::Ring& incoming = socket.incoming(*slot);
    const bool may_be_fin = (events & (POLLRDHUP | POLLHUP)) != 0 || is_running(incoming) ||
                            channel::Tail{incoming.tail.load()}.sealed();
    if (!may_be_fin || (peer_state(socket) & (Tenancy::kShut | Tenancy::kLeft)) != 0) return 0;
  }
  if (!peers_stream_has_ended(tcp_state(socket.descriptor))) return 0;
  if (slot != nullptr && (peer_state(socket) & (Tenancy::kShut | Tenancy::kLeft)) != 0) return 0;
  const bool lost = fate_of_sent(socket, socket.descriptor, true) == Fate::kLost;
  if (lost) socket.loss_was_shown.store(true);
  socket.has_unannounced_fin.store(true);
  mailbox->notices.fetch_or(wire::Mailbox::kFins);
  return lost ? kReadable | kWritable | POLLRDHUP | kAlwaysReported : 0;
}

void look_for_death(Socket& socket) {
  constexpr int64_t kInterval = 200 * kMicrosecond;  // for the thread, over all its sockets
  int64_t& looked_at = front::this_thread().looked_for_death_at;
  const int64_t now = rough_now();
  if (now - looked_at < kInterval) return;
  looked_at = now;
  if (const uint32_t events = poll_now(socket.descriptor, POLLRDHUP); events != 0)
    events_of_loss(socket, events);
  attend();
}

// The other side can write what is waited for, so the wait also ends once the agent has had the message. It
// takes one at a time, so it is done with the first when it has taken a second.
void have_sent_bytes_guarded(Socket& socket) {
  const auto is_settled = [&] {
    return !has_bytes_at_stake(socket) || socket.mapping->sealed() ||
           (peer_state(socket) & Tenancy::kLingerDone) != 0;
  };
  if (is_settled()) return;
  for (int sent = report_unread(socket) ? 1 : 0; !is_settled() && with_agent.wait_a_moment();) {
    if (is_settled() || !agent_has_caught_up()) continue;
    if (sent == 2) return;
    sent += report_unread(socket) ? 1 : 0;
  }
}

bool break_after_fin(Socket& socket, int descriptor) {
  const TcpState state = tcp_state(descriptor);
  if (!can_see_slot(socket) || (peer_state(socket) & Tenancy::kShut) == 0 || !peers_stream_has_ended(state))
    return false;
  if (state == TcpState::kCloseWait) {
    sys(SYS_shutdown, descriptor, SHUT_RDWR);
    socket.error.store(EPIPE);
  }
  return true;
}

void begin_doubt(Socket& socket) {
  ++socket.mapping->onlookers;
  socket.unguarded.store(true);
}

void end_doubt(Socket& socket) {
  socket.has_unannounced_fin.store_release(false);
  socket.loss_was_shown.store_release(false);
  if (!socket.unguarded.load()) return;
  socket.unguarded.store(false);
  remove_onlooker(*socket.mapping);
}

// The kernel's queue and error stay: another holder may be reading the one, and have handed back the other.
void review_unguarded(Socket& socket, int descriptor) {
  if (!socket.unguarded.load() || descriptor < 0) return;
  const Fate fate = fate_of_sent(socket, descriptor);
  if (fate == Fate::kUnknown) return;
  const BothLocked locked(socket);
  if (fate == Fate::kLost && !break_after_fin(socket, descriptor)) {
    socket.offering.barrier = wire::Reason::kClosing;
    sys(SYS_shutdown, descriptor, SHUT_RDWR);
    socket.error.store(ECONNRESET);
  }
  end_doubt(socket);
}

void await_fate(Socket& socket, int descriptor) {
  // The first report may not have fitted in the session's queue. The child of a vfork cannot use the session.
  if (socket.unguarded.load() && live_mappings.has(index_of(*socket.mapping)) &&
      !in_vfork_child(front::this_thread()))
    report_unread(socket);
  while (fate_of_sent(socket, descriptor) == Fate::kUnknown && with_doubt.wait_a_moment()) {
  }
}

void review_unguarded(Mapping& mapping) {
  for (Socket& socket : sockets) {
    if (mapping.onlookers == 0) return;
    if (socket.mapping == &mapping) review_unguarded(socket, socket.descriptor);
  }
}

void review_fins() {
  for (Socket& socket : sockets) {
    if (!socket.has_unannounced_fin.load() || !socket.has_unannounced_fin.exchange(false)) continue;
    detach(socket, Cause::kKernelEnd);
    review_unguarded(socket, socket.descriptor);
  }
}

}  // namespace nearwire::guest
