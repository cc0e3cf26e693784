#include "guest/socket/lost_bytes.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <array>
#include <bit>

#include "guest/link/session.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/last_byte.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/rebuilding.hpp"
#include "guest/socket/ring_proof.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

using channel::has_reset_on_close;
using channel::Header;
using channel::Tenancy;

bool has_bytes_at_stake(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && has_unread(socket.outgoing(*slot)) &&
         (peer_state(socket) & (Tenancy::kLeft | Tenancy::kAnswersForUnread)) == 0;
}

// poll needs no lock of the kernel's socket, which a call that waits for a page may hold.
bool looks_ended(int descriptor) {
  return poll_now(descriptor, POLLRDHUP) != 0 && peers_stream_has_ended(tcp_state(descriptor));
}

// Another holder's hand-back makes the kernel's socket look closed for a moment.
bool has_ended(const Socket& socket, int descriptor) {
  return looks_ended(descriptor) &&
         (!may_be_rebuilt(socket) || (!is_being_rebuilt(descriptor) && looks_ended(descriptor)));
}

// How many bytes this holder knows to have gone over TCP since its ring's last, or 0 if they do not count.
// A relative may have resent one.
int32_t sent_after_ring(const Socket& socket) {
  const bool was_resent = (peer_state(socket) & Tenancy::kLastByteIsTaken) != 0 &&
                          (own_tenancy(socket).state.load() & Tenancy::kIsResending) == 0;
  const int32_t least = was_resent ? 1 : 0;
  if (!socket.out.tcp.known || socket.has(Fact::kUrgentIsExposed)) return least;
  return std::max(static_cast<int32_t>(socket.out.tcp.bytes - socket.out.ring.ring().tcp_taken.load()),
                  least);
}

// Whether the peer's kernel has acknowledged a byte that was sent after the ring's last. The peer cannot read
// that byte before the ring's, so its kernel now resets the connection if it dies on any of them.
// Other holders' writes only add to the bytes that this one has counted. Their hand-backs empty the queue for
// a moment.
bool is_followed_on_tcp(const Socket& socket, int descriptor) {
  const int32_t later = sent_after_ring(socket);
  if (later == 0) return false;
  const long stamp = stamp_on(descriptor);
  int unacknowledged = 0;
  return sys(SYS_ioctl, descriptor, SIOCOUTQ, &unacknowledged) == 0 && unacknowledged < later &&
         !is_being_rebuilt(descriptor) && stamp_on(descriptor) == stamp;
}

// POLLERR alone may stand for a message in the error queue.
bool has_fatal_error(int descriptor) {
  return (poll_now(descriptor, 0) & POLLERR) != 0 && tcp_state(descriptor) == TcpState::kClosed;
}

// Then the error has been in the kernel's socket, and another holder may have taken it. Nothing but a reset
// closes a socket that has not shut down.
bool was_reset_for_all_holders(const Socket& socket, int descriptor) {
  if (!socket.holders.may_be_shared()) return false;
  return find_mark(descriptor, wire::kResetMark) || was_error_told(socket) ||
         (!socket.has(Fact::kShutForWriting) && tcp_state(descriptor) == TcpState::kClosed &&
          !fin_hides_errors(descriptor));
}

// The kernel reads the state before it locks the socket, so its counts could have a FIN that the state lacks.
tcp_info info_of(int descriptor) {
  tcp_info info{};
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, info);
  info.tcpi_state = static_cast<uint8_t>(tcp_state(descriptor));
  return info;
}

// As `is_followed_on_tcp`, for a holder with no slot. The count includes this end's FIN.
bool is_later_byte_acknowledged(const Socket& socket) {
  const tcp_info info = info_of(socket.descriptor);
  const auto state = static_cast<TcpState>(info.tcpi_state);
  const bool may_count_fin = state != TcpState::kEstablished && state != TcpState::kCloseWait;
  return info.tcpi_bytes_acked >= socket.doubt.load() + (may_count_fin ? 1 : 0);
}

