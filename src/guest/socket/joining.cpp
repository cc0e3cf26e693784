#include "guest/socket/joining.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include "guest/socket/leaving.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/run.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

// How many slots the process has taken, and how many it had taken when `sync_notes` was last called. So one
// barrier serves all the sockets that took slots before it.
Atomic<uint32_t> slots_taken;
Atomic<uint32_t> slots_synced;

// Whether a call that began on the direct path may still be using the socket in that way.
bool may_have_direct_call(const Socket& socket, Use use) {
  if (static_cast<int32_t>(slots_synced.load() - socket.slots_taken_before) < 0) {
    const uint32_t taken = slots_taken.load();
    if (!sync_notes()) return true;
    slots_synced.store(taken);
  }
  return is_noted(socket.descriptor, use);
}

void learn_taken(Socket& socket) {
  if (may_have_direct_call(socket, Use::kAny)) return;
  // Without this option FIONREAD stops at an urgent mark, and the count would be too high.
  int is_in_line = 0;
  get_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, is_in_line);
  if (is_in_line == 0) set_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, 1);
  const auto queue = look_at_queue(socket.descriptor, FIONREAD, &tcp_info::tcpi_bytes_received);
  if (is_in_line == 0) set_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, 0);
  struct stat inode {};
  if (!queue || sys(SYS_fstat, socket.descriptor, &inode) != 0) return;
  socket.in.tcp.learn(wire::bytes_taken(queue->info, queue->length, inode));
  socket.flow.rerouting.taken_origin = queue->info.tcpi_bytes_received - queue->length - socket.in.tcp.bytes;
  socket.flow.rerouting.last_taken = {};
  socket.flow.reading_lead.begin_reading(socket.descriptor, socket.in.tcp.bytes, queue->length);
}

void learn_sent(Socket& socket) {
  if (may_have_direct_call(socket, Use::kWrites)) return;
  if (may_have_direct_call(socket, Use::kAny)) socket.note(Fact::kHadEarlyCall);
  const auto queue = look_at_queue(socket.descriptor, SIOCOUTQ, &tcp_info::tcpi_bytes_acked);
  struct stat inode {};
  if (!queue || sys(SYS_fstat, socket.descriptor, &inode) != 0) return;
  socket.out.tcp.learn(wire::bytes_sent(queue->info, queue->length, inode, socket.holders.dials()));
  socket.flow.rerouting.sent_origin = sequence_sent(*queue) - socket.out.tcp.bytes;
  socket.flow.rerouting.last_sent = {};
  socket.flow.writing_lead.begin_writing(socket.descriptor, socket.out.tcp.bytes, queue->info);
}

// Each try fails if a record arrives during it. A thread that keeps the turn for long is reading the ring,
// and waits for a page.
bool disarm_incoming(Socket& socket) {
  constexpr int kTries = 16;
  if (!socket.in.turn.try_for(20 * kMillisecond)) return false;
  bool is_disarmed = !socket.is(State::kRing);
  for (int tries = 0; tries < kTries && !is_disarmed; ++tries)
    is_disarmed = socket.in.ring.collect() && socket.in.ring.disarm();
  end_turn(socket, socket.in.turn);
  return is_disarmed;
}

int64_t timeout_option(const Socket& socket, int name, bool is_past, wire::MarkField others) {
  timeval value{};
  get_option(socket.descriptor, SOL_SOCKET, name, value);
  const int64_t timeout = Deadline::duration(value.tv_sec, value.tv_usec * kMicrosecond);
  if (timeout != 0) return timeout;
  const auto mark = socket.holders.was_ever_shared() ? find_mark(socket.descriptor, others) : std::nullopt;
  return (mark && mark->length == 1 ? mark->number == 1 : is_past) ? 0 : Deadline::kNever;
}

void load_send_timeout(Socket& socket) {
  socket.options.send_timeout =
      timeout_option(socket, SO_SNDTIMEO, socket.options.send_timeout_is_past, wire::kPastSendTimeoutMark);
}

void load_blocking(Socket& socket) {
  socket.in.nonblocking = (sys(SYS_fcntl, socket.descriptor, F_GETFL) & O_NONBLOCK) != 0;
}

void load_options(Socket& socket) {
  load_read_options(socket);
  load_send_timeout(socket);
  load_ring_limit(socket);
  get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, socket.options.on_close);
  socket.options.reports_queue = reports_queue(socket.descriptor);
}

void take_plain_options(Socket& socket, const wire::Ticket& ticket) {
  socket.in.nonblocking = ticket.is_nonblocking != 0;
  socket.options = {Deadline::kNever, Deadline::kNever, {}, false, false, false};
  set_ring_limit_by(socket, ticket.send_buffer, false, 0);
}

channel::Ending ending_by(const linger& programs) {
  return programs.l_onoff != 0 && programs.l_linger == 0 ? channel::Ending::kResets : channel::Ending::kPlain;
}

// Counts of zero need no proof that TCP is empty.
void take_counts(Socket& socket, const wire::Ticket& ticket) {
  Rerouting& rerouting = socket.flow.rerouting;
  rerouting.taken_origin = 0;
  rerouting.received_before_run.store(0);
  rerouting.sent_origin = ticket.has_dialled;  // its SYN
  rerouting.last_taken = rerouting.last_sent = {};
  rerouting.has_sent_nothing = ticket.sent == 0;
  socket.in.tcp.learn(ticket.taken);
  socket.in.tcp.is_confirmed = ticket.taken == 0 && ticket.has_unread == 0;
  socket.in.is_run_proved.store(socket.in.tcp.is_confirmed);
  socket.out.tcp.learn(ticket.sent);
  socket.out.ring.publish_sent(ticket.sent);
}

}  // namespace

