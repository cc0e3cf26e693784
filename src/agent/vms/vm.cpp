#include "agent/vms/vm.hpp"

#include <sys/stat.h>

#include <fstream>

#include "agent/vms/process.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

// The agent's descriptors for each VM: its namespace, its listener, and the netlink sockets that this file,
// the meter and crash detection open in it.
constexpr int kOwnDescriptors = 11;
// One slow socket must not hold up the errands that concern the others.
constexpr size_t kMostErrandThreads = 16;

}  // namespace

Netns::Netns(const std::string& path)
    : descriptor(sockets::open_netns(path)), cookie(sockets::cookie_of_netns(descriptor.get())) {
  struct stat file {};
  base::check(fstat(descriptor.get(), &file), "cannot use {}", path);
  inode = file.st_ino;
  const base::NetnsVisit visit(descriptor.get());
  std::ifstream table("/proc/thread-self/net/unix");
  std::string line;
  has_unix_sockets = std::getline(table, line) && std::getline(table, line);  // after the heading
}

Vm::Vm(Rota& rota, const Quotas& quotas, control::VmSpec description, Netns opened)
    : spec(std::move(description)),
      netns(std::move(opened)),
      tcp(base::in_netns(netns.descriptor.get(), [this] { return TcpTable(netns.cookie); })),
      conntrack(netns.descriptor.get()),
      founding_memory(std::make_shared<Share>(quotas.memory)),
      growth_memory(std::make_shared<Share>(quotas.memory)),
      descriptors(std::make_shared<Share>(quotas.descriptors)),
      offers(std::make_shared<Share>(quotas.offers)),
      own_descriptors(descriptors, kOwnDescriptors),
      turns(std::make_shared<Turns>(rota)),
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

std::shared_ptr<Barrier> Vm::seals_under_way() {
  auto barrier = seals.lock();
  if (!barrier) seals = barrier = std::make_shared<Barrier>(turns->rota().loop());
  return barrier;
}

}  // namespace nearwire::agent
