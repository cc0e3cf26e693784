// Which alarms a Membership raises, whom it passes alarms on to, and what it makes of those of others.
#include "agent/fleet/membership.hpp"
#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kMostObjections = 8;  // in a round

}  // namespace

// An alarm about a silence brings a doubt, and any alarm a debt. Neither brings a probe out of turn.
std::vector<Endpoint> Membership::take_alarms(const std::vector<HostAlarm>& alarms, Time sent, Time now) {
  std::vector<Endpoint> known_better;
  for (HostAlarm told : alarms) {
    for (Time* time : {&told.since, &told.until, &told.heard, &told.prompt, &told.answered}) *time += sent;
    const auto found = by_place_.find(told.place);
    if (found == by_place_.end()) continue;
    const Endpoint& host = found->second;
    Member& member = members_.at(host);
    const bool is_news = alarms_.merge(told, now);
    const HostAlarm& alarm = *alarms_.find(told.place);
    const Doubt& known = doubt_of(host);
    if (told.is_of_silence() && known_better.size() < kHostsPerInquiry &&
        std::max({member.heard, known.vouched, known.vms_heard, excused_until(host, now)}) >
            told.alive() + kTick)
      known_better.push_back(host);
    if (!is_news || known.is_observed) continue;
    member.prompt = std::max(member.prompt, alarm.prompt);
    if (alarm.is_of_lateness()) debts_.try_emplace(host);
    if (!alarm.is_of_lateness() && debts_.contains(host) && debts_.at(host).probed <= alarm.prompt)
      debts_.erase(host);
    if (!doubts_.contains(host) && (!alarm.is_of_silence() || alarm.until <= member.heard)) continue;
    Doubt& doubt = doubts_.try_emplace(host, Doubt{.cause = Cause::kHearsay}).first->second;
    if (!doubt.is_accused) doubt.alarmed = now;
    if (doubt.state != State::kSilent) doubt.since = alarm.alive();
    if (!alarm.is_of_silence()) continue;
    doubt.greeted_until = kNever;
    reopen(host, now);
  }
  if (!known_better.empty() && ++objections_ > (link.is_slow() ? 1 : kMostObjections)) return {};
  return known_better;
}

// Observers tell of a silence, of lateness and of the end of either. Any other host speaks only if it has had
// no alarm, and has had the time to ask them. A host whose own link is slow or cut has nothing to tell.
void Membership::raise_alarms(const ProbeRound& round, Time now) {
  if (is_small() || link.is_slow() || link.is_unanswered(now)) return;
  const auto raise = [&](const Endpoint& host) {
    const Doubt& doubt = doubt_of(host);
    const Member& member = members_.at(host);
    const Time heard = std::max({member.heard, doubt.vouched, doubt.vms_heard});
    // Only what its own probes have shown.
    const Time since = doubt.rounds > 2
                           ? std::max({*doubt.since, *doubt.asked - kHeartbeat, link.answered_since(now)})
                           : now;
    alarms_.merge({member.place, since, now, heard, member.prompt, member.answered}, now);
  };
  for (const auto* hosts : {&round.accused, &round.tried}) {
    for (const Endpoint& host : *hosts) {
      const Doubt& doubt = doubts_.at(host);
      if (now - doubt.probed < kHeartbeat && now >= doubt.verdict_from &&
          (doubt.is_observed ||
           (now - doubt.alarmed >= kPressingAt && doubt.judging_rounds > 0 && doubt.rounds > kLeastRounds)))
        raise(host);
    }
  }
  for (const Endpoint& host : nearest_observed()) {
    const Member& member = members_.at(host);
    const HostAlarm* alarm = alarm_about(host);
    const Time waited = now - member.prompt;
    if (excused_until(host, now) == now) continue;
    // A host that is heard, and does not answer in time, may have a VM and the news of it in its queue.
    const bool is_late = debts_.contains(host) && reaches(waited, kPressingAt) && waited < kLongestQueue;
    const bool is_over =
        alarm != nullptr && ((alarm->is_of_silence() && member.heard > alarm->alive() + kTick) ||
                             (alarm->is_of_lateness() && member.prompt > alarm->prompt + kTick));
    if (is_late || is_over) raise(host);
  }
}

// The first addressee is in turn each of this host's observers, which a partial cut may keep from all the
// rest.
void Membership::pass_alarms_on(ProbeRound& round, Time now) {
  const size_t count = ring_.size();
  // What has waited in a queue may seem newer than it is.
  if (alarms_.empty() || count == 0 || link.is_slow()) return;
  std::vector<std::vector<HostAlarm>> lists = alarms_.take_lists(now);
  const size_t own = std::ranges::lower_bound(ring_, own_place_, {}, place_of) - ring_.begin();
  for (size_t tried = 0; tried <= count && round.alarms.size() < lists.size(); ++tried) {
    const Endpoint& host =
        ring_[(tried == 0 ? own + count - 1 - ticks_ % std::min(kObservers, count) : rotation_++) % count];
    const HostAlarm* alarm = alarm_about(host);
    if (is_mute(host) || doubt_of(host).rounds > kLeastRounds || (alarm != nullptr && alarm->is_of_silence()))
      continue;
    round.alarms.emplace_back(host, std::move(lists[round.alarms.size()]));
  }
}

// What rests only on others' word ends when they stop saying it.
void Membership::drop_hearsay(Time now) {
  alarms_.drop_old(now);
  for (auto next = doubts_.begin(); next != doubts_.end();) {
    const auto& [host, doubt] = *next;
    const HostAlarm* alarm = alarm_about(host);
    const bool is_over = alarm != nullptr && !alarm->is_of_silence();
    const bool is_kept =
        doubt.cause == Cause::kHearsay
            ? now - doubt.inquired <= kAlarmAt || (now - doubt.alarmed < kShortCut && !is_over)
            : !is_over || !(alarm->shows_a_queue() || doubt.cause == Cause::kGuess);
    if (is_kept || doubt.is_observed || !is_reachable(host)) {
      ++next;
      continue;
    }
    if (debts_.contains(host)) debts_.at(host).probed = kNever;
    next = doubts_.erase(next);
  }
  std::erase_if(debts_, [&](const auto& entry) {
    return entry.second.probed == kNever && !doubts_.contains(entry.first) &&
           alarm_about(entry.first) == nullptr;
  });
}

}  // namespace nearwire::fleet
