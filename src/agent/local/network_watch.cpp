#include "agent/local/network_watch.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <atomic>

#include "agent/common/scheduling.hpp"
#include "agent/local/session.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "sockets/helper_rules.hpp"
#include "sockets/legacy_rules.hpp"

namespace nearwire::agent {
namespace {

using to_broker::NetworkChanged;

// Legacy rules give no events.
constexpr Clock::duration kBetweenLooks = std::chrono::milliseconds(200);
constexpr Clock::duration kFirstRest = std::chrono::milliseconds(1);
constexpr VmId kHost{};  // no VM has that number

void note_change(Session& session, Clock::time_point time) {
  if (time > session.network_changed) note_network_change(session.mailbox(), session.network_changed = time);
}

}  // namespace

// Of one namespace's rules with what they were at the last look.
struct NetworkWatch::Comparison {
  static constexpr int kRestForEach = 50;
  static constexpr std::chrono::seconds kMostSavedRest{5};  // so that one slow reading is no change

  explicit Comparison(std::shared_ptr<const base::Descriptor> own) : netns(std::move(own)) {}

  // Legacy rules that cannot be read count as changed. So do those whose reading would take over 2% of a
  // core, until it is time to read them again.
  bool has_changed() try {
    if (Clock::now() < next_reading) return true;
    const auto before = cpu_time();
    const size_t latest = rules.digest(has_news.exchange(false));
    next_reading =
        std::max(next_reading, Clock::now() - kMostSavedRest) + (cpu_time() - before) * kRestForEach;
    return std::exchange(digest, latest) != latest;
  } catch (const std::system_error& error) {
    log::debug("firewall_not_read", {{"error", error.what()}});
    return true;
  }

  bool finds_helpers() try {
    if (Clock::now() < next_search || !needs_search.exchange(false)) return false;
    const auto before = cpu_time();
    const bool is_found = sockets::has_helper_rules(netns->get());
    next_search = Clock::now() + (cpu_time() - before) * kRestForEach;
    return is_found;
  } catch (const std::system_error& error) {
    log::debug("firewall_not_read", {{"error", error.what()}});
    needs_search = true;
    return false;
  }

  std::shared_ptr<const base::Descriptor> netns;
  std::optional<Claim> descriptors;
  sockets::LegacyRules rules{netns->get()};
  size_t digest = 0;         // as that of no rules
  bool was_watched = false;  // by an earlier look
  Clock::time_point next_reading;
  Clock::time_point next_search;
  std::atomic<bool> has_news = false;  // since the last reading
  std::atomic<bool> needs_search = true;
  std::atomic<bool> is_under_way = false;
};

NetworkWatch::NetworkWatch(asio::io_context& loop, const Sites& sites, const to_broker::Line& broker)
    : sites_(sites),
      broker_(broker),
      timer_(loop),
      ear_(loop, base::check(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll set")),
      rest_timer_(loop) {
  poll(hosts_events_, EPOLL_CTL_ADD, kHost);
}

void NetworkWatch::poll(const sockets::NetworkEvents& events, int operation, VmId vm) {
  epoll_event event{EPOLLIN, {.u64 = static_cast<uint64_t>(vm)}};
  for (const int descriptor : events.descriptors())
    base::check(epoll_ctl(ear_.native_handle(), operation, descriptor, &event), "cannot poll for events");
}

// Until this succeeds, each look counts as a change.
void NetworkWatch::follow(const Site& site) try {
  std::unique_ptr<sockets::NetworkEvents>& followed = vms_events_[site.id];
  auto events =
      base::in_netns(site.netns->descriptor.get(), [] { return std::make_unique<sockets::NetworkEvents>(); });
  poll(*events, EPOLL_CTL_ADD, site.id);
  followed = std::move(events);
} catch (const std::runtime_error& error) {
  log::debug("network_not_watched", {{"vm", site.name}, {"error", error.what()}});
}

// Also for each new session, since a VM is watched from its first on at the latest.
void NetworkWatch::add(const Site& site) {
  hear_events();
  if (vms_events_.contains(site.id)) return;
  follow(site);
  changes_[site.netns->cookie] = Clock::now();
}

void NetworkWatch::remove(VmId vm) {
  if (auto ended = vms_events_.extract(vm); ended && ended.mapped()) {
    poll(*ended.mapped(), EPOLL_CTL_DEL, vm);
    comparing_.add([last = std::move(ended.mapped())] {});
  }
  stop_comparing(vm);
  if (!sites_.contains(vm)) return;
  const uint64_t netns = sites_.at(vm)->netns->cookie;
  const auto has_it = [&](const auto& other) {
    return other.first != vm && other.second->netns->cookie == netns;
  };
  if (std::ranges::any_of(sites_, has_it)) return;
  changes_.erase(netns);
  for (const auto& [id, site] : sites_) {
    for (const auto& session : site->sessions) session->peers.erase(netns);
  }
}

void NetworkWatch::add_peer(Session& session, uint64_t netns_cookie) const {
  session.peers.insert(netns_cookie);
  const auto found = changes_.find(netns_cookie);
  note_change(session, found != changes_.end() ? found->second : Clock::now());
}

// Closing a socket of netfilter's can wait, so a comparison ends in a job.
void NetworkWatch::stop_comparing(VmId vm) {
  if (auto ended = of_vms_.extract(vm)) comparing_.add([last = std::move(ended.mapped())] {});
}

void NetworkWatch::set_watching(bool is_wanted) {
  if (is_wanted == (of_host_ != nullptr)) return;
  if (!is_wanted) {
    timer_.cancel();
    rest_timer_.cancel();
    ear_.cancel();
    return comparing_.add([host = std::exchange(of_host_, nullptr), vms = std::exchange(of_vms_, {})] {});
  }
  take_events();
  of_host_ = std::make_shared<Comparison>(hosts_netns_);
  rest_ = kFirstRest;
  looked_at_.fill(__builtin_ia32_rdtsc());
  look_soon();
  listen();
}

void NetworkWatch::look_soon() {
  timer_.expires_after(kBetweenLooks);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && of_host_) look();
  });
}