// The peer announces each write over TCP, and one that it announces after the seal is made with
// reset-on-close set. So a byte past those that it has announced by now is proof. Returns the
// tcpi_bytes_received that shows one, or 0.
uint64_t count_of_answer(const Socket& socket, const tcp_info& info) {
  channel::Slot* slot = socket.slot.load();
  const uint32_t announced = slot != nullptr ? socket.incoming(*slot).tcp_sent.load() : 0;
  struct stat inode {};
  if (socket.holders.is_restored()) sys(SYS_fstat, socket.descriptor, &inode);
  const auto to_come =
      static_cast<int32_t>(announced - 1 - static_cast<uint32_t>(wire::bytes_taken(info, 0, inode)));
  return announced != 0 ? info.tcpi_bytes_received + to_come + 1 : 0;
}

// The kernel's count includes the peer's FIN.
bool has_answer(const tcp_info& info, uint64_t count) {
  const bool may_count_fin = peers_stream_has_ended(static_cast<TcpState>(info.tcpi_state));
  return count != 0 && info.tcpi_bytes_received >= count + (may_count_fin ? 1 : 0);
}

// For a sealed channel, whose memory may have been parted. A rebuild restarts the kernel's count.
bool has_peer_answered(const Socket& socket, int descriptor) {
  const tcp_info info = info_of(descriptor);
  return has_answer(info, count_of_answer(socket, info)) && !is_being_rebuilt(descriptor) &&
         !was_ever_rebuilt(descriptor);
}

// Unless the reader's tenancy has one of the bits `needless`.
void tell_agent_of_unread(const Socket& socket, uint16_t slot, uint32_t needless) {
  if (!has_bytes_at_stake(socket) || (peer_state(socket) & needless) != 0 || socket.mapping->sealed()) return;
  const wire::Unread message{.side = socket.side, .slot = slot, .channel = socket.mapping->id};
  // In the child of a vfork, the session's number may be any file's.
  if (!in_vfork_child(front::this_thread()) && send_to_agent(message)) return;
  // The session may be over, or its queue full. This needs none, and an impostor would learn nothing.
  if (const long agent = dial_agent(SOCK_NONBLOCK); agent >= 0) {
    sys(SYS_sendto, agent, &message, sizeof message, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
    sys(SYS_close, agent);
  }
}

using NameWords = std::array<uint32_t, wire::kNameWords>;

void keep_own_name(Socket& socket, int descriptor) {
  socklen_t size = sizeof socket.own_name;
  if (socket.has(Fact::kKeepsOwnName) || sys(SYS_getsockname, descriptor, &socket.own_name, &size) != 0)
    return;
  socket.note(Fact::kKeepsOwnName);
  remove_name_marks(descriptor);
  const auto words = std::bit_cast<NameWords>(socket.own_name);
  for (int index = 0; index < wire::kNameWords; ++index)
    set_lasting_mark(descriptor, wire::name_mark(index), words[index]);
}

// Before the guest shuts the socket down or disconnects it, which changes what connect would say.
void note_reset(Socket& socket, int descriptor) {
  if (tcp_state(descriptor) == TcpState::kClosed || connect_to_nothing(descriptor) == -EISCONN)
    socket.note(Fact::kCannotRedial);
  socket.note(Fact::kWasReset);
}

Fate fate_in_ring(const Socket& socket, int descriptor) {
  if (!has_bytes_at_stake(socket)) return Fate::kSafe;
  if (!socket.is(State::kRing) && is_followed_on_tcp(socket, descriptor)) return Fate::kSafe;
  // Before the shared words, which a living peer sets before its FIN.
  const bool ended = has_ended(socket, descriptor);
  const uint32_t header = socket.mapping->shared->header.state.load();
  const uint32_t peer = peer_state(socket);
  if (!has_bytes_at_stake(socket)) return Fate::kSafe;
  // After a seal the memory may have been parted, and then says nothing of what the peer did next. A seal
  // alone proves nothing: a new agent may have sealed this end, and not yet have come to the peer's socket.
  if ((header & Header::kSealed) != 0 && (has_reset_on_close(peer) || has_peer_answered(socket, descriptor)))
    return Fate::kSafe;
  // A dead process's FIN may wait for ever behind bytes that this end has no room for.
  const bool may_live_on = (peer & (Tenancy::kOutlivedRings | Tenancy::kHasIdleChild)) != 0;
  if (ended || ((header & Header::died(1 - socket.side)) != 0 && !may_live_on)) return Fate::kLost;
  return has_reset_on_close(peer) ? Fate::kSafe : Fate::kUnknown;
}

}  // namespace

