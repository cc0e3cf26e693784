// Whom a Membership asks about the hosts that it doubts, what it answers, and what it makes of an answer.
#include <set>

#include "agent/fleet/membership.hpp"

namespace nearwire::fleet {
namespace {

// A judge makes this many inquiries in a round, and so does a spokesman at least. A small fleet repeats them
// against loss.
constexpr size_t kInquiriesARound = 32;
constexpr size_t kInquiriesAboutMany = 6;  // many hosts then ask, and what one learns spreads to the rest
constexpr size_t kMostRepeats = 4;

}  // namespace

// An agent that starts behind a queue has had no witness to ask until now.
void Membership::note_session(const Endpoint& host, Time now) {
  members_.at(host).met = now;
  if (std::exchange(has_witness_, true)) return;
  for (auto& [other, doubt] : doubts_) doubt.pressed_at = std::max(doubt.pressed_at, last_tick_);
}

WitnessReport Membership::testify(const Endpoint& host, const Endpoint& inquirer, bool is_alarm, Time now) {
  WitnessReport report{host};
  const auto member = members_.find(host);
  if (member == members_.end()) return report;
  report.heard_ago = std::min(now - std::max(member->second.heard, excused_until(host, now)), kGreatestAge);
  // An answer from this very round needs no new probe.
  if (!doubts_.contains(host) && (!member->second.is_reachable || (report.heard_ago < kTick && !is_alarm)))
    return report;
  Doubt& doubt = doubts_[host];
  doubt.greeted_until = kNever;
  // Of two spokesmen one stands down, but not for a host that does not answer it.
  if (is_alarm && (!doubt.is_accused || inquirer < self_) && doubt_of(inquirer).rounds <= kLeastRounds)
    doubt.alarmed = now;
  // The inquirer has been counting for longer, and may be the only one within reach that has.
  if (!doubt.witness) doubt.witness = inquirer;
  report.heard_ago = std::min(report.heard_ago, now - doubt.vouched);
  // Only what its own probes have shown, or a guess would go round and harden. They show nothing while no
  // host at all answers them.
  if (doubt.asked && doubt.unanswered >= *doubt.asked) {
    report.silent_for = std::max(
        1ms, now - std::max({*doubt.asked - kHeartbeat, last_alive(host, doubt), link.answered_since(now)}));
  }
  return report;
}

// Hearsay counts from when it was asked for. Otherwise it would gain the time in transit at each exchange,
// and two hosts could keep a dead one alive between them.
bool Membership::weigh(const WitnessReport& report, const Endpoint& witness, Time inquired, Time sent) {
  if (!doubts_.contains(report.host)) return false;
  Doubt& doubt = doubts_.at(report.host);
  const Time heard = inquired - report.heard_ago;
  if (!reaches(report.heard_ago, kPressingAt)) {
    if (report.silent_for == 0ms) doubt.bridge = last_bridge_ = witness;
    if (heard > doubt.vouched && doubt.bridge.value_or(witness) == witness) doubt.witness = witness;
  }
  if (report.silent_for > 0ms)
    doubt.since = std::min(doubt.since.value_or(kForever), sent - report.silent_for);
  if (reaches(report.silent_for, kPatience)) doubt.verdict_from = kNever;
  return heard_of(report.host, heard, sent);
}

void Membership::recommend(const Endpoint& host, const Endpoint& witness) {
  if (doubts_.contains(host)) doubts_.at(host).witness = witness;
}

// Each host that has missed a probe is asked about in each round: of the witnesses that last knew something,
// and of one more. That is in turn each of its observers. After an alarm it is each of this host's own, which
// a partial cut may keep the alarm from, and after a verdict any host.
// A new alarm goes to everybody at once, and is then repeated to each in every kLeastRounds.
void Membership::inquire(ProbeRound& round, Time now) {
  // While no answers come in time, a host that misses probes is as good a witness as any.
  const bool all_are_late = link.is_unanswered(now);
  std::vector<Endpoint> witnesses;
  std::ranges::copy_if(ring_, std::back_inserter(witnesses), [&](const Endpoint& host) {
    return all_are_late || doubt_of(host).rounds <= (has_many_doubts_ ? 1 : kLeastRounds);
  });
  if (witnesses.empty()) return;
  const size_t count = witnesses.size();
  for (const Endpoint& host : round.missed) {
    const Doubt& doubt = doubts_.at(host);
    const bool is_silent = doubt.state == State::kSilent;
    const Endpoint& observed =
        doubt.alarmed == kNever && (doubt.is_observed || !has_many_doubts_) ? host : self_;
    const size_t place =
        std::ranges::lower_bound(witnesses, place_of(observed), {}, place_of) - witnesses.begin();
    const size_t turn = is_silent ? place_of(self_) % count + ticks_
                                  : place + count - 1 - ticks_ % std::min(kObservers, count);
    std::set<std::optional<Endpoint>> asked{witnesses[turn % count]};
    if (!has_many_doubts_ || has_turn(host) ||
        (reaches(doubt.silence, kAlarmAt) && last_alive(host, doubt) > doubt.asked))
      asked.insert({doubt.bridge, doubt.witness});
    if (!is_silent && (!doubt.bridge || doubt.bridge == last_bridge_)) asked.insert(last_bridge_);
    for (const auto& witness : asked) {
      if (witness && witness != host && is_reachable(*witness)) round.inquiries[*witness].push_back(host);
    }
  }
  const bool is_about_many = has_many_doubts_ && !presses_few_;
  if (has_many_doubts_ && presses_few_)
    std::erase_if(round.accused,
                  [this](const Endpoint& host) { return !pressed(host) && !doubt_of(host).is_observed; });
  const size_t few = std::min(is_about_many ? kInquiriesAboutMany : kInquiriesARound, count * kMostRepeats);
  const size_t share = all_are_late                           ? 0
                       : std::exchange(has_new_alarm_, false) ? count
                       : is_about_many                        ? 0
                                                              : (count + kLeastRounds - 1) / kLeastRounds;
  for (size_t made = 0; made < few && !round.tried.empty(); ++made)
    round.sampled.push_back(witnesses[(rotation_ + made) % count]);
  for (size_t made = 0; made < std::max(few, share) && !round.accused.empty(); ++made)
    round.alarmed.push_back(witnesses[(rotation_ + made) % count]);
  rotation_ += std::max(round.sampled.size(), round.alarmed.size());
}

}  // namespace nearwire::fleet
