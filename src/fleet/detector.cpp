#include "fleet/detector.hpp"

#include <algorithm>

#include "fleet/message.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kWatchers = 4;      // so many neighbouring agents must be down together to leave a gap
constexpr size_t kMostWatched = 16;  // counting mute hosts
constexpr int kHeartbeatTicks = 2;
constexpr int kSilentProbeTicks = 5;

// In unanswered rounds. The first comes at most kHeartbeatTicks after a failure, and the verdict at most 1.4
// s.
constexpr int kCanvassAt = 3;
constexpr int kAlarmAt = 5;  // and twice more, against loss
constexpr int kNearlyAt = 9;
constexpr int kVerdictAt = Detector::kPatience / Detector::kTick;

constexpr Time kMissedAlarms = 400ms;  // an agent held up so long may have lost some
constexpr Time kStaleDoubt = 2s;       // a few probes missed so long ago say nothing of the host now

uint64_t hash_of_host(const Endpoint& host) {
  const auto& bytes = host.address.bytes;
  return hash_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}) * (2 * host.port + 1);
}

}  // namespace

Detector::Detector(const Endpoint& self) : self_(self), digest_(hash_of_host(self)) {}

void Detector::admit(const Endpoint& host) {
  doubt(host, kAlarmAt);
}

void Detector::resume(const Suspect& suspect, Time now) {
  if (!doubts_.contains(suspect.host)) return;
  if (suspect.nearly_silent) return doubt(suspect.host, kNearlyAt + 1);
  const Time missing = now - suspect.asked;
  if (missing < kStaleDoubt) doubt(suspect.host, std::min(static_cast<int>(missing / kTick), kNearlyAt));
}

void Detector::forget(const Endpoint& host) {
  set_reachable(host, false);
  mute_.erase(host);
  doubts_.erase(host);
}

bool Detector::heard(const Endpoint& host, Time time) {
  const auto found = doubts_.find(host);
  if (found == doubts_.end() || !found->second.asked || time < *found->second.asked) return false;
  doubts_.erase(found);
  const bool returned = !reachable_.contains(host);
  set_reachable(host, true);
  return returned;
}

void Detector::accuse(const Endpoint& host) {
  if (!reachable_.contains(host)) return;
  // Where a partition cuts the ring in many places, the first alarm spares most of the others.
  Doubt& accused = doubts_[host];
  if (accused.strikes <= kAlarmAt) accused.on_watch = false;
  doubt(host, kAlarmAt + 1);
}

void Detector::set_mute(const Endpoint& host, bool mute) {
  if (mute) {
    mute_.insert(host);
  } else {
    mute_.erase(host);
  }
}

Detector::Round Detector::tick(Time now) {
  const Time elapsed = now - last_tick_.value_or(now);
  last_tick_ = now;
  const int step = elapsed >= 2 * kTick && elapsed < kMissedAlarms ? 2 : 1;
  if (elapsed >= kMissedAlarms) doubt_all(kAlarmAt);
  if (++ticks_ % kHeartbeatTicks == 0) {
    for (const Endpoint& host : watched()) doubts_.try_emplace(host, Doubt{.on_watch = true});
  }
  if (watch_reaches({kCanvassAt}, step)) doubt_all(kCanvassAt);
  const bool alarm = watch_reaches({kAlarmAt, kAlarmAt + 2, kAlarmAt + 4}, step);

  Round round;
  for (auto& [host, state] : doubts_) {
    if (alarm && state.strikes + step > kAlarmAt && reachable_.contains(host)) round.accused.push_back(host);
    probe(host, state, now, round);
    state.strikes = std::min(state.strikes + step, kVerdictAt);
  }
  return round;
}

std::vector<Endpoint> Detector::watched() const {
  std::vector<Endpoint> hosts;
  auto next = reachable_.upper_bound(self_);
  for (size_t watchers = 0; watchers < kWatchers && hosts.size() < std::min(reachable_.size(), kMostWatched);
       ++next) {
    if (next == reachable_.end()) next = reachable_.begin();
    hosts.push_back(*next);
    if (!mute_.contains(*next)) ++watchers;
  }
  return hosts;
}

bool Detector::would_watch(const Endpoint& host) const {
  const std::vector<Endpoint> hosts = watched();
  const auto place = [&](const Endpoint& other) { return std::pair(other < self_, other); };
  return hosts.size() == reachable_.size() || place(host) <= place(hosts.back());
}

std::optional<Time> Detector::silent_at(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  if (found == doubts_.end() || !found->second.silent) return std::nullopt;
  return found->second.unanswered;
}

bool Detector::failing(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found != doubts_.end() && found->second.strikes >= kCanvassAt;
}

std::vector<Detector::Suspect> Detector::suspects() const {
  std::vector<Suspect> hosts;
  for (const auto& [host, state] : doubts_) {
    const bool nearly = state.strikes >= kNearlyAt;
    if (state.asked && (nearly || state.unanswered > *state.asked))
      hosts.push_back({host, *state.asked, nearly});
  }
  return hosts;
}

std::vector<Endpoint> Detector::unheard_since(Time time) const {
  std::vector<Endpoint> hosts;
  for (const auto& [host, state] : doubts_) {
    if (state.silent && *state.asked < time) hosts.push_back(host);
  }
  return hosts;
}

void Detector::doubt(const Endpoint& host, int strikes) {
  int& counted = doubts_[host].strikes;
  counted = std::max(counted, strikes);
}

void Detector::doubt_all(int strikes) {
  for (const Endpoint& host : reachable_) doubt(host, strikes);
}

// True if in this round a watched host passes one of the thresholds.
bool Detector::watch_reaches(std::initializer_list<int> thresholds, int step) const {
  return std::ranges::any_of(doubts_, [&](const auto& entry) {
    const Doubt& state = entry.second;
    return state.on_watch && std::ranges::any_of(thresholds, [&](int threshold) {
             return state.strikes <= threshold && threshold < state.strikes + step;
           });
  });
}

void Detector::probe(const Endpoint& host, Doubt& doubt, Time now, Round& round) {
  doubt.unanswered = doubt.probed;
  if (!doubt.silent && doubt.strikes == kVerdictAt) {
    doubt.silent = true;
    doubt.on_watch = false;
    mute_.erase(host);
    set_reachable(host, false);
    round.judged.push_back(host);
  }
  if (doubt.silent && now > hurried_ && ticks_ % kSilentProbeTicks != 0) return;
  doubt.probed = now;
  round.echo.push_back(host);
  if (doubt.asked) {
    round.hail.push_back(host);
  } else {
    doubt.asked = now;
  }
}

void Detector::set_reachable(const Endpoint& host, bool reachable) {
  const bool changed = reachable ? reachable_.insert(host).second : reachable_.erase(host) != 0;
  if (changed) digest_ ^= hash_of_host(host);
}

}  // namespace nearwire::fleet
