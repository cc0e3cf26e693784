#include "agent/fleet/membership.hpp"

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

// Silent hosts take turns to be probed, so that many cost no more than a few.
constexpr size_t kSilentProbeTicks = 5;
constexpr size_t kSilentProbedTogether = 3;

}  // namespace

Membership::Membership(const Endpoint& self) : self_(self), digest_(place_of(self)), rotation_(digest_) {}

uint64_t Membership::place_of(const Endpoint& host) {
  const auto& bytes = host.address.bytes;
  return hash_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}) * (2 * host.port + 1);
}

void Membership::admit(const Endpoint& host) {
  members_.try_emplace(host);
  doubts_.try_emplace(host);
}

void Membership::set_greeted(const Endpoint& host, Time until) {
  if (doubts_.contains(host) && members_.size() > kObservers) doubts_.at(host).greeted_until = until;
}

void Membership::resume(const Suspect& suspect, Time now) {
  if (!doubts_.contains(suspect.host)) return;
  Doubt& doubt = doubts_.at(suspect.host);
  if (suspect.nearly_silent || now - suspect.asked < kErrorDue) doubt.since = suspect.asked - kHeartbeat;
  // The host may have come back meanwhile, and be in a short cut now.
  const bool had_gap = suspect.probed != kNever && now - suspect.probed > kShortRestart;
  if (now - suspect.asked >= kStaleVerdict || had_gap) doubt.verdict_from = now + kPatience - kHeadStart;
  doubt.was_silent = suspect.nearly_silent;
  // Its VMs may be restored too late to ask for a review before the verdict.
  doubt.review_until = suspect.asked + kErrorDue;
}

void Membership::forget(const Endpoint& host) {
  set_reachable(host, false);
  members_.erase(host);
  doubts_.erase(host);
  debts_.erase(host);
  pauses_.erase(host);
}

bool Membership::heard(const Endpoint& host, Time time, bool by_network) {
  if (by_network) link.note_traffic(time);
  Member& member = members_.at(host);
  member.heard = std::max(member.heard, time);
  if (time < doubt_of(host).asked.value_or(doubt_of(host).greeted_until == kNever ? kForever : kNever))
    return false;
  // Others may have come back with it.
  if (doubt_of(host).state == State::kSilent) hurry(last_tick_ + kHeartbeat);
  note_end_of(doubt_of(host));
  doubts_.erase(host);
  if (member.is_reachable) return false;
  if (ring_.empty()) {
    for (auto& [other, doubt] : doubts_) doubt.pressing_rounds = std::min(doubt.pressing_rounds, 1);
  }
  set_reachable(host, true);
  return true;
}

bool Membership::heard_of(const Endpoint& host, Time time, Time now) {
  const auto found = doubts_.find(host);
  if (found == doubts_.end()) return false;
  Doubt& doubt = found->second;
  doubt.vouched = std::max(doubt.vouched, time);
  if (reaches(now - time, kShortCut) || is_reachable(host)) return false;
  if (doubt.state == State::kSilent) doubt.state = State::kSuspect;
  set_reachable(host, true);
  return true;
}

void Membership::set_vms_heard(const Endpoint& host, Time time) {
  if (doubts_.contains(host)) doubts_.at(host).vms_heard = time;
}

void Membership::note_prompt(const Endpoint& host, Time time) {
  const auto found = members_.find(host);
  if (found == members_.end()) return;
  found->second.prompt = std::max(found->second.prompt, time);
  found->second.answered = last_tick_;
  found->second.has_answered |= time >= first_tick_;
  if (debts_.contains(host) && time >= debts_.at(host).probed) debts_.erase(host);
}

void Membership::review(const Endpoint& host, Time until) {
  if (doubts_.contains(host)) doubts_.at(host).review_until = until;
}

void Membership::review_recent(Time until, Time now) {
  seeking_until_ = until;
  for (auto& [host, doubt] : doubts_) {
    if (doubt.state != State::kSilent || now - members_.at(host).prompt >= kLongestQueue) continue;
    doubt.review_until = std::max(doubt.review_until, until);
    reopen(host, now);
  }
}

void Membership::reopen(const Endpoint& host, Time now) {
  if (silence_of(host) && now - doubt_of(host).pressed_at >= kShortCut) doubts_.at(host).is_reopened = true;
}