// The rest doubles while events keep coming.
void NetworkWatch::listen() {
  ear_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code cancelled) {
    if (cancelled || !of_host_) return;
    hear_events();
    rest_timer_.expires_after(std::exchange(rest_, std::min(2 * rest_, kBetweenLooks)));
    rest_timer_.async_wait([this](std::error_code stopped) {
      if (!stopped && of_host_) ear_.cancel(), listen();
    });
  });
}

// The broker tells the sockets that have slots by now.
void NetworkWatch::tell_of(to_broker::HostsNetworkChanged change) {
  const Clock::time_point now = Clock::now();
  for (const auto& [vm, site] : sites_) {
    for (const auto& session : site->sessions) note_change(*session, now);
  }
  broker_(change);
}

void NetworkWatch::tell_of(to_broker::NetworkChanged change) {
  if (!sites_.contains(change.vm)) return;
  const uint64_t netns = sites_.at(change.vm)->netns->cookie;
  const Clock::time_point now = changes_[netns] = Clock::now();
  for (const auto& [vm, site] : sites_) {
    for (const auto& session : site->sessions) {
      if (vm == change.vm || session->has_unknown_peers || session->peers.contains(netns))
        note_change(*session, now);
    }
  }
  broker_(change);
}

std::set<VmId> NetworkWatch::take_events() {
  std::vector<epoll_event> ready(2 * (vms_events_.size() + 1));
  ready.resize(std::max(epoll_wait(ear_.native_handle(), ready.data(), std::ssize(ready), 0), 0));
  std::set<VmId> changed;
  for (const epoll_event& event : ready) {
    const VmId vm{event.data.u64};
    if ((vm == kHost ? hosts_events_ : *vms_events_.at(vm)).take()) changed.insert(vm);
  }
  return changed;
}

void NetworkWatch::hear_events() {
  if (!of_host_) return;
  for (const VmId vm : take_events()) {
    has_heard_ = true;
    const auto own = of_vms_.find(vm);
    if (Comparison* const comparison = vm == kHost            ? of_host_.get()
                                       : own != of_vms_.end() ? own->second.get()
                                                              : nullptr)
      comparison->has_news = comparison->needs_search = true;
    vm == kHost ? tell_of(to_broker::HostsNetworkChanged{looked_at_.back()})
                : tell_of(NetworkChanged{vm, looked_at_.back()});
  }
}

template <typename Changed, typename Found>
void NetworkWatch::compare(const std::shared_ptr<Comparison>& comparison, bool has_legacy, Changed if_changed,
                           Found if_helped) {
  if_changed.since =
      std::exchange(comparison->was_watched, true) ? looked_at_.back() : NetworkChanged::kUnwatched;
  if ((!has_legacy && !comparison->needs_search) || comparison->is_under_way.exchange(true)) return;
  comparing_.add([=, this, loop = timer_.get_executor()] {
    if (has_legacy && comparison->has_changed()) {
      asio::post(loop, [this, if_changed] { tell_of(if_changed); });
      comparison->needs_search = true;
    }
    if (comparison->finds_helpers()) asio::post(loop, [this, if_helped] { broker_(if_helped); });
    comparison->is_under_way = false;
  });
}

void NetworkWatch::look() {
  look_soon();
  hear_events();
  if (!std::exchange(has_heard_, false)) rest_ = kFirstRest;
  std::shift_right(looked_at_.begin(), looked_at_.end(), 1);
  looked_at_.front() = __builtin_ia32_rdtsc();
  const bool has_legacy = sockets::LegacyRules::may_exist();
  compare(of_host_, has_legacy, to_broker::HostsNetworkChanged{}, to_broker::HostsHelpersFound{});
  for (const auto& [vm, events] : vms_events_) {
    const Site& site = *sites_.at(vm);
    if (!events) follow(site), tell_of(NetworkChanged{vm, looked_at_.back()});
    if (site.sessions.empty()) {
      stop_comparing(vm);
      continue;
    }
    std::shared_ptr<Comparison>& comparison = of_vms_[vm];
    if (!comparison) {
      comparison = std::make_shared<Comparison>(
          std::shared_ptr<const base::Descriptor>(site.netns, &site.netns->descriptor));
    }
    if (has_legacy && !comparison->descriptors)
      comparison->descriptors.emplace(site.descriptors, sockets::LegacyRules::kDescriptors);
    compare(comparison, has_legacy, NetworkChanged{vm, 0}, to_broker::HelpersFound{vm});
  }
}

}  // namespace nearwire::agent
