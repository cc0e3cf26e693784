#include "agent/local/network_watch.hpp"

#include <atomic>

#include "agent/common/scheduling.hpp"
#include "base/log.hpp"
#include "sockets/legacy_rules.hpp"

namespace nearwire::agent {

// Of one namespace's legacy rules with what they were at the last look.
struct NetworkWatch::Comparison {
  explicit Comparison(std::shared_ptr<const base::Descriptor> own) : netns(std::move(own)) {}

  // Rules that cannot be read count as changed. So do those whose reading would take over 2% of a core, until
  // it is time to read them again.
  bool has_changed() try {
    constexpr int kRestForEach = 50;
    if (Clock::now() < next_reading) return true;
    const auto before = cpu_time();
    const size_t latest = rules.digest();
    next_reading = Clock::now() + (cpu_time() - before) * kRestForEach;
    return std::exchange(digest, latest) != latest;
  } catch (const std::system_error& error) {
    log::debug("firewall_not_read", {{"error", error.what()}});
    return true;
  }

  std::shared_ptr<const base::Descriptor> netns;
  std::optional<Claim> descriptors;
  sockets::LegacyRules rules{netns->get()};
  size_t digest = 0;
  Clock::time_point next_reading;
  std::atomic<bool> is_under_way = false;
};

void NetworkWatch::remove(VmId vm) {
  ids_.erase(vm);
  stop_comparing(vm);
}

// Closing a socket of netfilter's can wait, so a comparison ends in a job.
void NetworkWatch::stop_comparing(VmId vm) {
  if (auto ended = of_vms_.extract(vm)) comparing_.add([last = std::move(ended.mapped())] {});
}

void NetworkWatch::set_watching(bool is_wanted) {
  if (is_wanted == (of_host_ != nullptr)) return;
  if (!is_wanted) {
    timer_.cancel();
    return comparing_.add([host = std::exchange(of_host_, nullptr), vms = std::exchange(of_vms_, {})] {});
  }
  of_host_ = std::make_shared<Comparison>(hosts_netns_);
  events_.take();
  look_soon();
}

void NetworkWatch::look_soon() {
  timer_.expires_after(to_broker::NetworkChanged::kLongestDelay);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && of_host_) look();
  });
}

template <typename Message>
void NetworkWatch::compare(const std::shared_ptr<Comparison>& comparison, Message if_changed) {
  if (comparison->is_under_way.exchange(true)) return;
  comparing_.add([this, comparison, if_changed, loop = timer_.get_executor()] {
    if (comparison->has_changed()) asio::post(loop, [this, if_changed] { broker_(if_changed); });
    comparison->is_under_way = false;
  });
}

void NetworkWatch::look() {
  look_soon();
  const sockets::NetworkEvents::News news = events_.take();
  if (news.is_partial || news.namespaces.contains(events_.own_id()))
    broker_(to_broker::HostsNetworkChanged{});
  const bool has_legacy = sockets::LegacyRules::may_exist();
  if (has_legacy) compare(of_host_, to_broker::HostsNetworkChanged{});
  for (const auto& [vm, id] : ids_) {
    const Site& site = *sites_.at(vm);
    if (site.sessions.empty()) {
      stop_comparing(vm);
      continue;
    }
    if (news.namespaces.contains(id)) broker_(to_broker::NetworkChanged{vm});
    if (!has_legacy) continue;
    std::shared_ptr<Comparison>& comparison = of_vms_[vm];
    if (!comparison) {
      comparison = std::make_shared<Comparison>(
          std::shared_ptr<const base::Descriptor>(site.netns, &site.netns->descriptor));
      comparison->descriptors.emplace(site.descriptors, sockets::LegacyRules::kDescriptors);
    }
    compare(comparison, to_broker::NetworkChanged{vm});
  }
}

}  // namespace nearwire::agent
