#include "agent/fleet/detector.hpp"

#include <algorithm>
#include <utility>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kWatchers = 4;      // so many neighbouring agents must be down together to leave a gap
constexpr size_t kMostWatched = 16;  // counting those that are mute or pressed, and so watch nobody
constexpr size_t kSlowRound = 3;     // heartbeats, in which every host is probed
constexpr int kSilentProbeTicks = 5;
constexpr int kLeastRounds = 3;  // of pressing, before a verdict
// A pressing round makes this many inquiries, or more if that is needed to ask everyone in kLeastRounds. A
// small fleet repeats them against loss.
constexpr size_t kInquiriesARound = 32;
constexpr size_t kMostRepeats = 4;

// Lengths of a host's silence. Each falls due in the nearest round.
constexpr Time kCanvassAt = 400ms;
constexpr Time kAlarmAt = 800ms;  // and in each round until the verdict, against loss
constexpr Time kFadingAt = 1000ms;
// What is assumed of a host about which nothing is known. The rest of kPatience outlasts a cut of 1 s,
// even when the rounds fall half a tick early.
constexpr Time kHeadStart = 250ms;

constexpr Time kStaleDoubt = 2s;       // a few probes missed so long ago say nothing of the host now
constexpr Time kStaleVerdict = 3s;     // nor, by itself, does a silence that began so long ago
constexpr Time kShortRestart = 700ms;  // between two agents' probes. A longer gap is not taken for silence

bool reaches(Time silence, Time threshold) {
  return silence >= threshold - Detector::kTick / 2;
}

uint64_t hash_of_host(const Endpoint& host) {
  const auto& bytes = host.address.bytes;
  return hash_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}) * (2 * host.port + 1);
}

}  // namespace

Detector::Detector(const Endpoint& self) : self_(self), digest_(hash_of_host(self)), rotation_(digest_) {}

void Detector::admit(const Endpoint& host) {
  doubts_.try_emplace(host);
}

void Detector::resume(const Suspect& suspect, Time now) {
  if (doubts_.contains(suspect.host) && (suspect.nearly_silent || now - suspect.asked < kStaleDoubt))
    doubt(suspect.host, suspect.asked - kHeartbeat);
  // The host may have come back meanwhile, and be in a short cut now.
  const bool had_gap = suspect.probed != kNever && now - suspect.probed > kShortRestart;
  if (doubts_.contains(suspect.host) && (now - suspect.asked >= kStaleVerdict || had_gap))
    doubts_.at(suspect.host).verdict_from = now + kPatience - kHeadStart;
  if (doubts_.contains(suspect.host) && suspect.nearly_silent) doubts_.at(suspect.host).was_silent = true;
}

void Detector::forget(const Endpoint& host) {
  set_reachable(host, false);
  mute_.erase(host);
  heard_.erase(host);
  prompt_.erase(host);
  answered_.erase(host);
  witnesses_.erase(host);
  doubts_.erase(host);
}

bool Detector::heard(const Endpoint& host, Time time) {
  note_traffic(time);
  Time& last = heard_.try_emplace(host, time).first->second;
  last = std::max(last, time);
  const auto found = doubts_.find(host);
  if (found == doubts_.end() || !found->second.asked || time < *found->second.asked) return false;
  doubts_.erase(found);
  const bool returned = !reachable_.contains(host);
  if (returned && reachable_.empty()) {
    for (auto& [other, state] : doubts_) state.pressing_rounds = std::min(state.pressing_rounds, 1);
  }
  set_reachable(host, true);
  return returned;
}

bool Detector::heard_of(const Endpoint& host, Time time, Time now) {
  const auto found = doubts_.find(host);
  if (found == doubts_.end()) return false;
  Doubt& state = found->second;
  state.vouched = std::max(state.vouched, time);
  if (reaches(now - time, kFadingAt) || reachable_.contains(host)) return false;
  state.silent = false;
  set_reachable(host, true);
  return true;
}

void Detector::set_vms_heard(const Endpoint& host, Time time) {
  if (const auto found = doubts_.find(host); found != doubts_.end()) found->second.vms_heard = time;
}

void Detector::note_round_trip(Time asked, Time answered) {
  if (asked < round_trip_) return;
  if (round_trip_ != kNever && asked - round_trip_ > kPressingAt) reconnected_ = asked;
  const Time lag = std::max(0ms, answered - asked);
  lag_ = std::exchange(round_trip_, asked) == asked ? std::min(lag_, lag) : lag;
}