Fate fate_of_sent(const Socket& socket, int descriptor) {
  if (socket.has(Fact::kHasFailed) || socket.has(Fact::kSentAreSettled)) return Fate::kSafe;
  const Fate fate = fate_in_ring(socket, descriptor);
  const ChildsResend resend = childs_resend(socket, descriptor);
  return resend == ChildsResend::kNone       ? fate
         : resend == ChildsResend::kUnderWay ? Fate::kUnknown
                                             : Fate::kLost;
}

uint32_t events_of_loss(Socket& socket, uint32_t events) {
  const auto end_rings_at_next_call = [&] {
    if (socket.slot.load() == nullptr || socket.has(Fact::kKernelHasEnded)) return;
    socket.note(Fact::kKernelHasEnded);
    post_news(socket, SocketNews::kUnsettled);
  };
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return 0;
  if ((events & POLLERR) != 0) {
    if ((events & POLLHUP) != 0 && has_ended(socket, socket.descriptor)) end_rings_at_next_call();
    return 0;
  }
  const auto is_announced = [&] {
    return socket.is(State::kRing) && (peer_state(socket) & Tenancy::kLeft) != 0;
  };
  // Otherwise the kernel may just have bytes. The agent seals a dead peer's rings a moment before it posts
  // the notice.
  const channel::Ring& incoming = socket.incoming(*slot);
  const bool may_be_fin = (events & (POLLRDHUP | POLLHUP)) != 0 || is_running(incoming) ||
                          channel::Tail{incoming.tail.load()}.sealed();
  if (!may_be_fin || is_announced() || !has_ended(socket, socket.descriptor) || is_announced()) return 0;
  const bool lost = fate_of_sent(socket, socket.descriptor) == Fate::kLost &&
                    !was_reset_for_all_holders(socket, socket.descriptor);
  end_rings_at_next_call();
  return lost ? kReadable | kWritable | POLLRDHUP | kAlwaysReported : 0;
}

void look_for_death(Socket& socket) {
  front::this_thread().looked_for_death_at = rough_now();
  if (const uint32_t events = poll_now(socket.descriptor, POLLRDHUP); events != 0)
    events_of_loss(socket, events);
  handle_agent_notices();
}

void catch_up_on_loss(Socket& socket) {
  if (socket.is(State::kRing) && has_bytes_at_stake(socket)) look_for_death(socket);
  if (socket.is(State::kDraining)) lock_and_settle(socket);
  drop_second_reset(socket);
}

// A hand-back puts the first in the kernel's socket.
bool drop_second_reset(const Socket& socket) {
  int error = 0;
  return socket.has(Fact::kWasReset) && (socket.has(Fact::kHasFailed) || was_error_told(socket)) &&
         !was_ever_rebuilt(socket.descriptor) && get_option(socket.descriptor, SOL_SOCKET, SO_ERROR, error);
}

void settle_at_end(Socket& socket) {
  lock_and_end_rings(socket, Cause::kKernelEnd);
  while (fate_of_sent(socket, socket.descriptor) == Fate::kLost) {
    nap(100 * kMicrosecond);  // for the socket's turns
    lock_and_settle(socket);
  }
}

// The call cannot be made again, and a peek takes an error as it would.
long judge_early_read(Socket& socket, const Call& /*call*/) {
  settle_at_end(socket);
  char byte = 0;
  const long result =
      sys(SYS_recvfrom, socket.descriptor, &byte, 1, MSG_PEEK | MSG_DONTWAIT, nullptr, nullptr);
  if (const long held = take_held_error(socket)) return held;
  return result == -ECONNRESET ? as_reported(socket, result) : 0;
}

