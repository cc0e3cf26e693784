#include "agent/fleet/sweeper.hpp"

#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

// Before each attempt. A socket answers one challenge in 500 ms at most.
constexpr std::array kDelays{0ms, 550ms, 550ms, 550ms, 550ms, 2000ms};
constexpr Time kCatchingUp = 5s;
constexpr Time kPendingDelay = 50ms;
constexpr Time kAnswerDelay = 100ms;
constexpr Time kSparedDelay = 400ms;
constexpr size_t kChallengesATurn = 128;
constexpr Time kGrain = 25ms;  // jobs due within it are merged

}  // namespace

void Sweeper::add(const std::string& name, uint64_t tenant, std::shared_ptr<Territory> territory) {
  vms_.insert_or_assign(name, Vm{tenant, std::move(territory)});
  suspected_ = steady_now();
  job(name, 0).everything = true;
  // By then a restarted agent has the other hosts' records.
  if (suspected_ < started_ + kCatchingUp) job(name, 1).everything = true;
  arm();
}

void Sweeper::suspect(const std::set<Key>& peers) {
  suspected_ = steady_now();
  for (const auto& [name, vm] : vms_) {
    for (const Key& peer : peers) {
      if (peer.tenant == vm.tenant) look_twice(name, peer.address);
    }
  }
  arm();
}

void Sweeper::suspect_all() {
  suspected_ = steady_now();
  for (const auto& [name, vm] : vms_) job(name, 0).everything = true;
  arm();
}

Sweeper::Job& Sweeper::job(const std::string& vm, size_t attempt, Time delay) {
  const Time due = ((steady_now() + kDelays.at(attempt) + delay) / kGrain + 1) * kGrain;
  Job& job = jobs_[{due, vm}];
  job.attempt = std::min(job.attempt, attempt);
  return job;
}

// A socket is not listed in the moment in which a hand-back rebuilds it.
void Sweeper::look_twice(const std::string& vm, const Address& peer, Time delay) {
  for (const size_t attempt : {0, 1}) job(vm, attempt, delay).peers.insert(peer);
}

// One VM a turn of the loop, so that ticks and datagrams come in between. A backlog merges. News of
// particular peers goes before routine and second looks.
void Sweeper::run_due() {
  const Time now = steady_now();
  if (!jobs_.empty() && jobs_.begin()->first.first <= now) {
    const auto later = jobs_.lower_bound({now + 1ms, ""});
    const auto urgent = std::find_if(jobs_.begin(), later, [](const auto& entry) {
      return entry.second.attempt == 0 && !entry.second.peers.empty();
    });
    const std::string name = (urgent != later ? urgent : jobs_.begin())->first.second;
    Job merged;
    for (auto next = jobs_.begin(); next != jobs_.end() && next->first.first <= now;) {
      if (next->first.second != name) {
        ++next;
        continue;
      }
      merged.everything |= next->second.everything;
      merged.peers.merge(next->second.peers);
      merged.attempt = std::min(merged.attempt, next->second.attempt);
      next = jobs_.erase(next);
    }
    if (vms_.contains(name)) run(name, merged);
  } else {
    send_challenges();
  }
  arm();
}

void Sweeper::run(const std::string& name, const Job& due) {
  Vm& vm = vms_.at(name);
  Job again = due;
  try {
    Swept swept = sweep(*vm.territory, due.everything ? std::set<Address>() : due.peers, host_redirections(),
                        [&](const Address& peer) {
                          return rule_(name, {vm.tenant, peer});
                        });
    if (swept.reset != 0) log::info("connections_reset", {{"vm", name}, {"count", swept.reset}});
    reset_ += swept.reset;
    vm.doubtful.merge(swept.doubtful);
    if (!swept.pending.empty()) job(name, 0, kPendingDelay).peers.merge(swept.pending);
    if (!swept.asked.empty()) job(name, 0, kAnswerDelay).peers.merge(swept.asked);
    if (!swept.spared.empty()) job(name, 0, kSparedDelay).peers.merge(swept.spared);
    for (const auto& [peer, time] : swept.deferred) look_twice(name, peer, time - steady_now());
    again = {.peers = swept.unsettled};
  } catch (const std::exception& error) {
    log::warning("connections_not_checked", {{"vm", name}, {"error", error.what()}});
  }
  if ((again.everything || !again.peers.empty()) && due.attempt + 1 < kDelays.size()) {
    Job& next = job(name, due.attempt + 1);
    next.everything |= again.everything;
    next.peers.merge(again.peers);
  }
}

// The VM with the fewest goes first, as a handful are for an address that has changed hands.
void Sweeper::send_challenges() {
  const auto next = std::ranges::min_element(vms_, {}, [](const auto& entry) {
    return entry.second.doubtful.empty() ? SIZE_MAX : entry.second.doubtful.size();
  });
  if (next == vms_.end()) return;
  auto& [name, vm] = *next;
  std::vector<sockets::Flow> flows;
  while (!vm.doubtful.empty() && flows.size() < kChallengesATurn)
    flows.push_back(vm.doubtful.extract(vm.doubtful.begin()).value());
  try {
    challenge(*vm.territory, flows);
    challenged_ += flows.size();
  } catch (const std::exception& error) {
    log::warning("connections_not_checked", {{"vm", name}, {"error", error.what()}});
  }
}

// Read once for all the VMs that an event concerns.
const Redirections& Sweeper::host_redirections() {
  if (redirections_read_ <= suspected_) {
    redirections_read_ = steady_now();
    redirections_ = host_conntrack_.redirections();
  }
  return redirections_;
}

void Sweeper::arm() {
  const bool busy =
      std::ranges::any_of(vms_, [](const auto& entry) { return !entry.second.doubtful.empty(); });
  if (!busy && jobs_.empty()) return;
  timer_.expires_at(std::chrono::steady_clock::time_point(busy ? steady_now() : jobs_.begin()->first.first));
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) run_due();
  });
}

}  // namespace nearwire::fleet