void Detector::note_prompt(const Endpoint& host, Time time) {
  const auto found = prompt_.find(host);
  if (found == prompt_.end()) return;
  found->second = std::max(found->second, time);
  answered_[host] = last_tick_.value_or(kNever);
}

// An agent that starts behind a queue has had no witness to ask until now.
void Detector::note_witness(const Endpoint& host) {
  if (!witnesses_.insert(host).second || witnesses_.size() > 1) return;
  for (auto& [other, state] : doubts_)
    state.pressed_at = std::max(state.pressed_at, last_tick_.value_or(kNever));
}

void Detector::accuse(const Endpoint& host, Time time) {
  if (!reachable_.contains(host)) return;
  // Where a partition cuts the ring in many places, the first alarm spares most of the others.
  Doubt& accused = doubts_[host];
  if (!reaches(accused.silence, kAlarmAt)) accused.relieved = time;
  doubt(host, time - kAlarmAt);
}

WitnessReport Detector::testify(const Endpoint& host, const Endpoint& inquirer, Time now) {
  WitnessReport report{host};
  const auto last = heard_.find(host);
  const Time heard = last != heard_.end() ? last->second : kNever;
  report.heard_ago = std::min(now - heard, kGreatestAge);
  // An answer from this very round needs no new probe.
  if (reachable_.contains(host) && report.heard_ago >= kTick) doubts_.try_emplace(host);
  const auto found = doubts_.find(host);
  if (found == doubts_.end()) return report;
  Doubt& state = found->second;
  // The inquirer has been counting for longer, and may be the only one within reach that has.
  if (!state.witness) state.witness = inquirer;
  report.heard_ago = std::min(report.heard_ago, now - state.vouched);
  // Only what its own probes have shown, or a guess would go round and harden. They show nothing while no
  // host at all answers them.
  const Time counted_from = now - round_trip_ > kPressingAt ? now : reconnected_;
  if (state.asked && state.unanswered >= *state.asked) {
    report.silent_for =
        std::max(1ms, now - std::max({*state.asked - kHeartbeat, last_alive(host, state), counted_from}));
  }
  return report;
}

// Hearsay counts from when it was asked for. Otherwise it would gain the time in transit at each exchange,
// and two hosts could keep a dead one alive between them.
bool Detector::weigh(const WitnessReport& report, const Endpoint& witness, Time inquired, Time sent) {
  const auto found = doubts_.find(report.host);
  if (found == doubts_.end()) return false;
  Doubt& state = found->second;
  const Time heard = inquired - report.heard_ago;
  if (report.silent_for == 0ms && !reaches(report.heard_ago, kPressingAt)) state.bridge = witness;
  if (heard > state.vouched && !reaches(report.heard_ago, kPressingAt))
    state.witness = state.bridge == witness || !state.bridge ? witness : state.witness;
  if (report.silent_for > 0ms) doubt(report.host, sent - report.silent_for);
  if (reaches(report.silent_for, kPatience)) state.verdict_from = kNever;
  return heard_of(report.host, heard, sent);
}

void Detector::recommend(const Endpoint& host, const Endpoint& witness) {
  if (const auto found = doubts_.find(host); found != doubts_.end()) found->second.witness = witness;
}

void Detector::review(const Endpoint& host, Time until) {
  if (const auto found = doubts_.find(host); found != doubts_.end())
    found->second.review_until = std::max(until, found->second.kept_fresh);
}

void Detector::keep_fresh(const Endpoint& host, Time until) {
  doubts_.at(host).kept_fresh = until;
  review(host, until);
}

void Detector::set_mute(const Endpoint& host, bool mute) {
  if (mute) {
    mute_.insert(host);
  } else {
    mute_.erase(host);
  }
}

