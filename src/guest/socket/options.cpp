#include "guest/socket/options.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <optional>

#include "guest/socket/arrival.hpp"
#include "guest/socket/buffer_size.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/keepalive.hpp"
#include "guest/socket/kernel_tls.hpp"
#include "guest/socket/last_byte.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/progress.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/own_options.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;
using wire::Reason;

bool is_option(const Call& call, int level, int name) {
  return static_cast<int>(call.arg[1]) == level && static_cast<int>(call.arg[2]) == name;
}

// True if bytes must be handed back.
bool bar_for_option(Socket& socket) {
  {
    const Locked locked(process_lock);
    bar_from_rings(socket, Reason::kSocketOption);
  }
  return has_buffered(socket);
}

// That changes these options for a moment.
long make_outside_upkeep(Socket& socket, const Call& call) {
  std::optional<InTurn> turn;
  if (is_option(call, SOL_SOCKET, SO_RCVLOWAT) || is_option(call, SOL_SOCKET, SO_KEEPALIVE) ||
      is_option(call, SOL_SOCKET, SO_BUF_LOCK) || is_option(call, IPPROTO_TCP, TCP_WINDOW_CLAMP)) {
    turn.emplace(socket, socket.in.turn);
  }
  return make_intact(socket, call);
}

// A call that succeeds is made again after the hand-back.
long make_then_bar(Socket& socket, const Call& call) {
  const long result = make_outside_upkeep(socket, call);
  return result >= 0 && bar_for_option(socket) ? kHandBackFirst : result;
}

// With nothing unread, the call can be tried first too.
long bar_then_make(Socket& socket, const Call& call) {
  if (is_kernels_alone(socket)) return make_then_bar(socket, call);
  return bar_for_option(socket) ? kHandBackFirst : make(call);
}