Membership::ProbeRound Membership::tick(Time now) {
  const Time last = std::exchange(last_tick_, now);
  first_tick_ = std::min(first_tick_, now);
  const bool was_held_up = last != kNever && now - last >= kHeldUp;
  if (was_held_up) discount(now - last - kTick, now);
  weigh_load(was_held_up, now);
  choose_whom_to_ask(now);
  if (overload.is_on()) return rationed_round(now);
  const size_t turns = (unheard_since(kForever).size() + kSilentProbedTogether - 1) / kSilentProbedTogether;
  size_t turn = ++ticks_ / kSilentProbeTicks;

  ProbeRound round;
  for (auto& [host, doubt] : doubts_) {
    if (now < doubt.greeted_until) continue;
    advance(host, doubt, now, round);
    const Part part = play_part(host, doubt, now, round);
    if (doubt.state != State::kSilent || now <= hurried_ || doubt.judging_rounds > 0 ||
        (ticks_ % kSilentProbeTicks == 0 && turns != 0 && turn++ % turns == 0))
      probe(host, doubt, part, now, round);
  }
  round.listen_to_all = round.is_judging && link.seems_cut(now) && now - listened_ >= kPressingAt;
  if (round.listen_to_all) listened_ = now;
  if (!round.missed.empty() || !round.accused.empty()) inquire(round, now);
  return round;
}

// Nobody here was probing for so long, so a host may have failed, or come back for a while. Those that others
// observe are left to their alarms, since an agent that is short of time must not take on more.
void Membership::discount(Time lost, Time now) {
  for (const Endpoint& host : observed()) {
    doubts_.try_emplace(host);
    owe(host, now - lost);
  }
  for (auto& [host, doubt] : doubts_) {
    doubt.rounds = doubt.pressing_rounds = doubt.judging_rounds = 0;
    if (doubt.state == State::kSilent) {
      doubt.stale_until = now + kPatience - kHeadStart;
      hurry(doubt.stale_until + kTick);
    } else if (doubt.since) {
      doubt.since = std::min(last_alive(host, doubt) + lost, now - kHeadStart);
    }
  }
}

void Membership::choose_whom_to_ask(Time now) {
  if (reaches(now - last_heartbeat_, kHeartbeat)) {
    last_heartbeat_ = now;
    const Doubt routine{.since = now - kHeartbeat};
    for (const Endpoint& host : observed())
      doubts_.try_emplace(host, routine).first->second.is_observed = true;
    for (const auto& [host, debt] : debts_) doubts_.try_emplace(host, routine);
    for (const Endpoint& host : beyond_alarms()) doubts_.try_emplace(host, routine);
  }
  size_t failed = 0;
  bool is_news = false;
  for (const auto& [host, doubt] : doubts_) {
    if (!doubt.is_observed || !doubt.since || doubt.state == State::kSilent ||
        !reaches(now - std::max(*doubt.since, members_.at(host).heard), kAlarmAt))
      continue;
    ++failed;
    is_news |= doubt.rounds == 2;
  }
  if (failed < (ring_.size() > kObservers ? kObservers / 2 : 2) || !is_news || overload.is_on() ||
      now - probed_all_ < kShortCut)
    return;
  if (ring_.size() > kObservers) probed_all_ = now;
  for (const Endpoint& host : ring_) doubts_.try_emplace(host);
}

// The hosts whose observers are all out of reach, so that no alarm about them would come here.
std::vector<Endpoint> Membership::beyond_alarms() const {
  std::vector<Endpoint> hosts;
  const auto is_cut = [this](const auto& entry) { return is_out_of_reach(entry.first); };
  if (std::ranges::none_of(doubts_, is_cut)) return hosts;
  // The first turn of the ring is for the observers of its first hosts.
  for (size_t next = 0, unheard = 0; next < 2 * ring_.size(); ++next) {
    const Endpoint& host = ring_[next % ring_.size()];
    if (unheard >= kObservers && next >= ring_.size()) hosts.push_back(host);
    if (is_out_of_reach(host)) {
      ++unheard;
    } else if (!is_mute(host)) {
      unheard = 0;
    }
  }
  return hosts;
}

