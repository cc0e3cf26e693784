#include "guest/process/redial.hpp"

#include "guest/process/vfork.hpp"
#include "guest/socket/changing_hands.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/resetting.hpp"

namespace nearwire::guest {
namespace {

bool has_ended(const Socket& socket) {
  return tcp_state(socket.descriptor) == TcpState::kClosed &&
         (poll_now(socket.descriptor, POLLRDHUP) & POLLRDHUP) != 0;
}

}  // namespace

long disconnect(const Call& call) {
  // The waits for other holders and threads come first, and without the lock.
  if (const SocketInUse used(static_cast<int>(call.arg[0])); used.get() != nullptr) {
    if (!begin_holding(*used.get())) return -ENOBUFS;
    InBothTurns{*used.get()};
  }
  const Locked locked(process_lock);
  if (Socket* socket = socket_at(call.arg[0])) forget_connection(*socket);
  return make(call);
}

long end_connection_before_redial(int descriptor) {
  const Socket* known = socket_at(descriptor);
  if (known == nullptr || (known->offering.cookie == 0 && known->path == Path::kDirect)) return 0;
  const SocketInUse used(descriptor);
  Socket* socket = used.get();
  if (socket == nullptr) return 0;
  catch_up_on_end(*socket);
  if (socket->has(Fact::kCannotRedial) || socket->has(Fact::kPeerHasClosed)) return -EISCONN;
  long error = 0;
  if (!socket->has(Fact::kWasReset)) {
    if (!has_ended(*socket)) return 0;
    error = connect_to_nothing(descriptor);
    if (error == -EISCONN) return error;
  }
  // A socket that a holder has reset by disconnecting it still has its error.
  if (int kept = 0; error == 0 || error == -EAFNOSUPPORT || error == -EINVAL) {
    get_option(descriptor, SOL_SOCKET, SO_ERROR, kept);
    error = kept != 0 ? as_reported(*socket, -kept) : -ECONNABORTED;
  }
  if (const long held = take_held_error(*socket)) error = held;
  const sockaddr nowhere{AF_UNSPEC, {}};
  disconnect(call_of(SYS_connect, descriptor, &nowhere, sizeof nowhere));
  return error;
}

}  // namespace nearwire::guest
