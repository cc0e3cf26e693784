// Whom a Membership asks about the hosts that it doubts, what it answers, and what it makes of an answer.
#include <set>

#include "agent/fleet/membership.hpp"
#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

// Datagrams in a round, to the witnesses that are chosen for each doubt.
constexpr size_t kMostInquiries = 6;
// A judge or spokesman also asks any witnesses: in a small fleet all, with repeats against loss. In a large
// one the alarms do that, and a few are enough for the agents of 0.5.0, which take no alarms.
constexpr size_t kMostRepeats = 4;
constexpr size_t kSampledAmongMany = 2;
constexpr size_t kSampledByAll = 384;  // in between, all hosts together ask so many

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
  Doubt& doubt =
      doubts_.try_emplace(host, Doubt{.cause = is_small() ? Cause::kOwn : Cause::kHearsay}).first->second;
  doubt.greeted_until = kNever;
  doubt.inquired = now;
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
    if (members_.size() >= kTurnsARound && now < doubt.verdict_from)
      report.silent_for = std::min(report.silent_for, kShortCut);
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

// The witnesses that are asked about most hosts stay. Equals take turns, and so do the hosts of too long a
// list.
void Membership::keep_to_ration(std::map<Endpoint, std::vector<Endpoint>>& inquiries) const {
  if (is_small() || (members_.size() < kTurnsARound && !link.is_slow())) return;
  std::vector<std::tuple<size_t, uint64_t, Endpoint>> order;
  order.reserve(inquiries.size());
  for (const auto& [witness, hosts] : inquiries)
    order.emplace_back(hosts.size(), members_.at(witness).place * (2 * ticks_ + 1), witness);
  std::ranges::sort(order, std::greater());
  size_t left = link.is_slow() ? 1 : kMostInquiries / (has_many_doubts_ ? 2 : 1);
  for (const auto& [size, turn, witness] : order) {
    std::vector<Endpoint>& hosts = inquiries.at(witness);
    const size_t room = std::min(size, left * kHostsPerInquiry);
    std::rotate(hosts.begin(), hosts.begin() + static_cast<ptrdiff_t>(ticks_ * room % size), hosts.end());
    hosts.resize(room);
    left -= (room + kHostsPerInquiry - 1) / kHostsPerInquiry;
    if (room == 0) inquiries.erase(witness);
  }
}

// Each host that has missed a probe is asked about in each round: of the witnesses that last knew something,
// and of one more. That is in turn each of its observers. After an alarm it is each of this host's own, which
// a partial cut may keep the alarm from, and after a verdict any host. A doubt from hearsay is only passed
// along to the witness that has answered it, and only while somebody asks.
void Membership::inquire(ProbeRound& round, Time now) {
  // While no answers come in time, a host that misses probes is as good a witness as any.
  const bool all_are_late = link.is_unanswered(now);
  std::vector<Endpoint> witnesses;
  std::ranges::copy_if(ring_, std::back_inserter(witnesses), [&](const Endpoint& host) {
    const HostAlarm* alarm = alarm_about(host);
    return (all_are_late || doubt_of(host).rounds <= kLeastRounds) &&
           (alarm == nullptr || !alarm->shows_a_queue());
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
    if (!is_small() && is_slow(host, now) && !reaches(doubt.silence, kAlarmAt)) continue;
    if (doubt.cause == Cause::kHearsay && (now - doubt.inquired > kHeartbeat || doubt.vouched == kNever))
      continue;
    std::set<std::optional<Endpoint>> asked{doubt.bridge, doubt.witness};
    if (doubt.cause != Cause::kHearsay) asked.insert(witnesses[turn % count]);
    if (!is_silent && doubt.cause != Cause::kHearsay && (!doubt.bridge || doubt.bridge == last_bridge_))
      asked.insert(last_bridge_);
    for (const auto& witness : asked) {
      if (witness && witness != host && is_reachable(*witness)) round.inquiries[*witness].push_back(host);
    }
  }
  keep_to_ration(round.inquiries);
  // A review is over before an alarm could have gone round.
  const bool is_review = std::ranges::any_of(round.tried, [this](const Endpoint& host) {
    const auto silence = silence_of(host);
    return silence && !silence->is_fresh;
  });
  size_t few = std::max(has_many_doubts_ ? 0 : kSampledAmongMany, kSampledByAll / members_.size());
  if (members_.size() < kTurnsARound ? !has_many_doubts_ : is_review && round.tried.size() <= kObservers)
    few = kTurnsARound;
  few = link.is_slow() && !is_small() ? 0 : std::min({few, kTurnsARound, count * kMostRepeats});
  for (size_t made = 0; made < few && !round.tried.empty(); ++made)
    round.sampled.push_back(witnesses[(rotation_ + made) % count]);
  for (size_t made = 0; made < few && !round.accused.empty(); ++made)
    round.alarmed.push_back(witnesses[(rotation_ + made) % count]);
  rotation_ += std::max(round.sampled.size(), round.alarmed.size());
}

}  // namespace nearwire::fleet
