#include "guest/link/dialing.hpp"

#include <sys/un.h>

#include <string_view>

#include "guest/sys/kernel.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {
namespace {

Identity identify_by_credentials(int socket) {
  ucred peer{};
  if (!get_option(socket, SOL_SOCKET, SO_PEERCRED, peer)) return Identity::kImpostor;
  if (peer.pid == 0) return Identity::kNotYetKnown;
  return peer.uid == 0 ? Identity::kAgent : Identity::kImpostor;
}

Identity read_proof(int socket) {
  wire::Challenge echo{};
  iovec body{&echo, sizeof echo};
  // The credentials come first and fill this, so the kernel drops any descriptors.
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(ucred))]{};
  msghdr header{nullptr, 0, &body, 1, control, sizeof control, 0};
  set_option(socket, SOL_SOCKET, SO_PASSCRED, 1);
  long size = -ECONNRESET;  // which an agent that dies on unread requests leaves in front of its answer
  while (size == -ECONNRESET) size = sys(SYS_recvmsg, socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  set_option(socket, SOL_SOCKET, SO_PASSCRED, 0);
  if (size == -EAGAIN) return Identity::kNotYetKnown;
  const cmsghdr* part = size > 0 ? CMSG_FIRSTHDR(&header) : nullptr;
  if (part == nullptr || part->cmsg_type != SCM_CREDENTIALS) return Identity::kImpostor;
  ucred sender{};
  __builtin_memcpy(&sender, CMSG_DATA(part), sizeof sender);
  return sender.pid == sys(SYS_getpid) ? Identity::kAgent : Identity::kImpostor;
}

long dial(std::string_view name, int flags) {
  const long socket = open_own(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0);
  if (socket < 0) return socket;
  sockaddr_un address{AF_UNIX, {}};
  __builtin_memcpy(address.sun_path + 1, name.data(), name.size());
  const long result = sys(SYS_connect, socket, &address, offsetof(sockaddr_un, sun_path) + 1 + name.size());
  if (result != 0) {
    sys(SYS_close, socket);
    return result;
  }
  return socket;
}

long challenged(long socket) {
  if (socket >= 0 && identify_by_credentials(static_cast<int>(socket)) == Identity::kNotYetKnown) {
    const wire::Challenge challenge;
    sys(SYS_sendto, socket, &challenge, sizeof challenge, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
  }
  return socket;
}

}  // namespace

long dial_for_session(int flags) {
  return challenged(dial(wire::kAgentAddress, flags));
}

bool tell_agent_without_session(const void* message, size_t size) {
  const long agent = dial(wire::kAgentAddress, SOCK_NONBLOCK);
  if (agent < 0) return false;
  const long result = sys(SYS_sendto, agent, message, size, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
  sys(SYS_close, agent);
  return result > 0;
}

// The agent hangs up once it has read the message.
Hearing ask_agent(const void* message, size_t size, int milliseconds) {
  const long agent = dial(wire::kAgentAddress, SOCK_NONBLOCK);
  if (agent == -EAGAIN) return Hearing::kUnread;
  if (agent < 0) return agent == -ECONNREFUSED ? Hearing::kNobody : Hearing::kOutOfReach;
  sys(SYS_sendto, agent, message, size, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
  pollfd end{static_cast<int>(agent), 0, 0};
  const long result = sys(SYS_poll, &end, 1, milliseconds);
  sys(SYS_close, agent);
  return result == 0 || result == -EINTR ? Hearing::kUnread : Hearing::kRead;
}

Identity identify(int socket) {
  const Identity identity = identify_by_credentials(socket);
  return identity == Identity::kNotYetKnown ? read_proof(socket) : identity;
}

bool is_roots(int socket) {
  ucred peer{};
  return get_option(socket, SOL_SOCKET, SO_PEERCRED, peer) && peer.uid == 0;
}

bool send_with_descriptors(long socket, const void* message, size_t size, int first, int second) {
  const int descriptors[] = {first, second};
  iovec body{const_cast<void*>(message), size};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof descriptors)] = {};
  const size_t bytes = sizeof descriptors;
  const msghdr header{nullptr, 0, &body, 1, control, CMSG_SPACE(bytes), 0};
  cmsghdr& rights = *CMSG_FIRSTHDR(&header);
  rights.cmsg_len = CMSG_LEN(bytes);
  rights.cmsg_level = SOL_SOCKET;
  rights.cmsg_type = SCM_RIGHTS;
  __builtin_memcpy(CMSG_DATA(&rights), descriptors, sizeof descriptors);
  return sys(SYS_sendmsg, socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

}  // namespace nearwire::guest
