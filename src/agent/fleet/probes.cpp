// Which of the hosts in doubt a Membership probes in a round, and with how many packets.
#include "agent/fleet/membership.hpp"

namespace nearwire::fleet {
namespace {

// How many hosts may be probed in a round, besides the observed ones: in all, and with no connection at
// stake.
struct Ration {
  size_t in_all;
  size_t for_the_rest;
};
constexpr Ration kUsual{64, 16};
constexpr Ration kWhileNoneAnswers{64, 64};
constexpr Ration kBehindAQueue{8, 1};

}  // namespace

bool Membership::has_turn(const Endpoint& host) const {
  const uint64_t turns = (members_.size() + kTurnsARound - 1) / kTurnsARound;
  return (ticks_ + (members_.at(host).place ^ own_place_) % turns) % turns == 0;
}

// A late host would stay so, if all who have some business with it probed it until it was prompt.
bool Membership::is_left_to_observers(const Endpoint& host, const Doubt& doubt) const {
  const HostAlarm* alarm = alarm_about(host);
  return alarm != nullptr && alarm->shows_a_queue() && !doubt.is_observed && doubt.state != State::kSilent &&
         doubt.judging_rounds == 0;
}

// It does not wait for its turn. One that has just heard the host may be the only one that can.
bool Membership::is_eager(const Endpoint& host, const Doubt& doubt, Part part, Time now) const {
  if (doubt.is_observed) return is_small() || !is_slow(host, now) || now - doubt.probed > kTick + kTick / 2;
  if (doubt.cause == Cause::kHearsay && now - doubt.inquired <= kHeartbeat &&
      now - doubt.alarmed >= kPressingAt)
    return true;
  if (now < doubt.review_until || now - members_.at(host).heard < kPatience) return true;
  return part == Part::kSpokesman && (doubt.rounds <= kLeastRounds || reaches(doubt.silence, kAlarmAt));
}

// Those that have waited longest stay, and those with connections at stake have a start on the rest. Each
// host begins at its own place in the ring.
void Membership::keep_to_ration(std::vector<Probe>& probes, Time now) const {
  if (is_small()) return;
  const auto is_other = [this](const Probe& probe) { return !doubt_of(probe.host).is_observed; };
  std::multimap<std::pair<Time, uint64_t>, Probe> waiting;
  for (const Probe& probe : probes) {
    if (!is_other(probe)) continue;
    const Doubt& doubt = doubt_of(probe.host);
    const Time since = std::max(doubt.probed, std::min(doubt.began, now) - kTick);
    waiting.emplace(std::pair(since - (now < doubt.review_until ? kPatience : 0ms),
                              members_.at(probe.host).place - own_place_),
                    probe);
  }
  std::erase_if(probes, is_other);
  Ration left = link.is_slow() ? kBehindAQueue : link.is_unanswered(now) ? kWhileNoneAnswers : kUsual;
  for (const auto& [order, probe] : waiting) {
    const bool is_at_stake = now < doubt_of(probe.host).review_until;
    if (left.in_all == 0 || (!is_at_stake && left.for_the_rest == 0)) continue;
    --left.in_all;
    left.for_the_rest -= is_at_stake ? 0 : 1;
    probes.push_back(probe);
  }
}

void Membership::probe(const Endpoint& host, Doubt& doubt, Part part, Time now, ProbeRound& round) {
  owe(host, now).probed = doubt.probed = now;
  doubt.since = doubt.since.value_or(now - kHeadStart);
  doubt.asked = doubt.asked.value_or(now);
  if (doubt.cause == Cause::kGuess) doubt.cause = Cause::kOwn;
  ++doubt.rounds;
  if (doubt.state == State::kSilent) round.missed.push_back(host);
  if (doubt.state == State::kAsked) return round.echo.push_back(host);
  // A burst sorts out random loss. Many hosts or many doubts have enough probes between them.
  const bool is_one_of_few =
      doubt.is_observed ? !has_many_doubts_ || doubt.rounds == 2
                        : !has_many_doubts_ &&
                              (members_.size() < kTurnsARound || now - members_.at(host).heard < kPatience);
  if (!is_one_of_few || (!is_small() && is_slow(host, now)))
    return (doubt.rounds % 3 == 2 ? round.hail : round.echo).push_back(host);
  const bool is_urgent = doubt.state == State::kSilent
                             ? doubt.judging_rounds > 0 || (now <= hurried_ && doubt.is_observed)
                             : part != Part::kBystander && reaches(doubt.silence, kAlarmAt - kTick);
  round.echo.insert(round.echo.end(), is_urgent ? kBurst : 1, host);
  round.hail.push_back(host);
}

}  // namespace nearwire::fleet
