// What a Membership does when more hosts are in doubt than a host has observers. To pursue each as if it were
// the only one would overload a link that many hosts share.
//
//   Load        When                                 What it sends                     Verdicts
//   few doubts                                       all that membership.hpp lists     on time
//   many        a rack has died, or is cut off       probes in turns, few inquiries    on time, unless some
//   of
//                                                                                      the many are coming
//                                                                                      back
//   overloaded  see overload.hpp                     an idle host's probes, a ration   wait
#include "agent/fleet/membership.hpp"

namespace nearwire::fleet {

void Membership::weigh_load(bool was_held_up, Time now) {
  size_t missed = 0;
  size_t lasting = 0;
  size_t unreached = 0;
  size_t failed = 0;
  size_t pressed = 0;
  for (const auto& [host, doubt] : doubts_) {
    if (doubt.state == State::kSilent) {
      if (doubt.judging_rounds > 0 || doubt.silence < kStaleVerdict) ++lasting;
      continue;
    }
    if (doubt.rounds > 0) ++missed;
    if (doubt.rounds > (doubt.alarmed == kNever ? 1 : 0)) ++lasting;
    if (doubt.rounds > 2) ++unreached;
    if (doubt.is_pursued && reaches(doubt.silence, kAlarmAt)) ++failed;
    if (doubt.state == State::kPressed) ++pressed;
  }
  misses_most_ = missed > std::max(kObservers, ring_.size() / 2);
  has_many_doubts_ = misses_most_ || lasting > kObservers;
  presses_few_ = pressed > 0 && std::max(failed, pressed) <= kObservers / 4;
  if (!link.is_unanswered(now)) link_answered_ = now;
  if (was_held_up && members_.size() > kObservers) overload.note_sign();
  overload.begin_round(has_many_doubts_ || was_held_up);
  load_ = overload.is_on() ? Load::kOverloaded : unreached > kObservers ? Load::kMissesMany : Load::kLight;
  const bool are_coming_back =
      (pressed > kObservers && now - reprieved_ < kPatience) || (has_many_doubts_ && overload.is_near(now));
  link.set_overloaded(overload.is_on() || overload.is_on_for_witnesses(now) || are_coming_back);
}

// Its host has been heard.
void Membership::note_end_of(const Doubt& doubt) {
  if (members_.size() <= kObservers) return;
  if (has_many_doubts_ && doubt.rounds > kLeastRounds && last_tick_ - healing_until_ > kErrorDue) {
    // If the rest came back in their turns, that would look like an overload.
    healing_until_ = last_tick_ + kHeartbeat + kTick / 2;
    hurry(healing_until_);
  }
  if (doubt.state == State::kPressed && doubt.is_pursued) reprieved_ = last_tick_;
  if (doubt.probed == last_tick_ && (!doubt.is_observed || doubt.rounds > 1)) overload.note_prompt_answer();
  // Doubts also keep turning out wrong across a cut in one direction, and behind this host's own queue.
  const bool is_explained =
      is_bridged() || (link.is_unanswered(last_tick_) && last_tick_ - link_answered_ < kLongestQueue);
  const Time lasted = last_tick_ - doubt.began;
  if (overload.is_on() ? reaches(lasted, kAlarmAt + kTick)
                       : reaches(lasted, kAlarmAt - kTick) && doubt.is_pursued && !is_explained)
    overload.note_sign();
}

void Membership::note_reports(const std::vector<WitnessReport>& reports, Load load, Time inquired, Time now) {
  if (!reports.empty()) overload.note_witness(load == Load::kOverloaded, now);
  if (load != Load::kLight) return;
  const size_t answering = std::ranges::count_if(reports, [](const WitnessReport& report) {
    return report.silent_for == 0ms && report.heard_ago <= kHeartbeat;
  });
  if (answering > std::max(kObservers, reports.size() / 2) && now - inquired < kTick) bridged_ = now;
}

bool Membership::has_turn(const Endpoint& host, uint64_t turns) const {
  return seeks_across_cut() || (ticks_ + place_of(host)) % turns == 0;
}

// False if it is to be probed in full: in its first rounds, which sort out random loss, or near its verdict.
bool Membership::probe_in_turn(const Endpoint& host, const Doubt& doubt, ProbeRound& round) const {
  if (!has_many_doubts_ || (doubt.rounds <= 2 && !misses_most_) ||
      (presses_few_ && doubt.state == State::kPressed))
    return false;
  const bool is_vouched_for = last_tick_ - doubt.began > kErrorDue && !failing(host);
  const uint64_t turns = is_vouched_for ? kTurns * kTurns : kTurns;
  if (doubt.rounds == 1 || last_tick_ < healing_until_ || has_turn(host, doubt.is_observed ? 2 : turns))
    round.echo.push_back(host);
  if (doubt.rounds > 1 && has_turn(host, doubt.is_observed ? kTurns : kTurns * kTurns))
    round.hail.push_back(host);
  return true;
}

// An idle host's probes, and one each for the few that have waited longest. Nobody is told of a doubt, and
// silences count only afterwards. But the doubts about many dead hosts would bring the overload back for
// ever, so those are judged at last. Their connections still wait for a review.
Membership::ProbeRound Membership::rationed_round(Time now) {
  ProbeRound round;
  std::vector<std::tuple<Time, uint64_t, Endpoint>> waiting;
  const uint64_t own_place = place_of(self_);
  for (auto& [host, doubt] : doubts_) {
    if (now < doubt.greeted_until) continue;
    doubt.began = std::min(doubt.began, now);
    doubt.vouched = std::max(doubt.vouched, excused_until(host, now));
    doubt.pressing_rounds = doubt.judging_rounds = 0;
    if (doubt.state == State::kSilent) {
      doubt.stale_until = now + kPatience - kHeadStart;
      doubt.silence = now - last_alive(host, doubt);
    } else if (doubt.rounds > kPatience / kTick &&
               now - std::max({doubt.began, doubt.vouched, doubt.vms_heard}) > kLongestQueue) {
      doubt.since = doubt.began;
      judge(host, doubt, now, round);
    } else {
      doubt.since = now - kHeadStart;
      doubt.silence = kHeadStart;
      doubt.state = doubt.asked ? State::kSuspect : State::kAsked;
    }
    if (doubt.is_observed && !doubt.asked) {
      probe(host, doubt, Part::kBystander, now, round);
    } else {
      waiting.emplace_back(std::max(doubt.probed, doubt.began), place_of(host) - own_place, host);
    }
  }
  std::ranges::sort(waiting);
  waiting.resize(std::min(waiting.size(), overload.ration()));
  for (const auto& [since, place, host] : waiting)
    probe(host, doubts_.at(host), Part::kBystander, now, round);
  return round;
}

}  // namespace nearwire::fleet