// Takes the steps of the table that time brings.
void Membership::advance(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) {
  doubt.began = std::min(doubt.began, now);
  doubt.since = doubt.since.value_or(now - kHeadStart);
  doubt.vouched = std::max(doubt.vouched, excused_until(host, now));
  const Time alive = last_alive(host, doubt);
  doubt.silence = now - alive;
  if (Time& longest = members_.at(host).silence; doubt.rounds > 1) longest = std::max(longest, doubt.silence);
  if (doubt.silence <= kHeartbeat + kTick) doubt.lag = link.lag();
  doubt.unanswered = doubt.probed;
  if (doubt.unanswered >= doubt.stale_until) doubt.confirmed = doubt.unanswered;
  if (doubt.state == State::kSilent) {
    if (!std::exchange(doubt.is_reopened, false)) return;
    doubt.pressed_at = now;
    round.is_witness = true;
    return round.pressed.push_back(host);
  }
  if (!reaches(doubt.silence, kPressingAt)) {
    // A sighting from before the first probe comes late, and shows nothing to be coming back.
    if (doubt.state == State::kPressed && doubt.is_pursued && alive > doubt.asked) reprieved_ = now;
    doubt.state = doubt.asked ? State::kSuspect : State::kAsked;
    doubt.pressing_rounds = 0;
    return;
  }
  doubt.state = State::kPressed;
  round.is_witness = true;
  if (excused_until(self_, now) == now && link.is_unanswered(now))
    doubt.verdict_from = now + kPatience - kHeadStart;
  if (doubt.pressing_rounds == 0) {
    doubt.pressed_at = now;
    round.pressed.push_back(host);
  }
  // What this agent heard itself had waited in its queue. Hearsay is dated from the asking.
  const bool is_first_hand = alive <= members_.at(host).heard + kHeartbeat + kTick;
  const Time fell_silent = alive - (is_first_hand ? std::min(doubt.lag, link.lag()) : 0ms);
  // Many that have lost their bridge are slow to find another.
  const bool lost_bridge =
      has_many_doubts_ && !presses_few_ && doubt.bridge && alive > doubt.began + kPressingAt;
  if (doubt.pressing_rounds++ < kLeastRounds ||
      !reaches(doubt.silence, lost_bridge ? 2 * kPatience : kPatience) || now < doubt.verdict_from ||
      link.is_congested(std::max(doubt.pressed_at, fell_silent + kShortCut), now))
    return;
  judge(host, doubt, now, round);
}

void Membership::judge(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) {
  doubt.state = State::kSilent;
  doubt.pressed_at = now;
  if (doubt.judging_rounds > 0) doubt.review_until = std::max(doubt.review_until, now + kTick / 2);
  doubt.bridge.reset();
  set_reachable(host, false);
  round.judged.push_back(host);
}

Membership::Part Membership::play_part(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) {
  const bool is_silent = doubt.state == State::kSilent;
  const bool is_relieved = now - doubt.alarmed < kPressingAt;
  // An observer keeps a new verdict fresh, so that a VM that arrives meanwhile waits for no review.
  const bool is_reviewed = now < doubt.review_until || (doubt.is_observed && doubt.silence < kErrorDue);
  const Part part = doubt.is_observed || !is_relieved ? Part::kSpokesman
                    : is_reviewed                     ? Part::kJudge
                                                      : Part::kBystander;
  const bool is_judging =
      is_silent ? is_reviewed : doubt.state == State::kPressed && part != Part::kBystander;
  doubt.judging_rounds = is_judging ? doubt.judging_rounds + 1 : 0;
  round.is_judging |= is_judging;

  bool accuses = !is_silent && doubt.rounds >= 2 && reaches(doubt.silence, kAlarmAt);
  // A host that is heard, and does not answer in time, may have a VM and the news of it in its queue.
  if (doubt.is_observed && !is_silent && debts_.contains(host) && excused_until(host, now) != now &&
      reaches(now - members_.at(host).prompt, kPressingAt))
    accuses |= !std::exchange(debts_.at(host).is_told, true);
  // One of many is named to everybody only once, by whoever is first.
  accuses &= part == Part::kSpokesman && (!has_many_doubts_ || doubt.is_observed || doubt.alarmed == kNever);
  has_new_alarm_ |= !std::exchange(doubt.is_accused, accuses) && accuses &&
                    (!has_many_doubts_ || (doubt.alarmed == kNever && now - doubt.began < kPressingAt));
  if (accuses || is_judging) (accuses ? round.accused : round.tried).push_back(host);
  return part;
}