bool may_send_urgent(Socket& socket) {
  constexpr int64_t kNap = 100 * kMicrosecond;
  for (int64_t waited = 0; fate_of_sent(socket, socket.descriptor) == Fate::kUnknown;
       waited += waited + kNap) {
    if (waited >= kSecond / 2) {
      if (socket.has(Fact::kUrgentIsExposed)) return false;
      const Locked locked(process_lock);
      resend_last_byte(socket);
      if (socket.slot.load() != nullptr && sent_after_ring(socket) == 0) socket.note(Fact::kUrgentIsExposed);
      return true;
    }
    nap(waited + kNap);
  }
  return true;
}

// Each figure is read in the order that makes it err high.
void begin_doubt(Socket& socket) {
  if (socket.doubt.load() != 0) return;
  const uint32_t later = socket.slot.load() != nullptr ? sent_after_ring(socket) : 0;
  const uint64_t queued = queued_bytes(socket.descriptor, SIOCOUTQ);
  const tcp_info info = info_of(socket.descriptor);
  socket.answer_at = count_of_answer(socket, info);
  socket.doubt.store(info.tcpi_bytes_acked + queued - later + 1);
}

bool is_in_doubt(Socket& socket) {
  if (socket.doubt.load() == 0) return false;
  const Locked locked(process_lock);
  if (socket.slot.load() != nullptr ||
      !(socket.has(Fact::kHasFailed) || has_answer(info_of(socket.descriptor), socket.answer_at) ||
        surely_has_lasting_mark(socket.descriptor, wire::kProofMark) ||
        surely_has_lasting_mark(socket.descriptor, wire::kResetMark) || is_later_byte_acknowledged(socket)))
    return true;
  forget_doubt(socket);
  post_news(socket, SocketNews::kUnsettled);
  return false;
}

// A shutdown for reading gives 0 too.
void judge_fin_in_doubt(Socket& socket) {
  if (socket.slot.load() != nullptr || !is_in_doubt(socket)) return;
  const Locked locked(process_lock);
  const int descriptor = socket.descriptor;
  const bool is_lost = surely_has_lasting_mark(descriptor, wire::kLossMark);
  if (socket.doubt.load() == 0 || !(is_lost || peers_stream_has_ended(tcp_state(descriptor)))) return;
  if (!is_lost && pipe_has_proof(socket)) {
    end_doubt(socket, Fate::kSafe);
  } else if (is_lost || !was_reset_for_all_holders(socket, descriptor)) {
    hold_reset(socket, descriptor);
  }
  forget_doubt(socket);
}

void pass_doubt_to_child(Socket& socket) {
  if (socket.doubt.load() != 0 && socket.slot.load() != nullptr && sent_after_ring(socket) == 0)
    open_proof_pipe(socket);
}

void forget_doubt(Socket& socket) {
  close_proof_pipe(socket);
  socket.doubt.store(0);
  socket.answer_at = 0;
}

void end_doubt(Socket& socket, Fate fate) {
  if (socket.doubt.exchange(0) != 0 && fate == Fate::kSafe && !socket.has(Fact::kHasFailed))
    set_lasting_mark(socket.descriptor, wire::kProofMark);
}

void ask_for_reset_on_close(const Socket& socket) {
  tell_agent_of_unread(socket, socket.slot_index, Tenancy::kLingerDone);
}

void ask_again_for_reset_on_close(const Socket& socket) {
  tell_agent_of_unread(socket, wire::Unread::kEverySlot, Tenancy::kLingerDone | Tenancy::kLingerWanted);
}

