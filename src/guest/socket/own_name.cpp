#include "guest/socket/own_name.hpp"

#include <netinet/in.h>

#include <algorithm>

#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

// By socket. Every read and write prefetches the whole of a Socket, so they are not in there.
sockaddr_in6 names[wire::Mailbox::kSockets];

}  // namespace

void keep_own_name(Socket& socket, int descriptor) {
  if (socket.keeps_own_name.load()) return;
  socklen_t size = sizeof(sockaddr_in6);
  socket.keeps_own_name.store(sys(SYS_getsockname, descriptor, &names[sockets.index_of(socket)], &size) == 0);
}

// The flag is read last, since another thread may be making the reset.
long get_own_name(Socket& socket, const Call& call) {
  const auto* size = pointer<socklen_t>(call.arg[2]);
  socklen_t room = 0;
  copy(&room, size, sizeof room);
  const long result = make(call);
  if (result == 0 && socket.keeps_own_name.load())
    copy(pointer<void>(call.arg[1]), &names[sockets.index_of(socket)], std::min(room, *size));
  return result;
}

}  // namespace nearwire::guest
