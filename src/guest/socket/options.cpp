#include "guest/socket/options.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <optional>

#include "guest/socket/arrival.hpp"
#include "guest/socket/changing_hands.hpp"
#include "guest/socket/echo.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/socket/unread_close.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/own_options.hpp"

namespace nearwire::guest {
namespace {

using wire::Reason;

bool is_option(const Call& call, int level, int name) {
  return static_cast<int>(call.arg[1]) == level && static_cast<int>(call.arg[2]) == name;
}

void mind_edge(Socket& socket, const Call& call) {
  if (is_option(call, SOL_SOCKET, SO_RCVLOWAT)) expect_true_edge(socket);
}

void pin_for_option(Socket& socket) {
  {
    const Locked locked(process_lock);
    bar_from_rings(socket, Reason::kSocketOption);
  }
  give_to_kernel(socket);
}

// That changes these options for a moment.
long make_outside_upkeep(Socket& socket, const Call& call) {
  std::optional<InTurn> turn;
  if (is_option(call, SOL_SOCKET, SO_RCVLOWAT) || is_option(call, SOL_SOCKET, SO_KEEPALIVE) ||
      is_option(call, SOL_SOCKET, SO_BUF_LOCK) || is_option(call, SOL_SOCKET, SO_OOBINLINE)) {
    turn.emplace(socket, socket.in.turn);
  }
  return make(call);
}

long make_then_pin(Socket& socket, const Call& call) {
  const long result = make_outside_upkeep(socket, call);
  if (result >= 0) pin_for_option(socket);
  return result;
}

// An option must not act on the bytes of a recall. With no slot, the call can be tried first.
long pin_then_make(Socket& socket, const Call& call) {
  if (is_kernels_alone(socket)) return make_then_pin(socket, call);
  pin_for_option(socket);
  mind_edge(socket, call);
  return make(call);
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

// A call that fails leaves the socket on rings, so a spare socket tells whether it will.
long set_kernels_option(Socket& socket, const Call& call) {
  constexpr int kFirstOfFirewalls = 64;  // these change the machine, and not the socket
  const int level = static_cast<int>(call.arg[1]);
  const int name = static_cast<int>(call.arg[2]);
  if (is_kernels_alone(socket) || level == SOL_TLS) return pin_then_make(socket, call);
  const bool may_try = level == SOL_SOCKET || level == IPPROTO_TCP || name < kFirstOfFirewalls;
  const long trial = may_try ? try_on_spare_socket(socket, call) : -EINVAL;
  return trial == 0 || trial == -ENOTCONN ? pin_then_make(socket, call) : make_then_pin(socket, call);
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

// A run has a linger of its own, and its ring must go on fitting the send buffer.
bool must_end_run(const Call& call) {
  return is_option(call, SOL_SOCKET, SO_LINGER) || is_option(call, SOL_SOCKET, SO_SNDBUF) ||
         is_option(call, SOL_SOCKET, SO_SNDBUFFORCE);
}

// With the sending turn.
bool ends_run_before_signal(Socket& socket) {
  insist_on_end_of_run(socket, Afterwards::kMayRestart);
  return !socket.out.has_run;
}

long change_and_reload(Socket& socket, const Call& call) {
  const InBothTurns turns(socket);
  if (must_end_run(call) && !ends_run_before_signal(socket)) return kRestart;
  const long result = make(call);
  socket.flow.keepalive_at = 0;
  if (result == 0) note_past_timeout(socket, call);
  if (is_option(call, SOL_SOCKET, SO_LINGER)) load_linger(socket);
  if (is_option(call, IPPROTO_TCP, TCP_INQ)) socket.options.reports_queue = reports_queue(socket.descriptor);
  if (result != 0 || (socket.slot.load() == nullptr && !socket.is(State::kListening))) return result;
  load_read_options(socket);
  load_write_options(socket);
  load_ring_limit(socket);
  return result;
}

// Event loops set the flags again and again, so this makes no call of its own.
long change_blocking(Socket& socket, const Call& call, bool nonblocking) {
  const InBothTurns turns(socket);
  const long result = make(call);
  if (result == 0) socket.in.nonblocking = nonblocking;
  return result;
}

// After a getsockopt that succeeded, so the program's memory is good.
template <typename T>
void overwrite_value(const Call& call, const T& value) {
  copy(pointer<void>(call.arg[3]), &value, std::min<size_t>(*pointer<socklen_t>(call.arg[4]), sizeof value));
}

long show_linger(Socket& socket, const Call& call) {
  const InTurn turn(socket, socket.out.turn);
  const long result = make(call);
  if (result == 0 && socket.out.has_run) overwrite_value(call, socket.options.on_close);
  return result;
}

void show_error(Socket& socket, const Call& call) {
  int error = static_cast<int>(-take_held_error(socket));
  if (error == 0 && copy(&error, pointer<void>(call.arg[3]), sizeof error))
    error = static_cast<int>(error == ECONNRESET && has_peer_closed(socket) ? -take_held_error(socket)
                                                                            : -as_reported(socket, -error));
  overwrite_value(call, error);
}

void bring_forward(uint32_t& milliseconds_ago, int64_t happened_at) {
  if (happened_at == 0) return;
  const int64_t ago = time_since(to_ticks(std::min(happened_at, rough_now()))) / kMillisecond;
  milliseconds_ago = static_cast<uint32_t>(std::min<int64_t>(milliseconds_ago, ago));
}

// Ring bytes count as sent, acknowledged and received, at the time of their writing.
void add_rings_to_info(Socket& socket, const Call& call) {
  tcp_info info{};
  const size_t size = std::min<size_t>(*pointer<socklen_t>(call.arg[4]), sizeof info);
  channel::Slot* slot = socket.slot.load();
  if ((slot == nullptr && socket.in.ring_bytes + socket.out.ring_bytes == 0) ||
      !copy(&info, pointer<void>(call.arg[3]), size))
    return;
  if (socket.has(Fact::kPeerHasClosed) && !socket.has(Fact::kShutForWriting))
    info.tcpi_state = static_cast<uint8_t>(TcpState::kCloseWait);
  info.tcpi_bytes_sent += socket.out.ring_bytes - socket.flow.recalled_bytes;
  info.tcpi_bytes_acked += socket.out.ring_bytes - socket.flow.recalled_bytes;
  info.tcpi_bytes_received +=
      socket.in.ring_bytes + (has_unread_in_ring(socket) ? unread_in(socket.in.ring.ring()) : 0);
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

// The kernel checks the call.
long count_unread(Socket& socket, const Call& call) {
  const long result = make(call);
  if (result != 0 || is_kernels_alone(socket)) return result;
  const auto count = static_cast<int>(unread_bytes(socket));
  return copy(pointer<void>(call.arg[2]), &count, sizeof count) ? 0 : -EFAULT;
}

}  // namespace

long set_socket_option(Socket& socket, const Call& call) {
  mind_edge(socket, call);
  const OnExit minded([&] { mind_edge(socket, call); });
  const OptionKind kind = kind_of_option(call);
  if (kind != OptionKind::kHarmless) begin_use(socket);
  switch (kind) {
    case OptionKind::kLoaded:
      return change_and_reload(socket, call);
    case OptionKind::kKernelOnly:
      return set_kernels_option(socket, call);
    default:
      const long result = make(call);
      // The kernel raises an edge for what it has.
      if (result == 0 && is_option(call, SOL_SOCKET, SO_RCVLOWAT)) post_news(socket, SocketNews::kHasBytes);
      return result;
  }
}

long get_socket_option(Socket& socket, const Call& call) {
  if (is_option(call, IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE)) return pin_then_make(socket, call);
  if (is_option(call, IPPROTO_TCP, wire::kKernelsTcpInfo))
    return sys(SYS_getsockopt, call.arg[0], IPPROTO_TCP, TCP_INFO, call.arg[3], call.arg[4]);
  if (is_option(call, SOL_SOCKET, SO_LINGER)) return show_linger(socket, call);
  const bool asks_error = is_option(call, SOL_SOCKET, SO_ERROR);
  if (asks_error || is_option(call, IPPROTO_TCP, TCP_INFO)) catch_up_on_end(socket);
  const long result = make_outside_upkeep(socket, call);
  if (result != 0) return result == -ENOTCONN ? show_path_size(socket, call) : result;
  if (asks_error && *pointer<socklen_t>(call.arg[4]) == sizeof(int)) show_error(socket, call);
  if (is_option(call, IPPROTO_TCP, TCP_INFO)) add_rings_to_info(socket, call);
  return 0;
}

long control_socket(Socket& socket, const Call& call) {
  const auto request = static_cast<uint32_t>(call.arg[1]);
  if (request != FIONREAD && request != FIONBIO && request != FIOASYNC) return kPass;
  begin_use(socket);
  if (request == FIONREAD) return count_unread(socket, call);
  int value = 0;
  if (!copy(&value, pointer<void>(call.arg[2]), sizeof value)) return kPass;
  if (request == FIONBIO) return change_blocking(socket, call, value != 0);
  return value != 0 ? pin_then_make(socket, call) : kPass;
}

long set_socket_flags(Socket& socket, const Call& call) {
  begin_use(socket);
  if ((call.arg[2] & O_ASYNC) != 0) pin_for_option(socket);
  return change_blocking(socket, call, (call.arg[2] & O_NONBLOCK) != 0);
}

long get_peer_name(Socket& socket, const Call& call) {
  if (has_bytes_at_stake(socket)) catch_up_on_end(socket);
  const long result = make(call);
  if (result != -ENOTCONN || socket.has(Fact::kShutForWriting) || !has_peer_closed(socket)) return result;
  return socket.has(Fact::kShutForWriting) ? result : get_closed_peers_name(call);  // by a late write
}

long shut_down(Socket& socket, const Call& call) {
  const int how = static_cast<int>(call.arg[1]);
  if (socket.is(State::kListening) || how < SHUT_RD || how > SHUT_RDWR) return kPass;
  catch_up_on_end(socket);
  {
    const Locked locked(process_lock);
    stamp_end(socket);
    bar_from_rings(socket, socket.barrier != Reason::kNone ? socket.barrier : Reason::kClosing);
  }
  if (how != SHUT_WR && socket.slot.load() != nullptr)
    await_recall_briefly(socket, how == SHUT_RDWR || socket.has(Fact::kShutForWriting));
  if (const InTurn turn(socket, socket.out.turn); !ends_run_before_signal(socket)) return kRestart;
  const bool is_put_off = how != SHUT_WR && put_off_shutdown(socket);
  const bool has_only_fin = socket.has(Fact::kPeerHasClosed) && !socket.has(Fact::kShutForWriting);
  if (how != SHUT_RD) socket.note(Fact::kShutForWriting);
  if (how != SHUT_RD) expect_clean_close(static_cast<int>(call.arg[0]), false);
  expect_true_edge(socket);
  const long result = !is_put_off ? make(call) : how == SHUT_RD ? 0 : sys(SYS_shutdown, call.arg[0], SHUT_WR);
  // The kernel has woken its watchers, but may have nothing to tell them.
  if (!kernel_tells_all(socket)) post_news(socket, SocketNews::kHasBytes);
  return has_only_fin ? 0 : result;
}

}  // namespace nearwire::guest