Detector::ProbeRound Detector::tick(Time now) {
  const Time elapsed = now - last_tick_.value_or(now);
  last_tick_ = now;
  ++ticks_;
  if (elapsed >= kHeldUp) discount(elapsed - kTick, now);
  for (auto& [host, state] : doubts_) state.since = state.since.value_or(now - kHeadStart);
  if (reaches(now - last_heartbeat_, kHeartbeat)) probe_routinely(now);
  if (watch_passes(kCanvassAt, kCanvassAt, now)) {
    for (const Endpoint& host : reachable_) doubts_.try_emplace(host, Doubt{.since = now - kHeadStart});
  }
  const bool alarm = watch_passes(kAlarmAt, kPatience, now);

  ProbeRound round;
  for (auto& [host, state] : doubts_) {
    state.silence = now - last_alive(host, state);
    if (state.silence <= kHeartbeat + kTick) state.lag = lag_;
    prompt_.try_emplace(host, now - kHeartbeat);
    state.unanswered = state.probed;
    if (state.unanswered >= state.stale_until) state.confirmed = state.unanswered;
    if (alarm && reaches(state.silence, kAlarmAt) && reachable_.contains(host)) round.accused.push_back(host);
    if (!state.silent) press(host, state, now, round);
    const bool is_reviewed = state.silent && now < state.review_until;
    state.wide_rounds = state.pressing_rounds > 0 || is_reviewed ? state.wide_rounds + 1 : 0;
    probe(host, state, now, round);
  }
  round.is_judging =
      std::ranges::any_of(doubts_, [](const auto& entry) { return entry.second.wide_rounds > 0; });
  if (round.is_judging && now - round_trip_ > 2 * kHeartbeat && traffic_ < now - kHeartbeat &&
      now - listened_ >= kPressingAt) {
    listened_ = now;
    round.listen_to_all = true;
  }
  if (!round.hail.empty()) inquire(round);
  return round;
}

bool Detector::calm() const {
  return std::ranges::all_of(doubts_, [](const auto& entry) {
    const Doubt& state = entry.second;
    return state.is_routine && state.rounds == 1 && state.relieved == kNever &&
           !reaches(state.silence, kPressingAt);
  });
}

std::vector<Endpoint> Detector::watched() const {
  std::vector<Endpoint> hosts;
  auto next = reachable_.upper_bound(self_);
  for (size_t watchers = 0; watchers < kWatchers && hosts.size() < std::min(reachable_.size(), kMostWatched);
       ++next) {
    if (next == reachable_.end()) next = reachable_.begin();
    hosts.push_back(*next);
    if (!mute_.contains(*next) && !pressed(*next)) ++watchers;
  }
  return hosts;
}

bool Detector::would_watch(const Endpoint& host) const {
  const std::vector<Endpoint> hosts = watched();
  const auto place = [&](const Endpoint& other) { return std::pair(other < self_, other); };
  return hosts.size() == reachable_.size() || place(host) <= place(hosts.back());
}

std::optional<Detector::Silence> Detector::silence_of(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  if (found == doubts_.end() || !found->second.silent) return std::nullopt;
  return Silence{last_alive(host, found->second), found->second.confirmed,
                 found->second.wide_rounds > kLeastRounds};
}

bool Detector::failing(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found != doubts_.end() &&
         (found->second.silent || reaches(found->second.silence, kPressingAt - kTick));
}

Presumption Detector::worst_presumption() const {
  Presumption worst = Presumption::kNone;
  for (const auto& [host, state] : doubts_) {
    if (state.silent) return Presumption::kLost;
    if (failing(host)) worst = Presumption::kInDoubt;
  }
  return worst;
}

bool Detector::is_out_of_reach(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found != doubts_.end() && found->second.rounds > kLeastRounds && reachable_.contains(host);
}

Time Detector::last_heard(const Endpoint& host) const {
  const auto last = heard_.find(host);
  const auto found = doubts_.find(host);
  // A host that is in no doubt answers whenever it is probed.
  if (found == doubts_.end()) return kForever;
  return std::max(found->second.vouched, last != heard_.end() ? last->second : kNever);
}

bool Detector::pressed(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found != doubts_.end() && found->second.pressing_rounds > 0;
}

std::optional<Endpoint> Detector::bridge_to(const Endpoint& host) const {
  const auto found = doubts_.find(host);
  return found == doubts_.end() || found->second.rounds < 2 ? std::nullopt : found->second.bridge;
}

// A cut stops what comes in and the answers together. A queue on the way out stops only the answers, and one
// on the way in lets through the traffic that fills it. Queues keep their order, so once a late packet has
// had its answer, the probes before it have had their chance. After kLongestQueue, a link that only brings
// packets in counts as cut.
bool Detector::is_congested(Time asked, Time now) const {
  if (lag_ >= kTick && now < asked + kLeastRounds * kTick + lag_) return true;
  return traffic_ > round_trip_ + 2 * kHeartbeat && now - traffic_ < kAlarmAt &&
         round_trip_ < asked + kLeastRounds * kTick && now - asked < kLongestQueue;
}