// What setsockopt gives on a new socket like this one that is not connected, or 0 if there is no room for
// one.
long try_on_spare_socket(const Socket& socket, const Call& call) {
  int family = AF_INET;
  get_option(socket.descriptor, SOL_SOCKET, SO_DOMAIN, family);
  Call trial = call;
  trial.arg[0] = open_own(SYS_socket, family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (trial.arg[0] < 0) return 0;
  const long result = make(trial);
  sys(SYS_close, trial.arg[0]);
  return result;
}

// A call that fails leaves the socket on rings, and a hand-back that fails leaves the option unset. So a
// spare socket tells which of the two is to come first.
long set_kernels_option(Socket& socket, const Call& call) {
  constexpr int kFirstOfFirewalls = 64;  // these change the machine, and not the socket
  const int level = static_cast<int>(call.arg[1]);
  const int name = static_cast<int>(call.arg[2]);
  const bool may_try = level == SOL_SOCKET || level == IPPROTO_TCP || name < kFirstOfFirewalls;
  return !is_kernels_alone(socket) && may_try && try_on_spare_socket(socket, call) == 0
             ? bar_then_make(socket, call)
             : make_then_bar(socket, call);
}

// The bytes must be handed back before the call is made, so a spare socket tells whether it will fail.
long rewire(Socket& socket, const Call& call) {
  const bool is_tls = socket.barrier == Reason::kNone && asks_for_tls(call);
  const long trial = is_tls || socket.is(State::kRing) ? try_on_spare_socket(socket, call) : 0;
  if (is_tls && trial == -ENOTCONN && put_off_tls(socket.descriptor)) return 0;
  return trial == 0 || trial == -ENOTCONN ? bar_then_make(socket, call) : trial;
}

// After a setsockopt that succeeded. Both forms of a timeout begin with 64 bits of seconds.
void note_past_timeout(Socket& socket, const Call& call) {
  const auto note = [&](int old_name, int new_name, bool& is_past, wire::MarkField mark) {
    int64_t seconds = 0;
    if (!(is_option(call, SOL_SOCKET, old_name) || is_option(call, SOL_SOCKET, new_name)) ||
        !copy(&seconds, pointer<void>(call.arg[3]), sizeof seconds))
      return;
    const bool was_past = std::exchange(is_past, seconds < 0);
    if (!socket.holders.was_ever_shared() || !(is_past || was_past || find_mark(socket.descriptor, mark)))
      return;
    remove_lasting_marks(socket.descriptor, mark);
    set_lasting_mark(socket.descriptor, mark, is_past ? 1 : 0);
  };
  note(SO_RCVTIMEO_OLD, SO_RCVTIMEO_NEW, socket.options.receive_timeout_is_past,
       wire::kPastReceiveTimeoutMark);
  note(SO_SNDTIMEO_OLD, SO_SNDTIMEO_NEW, socket.options.send_timeout_is_past, wire::kPastSendTimeoutMark);
}

long change_and_reload(Socket& socket, const Call& call) {
  const InBothTurns turns(socket);
  const Gate gate(socket, socket.descriptor);
  const long result = make(call);
  socket.flow.keepalive_at = 0;
  if ((is_option(call, SOL_SOCKET, SO_KEEPALIVE) || is_option(call, IPPROTO_TCP, TCP_USER_TIMEOUT)) &&
      socket.is(State::kRing))
    ask_to_hear_of_stalls(socket);
  if (result == 0) note_past_timeout(socket, call);
  if (is_option(call, IPPROTO_TCP, TCP_INQ)) socket.options.reports_queue = reports_queue(socket.descriptor);
  if (result != 0 || (socket.slot.load() == nullptr && !socket.is(State::kListening))) return result;
  load_read_options(socket);
  load_write_options(socket);
  load_ring_limit(socket);
  return result;
}

// The program's size replaces any loan.
long set_receive_buffer(Socket& socket, const Call& call) {
  const InTurn turn(socket, socket.in.turn);
  const long result = make_intact(socket, call);
  if (result == 0) socket.flow.lent = {};
  return result;
}

// Event loops set the flags again and again, so this makes no call of its own.
long change_blocking(Socket& socket, const Call& call, bool nonblocking) {
  const InBothTurns turns(socket);
  const long result = make(call);
  if (result == 0) socket.in.nonblocking = nonblocking;
  return result;
}

// The program's setsockopt of a held option.
class HeldChange {
 public:
  HeldChange(Socket& socket, const Call& call)
      : socket_(socket), call_(call), is_linger_(is_option(call, SOL_SOCKET, SO_LINGER)) {}

  // The value is copied first, so that no page is waited for under a lock. The unread bytes may be saved at
  // any moment, and the change is then made where they have gone.
  long run() {
    const size_t size = is_linger_ ? sizeof value_ : sizeof(int);
    if (!copy(&value_, pointer<void>(call_.arg[3]),
              std::min<size_t>(static_cast<socklen_t>(call_.arg[4]), size)))
      return make(call_);
    for (;;) {
      if (!join_in_saving(socket_)) return -ENOMEM;
      if (const auto result = socket_.saved.load() != nullptr ? beside_saved() : beside_ring())
        return *result;
    }
  }

 private:
  [[nodiscard]] long tell_kernel() const {
    return sys(SYS_setsockopt, descriptor_for(socket_, static_cast<int>(call_.arg[0])), SOL_SOCKET,
               call_.arg[2], &value_, call_.arg[4]);
  }

  // The kernel may have the agent's value by now. Only it knows how it shows a negative time.
  [[nodiscard]] HeldOptions changed(HeldOptions programs) const {
    const bool is_on = value_.l_onoff != 0;
    (is_linger_ ? programs.on_close.l_onoff : programs.urgent_in_line) = is_on ? 1 : 0;
    if (!is_linger_ || !is_on) return programs;
    programs.on_close.l_linger = value_.l_linger;
    if (linger shown{}; value_.l_linger < 0 && get_option(socket_.descriptor, SOL_SOCKET, SO_LINGER, shown) &&
                        shown.l_linger != 0)
      programs.on_close = shown;
    return programs;
  }

  std::optional<long> beside_saved() {
    const InTurn turn(socket_, socket_.in.turn);
    SavedBytes* saved = socket_.saved.load();
    if (saved == nullptr) return std::nullopt;
    const SavedBytes::Turn shared_turn(saved, socket_.descriptor);
    const long result = tell_kernel();
    if (result == 0 && saved->unread() > 0)
      saved->hold_options(socket_.descriptor, changed(saved->programs_options(socket_.descriptor)));
    return result;
  }

  // Another holder freezes the ring before it reads the program's values, and the agent seals it before it
  // sets its own. This does each two the other way round.
  std::optional<long> beside_ring() {
    const Locked locked(process_lock);
    if (socket_.saved.load() != nullptr) return std::nullopt;
    const Locked changing(socket_.options_lock);
    const long result = tell_kernel();
    if (result != 0 || socket_.slot.load() == nullptr) return result;
    socket_.programs_options = changed(programs_options(socket_));
    if (socket_.holders.may_be_shared()) socket_.programs_options.publish(socket_.descriptor);
    if (!has_unread_in_ring(socket_) || socket_.has(Fact::kRingIsNonsense)) return 0;
    constexpr uint32_t kHeld = Tenancy::kLingerWanted | Tenancy::kLingerDone | Tenancy::kAnswersForUnread;
    if ((own_tenancy(socket_).state.load() & kHeld) != 0) kWhileUnread.apply(socket_.descriptor);
    return has_any_holder_saved(socket_) ? std::nullopt : std::optional(result);
  }

  Socket& socket_;
  const Call& call_;
  const bool is_linger_;
  linger value_{};  // SO_OOBINLINE's is in the first field
};

// After a getsockopt that succeeded, so the program's memory is good.
template <typename T>
void overwrite_value(const Call& call, const T& value) {
  copy(pointer<void>(call.arg[3]), &value, std::min<size_t>(*pointer<socklen_t>(call.arg[4]), sizeof value));
}

void show_held_option(Socket& socket, const Call& call) {
  const HeldOptions programs = options_to_show(socket);
  is_option(call, SOL_SOCKET, SO_LINGER) ? overwrite_value(call, programs.on_close)
                                         : overwrite_value(call, programs.urgent_in_line);
}

long show_receive_buffer(Socket& socket, const Call& call) {
  const InTurn turn(socket, socket.in.turn);
  const long result = make_intact(socket, call);
  if (result == 0 && has_lent_room(socket))
    overwrite_value(call, without_lent_room(socket, kReceiveBuffer.size(socket.descriptor)));
  return result;
}

void show_error(Socket& socket, const Call& call) {
  int error = static_cast<int>(-take_held_error(socket));
  if (error == 0 && copy(&error, pointer<void>(call.arg[3]), sizeof error))
    error = static_cast<int>(-as_reported(socket, -error));
  overwrite_value(call, error);
}

void bring_forward(uint32_t& milliseconds_ago, int64_t happened_at) {
  if (happened_at == 0) return;
  const int64_t ago = time_since(to_ticks(std::min(happened_at, rough_now()))) / kMillisecond;
  milliseconds_ago = static_cast<uint32_t>(std::min<int64_t>(milliseconds_ago, ago));
}

// For a sum with the kernel's count. Only a turn settles the hand-back of a holder that has died in it.
size_t bytes_that_kernel_lacks(Socket& socket) {
  if (socket.saved.load() != nullptr) {
    const InTurn turn(socket, socket.in.turn);
    if (SavedBytes* saved = socket.saved.load();
        saved != nullptr && find_mark(socket.descriptor, wire::kAskedMark))
      SavedBytes::Turn::briefly(*saved, socket.descriptor);
  }
  return buffered_bytes(socket);
}

// Ring bytes count as sent, acknowledged and received, at the time of their writing.
void add_rings_to_info(Socket& socket, const Call& call) {
  tcp_info info{};
  const size_t size = std::min<size_t>(*pointer<socklen_t>(call.arg[4]), sizeof info);
  channel::Slot* slot = socket.slot.load();
  if ((slot == nullptr && socket.in.ring_bytes + socket.out.ring_bytes == 0) ||
      !copy(&info, pointer<void>(call.arg[3]), size))
    return;
  if (socket.has(Fact::kWasReset)) info.tcpi_state = static_cast<uint8_t>(TcpState::kClosed);
  info.tcpi_bytes_sent += socket.out.ring_bytes;
  info.tcpi_bytes_acked += socket.out.ring_bytes;
  info.tcpi_bytes_received += socket.in.ring_bytes + bytes_that_kernel_lacks(socket);
  const int64_t arrived_at = slot != nullptr ? last_arrival(socket, socket.incoming(*slot)) : socket.read_at;
  const int64_t written_at =
      std::max(socket.written_at, slot != nullptr ? rough_time_of(stamp_of(socket.outgoing(*slot))) : 0);
  bring_forward(info.tcpi_last_data_recv, arrived_at);
  bring_forward(info.tcpi_last_data_sent, written_at);
  bring_forward(info.tcpi_last_ack_recv, std::max(arrived_at, written_at));
  copy(pointer<void>(call.arg[3]), &info, size);
}

// An option such as IP_TOS drops the socket's route, which the next packet would have found again.
long show_path_size(const Socket& socket, const Call& call) {
  tcp_info info{};
  const bool is_asked = is_option(call, IPPROTO_IP, IP_MTU) || is_option(call, IPPROTO_IPV6, IPV6_MTU);
  if (!is_asked || socket.in.ring_bytes + socket.out.ring_bytes == 0 ||
      !get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) ||
      static_cast<TcpState>(info.tcpi_state) != TcpState::kEstablished) {
    return -ENOTCONN;
  }
  // Any option of the same size has the kernel check and fill in the length.
  const long result = sys(SYS_getsockopt, call.arg[0], SOL_SOCKET, SO_TYPE, call.arg[3], call.arg[4]);
  if (result == 0) overwrite_value(call, info.tcpi_pmtu);
  return result;
}

