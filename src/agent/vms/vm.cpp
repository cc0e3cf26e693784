#include "agent/vms/vm.hpp"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <fstream>

#include "agent/vms/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"

namespace nearwire::agent {
namespace {

// The namespace, the listener and netlink sockets, here and in the fleet's watch.
constexpr int kOwnDescriptors = 10;
// One slow socket must not hold up the errands that concern the others.
constexpr size_t kMostErrandThreads = 16;
constexpr int64_t kMostListings = 8;

}  // namespace

Netns::Netns(const std::string& path) : descriptor(base::open_file(path, O_RDONLY | O_NONBLOCK)) {
  struct stat file {};
  if (ioctl(descriptor.get(), NS_GET_NSTYPE) != CLONE_NEWNET || fstat(descriptor.get(), &file) != 0) {
    base::fail("{} is not a network namespace", path);
  }
  inode = file.st_ino;
  const base::NetnsVisit visit(descriptor.get());
  std::ifstream table("/proc/thread-self/net/unix");
  std::string line;
  has_unix_sockets = std::getline(table, line) && std::getline(table, line);  // after the heading
  const base::Descriptor probe(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot use {}", path));
  cookie = socket_option<uint64_t>(probe.get(), SO_NETNS_COOKIE);
}

Vm::Vm(Rota& rota, const Quotas& quotas, control::VmSpec description, Netns opened)
    : spec(std::move(description)),
      netns(std::move(opened)),
      tcp(base::in_netns(netns.descriptor.get(), [] { return TcpTable(); })),
      conntrack(netns.descriptor.get()),
      founding_memory(std::make_shared<Share>(quotas.memory)),
      growth_memory(std::make_shared<Share>(quotas.memory)),
      descriptors(std::make_shared<Share>(quotas.descriptors)),
      offers(std::make_shared<Share>(quotas.offers)),
      own_descriptors(descriptors, kOwnDescriptors),
      turns(std::make_shared<Turns>(rota)),
      inspector(std::make_shared<Inspector>(rota.loop(), netns.inode, turns)),
      errands(rota.loop(), kMostErrandThreads),
      closings(rota.loop()) {}

void Vm::discard(std::vector<base::Descriptor> foreign) {
  if (foreign.empty()) return;
  Claim claim(descriptors, std::ssize(foreign));
  closings.add([foreign = std::move(foreign), claim = std::move(claim)]() mutable { foreign.clear(); });
}

void Vm::discard(base::Descriptor foreign) {
  std::vector<base::Descriptor> list;
  if (foreign) list.push_back(std::move(foreign));
  discard(std::move(list));
}

void Vm::list_sockets(std::function<void(std::future<std::vector<TcpTable::Socket>>)> then) {
  if (listings.use_count() > kMostListings)
    base::fail("{} is slow to list its sockets: a program in it may be waiting for a page", spec.name);
  base::Descriptor place(
      base::check(fcntl(netns.descriptor.get(), F_DUPFD_CLOEXEC, 0), "cannot list sockets"));
  errands.add([place = std::move(place),
               listing = listings] { return base::in_netns(place.get(), [] { return TcpTable(); }).list(); },
              std::move(then));
}

}  // namespace nearwire::agent