// Until then it is taken to have been prompt, or its observers would have said so.
Membership::Debt& Membership::owe(const Endpoint& host, Time from) {
  const auto [debt, is_new] = debts_.try_emplace(host);
  if (Time& prompt = members_.at(host).prompt; is_new) prompt = std::max(prompt, from - kHeartbeat);
  return debt->second;
}

void Membership::probe(const Endpoint& host, Doubt& doubt, Part part, Time now, ProbeRound& round) {
  owe(host, now).probed = doubt.probed = now;
  doubt.asked = doubt.asked.value_or(now);
  ++doubt.rounds;
  if (doubt.state != State::kAsked) round.missed.push_back(host);
  if (overload.is_on()) return (doubt.rounds % 2 == 0 ? round.hail : round.echo).push_back(host);
  doubt.is_pursued |= part != Part::kBystander;
  if (probe_in_turn(host, doubt, round)) return;
  const bool is_urgent = doubt.state == State::kSilent
                             ? doubt.judging_rounds > 0 || (now <= hurried_ && doubt.is_observed)
                             : doubt.state != State::kAsked && part != Part::kBystander &&
                                   reaches(doubt.silence, kAlarmAt - kTick);
  round.echo.insert(round.echo.end(), is_urgent ? kBurst : 1, host);
  if (doubt.state != State::kAsked) round.hail.push_back(host);
}

bool Membership::calm() const {
  return std::ranges::all_of(doubts_, [](const auto& entry) {
    return entry.second.is_observed && entry.second.state == State::kAsked;
  });
}

bool Membership::is_reachable(const Endpoint& host) const {
  const auto found = members_.find(host);
  return found != members_.end() && found->second.is_reachable;
}

std::vector<Endpoint> Membership::observed() const {
  std::vector<Endpoint> hosts;
  size_t next = std::ranges::upper_bound(ring_, place_of(self_), {}, place_of) - ring_.begin();
  for (size_t observers = 0; observers < kObservers && hosts.size() < ring_.size(); ++next) {
    const Endpoint& host = hosts.emplace_back(ring_[next % ring_.size()]);
    if (!is_mute(host) && !pressed(host) && excused_until(host, kForever) <= last_tick_) ++observers;
  }
  return hosts;
}

bool Membership::would_observe(const Endpoint& host) const {
  const std::vector<Endpoint> hosts = observed();
  const uint64_t own = place_of(self_);
  return hosts.size() == ring_.size() || place_of(host) - own <= place_of(hosts.back()) - own;
}

std::optional<Membership::Silence> Membership::silence_of(const Endpoint& host) const {
  const Doubt& doubt = doubt_of(host);
  if (doubt.state != State::kSilent) return std::nullopt;
  return Silence{last_alive(host, doubt), doubt.confirmed, doubt.judging_rounds > kLeastRounds};
}

bool Membership::failing(const Endpoint& host) const {
  const Doubt& doubt = doubt_of(host);
  return doubt.state == State::kSilent || reaches(doubt.silence, kPressingAt - kTick);
}

Presumption Membership::worst_presumption() const {
  Presumption worst = Presumption::kNone;
  for (const auto& [host, doubt] : doubts_) {
    if (doubt.state == State::kSilent) return Presumption::kLost;
    if (failing(host)) worst = Presumption::kInDoubt;
  }
  return worst;
}

bool Membership::is_out_of_reach(const Endpoint& host) const {
  return doubt_of(host).rounds > kLeastRounds && is_reachable(host);
}

Time Membership::last_heard(const Endpoint& host) const {
  return doubts_.contains(host) ? std::max(doubts_.at(host).vouched, members_.at(host).heard) : kForever;
}

bool Membership::pressed(const Endpoint& host) const {
  return doubt_of(host).state == State::kPressed;
}

