#include "agent/fleet/check/overhearer.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <optional>

#include "agent/fleet/check/counters.hpp"
#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/routes.hpp"
#include "sockets/tap.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Tap;

constexpr int kNiceness = -15;  // a verdict does not wait for this thread

// A local VM can send what it likes into the host's other interfaces, under any name.
unsigned interface_with(const Address& address) {
  for (const sockets::Subnet& subnet : sockets::own_subnets(address.family())) {
    if (subnet.address == address) return subnet.link;
  }
  base::fail("no interface has the address {}", address.text());
}

}  // namespace

struct Overhearer::OpenTap {
  std::shared_ptr<const base::Descriptor> netns;
  std::optional<TrafficCounters> counters{};
  bool is_tapped = false;
  std::optional<Tap> tap{};  // nothing if it could not be opened
  Time last_read{};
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

void Overhearer::listen_until(Time time, bool to_every_vm) {
  const std::lock_guard lock(mutex_);
  until_ = time;
  if (to_every_vm) to_every_vm_until_ = time;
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
    const bool to_every_vm = steady_now() < to_every_vm_until_;
    lock.unlock();

    std::map<std::string, OpenTap> unwanted = std::exchange(taps, {});
    for (const auto& place : places) {
      const auto old = unwanted.find(place.first);
      if (old != unwanted.end() && old->second.netns == place.second) {
        taps.insert(unwanted.extract(old));
      } else {
        taps.emplace(place.first, OpenTap{place.second});
      }
      consider(place.first, taps.at(place.first), to_every_vm || !place.second);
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

void Overhearer::consider(const std::string& vm, OpenTap& place, bool is_wanted) const try {
  if (place.is_tapped) return;
  if (!is_wanted && !place.counters) place.counters.emplace(place.netns->get());
  if (!is_wanted && !place.counters->show_strays()) return;
  place.is_tapped = true;
  place.last_read = steady_now();
  place.tap = place.netns
                  ? base::in_netns(place.netns->get(),
                                   [] { return Tap(Tap::kEveryInterface, Tap::Direction::kArriving); })
                  : Tap(interface_with(host_), Tap::Direction::kArriving);
} catch (const std::exception& error) {
  place.is_tapped = true;
  log::warning("traffic_not_overheard", {{"vm", vm}, {"error", error.what()}});
}

}  // namespace nearwire::fleet
