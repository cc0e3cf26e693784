#include "agent/local/unread_resets.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstring>

#include "agent/processes/process.hpp"
#include "protocol/wire/messages.hpp"
#include "protocol/wire/unread_reset.hpp"
#include "sockets/diag.hpp"

namespace nearwire::agent {
namespace {

void set_option(int socket, int option, int value) {
  setsockopt(socket, SOL_SOCKET, option, &value, sizeof value);
}

bool has_error(int socket) {
  pollfd entry{socket, 0, 0};
  return poll(&entry, 1, 0) == 1 && (entry.revents & POLLERR) != 0;
}

sockets::State state_of(int socket) {
  sockets::State state{};
  socklen_t size = sizeof state;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &state, &size);
  return state;
}

// A zero-copy receive of no bytes shows a FIN in one of two ways. With nothing unread, or a page or more, it
// fails with EIO. Otherwise its count of unread bytes includes the FIN, which FIONREAD leaves out. A holder
// that reads meanwhile can hide the FIN, but cannot feign one.
bool shows_fin(int socket) {
  void* const page = mmap(nullptr, getpagesize(), PROT_READ, MAP_SHARED, socket, 0);
  int unread = 0;
  ioctl(socket, FIONREAD, &unread);
  tcp_zerocopy_receive probe{};
  probe.address = reinterpret_cast<uintptr_t>(page);
  socklen_t size = offsetof(tcp_zerocopy_receive, err);  // a longer one would take the error
  const bool shows = getsockopt(socket, IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE, &probe, &size) == 0
                         ? probe.inq > static_cast<uint32_t>(unread)
                         : errno == EIO;
  if (page != MAP_FAILED) munmap(page, getpagesize());
  return shows;
}

// FIONREAD also stops at an urgent byte, unless that is read in line.
bool has_fin(int socket) {
  if (!shows_fin(socket)) return false;
  if (socket_option<int>(socket, SO_OOBINLINE) != 0) return true;
  set_option(socket, SO_OOBINLINE, 1);
  const bool shows = shows_fin(socket);
  set_option(socket, SO_OOBINLINE, 0);
  return shows;
}

void clear_if_was_open(int socket) {
  if (socket_option<int>(socket, wire::kUnreadResetOption) == 0 ||
      socket_option<int>(socket, wire::kWasOpenOption) == 0)
    return;
  set_option(socket, wire::kUnreadResetOption, 0);
  set_option(socket, wire::kWasOpenOption, 0);
}

// No read reports an error that has come after a FIN. A holder may shut the socket down or take its error at
// any moment, so each flag is followed by another look.
void flag(int socket) {
  using enum sockets::State;
  if (state_of(socket) == kEstablished) {
    if (socket_option<int>(socket, wire::kUnreadResetOption) != 0) return;
    set_option(socket, wire::kWasOpenOption, 1);
    set_option(socket, wire::kUnreadResetOption, 1);
    if (state_of(socket) == kEstablished) return;
  } else if (state_of(socket) == kClosed && !has_error(socket)) {
    return;  // it may be flagged from an earlier move
  }
  if (state_of(socket) != kClosed || !has_error(socket) || has_fin(socket)) return clear_if_was_open(socket);
  set_option(socket, wire::kWasOpenOption, 0);
  set_option(socket, wire::kUnreadResetOption, 1);
  if (!has_error(socket)) set_option(socket, wire::kUnreadResetOption, 0);
}

// A guest of another version goes on calling, and cannot be told to let go. If the agent has hung up on its
// messages, its end of the session has an error, on which CRIU fails.
void clear_if_session(int socket) {
  sockaddr_un peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 && peer.sun_family == AF_UNIX &&
      std::memcmp(peer.sun_path + 1, wire::kAgentAddress, sizeof wire::kAgentAddress) == 0)
    static_cast<void>(socket_option<int>(socket, SO_ERROR));
}

}  // namespace

pid_t flag_unread_resets(const std::set<pid_t>& processes) {
  std::set<std::string> seen;
  pid_t holder = 0;
  for (const pid_t pid : processes) {
    const Process process(pid);
    const Lender lender(process);
    process.each_descriptor([&](int descriptor, std::string_view link) {
      if (!link.starts_with("socket:") || seen.contains(std::string(link))) return;
      const base::Descriptor socket = lender.borrow(descriptor);
      const int protocol = socket_option<int>(socket.get(), SO_PROTOCOL);
      if (protocol == IPPROTO_TCP) flag(socket.get());
      if (protocol == 0) clear_if_session(socket.get());
      if (protocol == IPPROTO_TCP && holder == 0) holder = pid;
      if (protocol >= 0) seen.emplace(link);
    });
  }
  return holder;
}

}  // namespace nearwire::agent
