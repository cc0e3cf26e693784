#include "agent/local/firewall_watch.hpp"

#include "base/log.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{500};
constexpr std::chrono::seconds kWatch{15};

}  // namespace

void FirewallWatch::watch(std::optional<VmId> vm, Renew renew) {
  watched_.insert_or_assign(vm, Watched{std::move(renew), Clock::now() + kWatch});
  if (!is_looking_) look_soon();
}

void FirewallWatch::look_soon() {
  is_looking_ = !watched_.empty();
  if (!is_looking_) return;
  timer_.expires_after(kBetweenLooks);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) look();
  });
}

// The first look finds no marker either, which covers a flush just before it.
void FirewallWatch::look() {
  std::erase_if(watched_, [now = Clock::now()](const auto& entry) { return entry.second.until < now; });
  auto job = [watched = watched_] {
    to_broker::FirewallsFlushed flushed;
    for (const auto& [vm, firewall] : watched) {
      try {
        if (firewall.renew(kWatch)) flushed.owners.insert(vm);
      } catch (const std::exception& error) {
        log::warning("firewall_not_read", {{"error", error.what()}});
      }
    }
    return flushed;
  };
  jobs_.add(std::move(job), [this](std::future<to_broker::FirewallsFlushed> result) {
    look_soon();
    if (to_broker::FirewallsFlushed flushed = result.get(); !flushed.owners.empty())
      broker_(std::move(flushed));
  });
}

}  // namespace nearwire::agent
