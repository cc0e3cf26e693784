#include "agent/daemon/discovery.hpp"

#include <fcntl.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using Wait = asio::posix::descriptor_base;

constexpr std::chrono::milliseconds kBetweenLooks{250};

base::Descriptor subscribe_to_addresses() {
  base::Descriptor events(
      base::check(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                  "cannot open a netlink socket"));
  const sockaddr_nl groups{AF_NETLINK, 0, 0, RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR};
  base::check(bind(events.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
              "cannot subscribe to address changes");
  return events;
}

}  // namespace

// The folder's own events come too early: `ip netns add` makes the file first, and mounts on it afterwards.
Discovery::Discovery(asio::io_context& loop, Registry& registry, std::filesystem::path folder,
                     std::set<uint64_t>& crashed, TenantFor tenant_for)
    : registry_(registry),
      folder_(std::move(folder)),
      crashed_(crashed),
      tenant_for_(std::move(tenant_for)),
      mounts_(loop, base::open_file("/proc/self/mountinfo", O_RDONLY).release()) {
  await_mounts();
  reconcile();
}

const Vm* Discovery::discovered(const std::string& name) const {
  const auto found = registry_.members().find(name);
  return found != registry_.members().end() && found->second->discovered ? found->second : nullptr;
}

void Discovery::await_mounts() {
  mounts_.async_wait(Wait::wait_error, [this](std::error_code cancelled) {
    if (cancelled) return;
    await_mounts();
    reconcile();
  });
}

void Discovery::reconcile() {
  std::map<std::string, uint64_t> mounted;  // their cookies
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, missing)) {
    try {
      mounted.emplace(entry.path().filename(),
                      sockets::cookie_of_netns(sockets::open_netns(entry.path()).get()));
    } catch (const std::exception& error) {
      log::debug("not_a_namespace", {{"error", error.what()}});
    }
  }
  const auto is_gone = [&](const std::string& name, uint64_t cookie) {
    return !mounted.contains(name) || mounted.at(name) != cookie;
  };
  std::erase_if(followed_,
                [&](const auto& entry) { return is_gone(entry.first, entry.second.netns_cookie); });
  std::erase_if(crashed_, [&](uint64_t cookie) {
    return std::ranges::none_of(mounted, [&](const auto& entry) { return entry.second == cookie; });
  });
  registry_.in_one_step([&] {
    for (const VmRecord& record : registry_.records()) {
      if (record.discovered && is_gone(record.spec.name, record.netns_cookie))
        registry_.remove(record.spec.name);
    }
    for (const auto& [name, cookie] : mounted) {
      if (!followed_.contains(name)) follow(name);
    }
  });
}

void Discovery::follow(const std::string& name) try {
  const Netns netns(folder_ / name);
  base::Descriptor events = base::in_netns(netns.descriptor.get(), subscribe_to_addresses);
  const std::optional<std::string> tenant = tenant_for_(name, netns.cookie);
  const bool is_known = !tenant || std::ranges::any_of(registry_.members(), [&](const auto& member) {
    return member.first == name || member.second->netns_cookie == netns.cookie;
  });
  control::VmSpec spec{name, folder_ / name, sockets::addresses_of_netns(netns.descriptor.get()),
                       tenant.value_or("")};
  const bool runs_elsewhere = !is_known && crashed_.contains(netns.cookie) && registry_.has_owner(spec);
  if (!runs_elsewhere) crashed_.erase(netns.cookie);
  if (!is_known && !runs_elsewhere) {
    leave_out_awaited(spec, netns.descriptor.get());
    registry_.admit(spec, Registry::Entrance::kDiscovered);
  }
  followed_.emplace(name, Followed{netns.cookie, {mounts_.get_executor(), events.release()}});
  runs_elsewhere ? await_connection(name, std::nullopt) : register_addresses(name);
} catch (const std::exception& error) {
  log::warning("namespace_skipped", {{"name", name}, {"error", error.what()}});
}

void Discovery::note_removal(const std::string& name) {
  const auto member = registry_.members().find(name);
  if (member == registry_.members().end()) return;
  const uint64_t cookie = member->second->netns_cookie;
  if (std::ranges::any_of(followed_, [&](const auto& entry) { return entry.second.netns_cookie == cookie; }))
    crashed_.insert(cookie);
}

void Discovery::expect_next_run(const std::string& name) {
  if (discovered(name) == nullptr || !followed_.contains(name)) return;
  crashed_.insert(followed_.at(name).netns_cookie);
  await_connection(name, std::nullopt);
}

void Discovery::find_again(uint64_t netns_cookie) {
  std::erase_if(followed_, [&](const auto& entry) { return entry.second.netns_cookie == netns_cookie; });
  reconcile();
}

// A migration's target has the VM's addresses before it has the VM. As a next run it would hide a death on
// the way.
bool Discovery::leave_out_awaited(control::VmSpec& spec, int netns) const {
  const Vm* const vm = discovered(spec.name);
  if (vm != nullptr && vm->is_away()) return false;
  std::vector<std::string> kept = spec.addresses;
  std::erase_if(kept, [&](const std::string& address) {
    return (vm == nullptr || std::ranges::count(vm->spec.addresses, address) == 0) &&
           registry_.has_departed_owner({spec.name, "", {address}, spec.tenant});
  });
  if (kept == spec.addresses || sockets::counters_of_netns(netns)["TcpCurrEstab"] > 0) return false;
  spec.addresses = std::move(kept);
  return true;
}

void Discovery::await_connection(const std::string& name, std::optional<int64_t> made) try {
  const Netns netns(folder_ / name);
  sockets::Counters of = sockets::counters_of_netns(netns.descriptor.get());
  const int64_t now = of["TcpActiveOpens"] + of["TcpPassiveOpens"];
  if (now != made.value_or(now) &&
      !registry_.has_owner({name, "", sockets::addresses_of_netns(netns.descriptor.get()),
                            tenant_for_(name, netns.cookie).value_or("")})) {
    followed_.erase(name);
    return follow(name);
  }
  const auto timer = followed_.at(name).next_look =
      std::make_shared<asio::steady_timer>(mounts_.get_executor(), kBetweenLooks);
  timer->async_wait([this, name, now, same = std::weak_ptr(timer)](std::error_code) {
    if (!same.expired()) await_connection(name, now);
  });
} catch (const std::exception& error) {
  log::debug("not_a_namespace", {{"error", error.what()}});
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
  update_addresses(name);
}

void Discovery::update_addresses(const std::string& name) {
  const Vm* vm = discovered(name);
  if (vm == nullptr) return;
  try {
    control::VmSpec spec = vm->spec;
    spec.addresses = sockets::addresses_of_netns(vm->netns->descriptor.get());
    if (leave_out_awaited(spec, vm->netns->descriptor.get())) {
      const auto timer = followed_.at(name).next_look =
          std::make_shared<asio::steady_timer>(mounts_.get_executor(), kBetweenLooks);
      timer->async_wait([this, name, same = std::weak_ptr(timer)](std::error_code) {
        if (!same.expired()) update_addresses(name);
      });
    }
    if (spec.addresses != vm->spec.addresses) registry_.admit(spec, Registry::Entrance::kDiscovered);
  } catch (const std::exception& error) {
    log::warning("addresses_not_updated", {{"name", name}, {"error", error.what()}});
  }
}

}  // namespace nearwire::agent
