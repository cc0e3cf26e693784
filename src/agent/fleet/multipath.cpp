#include "agent/fleet/multipath.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <map>
#include <thread>

#include "agent/fleet/transport.hpp"
#include "agent/vms/process.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/diag.hpp"

namespace nearwire::fleet {
namespace {

// Disconnecting drops unread bytes, so a program gets this long to read them.
constexpr Time kLastReads = 400ms;
constexpr Time kBetweenLooks = 20ms;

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

void disconnect_all(int netns, std::set<uint32_t> inodes) {
  for (const Time deadline = steady_now() + kLastReads; !inodes.empty();) {
    for (const sockets::TcpSocket& subflow : base::in_netns(netns, [] { return sockets::Diag().list(); }))
      inodes.erase(subflow.inode);
    const bool may_wait = steady_now() < deadline;
    each_socket(netns, std::exchange(inodes, {}), [&](uint32_t inode, int socket) {
      pollfd state{socket, POLLIN, 0};
      poll(&state, 1, 0);
      // One that had fallen back to plain TCP has its subflow's error.
      if ((state.revents & (POLLERR | POLLHUP)) != 0) return;
      const sockaddr nowhere{AF_UNSPEC, {}};
      const bool is_done =
          (state.revents == 0 || !may_wait) && connect(socket, &nowhere, sizeof nowhere) == 0;
      if (!is_done && may_wait) inodes.insert(inode);
    });
    if (!inodes.empty()) std::this_thread::sleep_for(kBetweenLooks);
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
