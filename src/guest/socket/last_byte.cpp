#include "guest/socket/last_byte.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "guest/socket/joining.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/rebuilding.hpp"
#include "guest/socket/transfer.hpp"
#include "protocol/channel/freezing.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

// With the sending turn.
bool is_nothing_sent_since_ring(const Socket& socket) {
  const TcpCount& tcp = socket.out.tcp;
  return tcp.known && tcp.calls == 0 && tcp.bytes == socket.out.ring.ring().tcp_taken.load();
}

// The reader has seen the byte already, so TCP_CORK must not hold it back. Setting this option sends it.
void push(int descriptor) {
  int programs = 0;
  if (queued_bytes(descriptor, SIOCOUTQNSD) == 0 ||
      !get_option(descriptor, IPPROTO_TCP, TCP_NODELAY, programs))
    return;
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, programs);
}

// How many bytes the kernel has been given, give or take a constant.
uint64_t count_given(int descriptor) {
  tcp_info before{};
  tcp_info after{};
  for (get_option(descriptor, IPPROTO_TCP, TCP_INFO, before);; before = after) {
    const uint32_t queued = queued_bytes(descriptor, SIOCOUTQ);
    get_option(descriptor, IPPROTO_TCP, TCP_INFO, after);
    if (before.tcpi_bytes_acked == after.tcpi_bytes_acked) return after.tcpi_bytes_acked + queued;
  }
}

// Under process_lock.
constinit Resend own_resend{};
constinit Resend* shared_resend = nullptr;

Resend& resend() {
  return shared_resend != nullptr ? *shared_resend : own_resend;
}

Tenancy& reader_of(const Socket& socket) {
  return socket.mapping->shared->tenancy(socket.slot_index, 1 - socket.side);
}

long send_byte(int descriptor) {
  return sys(SYS_sendto, descriptor, &resend().byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
}

// Once the agent has sealed the channel its memory may be parted, and the reader may not see the byte go.
void send_or_fail(Socket& socket, bool is_sent) {
  const int descriptor = socket.descriptor;
  if (socket.mapping->sealed()) return reset_connection(socket, descriptor);
  const long result = is_sent ? 1 : send_byte(descriptor);
  if (result == 1) {
    socket.out.tcp.add(1);
    --socket.out.ring_bytes;
    push(descriptor);
  } else if (has_taken_fatal_error(descriptor, result)) {
    hold_error(socket, static_cast<int>(-as_reported(socket, result)));
  } else {
    reset_connection(socket, descriptor);
  }
}

void end_resend(Socket& socket) {
  set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, resend().programs);
  own_tenancy(socket).state.fetch_and(~Tenancy::kIsResending);
  resend().socket = nullptr;
}

// A taker sets its mark and then has the agent look for kIsResending. This does the two the other way round.
// With both turns nothing else changes the linger, by which a death between the two steps is a reset.
void take_and_send(Socket& socket, uint32_t forbidding) {
  constexpr int64_t kPatience = 20 * kMillisecond;
  const TurnsIfFree turns(socket, kPatience);
  if (!turns || !is_nothing_sent_since_ring(socket) ||
      tcp_state(socket.descriptor) != TcpState::kEstablished ||
      !get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, resend().programs))
    return;
  resend().given_before = count_given(socket.descriptor);
  resend().socket = &socket;
  const uint32_t tenancy = own_tenancy(socket).state.fetch_or(Tenancy::kIsResending);
  set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, kWhileUnread.on_close);
  // A process that has taken the socket may have written to it, and so may a child that was idle.
  if ((tenancy & forbidding) == 0 && !find_mark(socket.descriptor, wire::kOutsideMark) &&
      !socket.mapping->sealed() &&
      channel::take_last_byte(socket.mapping->view, socket.out.ring.ring(), reader_of(socket), resend().byte))
    send_or_fail(socket, false);
  end_resend(socket);
}

uint32_t own_state(const Socket& socket) {
  return socket.slot.load() != nullptr ? own_tenancy(socket).state.load() : 0;
}

void hold_off_child(Socket& socket, int descriptor, uint32_t bit) {
  if ((own_state(socket) & Tenancy::kHasIdleChild) == 0) return;
  own_tenancy(socket).state.fetch_or(bit);
  while (childs_resend(socket, descriptor) == ChildsResend::kUnderWay) nap(100 * kMicrosecond);
  if (childs_resend(socket, descriptor) == ChildsResend::kCutShort &&
      tcp_state(descriptor) != TcpState::kClosed)
    fail_visibly(descriptor);
}

void learn_parents_count(Socket& socket) {
  const int descriptor = socket.descriptor;
  const auto queue = look_at_queue(descriptor, SIOCOUTQ, &tcp_info::tcpi_bytes_acked);
  struct stat inode {};
  if (queue && !was_ever_rebuilt(descriptor) && sys(SYS_fstat, descriptor, &inode) == 0)
    socket.out.tcp.learn(wire::bytes_sent(queue->info, queue->length, inode, socket.holders.dials()));
}

}  // namespace