// A disconnect leaves the error in the kernel's socket, where every holder finds it. But it empties the
// kernel's queue, and would clear an error that another holder has had handed back.
void report_loss(Socket& socket, int descriptor) {
  if (queued_bytes(descriptor, FIONREAD) == 0 && tcp_state(descriptor) != TcpState::kClosed) {
    set_lasting_mark(descriptor, wire::kResetMark);
    reset_connection(socket, descriptor);
    // A holder in doubt may have met the FIN first.
    if (int again = 0; was_error_told(socket)) get_option(descriptor, SOL_SOCKET, SO_ERROR, again);
    return;
  }
  socket.barrier = wire::Reason::kClosing;
  const bool has_error = has_fatal_error(descriptor);
  if (has_error && was_ever_rebuilt(descriptor)) return;  // a child that was idle has handed it back
  if (has_error ? !fin_hides_errors(descriptor) : was_reset_for_all_holders(socket, descriptor)) return;
  note_reset(socket, descriptor);
  socket.note(Fact::kShutForWriting);
  set_lasting_mark(descriptor, wire::kLossMark);
  sys(SYS_shutdown, descriptor, SHUT_RDWR);
  hold_reset(socket, descriptor);
}

// The parent may have left the slot with proof of its own. So memory that may have been parted is no ground
// for a reset, and an error that the kernel has, or is about to get, must stay there.
bool report_parents_loss(Socket& socket) {
  const int descriptor = socket.descriptor;
  const uint32_t header = socket.mapping->shared->header.state.load();
  if ((header & (Header::kSealed | Header::died(1 - socket.side))) == Header::kSealed) return false;
  const InBothTurns turns(socket);
  const KeptIntact intact(descriptor);
  if (!looks_ended(descriptor) || (has_fatal_error(descriptor) && fin_hides_errors(descriptor))) return false;
  report_loss(socket, descriptor);
  return true;
}

void reset_connection(Socket& socket, int descriptor) {
  socket.barrier = wire::Reason::kClosing;
  const TcpState state = tcp_state(descriptor);
  keep_own_name(socket, descriptor);
  note_reset(socket, descriptor);
  const sockaddr nowhere{AF_UNSPEC, {}};
  const bool disconnected = sys(SYS_connect, descriptor, &nowhere, sizeof nowhere) == 0;
  sys(SYS_shutdown, descriptor, SHUT_RDWR);  // fails, but sets the flags that a reset sets
  if (!disconnected || !is_reset_by_disconnect(state)) hold_reset(socket, descriptor);
}

void hold_reset(Socket& socket, int descriptor) {
  int stale = 0;
  get_option(descriptor, SOL_SOCKET, SO_ERROR, stale);
  if (!socket.has(Fact::kHasFailed)) hold_error(socket, ECONNRESET);
}

long get_peer_name(Socket& socket, const Call& call) {
  catch_up_on_loss(socket);
  return socket.has(Fact::kWasReset) ? -ENOTCONN : make_intact(socket, call);
}

void learn_own_name(Socket& socket, int descriptor) {
  NameWords words{};
  for (int index = 0; index < wire::kNameWords; ++index) {
    const auto mark = find_mark(descriptor, wire::name_mark(index));
    if (!mark || mark->process != -1 || mark->length != 1) return;
    words[index] = static_cast<uint32_t>(mark->number);
  }
  socket.own_name = std::bit_cast<sockaddr_in6>(words);
  socket.note(Fact::kKeepsOwnName);
}

void remove_name_marks(int descriptor) {
  remove_lasting_marks(descriptor,
                       wire::mark_fields(wire::name_mark(0), wire::name_mark(wire::kNameWords - 1)));
}

// The fact is read last, since another thread may be making the reset.
long get_own_name(Socket& socket, const Call& call) {
  const auto* size = pointer<socklen_t>(call.arg[2]);
  socklen_t room = 0;
  copy(&room, size, sizeof room);
  if (!socket.has(Fact::kKeepsOwnName) && socket.holders.may_be_shared() &&
      tcp_state(socket.descriptor) == TcpState::kClosed)
    learn_own_name(socket, socket.descriptor);
  const long result = make_intact(socket, call);
  if (result == 0 && socket.has(Fact::kKeepsOwnName))
    copy(pointer<void>(call.arg[1]), &socket.own_name, std::min(room, *size));
  return result;
}

}  // namespace nearwire::guest
