#include "guest/socket/socket.hpp"

#include <fcntl.h>

#include "guest/link/session.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/records.hpp"
#include "guest/sys/proc.hpp"
#include "protocol/channel/claim.hpp"
#include "protocol/wire/crash_mark.hpp"

namespace nearwire::guest {

constinit Sockets sockets;

namespace {

// See wire/crash_mark.hpp. A process that cannot look takes the mark to be there.
bool has_crash_mark() {
  static constinit Atomic<uint32_t> seen;  // a mark stays, and thousands of sockets may fail at once
  if (seen.load() != 0) return true;
  constexpr std::string_view kCounter = wire::kCrashMarkCounter;
  const std::optional<bool> has_mark = file_has_word(wire::kCrashMarkFile, kCounter);
  if (has_mark == true) seen.store(1);
  return has_mark.value_or(true);
}

}  // namespace

Socket* Sockets::take() {
  if (first_free_ != 0) {
    Socket* socket = at(first_free_ - 1);
    first_free_ = std::exchange(socket->descriptor_count, 0);
    return socket;
  }
  const uint32_t index = count();
  if (index == wire::Mailbox::kSockets) return nullptr;
  const uint32_t segment = segment_of(index);
  if (segments_[segment] == nullptr)
    segments_[segment] = static_cast<Socket*>(map_private(sizeof(Socket) * (kFirstSegment << segment)));
  if (segments_[segment] == nullptr) return nullptr;
  Socket& socket = segments_[segment][index - first_in(segment)];
  socket.in.record = socket.out.record = index;
  count_.store_release(index + 1);
  return &socket;
}

void Sockets::give_back(Socket& socket) {
  socket.descriptor_count = std::exchange(first_free_, socket.index() + 1);
}

void serve_others(Socket& socket, TurnLock& turn) {
  if (turn.serve_others()) post_news(socket, SocketNews::kUnsettled);
}

TurnsIfFree::TurnsIfFree(Socket& socket)
    : socket_(socket),
      has_in_(socket.in.turn.take_or_leave_chore()),
      has_out_(has_in_ && socket.out.turn.take_or_leave_chore()) {}

TurnsIfFree::TurnsIfFree(Socket& socket, int64_t patience)
    : socket_(socket),
      has_in_(socket.in.turn.try_for(patience)),
      has_out_(has_in_ && socket.out.turn.try_for(patience)) {}

TurnsIfFree::~TurnsIfFree() {
  if (has_out_) end_turn(socket_, socket_.out.turn);
  if (has_in_) end_turn(socket_, socket_.in.turn);
}

long as_reported(Socket& socket, long result) {
  result = past_stand_in_error(socket, result);
  const bool has_failed = result == -ECONNABORTED || result == -ECONNRESET || result == -ETIMEDOUT;
  if (has_failed || result == -ECONNREFUSED || result == -EHOSTUNREACH || result == -ENETUNREACH)
    take_unread_reset(socket.descriptor);
  if (result == -EPIPE) expect_clean_close(socket.descriptor, true);
  if (!has_failed) return result;
  socket.note(Fact::kHasFailed);
  socket.forget(Fact::kPeerHasClosed);
  return result == -ECONNABORTED && has_crash_mark() ? -ECONNRESET : result;
}

long after_direct_error(const Call& call, long result) {
  Socket* socket = socket_at(call.arg[0]);
  if (socket == nullptr) return result;
  const bool is_read = call.number == SYS_read || call.number == SYS_readv || call.number == SYS_recvfrom ||
                       call.number == SYS_recvmsg;
  if (is_read && result == -ECONNRESET) note_failed_read(*socket);
  return as_reported(*socket, result);
}

bool is_lent(const Socket& socket) {
  for (Thread* thread = are_slots_held_off() ? newest_thread() : nullptr; thread != nullptr;
       thread = thread->older) {
    if (thread->is_taken && thread->vfork_loan.file == &socket) return true;
  }
  return false;
}

// The turns, the news and the count of kernel waiters may be in use by threads that knew the object's last
// socket.
Socket* new_socket(uint64_t cookie, Holders::Start start) {
  Socket* socket = sockets.take();
  if (socket == nullptr) return nullptr;
  socket->in.tcp = socket->out.tcp = {};
  socket->in.ring_bytes = socket->out.ring_bytes = socket->tcp_under_way = 0;
  socket->in.ring_calls = socket->out.ring_calls = 0;
  socket->read_at = socket->written_at = 0;
  socket->peer_ended_at = 0;
  socket->in.nonblocking = false;
  socket->facts.store_release(0);
  socket->barrier = wire::Reason::kNone;
  socket->error.store(0);
  socket->options = {};
  socket->flow = {};
  socket->offering = {};
  socket->passage = {};
  socket->holders.begin(cookie, start);
  open_record(socket->index()) = {};
  return socket;
}

void advance(Socket& socket, Event event) {
  State next = successor(socket.state.load(), event);
  if (socket.barrier != wire::Reason::kNone) next = successor(next, Event::kBar);
  keep_guard(socket, event, next);
  socket.state.store_release(next);
  // The next call is a slow one, and decides how many may then go direct.
  socket.direct_calls_left = 0;
  socket.offering.direct_calls = 0;
  socket.offering.has_tried = false;
  refresh_path(socket);
  fill_record(socket);
}

void refresh_path(Socket& socket) {
  const bool knows_more = socket.error.load() != 0 || socket.has(Fact::kPeerHasClosed);
  const Path path = knows_more || socket.holders.is_idle() ? Path::kSlow : path_in(socket.state.load());
  // While an offer stands, nothing depends on how many calls the socket makes.
  const bool is_uncounted = socket.is(State::kOffered) && (!eager || socket.offering.was_awaited);
  if (std::exchange(socket.is_uncounted, is_uncounted) != is_uncounted || path != socket.path)
    set_path(socket, path);
}

void change_descriptor(Socket& socket, int descriptor) {
  // Notes are searched for the present descriptor alone, so a direct call on the old one would go unseen.
  const bool may_be_direct = socket.path == Path::kDirect || !socket.in.tcp.known;
  if (descriptor >= 0 && may_be_direct && !is_a(File::Kind::kPrivate, descriptor) &&
      (!sync_notes() || is_noted(socket.descriptor))) {
    bar_from_rings(socket, wire::Reason::kShared);
  }
  // After an unseen close, the old number may be another socket's.
  if (descriptor >= 0 && descriptor != socket.descriptor && socket.kernel_news.is_in_ear() &&
      cookie_of(socket.descriptor) == cookie_of(descriptor))
    socket.kernel_news.move_in_ear(socket.descriptor, descriptor);
  socket.descriptor = descriptor;
  if (socket.slot.load() != nullptr) own_end(socket).descriptor.store(descriptor);
  set_path(socket, socket.path);
  advance(socket, Event::kOfferEnds);  // the agent knows an offer by its descriptor
}

namespace {

void drop_slot(Socket& socket) {
  socket.slot.store(nullptr);
  socket.in.tcp.forget();
  socket.out.tcp.forget();
  socket.out.has_run = socket.is_wound_down = false;
  socket.out.peers_doorbell = 0;
  socket.flow.recalled.store(Recalled::kAwaited);
  socket.flow.awaits_dead_readers_end.store(false);
  for (const Fact fact : {Fact::kKernelHasEnded, Fact::kRingIsNonsense, Fact::kHasAwaitedPeer})
    socket.forget(fact);
}

}  // namespace

void forget_slot(Socket& socket) {
  channel::vacate(*socket.mapping->shared, socket.slot_index, socket.side);
  drop_slot(socket);
}

// Only what differs is written, so that a fork dirties few pages.
void inherit(Socket& socket) {
  socket.in.turn.forget_holder();
  socket.out.turn.forget_holder();
  if (socket.taking_steps.load() != 0) socket.taking_steps.store(0);
  if (socket.in.tcp.calls + socket.out.tcp.calls != 0) {
    socket.in.tcp = socket.out.tcp = {};
    socket.tcp_under_way = 0;
  }
  socket.holders.after_birth(socket.slot.load() != nullptr);
  if (socket.slot.load() != nullptr) {
    socket.forget(Fact::kPeerHasClosed);  // the parent's ring may have bytes that come before the end
    drop_slot(socket);
  }
  const bool changes = successor(socket.state.load(), Event::kBirth) != socket.state.load();
  changes ? advance(socket, Event::kBirth) : refresh_path(socket);
}

}  // namespace nearwire::guest
