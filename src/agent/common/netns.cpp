#include "agent/common/netns.hpp"

#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <fstream>

#include "base/error.hpp"
#include "base/netns.hpp"
#include "base/passing.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

constexpr int kBacklog = 1024;

bool is_roots(const base::Descriptor& spare, const base::UnixAddress& address) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return connect(spare.get(), address.get(), address.size()) == 0 &&
         getsockopt(spare.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == 0;
}

}  // namespace

Netns::Netns(const std::string& name)
    : path(name), descriptor(sockets::open_netns(name)), cookie(sockets::cookie_of_netns(descriptor.get())) {
  struct stat file {};
  base::check(fstat(descriptor.get(), &file), "cannot use {}", path);
  inode = file.st_ino;
}

std::optional<Netns> Netns::reopen(const std::string& path, uint64_t cookie) {
  const base::Descriptor file = sockets::try_open_netns(path);
  if (file ? ioctl(file.get(), NS_GET_NSTYPE) != CLONE_NEWNET : errno == ENOENT || errno == ESRCH) return {};
  Netns netns(path);
  if (netns.cookie != cookie) return {};
  return netns;
}

bool Netns::has_unix_sockets() const {
  const base::NetnsVisit visit(descriptor.get());
  std::ifstream table("/proc/thread-self/net/unix");
  std::string line;
  return std::getline(table, line) && std::getline(table, line);  // after the heading
}

base::Descriptor Netns::listen(const char* name, const std::string& vm) const {
  const base::UnixAddress address(std::string(1, '\0') + name);
  base::Descriptor listener = base::in_netns(descriptor.get(), [] {
    return base::Descriptor(base::check(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                                        "cannot make a socket"));
  });
  if (bind(listener.get(), address.get(), address.size()) != 0) {
    if (errno != EADDRINUSE) base::fail_errno("cannot listen in {}", path);
    throw AddressTaken(fmt::format("another agent, or some program, listens on @{} in {}: is {} still "
                                   "registered on another host?",
                                   name, path, vm),
                       is_roots(listener, address));
  }
  base::check(::listen(listener.get(), kBacklog), "cannot listen in {}", path);
  return listener;
}

}  // namespace nearwire::agent
