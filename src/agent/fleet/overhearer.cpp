#include "agent/fleet/overhearer.hpp"

#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/resource.h>

#include <cstring>
#include <optional>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/tap.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Tap;

constexpr int kNiceness = -15;  // a verdict does not wait for this thread
constexpr Time kBetweenReadings = 50ms;

// A local VM can send what it likes into the host's other interfaces, under any name.
unsigned interface_with(const Address& address) {
  ifaddrs* first = nullptr;
  base::check(getifaddrs(&first), "cannot list the host's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> all(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != address.family()) continue;
    sockaddr_storage name{};
    std::memcpy(&name, each->ifa_addr, address.is_v4() ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (const unsigned index = Endpoint::from(name).address == address ? if_nametoindex(each->ifa_name) : 0)
      return index;
  }
  base::fail("no interface has the address {}", address.text());
}

}  // namespace

struct Overhearer::OpenTap {
  std::shared_ptr<const base::Descriptor> netns;
  std::optional<Tap> tap;  // nothing if it could not be opened
  Time last_read;
};

Overhearer::Overhearer(const Address& host, Heard heard)
    : host_(host), heard_(std::move(heard)), thread_(std::bind_front(&Overhearer::run, this)) {}

void Overhearer::add(const std::string& vm, int netns) {
  auto copy = std::make_shared<const base::Descriptor>(
      base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a VM's namespace"));
  const std::lock_guard lock(mutex_);
  places_[vm] = std::move(copy);
}

void Overhearer::remove(const std::string& vm) {
  const std::lock_guard lock(mutex_);
  places_.erase(vm);
}

void Overhearer::listen_until(Time time) {
  const std::lock_guard lock(mutex_);
  until_ = time;
  wanted_.notify_one();
}

void Overhearer::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "nearwire-taps");
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  const auto is_wanted = [this] { return steady_now() < until_; };
  for (std::map<std::string, OpenTap> taps;;) {
    std::unique_lock lock(mutex_);
    if (taps.empty()) {
      wanted_.wait(lock, stop, is_wanted);
    } else {
      wanted_.wait_for(lock, stop, kBetweenReadings, [] { return false; });
    }
    if (stop.stop_requested()) return;
    const Places places = is_wanted() ? places_ : Places();
    lock.unlock();

    std::map<std::string, OpenTap> unwanted = std::exchange(taps, {});
    for (const auto& place : places) {
      const auto old = unwanted.find(place.first);
      if (old != unwanted.end() && old->second.netns == place.second) {
        taps.insert(unwanted.extract(old));
      } else {
        taps.emplace(place.first, open_tap(place));
      }
    }
    // Closing forty of them takes up to a second, in which another host may need to be heard.
    if (!unwanted.empty()) std::thread([closing = std::move(unwanted)] {}).detach();

    for (auto& [vm, open] : taps) {
      const Time since = std::exchange(open.last_read, steady_now());
      std::set<Address> senders;
      if (open.tap) open.tap->receive([&](const Tap::Packet& packet) { senders.insert(packet.from); });
      if (!senders.empty()) heard_(vm, senders, since);
    }
  }
}

Overhearer::OpenTap Overhearer::open_tap(const Places::value_type& place) const {
  const auto& [vm, netns] = place;
  OpenTap open{netns, std::nullopt, steady_now()};
  try {
    open.tap = netns ? base::in_netns(netns->get(),
                                      [] { return Tap(Tap::kEveryInterface, Tap::Direction::kArriving); })
                     : Tap(interface_with(host_), Tap::Direction::kArriving);
  } catch (const std::exception& error) {
    log::warning("traffic_not_overheard", {{"vm", vm}, {"error", error.what()}});
  }
  return open;
}

}  // namespace nearwire::fleet