// A new agent does not yet know who hears a host that has never answered it, unless its predecessor has
// asked.
bool Detector::is_any_behind(Time asked, Time now) const {
  return std::ranges::any_of(unanswered_since(asked), [&](const Endpoint& host) {
    const Time prompt = prompt_.at(host);
    const auto found = doubts_.find(host);
    const Doubt state = found != doubts_.end() ? found->second : Doubt();
    const Time alive = last_alive(host, state);
    const bool is_unknown = !heard_.contains(host) && !(state.was_silent && alive < prompt);
    return now - prompt < kLongestQueue && (alive > prompt + kPressingAt || is_unknown);
  });
}

std::vector<Endpoint> Detector::unanswered_since(Time asked) const {
  std::vector<Endpoint> hosts;
  for (const auto& [host, prompt] : prompt_) {
    if (is_unanswered(host, asked)) hosts.push_back(host);
  }
  return hosts;
}

bool Detector::is_unanswered(const Endpoint& host, Time asked) const {
  const auto found = prompt_.find(host);
  return found != prompt_.end() && found->second < asked && !silence_of(host);
}

Time Detector::answered_until(const Endpoint& host, Time now) const {
  const auto last = answered_.find(host);
  const bool is_answering = last != answered_.end() && now - last->second < kPatience;
  return is_answering ? std::max(prompt_.at(host), now - kLongestQueue) : kForever;
}

std::vector<Detector::Suspect> Detector::suspects() const {
  std::vector<Suspect> hosts;
  for (const auto& [host, state] : doubts_) {
    const bool fading = state.silent || reaches(state.silence, kFadingAt);
    const Time alive = last_alive(host, state);
    if (state.asked && (fading || state.unanswered > std::max(*state.asked, alive + kHeartbeat)))
      hosts.push_back(
          {host, alive + kHeartbeat, fading, std::min(state.probed, alive + kHeartbeat + kStaleVerdict)});
  }
  return hosts;
}

std::vector<Endpoint> Detector::unheard_since(Time time) const {
  std::vector<Endpoint> hosts;
  for (const auto& [host, state] : doubts_) {
    if (state.silent && *state.asked < time && last_alive(host, state) < time) hosts.push_back(host);
  }
  return hosts;
}

void Detector::doubt(const Endpoint& host, Time since) {
  std::optional<Time>& counted = doubts_[host].since;
  counted = std::min(counted.value_or(since), since);
}

void Detector::probe_routinely(Time now) {
  last_heartbeat_ = now;
  ++heartbeats_;
  for (const Endpoint& host : watched()) {
    Doubt& state = doubts_.try_emplace(host, Doubt{.since = now - kHeartbeat}).first->second;
    state.on_watch = state.is_routine = true;
  }
  for (const Endpoint& host : reachable_) {
    if (hash_of_host(host) % kSlowRound == heartbeats_ % kSlowRound)
      doubts_.try_emplace(host, Doubt{.since = now - kHeadStart, .is_routine = true});
  }
}

// Nobody here was probing for so long, so any host may have failed, or come back for a while.
void Detector::discount(Time lost, Time now) {
  for (const Endpoint& host : reachable_) doubts_.try_emplace(host);
  for (auto& [host, state] : doubts_) {
    state.rounds = state.pressing_rounds = state.wide_rounds = 0;
    if (state.silent) {
      state.stale_until = now + kPatience - kHeadStart;
      hurry(state.stale_until + kTick);
    } else if (state.since) {
      state.since = std::min(last_alive(host, state) + lost, now - kHeadStart);
    }
  }
}

// What is known outweighs what is assumed.
Time Detector::last_alive(const Endpoint& host, const Doubt& doubt) const {
  const auto last = heard_.find(host);
  return std::max({doubt.since.value_or(kNever), doubt.vouched, doubt.vms_heard,
                   last != heard_.end() ? last->second : kNever});
}

// True if in this round the silence of a watched host reaches `from`, and did not reach `to` before.
bool Detector::watch_passes(Time from, Time to, Time now) const {
  return std::ranges::any_of(doubts_, [&](const auto& entry) {
    const Doubt& state = entry.second;
    if (!state.on_watch) return false;
    const Time alive = last_alive(entry.first, state);
    return state.relieved < alive && reaches(now - alive, from) && !reaches(state.silence, to);
  });
}

