#include "guest/socket/joining.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/room.hpp"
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
  // A direct write may be asleep in the kernel, which counts as one of `sleeping_writes` would.
  if (may_have_direct_call(socket, Use::kAny)) return;
  const Locked locked(socket.options_lock);
  // Otherwise FIONREAD stops at an urgent mark, and the count would be too high.
  const bool stops_at_mark = socket.programs_options.urgent_in_line == 0;
  if (stops_at_mark) set_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, 1);
  const auto queue = look_at_queue(socket.descriptor, FIONREAD, &tcp_info::tcpi_bytes_received);
  if (stops_at_mark)
    set_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, socket.programs_options.urgent_in_line);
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

}  // namespace

TcpState tcp_state(int descriptor) {
  uint8_t state = 0;  // the first field of tcp_info
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, state);
  return static_cast<TcpState>(state);
}

void forget_earlier_failure(Socket& socket) {
  if (socket.has(Fact::kHasFailed) && tcp_state(socket.descriptor) < TcpState::kFinWait1)
    socket.forget(Fact::kHasFailed);
}

std::optional<KernelQueue> look_at_queue(int descriptor, unsigned long request, __u64 tcp_info::*counter) {
  KernelQueue queue{};
  if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, queue.info)) return std::nullopt;
  for (int tries = 0; tries < 4; ++tries) {
    const uint64_t before = queue.info.*counter;
    queue.length = queued_bytes(descriptor, request);
    if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, queue.info) ||
        static_cast<TcpState>(queue.info.tcpi_state) != TcpState::kEstablished)
      break;
    if (queue.info.*counter == before) return queue;
  }
  return std::nullopt;
}

void open_incoming(Socket& socket) {
  TcpCount& tcp = socket.in.tcp;
  const channel::Tail tail{socket.incoming(*socket.slot.load()).tail.load()};
  if (!socket.is(State::kRing) || tail.sealed() || tcp.calls != 0 || socket.sleeping_writes.load() != 0)
    return;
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

void seal_at_once(Socket& socket, channel::Slot& slot) {
  for (channel::Ring& ring : slot.ring) channel::seal(ring);
  post_news(socket, SocketNews::kUnsettled);
}

// The count goes up before the slot is read. `take_slot` sets the slot before anything reads the count.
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

bool take_slot(Socket& socket, Mapping& mapping, uint32_t slot_index) {
  const TurnsIfFree turns(socket, kMillisecond);
  if (!turns) return false;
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
  forget_doubt(socket);  // the peer offers only once it has read its last ring
  load_read_options(socket);
  load_send_timeout(socket);
  load_ring_limit(socket);
  socket.programs_options.load(socket.descriptor);
  own_tenancy(socket).descriptor.store(socket.descriptor);
  own_tenancy(socket).state.fetch_or(channel::Tenancy::kAttached |
                                     (socket.holders.dials() ? channel::Tenancy::kHasDialled : 0));
  mapping.sockets.set(slot_index, &socket);
  socket.slot.store(&slot);
  advance(socket, Event::kTakeSlot);
  socket.slots_taken_before = slots_taken.fetch_add(1) + 1;
  post_news(socket, SocketNews::kTookSlot);
  return true;
}

// Whatever cannot be opened here is opened by its next slow call. A call that is in the kernel may be waiting
// for a page there, with the lock of the kernel's socket, which reading the counts needs.
void open_rings(Socket& socket) {
  if (!socket.is(State::kRing)) return;
  const TurnsIfFree turns(socket, 0);
  if (!turns || socket.in.tcp.calls + socket.out.tcp.calls != 0 || may_have_direct_call(socket, Use::kAny))
    return;
  if (!socket.out.tcp.known) open_outgoing(socket);
  if (socket.kernel_waiters.load() == 0) open_incoming(socket);
}

}  // namespace nearwire::guest