long count_unread(Socket& socket, const Call& call, uint32_t request) {
  size_t buffered = buffered_bytes(socket);
  const long result = make_intact(socket, call);
  if (result != 0 || buffered == 0) return result;
  int value = 0;
  copy(&value, pointer<void>(call.arg[2]), sizeof value);
  if (request == FIONREAD && value > 0 && bar_if_urgent_data_waits(socket)) return kHandBackFirst;
  // Some of them may have moved to the kernel's queue meanwhile.
  if (const size_t now = value > 0 ? bytes_that_kernel_lacks(socket) : buffered; now < buffered) {
    // The kernel's count may be from before they moved. Any that are left are counted last, and so only once.
    if (const long again = make_intact(socket, call); again != 0) return again;
    copy(&value, pointer<void>(call.arg[2]), sizeof value);
    buffered = std::min(now, buffered_bytes(socket));
  }
  value = request == FIONREAD ? value + static_cast<int>(buffered) : 0;
  copy(pointer<void>(call.arg[2]), &value, sizeof value);
  return 0;
}

}  // namespace

bool bar_if_urgent_data_waits(Socket& socket) {
  if (is_kernels_alone(socket)) return false;
  return (poll_now(socket.descriptor, POLLPRI) & POLLPRI) != 0 && bar_for_option(socket);
}

