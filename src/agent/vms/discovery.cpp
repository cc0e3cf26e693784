#include "agent/vms/discovery.hpp"

#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"

namespace nearwire::agent {
namespace {

using Wait = asio::posix::descriptor_base;

base::Descriptor subscribe_to_addresses() {
  base::Descriptor events(
      base::check(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                  "cannot open a netlink socket"));
  const sockaddr_nl groups{AF_NETLINK, 0, 0, RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR};
  base::check(bind(events.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
              "cannot subscribe to address changes");
  return events;
}

// Those that mean the same in other namespaces: none of the loopback link's, and no link-local one.
std::vector<std::string> list_addresses() {
  ifaddrs* first = nullptr;
  base::check(getifaddrs(&first), "cannot list addresses");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || (entry->ifa_flags & IFF_LOOPBACK) != 0) continue;
    const auto* v4 = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    const auto* v6 = reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr);
    if (v4->sin_family == AF_INET) {
      addresses.push_back(sockets::Address::from(AF_INET, &v4->sin_addr).text());
    } else if (v6->sin6_family == AF_INET6 && !IN6_IS_ADDR_LINKLOCAL(&v6->sin6_addr)) {
      addresses.push_back(sockets::Address::from(AF_INET6, &v6->sin6_addr).text());
    }
  }
  return addresses;
}

}  // namespace

// The folder's own events come too early: `ip netns add` makes the file first, and mounts on it afterwards.
Discovery::Discovery(asio::io_context& loop, Registry& registry, std::filesystem::path folder,
                     std::string tenant)
    : registry_(registry),
      folder_(std::move(folder)),
      tenant_(std::move(tenant)),
      mounts_(loop, base::open_file("/proc/self/mountinfo", O_RDONLY).release()) {
  await_mounts();
  reconcile();
}

const Vm* Discovery::discovered(const std::string& name) const {
  const auto found = registry_.members().find(name);
  return found != registry_.members().end() && found->second.vm->discovered ? found->second.vm.get()
                                                                            : nullptr;
}

void Discovery::await_mounts() {
  mounts_.async_wait(Wait::wait_error, [this](std::error_code cancelled) {
    if (cancelled) return;
    await_mounts();
    reconcile();
  });
}

void Discovery::reconcile() {
  std::map<std::string, Netns> mounted;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, missing)) {
    try {
      mounted.emplace(entry.path().filename(), Netns(entry.path()));
    } catch (const std::exception& error) {
      log::debug("not_a_namespace", {{"error", error.what()}});
    }
  }
  const auto is_gone = [&](const std::string& name, uint64_t cookie) {
    return !mounted.contains(name) || mounted.at(name).cookie != cookie;
  };
  std::erase_if(followed_,
                [&](const auto& entry) { return is_gone(entry.first, entry.second.netns_cookie); });
  for (const VmRecord& record : registry_.records()) {
    if (record.discovered && is_gone(record.spec.name, record.netns_cookie))
      registry_.remove(record.spec.name, false);
  }
  for (const auto& [name, netns] : mounted) {
    if (!followed_.contains(name)) follow(name, netns);
  }
}

void Discovery::follow(const std::string& name, const Netns& netns) try {
  base::Descriptor events = base::in_netns(netns.descriptor.get(), subscribe_to_addresses);
  followed_.emplace(name, Followed{netns.cookie, {mounts_.get_executor(), events.release()}});
  const bool is_known = std::ranges::any_of(registry_.members(), [&](const auto& member) {
    return member.first == name || member.second.vm->netns.cookie == netns.cookie;
  });
  if (!is_known) {
    registry_.admit({name, folder_ / name, base::in_netns(netns.descriptor.get(), list_addresses), tenant_},
                    Registry::Entrance::kDiscovered);
  }
  register_addresses(name);
} catch (const std::exception& error) {
  log::warning("namespace_skipped", {{"name", name}, {"error", error.what()}});
}

void Discovery::register_addresses(const std::string& name) {
  const Vm* vm = discovered(name);
  const auto followed = followed_.find(name);
  if (vm == nullptr || followed == followed_.end()) return;
  auto& events = followed->second.address_events;
  while (recv(events.native_handle(), nullptr, 0, MSG_TRUNC) > 0 || errno == ENOBUFS) {
  }
  events.async_wait(Wait::wait_read, [this, name](std::error_code cancelled) {
    const Vm* changed = cancelled ? nullptr : discovered(name);
    if (changed != nullptr) changed->turns->add([this, name] { register_addresses(name); });
  });
  try {
    control::VmSpec spec = vm->spec;
    spec.addresses = base::in_netns(vm->netns.descriptor.get(), list_addresses);
    if (!vm->departed && spec.addresses != vm->spec.addresses)
      registry_.admit(spec, Registry::Entrance::kDiscovered);
  } catch (const std::exception& error) {
    log::warning("addresses_not_updated", {{"name", name}, {"error", error.what()}});
  }
}

}  // namespace nearwire::agent