void resend_last_byte(Socket& socket) {
  bar_childs_resend(socket);
  if (!socket.is(State::kDraining) || socket.doubt.load() != 0) return;
  const bool is_marked = (own_state(socket) & Tenancy::kHasIdleChild) != 0 &&
                         set_process_mark(socket.descriptor, wire::kResendingMark);
  take_and_send(socket, Tenancy::kChildHasWoken);
  if (is_marked) remove_process_marks(socket.descriptor, wire::kResendingMark);
}

// A parent that has found proof looks for kChildIsResending next. This does the two the other way round.
void resend_for_parent(Socket& socket) {
  const int descriptor = socket.descriptor;
  Atomic<uint32_t>& tenancy = own_tenancy(socket).state;
  const bool is_alone = socket.holders.census(descriptor) == Census::kAlone;
  if (!set_process_mark(descriptor, wire::kResendingMark)) return;
  const uint32_t parent = tenancy.fetch_or(Tenancy::kChildIsResending);
  learn_parents_count(socket);
  if ((is_alone || (parent & (Tenancy::kParentIsWriting | Tenancy::kChildIsBarred)) == 0) &&
      !channel::has_reset_on_close(reader_of(socket).state.load()))
    take_and_send(socket, 0);
  const uint32_t later = tenancy.fetch_and(~Tenancy::kChildIsResending);
  remove_process_marks(descriptor, wire::kResendingMark);
  // The bytes that follow the ring may then be urgent ones, which prove nothing.
  if (((later & Tenancy::kChildIsBarred) != 0 || find_mark(descriptor, wire::kOutsideMark)) &&
      (reader_of(socket).state.load() & Tenancy::kLastByteIsTaken) == 0)
    socket.out.tcp.forget();
}

ChildsResend childs_resend(const Socket& socket, int descriptor) {
  constexpr uint32_t kMayHaveByte = Tenancy::kChildIsResending | Tenancy::kIsResending;
  if ((own_state(socket) & Tenancy::kChildIsResending) == 0) return ChildsResend::kNone;
  if (find_mark(descriptor, wire::kResendingMark)) return ChildsResend::kUnderWay;
  return (own_state(socket) & kMayHaveByte) == kMayHaveByte ? ChildsResend::kCutShort : ChildsResend::kNone;
}

void begin_write_beside_child(Socket& socket, int descriptor) {
  hold_off_child(socket, descriptor, Tenancy::kParentIsWriting);
}

void end_write_beside_child(Socket& socket) {
  if (socket.out.tcp.calls == 0 && (own_state(socket) & Tenancy::kParentIsWriting) != 0)
    own_tenancy(socket).state.fetch_and(~Tenancy::kParentIsWriting);
}

void bar_childs_resend(Socket& socket) {
  hold_off_child(socket, socket.descriptor, Tenancy::kChildIsBarred);
}

// The child cannot count the bytes behind a FIN, so it is left a mark.
void prove_for_child_before_fin(Socket& socket) {
  if (socket.holders.spells_token == 0) return;
  for (HandBackPatience patience;;) {
    {
      const Locked locked(process_lock);
      const Fate fate = fate_of_sent(socket, socket.descriptor);
      if (fate == Fate::kSafe && socket.doubt.load() == 0)
        set_lasting_mark(socket.descriptor, wire::kProofMark);
      if (fate == Fate::kLost) bar_childs_resend(socket);
      if (fate != Fate::kUnknown || (own_state(socket) & Tenancy::kHasIdleChild) == 0) return;
    }
    if (!nap_before_resend(socket, patience)) break;
  }
  const Locked locked(process_lock);
  resend_last_byte(socket);
}

// Beside a waking child the parent can resend nothing, but the child is about to.
bool nap_before_resend(const Socket& socket, HandBackPatience& patience) {
  const auto is_child_waking = [&] {
    const Locked locked(process_lock);
    return (own_state(socket) & Tenancy::kChildIsWaking) != 0;
  };
  return patience.nap_briefly() || (is_child_waking() && patience.nap());
}

void finish_resending() {
  if (resend().socket == nullptr) return;
  Socket& socket = *resend().socket;
  if ((reader_of(socket).state.load() & Tenancy::kLastByteIsTaken) != 0 && is_nothing_sent_since_ring(socket))
    send_or_fail(socket, count_given(socket.descriptor) != resend().given_before);
  end_resend(socket);
}

void keep_resends_in(Resend* shared) {
  shared_resend = shared;
}

// If the death came before the seal, so did the taking of the byte, and the reader sees that wherever it is.
bool finish_parents_resend(Socket& socket) {
  using channel::Header;
  const int descriptor = socket.descriptor;
  if ((reader_of(socket).state.load() & Tenancy::kLastByteIsTaken) == 0 || resend().socket != &socket ||
      count_given(descriptor) != resend().given_before || tcp_state(descriptor) == TcpState::kClosed)
    return true;
  const uint32_t header = socket.mapping->shared->header.state.load();
  if ((header & (Header::kSealed | Header::died(socket.side))) == Header::kSealed ||
      send_byte(descriptor) != 1)
    return false;
  push(descriptor);
  return true;
}

}  // namespace nearwire::guest