long set_socket_option(Socket& socket, const Call& call) {
  if (needs_tls_attached(call)) return kHandBackFirst;
  if (is_option(call, SOL_SOCKET, SO_RCVBUF) || is_option(call, SOL_SOCKET, SO_RCVBUFFORCE))
    return set_receive_buffer(socket, call);
  const OptionKind kind = kind_of_option(call);
  if (kind != OptionKind::kHarmless) begin_use(socket);
  switch (kind) {
    case OptionKind::kLoaded:
      return change_and_reload(socket, call);
    case OptionKind::kHeld:
      return HeldChange(socket, call).run();
    case OptionKind::kKernelOnly:
      return set_kernels_option(socket, call);
    case OptionKind::kRewires:
      return rewire(socket, call);
    default:
      const long result = make_intact(socket, call);
      // The kernel raises an edge for what it has.
      if (result == 0 && is_option(call, SOL_SOCKET, SO_RCVLOWAT)) post_news(socket, SocketNews::kHasBytes);
      return result;
  }
}

long get_socket_option(Socket& socket, const Call& call) {
  if (needs_tls_attached(call)) return kHandBackFirst;
  if (is_option(call, IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE)) return bar_then_make(socket, call);
  if (is_option(call, IPPROTO_TCP, wire::kKernelsTcpInfo))
    return sys(SYS_getsockopt, call.arg[0], IPPROTO_TCP, TCP_INFO, call.arg[3], call.arg[4]);
  if (is_option(call, SOL_SOCKET, SO_RCVBUF)) return show_receive_buffer(socket, call);
  const bool asks_error = is_option(call, SOL_SOCKET, SO_ERROR);
  if (asks_error || is_option(call, IPPROTO_TCP, TCP_INFO)) catch_up_on_loss(socket);
  const long result = make_outside_upkeep(socket, call);
  if (result != 0) return result == -ENOTCONN ? show_path_size(socket, call) : result;
  if (is_option(call, SOL_SOCKET, SO_LINGER) || is_option(call, SOL_SOCKET, SO_OOBINLINE))
    show_held_option(socket, call);
  if (asks_error && *pointer<socklen_t>(call.arg[4]) == sizeof(int)) show_error(socket, call);
  if (is_option(call, IPPROTO_TCP, TCP_INFO)) add_rings_to_info(socket, call);
  return 0;
}

