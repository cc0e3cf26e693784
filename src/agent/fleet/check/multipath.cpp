#include "agent/fleet/check/multipath.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <map>
#include <thread>

#include "agent/fleet/record.hpp"
#include "agent/processes/process.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/diag.hpp"

namespace nearwire::fleet {
namespace {

// Gives `use` each of the sockets in turn, so that any number takes one descriptor.
void each_socket(int netns, const std::set<uint32_t>& inodes, const std::function<void(uint32_t, int)>& use) {
  struct stat file {};
  base::check(fstat(netns, &file), "cannot look at a VM's namespace");
  std::map<std::string, uint32_t, std::less<>> wanted;
  for (const uint32_t inode : inodes) wanted.emplace(fmt::format("socket:[{}]", inode), inode);
  for (const agent::Located& located : agent::live_processes()) {
    if (located.netns != file.st_ino) continue;
    const agent::Process process(located.task);
    process.each_descriptor([&](int descriptor, std::string_view link) {
      const auto found = wanted.find(link);
      if (found == wanted.end()) return;
      const base::Descriptor socket = process.borrow(descriptor);
      // The program may have used the number again.
      if (struct stat got{}; fstat(socket.get(), &got) == 0 && got.st_ino == found->second &&
                             agent::socket_option<int>(socket.get(), SO_PROTOCOL) == IPPROTO_MPTCP) {
        use(found->second, socket.get());
      }
    });
  }
}

// No call waits on such a socket. One that had fallen back to plain TCP has its subflow's error.
bool has_ended(int socket) {
  pollfd state{socket, 0, 0};
  return poll(&state, 1, 0) > 0;
}

// Disconnecting drops unread bytes. So until they are read only the writers get their error, and this is
// false.
bool try_to_end(int socket) {
  if (has_ended(socket)) return true;
  shutdown(socket, SHUT_WR);
  // That has waited for the socket's lock, and so for an error that was on its way. A peek would take it.
  if (has_ended(socket)) return true;
  // Unlike a poll, a peek also sees the bytes that a reader is just moving out of the subflow.
  if (char byte = 0; recv(socket, &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN) {
    const sockaddr nowhere{AF_UNSPEC, {}};
    return connect(socket, &nowhere, sizeof nowhere) == 0;
  }
  const int any = 1;  // a reader may be waiting for more than will ever come
  setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &any, sizeof any);
  return false;
}

void disconnect_all(int netns, std::set<uint32_t> inodes) {
  for (const sockets::TcpSocket& subflow : base::in_netns(netns, [] { return sockets::Diag().list(); }))
    inodes.erase(subflow.inode);
  for (Time rest = kLeastSubflowRest; !inodes.empty(); rest = std::min(2 * rest, kMostSubflowRest)) {
    each_socket(netns, std::exchange(inodes, {}), [&](uint32_t inode, int socket) {
      if (!try_to_end(socket)) inodes.insert(inode);
    });
    if (!inodes.empty()) std::this_thread::sleep_for(rest);
  }
}

}  // namespace

void end_multipath_sockets(int netns, std::set<uint32_t> inodes) {
  base::Descriptor kept(base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a VM's namespace"));
  std::thread([kept = std::move(kept), inodes = std::move(inodes)] {
    try {
      disconnect_all(kept.get(), inodes);
    } catch (const std::exception& error) {
      log::warning("connections_not_reset", {{"error", error.what()}});
    }
  }).detach();
}

}  // namespace nearwire::fleet