// Counts the pressing rounds, and gives the verdict.
void Detector::press(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) {
  if (!reaches(doubt.silence, kPressingAt)) {
    doubt.pressing_rounds = 0;
    return;
  }
  if (doubt.pressing_rounds == 0) {
    doubt.pressed_at = now;
    round.pressed.push_back(host);
  }
  // What this agent heard itself had waited in its queue. Hearsay is dated from the asking.
  const auto last = heard_.find(host);
  const bool is_first_hand = last != heard_.end() && now - doubt.silence <= last->second + kHeartbeat + kTick;
  const Time fell_silent = now - doubt.silence - (is_first_hand ? std::min(doubt.lag, lag_) : 0ms);
  if (doubt.pressing_rounds++ < kLeastRounds || !reaches(doubt.silence, kPatience) ||
      now < doubt.verdict_from || is_congested(std::max(doubt.pressed_at, fell_silent + kFadingAt), now))
    return;
  doubt.silent = true;
  doubt.review_until = std::max(doubt.review_until, now + kTick / 2);
  doubt.on_watch = false;
  doubt.pressing_rounds = 0;
  doubt.bridge.reset();
  mute_.erase(host);
  set_reachable(host, false);
  round.judged.push_back(host);
}

void Detector::probe(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) const {
  const bool hurried = now <= hurried_ || doubt.wide_rounds > 0;
  if (doubt.silent && !hurried && ticks_ % kSilentProbeTicks != 0) return;
  doubt.probed = now;
  ++doubt.rounds;
  round.echo.insert(round.echo.end(), doubt.pressing_rounds > 0 || (doubt.silent && hurried) ? kBurst : 1,
                    host);
  if (doubt.asked || doubt.pressing_rounds > 0) round.hail.push_back(host);
  if (!doubt.asked) doubt.asked = now;
}

// Each host that has missed a probe is asked about in each round: of the witnesses that last knew something,
// and of one more. That is in turn each of the nearest before it in the ring, or for a silent host each host
// there is. A host that is pressed or under review is also asked about everywhere.
void Detector::inquire(ProbeRound& round) {
  // While no answers come in time, a host that misses probes is as good a witness as any.
  const bool all_are_late = last_tick_ > round_trip_ + 2 * kHeartbeat;
  std::vector<Endpoint> witnesses;
  std::ranges::copy_if(reachable_, std::back_inserter(witnesses), [&](const Endpoint& host) {
    const auto found = doubts_.find(host);
    return !mute_.contains(host) &&
           (all_are_late || found == doubts_.end() || found->second.rounds <= kLeastRounds);
  });
  if (witnesses.empty()) return;
  const size_t count = witnesses.size();
  std::map<Endpoint, std::vector<Endpoint>> chosen;
  std::vector<Endpoint> pressed;
  for (const Endpoint& host : round.hail) {
    const Doubt& state = doubts_.at(host);
    if (state.wide_rounds > 0) pressed.push_back(host);
    const size_t place = std::ranges::lower_bound(witnesses, host) - witnesses.begin();
    const size_t turn =
        state.silent ? rotation_ % count : place + count - 1 - ticks_ % std::min(kWatchers, count);
    for (const auto& witness :
         std::set{state.bridge, state.witness, std::optional(witnesses[turn % count])}) {
      if (witness && witness != host && reachable_.contains(*witness)) chosen[*witness].push_back(host);
    }
  }
  round.inquiries.assign(chosen.begin(), chosen.end());
  const size_t wide =
      pressed.empty() ? 0
                      : std::clamp((count + kLeastRounds - 1) / kLeastRounds,
                                   std::min(kInquiriesARound, count * kMostRepeats), count * kMostRepeats);
  for (size_t made = 0; made < wide; ++made)
    round.inquiries.emplace_back(witnesses[rotation_++ % count], pressed);
  if (wide == 0) ++rotation_;
}

void Detector::set_reachable(const Endpoint& host, bool reachable) {
  const bool changed = reachable ? reachable_.insert(host).second : reachable_.erase(host) != 0;
  if (changed) digest_ ^= hash_of_host(host);
}

}  // namespace nearwire::fleet