long control_socket(Socket& socket, const Call& call) {
  const auto request = static_cast<uint32_t>(call.arg[1]);
  if (request == SIOCOUTQ || request == SIOCOUTQNSD) return make_intact(socket, call);
  if (request != FIONREAD && request != SIOCATMARK && request != FIONBIO && request != FIOASYNC) return kPass;
  begin_use(socket);
  if (request == FIONREAD || request == SIOCATMARK) return count_unread(socket, call, request);
  int value = 0;
  if (!copy(&value, pointer<void>(call.arg[2]), sizeof value)) return kPass;
  if (request == FIONBIO) return change_blocking(socket, call, value != 0);
  return value != 0 ? bar_then_make(socket, call) : kPass;
}

long set_socket_flags(Socket& socket, const Call& call) {
  begin_use(socket);
  if ((call.arg[2] & O_ASYNC) != 0 && bar_for_option(socket)) return kHandBackFirst;
  return change_blocking(socket, call, (call.arg[2] & O_NONBLOCK) != 0);
}

long shut_down(Socket& socket, const Call& call) {
  const int how = static_cast<int>(call.arg[1]);
  if (socket.is(State::kListening) || how < SHUT_RD || how > SHUT_RDWR) return kPass;
  end_rings_before_shutdown(socket);
  if (how != SHUT_RD) prove_for_child_before_fin(socket);
  if (how != SHUT_RD) socket.note(Fact::kShutForWriting);
  const long result = make_intact(socket, call);
  // The kernel has woken its watchers, but may have nothing to tell them.
  if (!kernel_tells_all(socket)) post_news(socket, SocketNews::kHasBytes);
  return socket.has(Fact::kWasReset) ? -ENOTCONN : result;
}

}  // namespace nearwire::guest
