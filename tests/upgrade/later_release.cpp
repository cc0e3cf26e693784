// Loaded into an agent, this makes it talk to guests as a later release may. Every message is longer, and
// comes after one of an unknown type that carries a descriptor.
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "protocol/wire/messages.hpp"

namespace {

bool is_to_guest(int socket) {
  sockaddr_un name{};
  socklen_t size = sizeof name;
  return getsockname(socket, reinterpret_cast<sockaddr*>(&name), &size) == 0 &&
         std::strcmp(name.sun_path + 1, nearwire::wire::kAgentAddress) == 0;
}

void send_with_descriptor(int socket, iovec body) {
  const int file = memfd_create("from-a-later-release", MFD_CLOEXEC);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof file)> control{};
  const msghdr header{nullptr, 0, &body, 1, control.data(), control.size(), 0};
  const cmsghdr part{CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(control.data(), &part, sizeof part);
  std::memcpy(control.data() + CMSG_LEN(0), &file, sizeof file);
  syscall(SYS_sendmsg, socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL);
  close(file);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  using nearwire::wire::Type;
  if (!is_to_guest(socket)) return syscall(SYS_sendmsg, socket, message, flags);
  std::array<unsigned char, 200> unknown{};
  unknown.fill(0xff);
  std::array parts{message->msg_iov[0], iovec{unknown.data(), unknown.size()}};
  Type type{};
  std::memcpy(&type, parts[0].iov_base, sizeof type);
  if (type != Type::kChallenge) send_with_descriptor(socket, parts[1]);
  msghdr longer = *message;
  longer.msg_iov = parts.data();
  longer.msg_iovlen = parts.size();
  return syscall(SYS_sendmsg, socket, &longer, flags);
}