std::optional<Endpoint> Membership::bridge_to(const Endpoint& host) const {
  const Doubt& doubt = doubt_of(host);
  return doubt.rounds < 2 ? std::nullopt : doubt.bridge;
}

// A new agent does not yet know who hears a host that has never answered it, unless its predecessor has
// asked. What comes out of a queue meanwhile was meant for that predecessor. A host repeats its news only
// after the greeting and the start of the session, so an answer that left before those proves nothing.
bool Membership::is_any_behind(Time asked, Time now) const {
  return std::ranges::any_of(debts_, [&](const auto& debt) {
    const Endpoint& host = debt.first;
    const Member& member = members_.at(host);
    if (!is_unanswered(host, std::max(asked, std::max(first_tick_, member.met) + kPressingAt))) return false;
    // A machine that stands still keeps what it took in just before, and takes in nothing more.
    if (excused_until(host, now) == now && answered_until(host, now) == kForever)
      return member.prompt > asked - kErrorDue;
    const Time alive = last_alive(host, doubt_of(host));
    const bool is_unknown = (member.heard == kNever || !member.has_answered) &&
                            !(doubt_of(host).was_silent && alive < member.prompt);
    return now - member.prompt < kLongestQueue && (alive > member.prompt + kPressingAt || is_unknown);
  });
}

std::vector<Endpoint> Membership::unanswered_since(Time asked) const {
  std::vector<Endpoint> hosts;
  for (const auto& [host, debt] : debts_) {
    if (is_unanswered(host, asked)) hosts.push_back(host);
  }
  return hosts;
}

bool Membership::is_unanswered(const Endpoint& host, Time asked) const {
  return debts_.contains(host) && members_.at(host).prompt < asked &&
         (!silence_of(host) || doubt_of(host).vms_heard > last_tick_ - kPatience);
}

Time Membership::answered_until(const Endpoint& host, Time now) const {
  const auto found = members_.find(host);
  const bool is_answering = found != members_.end() && now - found->second.answered < kPatience;
  return is_answering ? std::max(found->second.prompt, now - kLongestQueue) : kForever;
}

bool Membership::answers_late(const Endpoint& host, Time now) const {
  const auto found = members_.find(host);
  return found != members_.end() && now - found->second.answered < kShortCut &&
         found->second.answered - found->second.prompt > kPressingAt;
}

std::vector<Membership::Suspect> Membership::suspects() const {
  std::vector<Suspect> hosts;
  for (const auto& [host, doubt] : doubts_) {
    const bool fading = doubt.state == State::kSilent || reaches(doubt.silence, kShortCut);
    const Time missed = last_alive(host, doubt) + kHeartbeat;
    if (doubt.asked && (fading || doubt.unanswered > std::max(*doubt.asked, missed)))
      hosts.push_back({host, missed, fading, std::min(doubt.probed, missed + kStaleVerdict)});
  }
  return hosts;
}

std::vector<Endpoint> Membership::unheard_since(Time time) const {
  std::vector<Endpoint> hosts;
  for (const auto& [host, doubt] : doubts_) {
    if (doubt.state == State::kSilent && *doubt.asked < time && last_alive(host, doubt) < time)
      hosts.push_back(host);
  }
  return hosts;
}

const Membership::Doubt& Membership::doubt_of(const Endpoint& host) const {
  static constexpr Doubt kBlank;
  const auto found = doubts_.find(host);
  return found == doubts_.end() ? kBlank : found->second;
}

Time Membership::excused_until(const Endpoint& host, Time now) const {
  return pauses_.contains(host) ? std::min(pauses_.at(host), now) : kNever;
}

// What is known outweighs what is assumed.
Time Membership::last_alive(const Endpoint& host, const Doubt& doubt) const {
  return std::max({doubt.since.value_or(kNever), doubt.vouched, doubt.vms_heard, members_.at(host).heard});
}

void Membership::set_reachable(const Endpoint& host, bool reachable) {
  if (std::exchange(members_.at(host).is_reachable, reachable) == reachable) return;
  digest_ ^= place_of(host);
  if (reachable) {
    ring_.insert(std::ranges::lower_bound(ring_, place_of(host), {}, place_of), host);
  } else {
    std::erase(ring_, host);
  }
}

}  // namespace nearwire::fleet
