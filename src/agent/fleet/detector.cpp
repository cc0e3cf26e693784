#include "agent/fleet/detector.hpp"

#include <algorithm>
#include <utility>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kWatchers = 4;      // so many neighbouring agents must be down together to leave a gap
constexpr size_t kMostWatched = 16;  // counting mute hosts
constexpr int kSilentProbeTicks = 5;
constexpr int kLeastRounds = 3;

// Lengths of a host's silence. Each falls due in the nearest round.
constexpr Time kCanvassAt = 600ms;
constexpr Time kAlarmAt = 800ms;  // and in four more rounds, against loss
constexpr Time kFadingAt = 1000ms;
// What is assumed of a host about which nothing is known. The rest of kPatience outlasts a cut of 1 s.
constexpr Time kHeadStart = 300ms;

constexpr Time kHeldUp = 400ms;   // between two rounds. Alarms may have been lost meanwhile
constexpr Time kStaleDoubt = 2s;  // a few probes missed so long ago say nothing of the host now

bool reaches(Time silence, Time threshold) {
  return silence >= threshold - Detector::kTick / 2;
}

uint64_t hash_of_host(const Endpoint& host) {
  const auto& bytes = host.address.bytes;
  return hash_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}) * (2 * host.port + 1);
}

}  // namespace

Detector::Detector(const Endpoint& self) : self_(self), digest_(hash_of_host(self)) {}

void Detector::admit(const Endpoint& host) {
  doubts_.try_emplace(host);
}

void Detector::resume(const Suspect& suspect, Time now) {
  if (doubts_.contains(suspect.host) && (suspect.nearly_silent || now - suspect.asked < kStaleDoubt))
    doubt(suspect.host, suspect.asked - kHeartbeat);
}

void Detector::forget(const Endpoint& host) {
  set_reachable(host, false);
  mute_.erase(host);
  heard_.erase(host);
  doubts_.erase(host);
}

bool Detector::heard(const Endpoint& host, Time time) {
  Time& last = heard_.try_emplace(host, time).first->second;
  last = std::max(last, time);
  const auto found = doubts_.find(host);
  if (found == doubts_.end() || !found->second.asked || time < *found->second.asked) return false;
  doubts_.erase(found);
  const bool returned = !reachable_.contains(host);
  set_reachable(host, true);
  return returned;
}

void Detector::accuse(const Endpoint& host, Time time) {
  if (!reachable_.contains(host)) return;
  // Where a partition cuts the ring in many places, the first alarm spares most of the others.
  Doubt& accused = doubts_[host];
  if (!reaches(accused.silence, kAlarmAt)) accused.relieved = time;
  doubt(host, time - kAlarmAt);
}

Testimony Detector::testify(const Endpoint& host, Time now) {
  Testimony testimony{host};
  if (const auto last = heard_.find(host); last != heard_.end()) testimony.heard_ago = now - last->second;
  if (reachable_.contains(host)) doubts_.try_emplace(host);
  const auto found = doubts_.find(host);
  if (found == doubts_.end()) return testimony;
  // Only what its own probes have shown, or a guess would go round and harden.
  const Doubt& state = found->second;
  if (state.asked && state.unanswered >= *state.asked)
    testimony.silent_for = now - std::max(*state.asked - kHeartbeat, last_alive(host, state));
  return testimony;
}

// Either way, the time in transit cannot put a verdict off by more than that, nor bring it forward.
void Detector::weigh(const Testimony& testimony, Time inquired, Time arrived) {
  const auto found = doubts_.find(testimony.host);
  if (found == doubts_.end()) return;
  found->second.vouched = std::max(found->second.vouched, inquired - testimony.heard_ago);
  if (testimony.silent_for > 0ms) doubt(testimony.host, arrived - testimony.silent_for);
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
  ++ticks_;
  if (elapsed >= kHeldUp) discount(elapsed - kTick, now);
  for (auto& [host, state] : doubts_) state.since = state.since.value_or(now - kHeadStart);
  if (reaches(now - last_heartbeat_, kHeartbeat)) {
    last_heartbeat_ = now;
    for (const Endpoint& host : watched())
      doubts_.try_emplace(host, Doubt{.since = now - kHeartbeat}).first->second.on_watch = true;
  }
  if (watch_reaches({kCanvassAt}, now)) {
    for (const Endpoint& host : reachable_) doubt(host, now - kCanvassAt);
  }
  const bool alarm = watch_reaches(
      {kAlarmAt, kAlarmAt + kTick, kAlarmAt + 2 * kTick, kAlarmAt + 3 * kTick, kAlarmAt + 4 * kTick}, now);

  Round round;
  for (auto& [host, state] : doubts_) {
    state.silence = now - last_alive(host, state);
    if (alarm && reaches(state.silence, kAlarmAt) && reachable_.contains(host)) round.accused.push_back(host);
    probe(host, state, now, round);
  }
  if (!round.hail.empty()) inquire(round);
  return round;
}