void forget_earlier_failure(Socket& socket) {
  if (socket.has(Fact::kHasFailed) && tcp_state(socket.descriptor) < TcpState::kFinWait1)
    socket.forget(Fact::kHasFailed);
}

void open_incoming(Socket& socket) {
  TcpCount& tcp = socket.in.tcp;
  const channel::Tail tail{socket.incoming(*socket.slot.load()).tail.load()};
  if (!socket.is(State::kRing) || tail.sealed() || tcp.calls != 0 || !pass_recalled(socket)) return;
  if (socket.kernel_waiters.load() != 0) return post_news(socket, SocketNews::kTookSlot);
  if (!tcp.known) learn_taken(socket);
  if (!tcp.known || tail.open()) return;
  confirm_taken(socket) ? socket.in.ring.arm(tcp.bytes, socket.flow.rerouting.last_taken)
                        : socket.in.ring.report(tcp.bytes);
}

void open_outgoing(Socket& socket) {
  TcpCount& tcp = socket.out.tcp;
  if (!socket.is(State::kRing)) return;
  if (tcp.calls == 0 && !tcp.is_confirmed) tcp.known ? look_after_write(socket) : learn_sent(socket);
  // The reader compares the counts modulo 2^32.
  const bool can_tell = tcp.known && socket.tcp_under_way <= INT32_MAX;
  can_tell ? socket.out.ring.publish_sent(tcp.bytes + socket.tcp_under_way)
           : socket.out.ring.publish_unknown();
}

void load_read_options(Socket& socket) {
  load_blocking(socket);
  socket.options.receive_timeout = timeout_option(socket, SO_RCVTIMEO, socket.options.receive_timeout_is_past,
                                                  wire::kPastReceiveTimeoutMark);
}

void load_write_options(Socket& socket) {
  load_blocking(socket);
  load_send_timeout(socket);
}

void load_linger(Socket& socket) {
  linger& programs = socket.options.on_close;
  get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, programs);
  if (socket.slot.load() == nullptr) return;
  own_end(socket).ending.store(ending_by(programs));
}

void announce_heirs(Socket& socket) {
  if (socket.slot.load() == nullptr || !socket.holders.has_relatives()) return;
  channel::End& own = own_end(socket);
  if (!own.may_have_heir()) own.shared_inode.store(inode_of(socket.descriptor));
}

void seal_at_once(Socket& socket, channel::Slot& slot) {
  for (channel::Ring& ring : slot.ring) channel::seal(ring);
  post_news(socket, SocketNews::kUnsettled);
}

// The count goes up before the slot is read. `enter_slot` sets the slot before anything reads the count.
bool begin_kernel_wait(Socket& socket) {
  socket.kernel_waiters.fetch_add(1);
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return true;
  if (!disarm_incoming(socket)) seal_at_once(socket, *slot);
  return !has_unread_in_ring(socket);
}

// If another thread has the turn, its read or the next arms the ring.
void end_kernel_wait(Socket& socket) {
  if (socket.kernel_waiters.fetch_sub(1) != 1 || !socket.is(State::kRing) || !socket.in.turn.try_take())
    return;
  if (socket.slot.load() != nullptr) open_incoming(socket);
  end_turn(socket, socket.in.turn);
}

void enter_slot(Socket& socket, Mapping& mapping, uint32_t slot_index, const wire::Ticket* ticket) {
  channel::Slot& slot = mapping.shared->slots[slot_index];
  hold(mapping);
  socket.mapping = &mapping;
  socket.slot_index = socket.out.slot_index = static_cast<uint16_t>(slot_index);
  socket.side = static_cast<uint8_t>(mapping.side);
  socket.in.ring = {mapping.view, socket.incoming(slot)};
  socket.out.ring = {mapping.view, socket.outgoing(slot)};
  socket.in.tcp.forget();
  socket.in.is_run_proved.store(false);
  socket.out.tcp.forget();
  socket.kernel_news = {};
  forget_earlier_failure(socket);
  socket.flow.rerouting.has_sent_nothing = false;
  const bool is_plain = ticket != nullptr && ticket->is_plain != 0;
  is_plain ? take_plain_options(socket, *ticket) : load_options(socket);
  // A call that is in the kernel could move the counts.
  if (is_plain && !socket.offering.is_old && socket.in.tcp.calls + socket.out.tcp.calls == 0)
    take_counts(socket, *ticket);
  channel::End& own = own_end(socket);
  own.descriptor.store(socket.descriptor);
  own.has_dialled.store_release(ticket != nullptr ? ticket->has_dialled : socket.holders.dials() ? 1 : 0);
  own.ending.store_release(ending_by(socket.options.on_close));
  own.hold.store(channel::Hold::kAttached);
  mapping.sockets.set(slot_index, &socket);
  socket.slot.store(&slot);
  announce_heirs(socket);
  advance(socket, ticket != nullptr ? Event::kClaim : Event::kTakeSlot);
  socket.slots_taken_before = slots_taken.fetch_add(1) + 1;
  post_news(socket, SocketNews::kTookSlot | (slot_is_spent(socket) ? SocketNews::kUnsettled : 0));
}

// Whatever cannot be opened here is opened by its next slow call. A call that is in the kernel may be waiting
// for a page there, with the lock of the kernel's socket, which reading the counts needs.
void open_rings(Socket& socket) {
  if (!socket.is(State::kRing)) return;
  const TurnsIfFree turns(socket, 0);
  if (!turns || socket.in.tcp.calls + socket.out.tcp.calls != 0) return;
  if (!(socket.in.tcp.known && socket.out.tcp.known) && may_have_direct_call(socket, Use::kAny)) return;
  if (!socket.out.tcp.known) open_outgoing(socket);
  if (socket.kernel_waiters.load() == 0) open_incoming(socket);
}

}  // namespace nearwire::guest
