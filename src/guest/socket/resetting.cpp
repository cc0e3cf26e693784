#include "guest/socket/resetting.hpp"

#include <linux/filter.h>

#include <array>
#include <bit>

#include "guest/socket/patience.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

using NameWords = std::array<uint32_t, wire::kNameWords>;

// Whether the kernel records ECONNRESET when it disconnects a socket in that state.
bool is_reset_by_disconnect(TcpState state) {
  return state == TcpState::kEstablished || state == TcpState::kFinWait1 || state == TcpState::kFinWait2 ||
         state == TcpState::kCloseWait;
}

// What a BPF socket map has queued outlasts a disconnect, and would be read ahead of the error.
void drop_maps_bytes(int descriptor) {
  char bytes[512];
  while ((poll_now(descriptor, POLLIN | POLLRDHUP) & (POLLIN | POLLRDHUP)) == POLLIN &&
         sys(SYS_recvfrom, descriptor, bytes, sizeof bytes, MSG_DONTWAIT, nullptr, nullptr) > 0) {
  }
}

// For a socket that the kernel will not disconnect. One that hears no answer to a keepalive sends a reset and
// closes with ETIMEDOUT, within two seconds. False if it is still open.
bool time_out(int descriptor) {
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  if (!set_option(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all})) return false;
  for (const int option : {TCP_USER_TIMEOUT, TCP_KEEPIDLE, TCP_KEEPINTVL})
    set_option(descriptor, IPPROTO_TCP, option, 1);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  for (Patience patience(Patience::kForOwnRun); tcp_state(descriptor) != TcpState::kClosed;) {
    if (!patience.nap()) return false;
  }
  return true;
}

}  // namespace

void put_linger_back(int descriptor, const linger& programs) {
  if (programs.l_onoff == 0 && programs.l_linger != 0)
    set_option(descriptor, SOL_SOCKET, SO_LINGER, linger{1, programs.l_linger});
  set_option(descriptor, SOL_SOCKET, SO_LINGER, programs);
}

// Disconnecting a live connection leaves ECONNRESET pending, and the shutdown then makes the socket look as
// it does after a peer's reset. Any other is left unconnected, so that an outsider's reads fail with
// ENOTCONN.
void reset_connection(Socket& socket, int descriptor) {
  const TcpState state = tcp_state(descriptor);
  // The peer must not take this for a death, if the process then ends with its run open.
  if (socket.slot.load() != nullptr && !socket.has(Fact::kWasReset))
    own_end(socket).ending.store(channel::Ending::kResets);
  keep_own_name(socket, descriptor);
  // On a blocking socket, that question would wait for the handshake of a refill that has failed.
  if (state == TcpState::kClosed || state == TcpState::kSynSent || connect_to_nothing(descriptor) == -EISCONN)
    socket.note(Fact::kCannotRedial);
  socket.note(Fact::kWasReset);
  socket.forget(Fact::kPeerHasClosed);
  const sockaddr nowhere{AF_UNSPEC, {}};
  const bool is_disconnected = sys(SYS_connect, descriptor, &nowhere, sizeof nowhere) == 0;
  // With no slot, nothing could say what a FIN stands for.
  if (!is_disconnected && socket.slot.load() == nullptr && state != TcpState::kClosed && time_out(descriptor))
    return;
  drop_maps_bytes(descriptor);
  const bool has_error = is_disconnected && is_reset_by_disconnect(state);
  if (!is_disconnected && socket.slot.load() != nullptr)
    own_end(socket).ending.store(channel::Ending::kFinIsReset);
  if (has_error || !is_disconnected) sys(SYS_shutdown, descriptor, SHUT_RDWR);
  if (!has_error && !socket.has(Fact::kHasFailed)) hold_taken_error(socket, ECONNRESET);
}

void learn_of_reset_by_fin(Socket& socket) {
  if (peers_end(socket).is_fin_a_reset() && socket.error.load() == 0 && !socket.has(Fact::kHasFailed))
    hold_taken_error(socket, ECONNRESET);
}

// With no number to spare, the descriptor's own is freed first.
void spoil(int descriptor) {
  const int flags = (sys(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
  long spoilt = sys(SYS_socket, AF_INET, SOCK_STREAM | flags, 0);
  if (spoilt < 0) {
    sys(SYS_close, descriptor);
    spoilt = sys(SYS_socket, AF_INET, SOCK_STREAM | flags, 0);
  }
  if (spoilt < 0 || spoilt == descriptor) return;
  sys(SYS_dup3, spoilt, descriptor, flags);
  sys(SYS_close, spoilt);
}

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

// The fact is read last, since another thread may be making the reset.
long get_own_name(Socket& socket, const Call& call) {
  const auto* size = pointer<socklen_t>(call.arg[2]);
  socklen_t room = 0;
  copy(&room, size, sizeof room);
  if (!socket.has(Fact::kKeepsOwnName) && socket.holders.may_be_shared() &&
      tcp_state(socket.descriptor) == TcpState::kClosed)
    learn_own_name(socket, socket.descriptor);
  const long result = make(call);
  if (result == 0 && socket.has(Fact::kKeepsOwnName))
    copy(pointer<void>(call.arg[1]), &socket.own_name, std::min(room, *size));
  return result;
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

}  // namespace nearwire::guest