bool Detector::calm() const {
  return std::ranges::all_of(doubts_, [](const auto& entry) {
    return entry.second.on_watch && entry.second.rounds == 1 && !reaches(entry.second.silence, kCanvassAt);
  });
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
  return found->second.confirmed;
}

bool Detector::failing(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found != doubts_.end() &&
         (found->second.silent || reaches(found->second.silence, kCanvassAt - kTick));
}

bool Detector::fading(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found != doubts_.end() && found->second.fading;
}

std::vector<Detector::Suspect> Detector::suspects() const {
  std::vector<Suspect> hosts;
  for (const auto& [host, state] : doubts_) {
    if (state.asked && (state.fading || state.unanswered > *state.asked))
      hosts.push_back({host, last_alive(host, state) + kHeartbeat, state.fading});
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

void Detector::doubt(const Endpoint& host, Time since) {
  std::optional<Time>& counted = doubts_[host].since;
  counted = std::min(counted.value_or(since), since);
}

// Nobody here was probing for so long, so any host may have failed, or come back for a while.
void Detector::discount(Time lost, Time now) {
  for (const Endpoint& host : reachable_) doubts_.try_emplace(host);
  for (auto& [host, state] : doubts_) {
    state.rounds = 0;
    if (state.silent) {
      state.stale_until = now + kPatience - kHeadStart;
      hurry(state.stale_until + kTick);
    }
    if (state.since) state.since = std::min(*state.since + lost, now - kHeadStart);
  }
}

// What is known outweighs what is assumed.
Time Detector::last_alive(const Endpoint& host, const Doubt& doubt) const {
  const auto last = heard_.find(host);
  return std::max(
      {doubt.since.value_or(kNever), doubt.vouched, last != heard_.end() ? last->second : kNever});
}

// True if in this round a watched host passes one of the thresholds.
bool Detector::watch_reaches(std::initializer_list<Time> thresholds, Time now) const {
  return std::ranges::any_of(doubts_, [&](const auto& entry) {
    const Doubt& state = entry.second;
    if (!state.on_watch) return false;
    const Time alive = last_alive(entry.first, state);
    return state.relieved < alive && std::ranges::any_of(thresholds, [&](Time threshold) {
             return !reaches(state.silence, threshold) && reaches(now - alive, threshold);
           });
  });
}

void Detector::probe(const Endpoint& host, Doubt& doubt, Time now, Round& round) {
  doubt.unanswered = doubt.probed;
  if (doubt.unanswered >= doubt.stale_until) doubt.confirmed = doubt.unanswered;
  const bool fading = doubt.silent || reaches(doubt.silence, kFadingAt);
  if (!std::exchange(doubt.fading, fading) && fading) round.fading.push_back(host);
  if (!doubt.silent && doubt.rounds++ >= kLeastRounds && reaches(doubt.silence, kPatience)) {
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

// One witness a round for each host that has missed a probe: in turn, the nearest before it that answer.
void Detector::inquire(Round& round) const {
  std::vector<Endpoint> witnesses;
  std::ranges::copy_if(reachable_, std::back_inserter(witnesses), [&](const Endpoint& host) {
    return !mute_.contains(host) && !std::ranges::binary_search(round.hail, host);
  });
  if (witnesses.empty()) return;
  const size_t back = 1 + ticks_ % std::min(kWatchers, witnesses.size());
  for (const Endpoint& host : round.hail) {
    if (doubts_.at(host).silent) continue;
    const size_t place = std::ranges::lower_bound(witnesses, host) - witnesses.begin();
    round.inquiries[witnesses[(place + witnesses.size() - back) % witnesses.size()]].push_back(host);
  }
}

void Detector::set_reachable(const Endpoint& host, bool reachable) {
  const bool changed = reachable ? reachable_.insert(host).second : reachable_.erase(host) != 0;
  if (changed) digest_ ^= hash_of_host(host);
}

}  // namespace nearwire::fleet
