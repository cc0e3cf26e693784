#include "agent/fleet/membership.hpp"

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

// Silent hosts take turns to be probed, so that many cost no more than a few.
constexpr size_t kSilentProbeTicks = 5;
constexpr size_t kSilentProbedTogether = 3;

}  // namespace

Membership::Membership(const Endpoint& self) : self_(self), digest_(own_place_), rotation_(digest_) {}

uint64_t Membership::place_of(const Endpoint& host) {
  const auto& bytes = host.address.bytes;
  return hash_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}) * (2 * host.port + 1);
}

void Membership::admit(const Endpoint& host) {
  if (members_.try_emplace(host, Member{place_of(host)}).second) by_place_[place_of(host)] = host;
  doubts_[host].cause = Cause::kOwn;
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
  by_place_.erase(place_of(host));
  doubts_.erase(host);
  debts_.erase(host);
  pauses_.erase(host);
}

bool Membership::heard(const Endpoint& host, Time time, bool by_network) {
  if (by_network) link.note_traffic(time);
  Member& member = members_.at(host);
  member.heard = std::max(member.heard, time);
  const Doubt& ended = doubt_of(host);
  const bool waits_for_turn = !is_small() && doubts_.contains(host) &&
                              (!ended.since || ended.cause == Cause::kGuess) &&
                              ended.cause != Cause::kHearsay;
  if (time < ended.asked.value_or(ended.greeted_until != kNever || waits_for_turn ? kNever : kForever))
    return false;
  // Others may have come back with it.
  if (ended.state == State::kSilent) hurry(last_tick_ + kHeartbeat);
  if (ended.is_observed && ended.rounds > 2 && ended.began < doubted_all_)
    std::erase_if(doubts_, [](const auto& entry) { return entry.second.cause == Cause::kGuess; });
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
  const auto debt = debts_.find(host);
  if (debt != debts_.end() && debt->second.probed != kNever && time >= debt->second.probed)
    debts_.erase(debt);
}

void Membership::review(const Endpoint& host, Time until) {
  if (!doubts_.contains(host)) return;
  doubts_.at(host).review_until = until;
  doubts_.at(host).cause = Cause::kOwn;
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
  objections_ = 0;
  drop_hearsay(now);
  const auto misses = [&](const Endpoint& host) {
    return debts_.contains(host) && now - members_.at(host).prompt > kAlarmAt;
  };
  link.note_losses(!is_small() && std::cmp_greater_equal(std::ranges::count_if(nearest_observed(), misses),
                                                         kObservers / 2),
                   now);
  choose_whom_to_ask(now);
  const auto is_lasting = [](const auto& entry) {
    const Doubt& doubt = entry.second;
    return doubt.state == State::kSilent ? doubt.judging_rounds > 0 : doubt.rounds > 1;
  };
  has_many_doubts_ = std::cmp_greater(std::ranges::count_if(doubts_, is_lasting), kObservers);
  const size_t turns =
      std::max((unheard_since(kForever).size() + kSilentProbedTogether - 1) / kSilentProbedTogether,
               1 + members_.size() / (kSilentProbeTicks * kTurnsARound));
  size_t turn = ++ticks_ / kSilentProbeTicks + (is_small() ? 0 : own_place_ % turns);

  ProbeRound round;
  std::vector<Probe> probes;
  for (auto& [host, doubt] : doubts_) {
    if (now < doubt.greeted_until) continue;
    // Its silence counts from its first probe.
    if (!doubt.since && !doubt.is_observed && !is_small()) {
      if (!is_left_to_observers(host, doubt)) probes.push_back({host, Part::kBystander});
      continue;
    }
    advance(host, doubt, doubt.probed == last, now, round);
    const Part part = play_part(host, doubt, doubt.probed == last, now, round);
    if (is_left_to_observers(host, doubt)) continue;
    if (doubt.state != State::kSilent
            ? is_eager(host, doubt, part, now) || (!doubt.is_observed && !link.is_slow() && has_turn(host))
            : doubt.judging_rounds > 0 || (now <= hurried_ && (doubt.is_observed || has_turn(host))) ||
                  (ticks_ % kSilentProbeTicks == 0 && turn++ % turns == 0))
      probes.push_back({host, part});
    if (doubt.state != State::kAsked && doubt.state != State::kSilent &&
        (doubt.rounds > 0 || now - doubt.inquired <= kHeartbeat))
      round.missed.push_back(host);
  }
  keep_to_ration(probes, now);
  for (const auto& [host, part] : probes) probe(host, doubts_.at(host), part, now, round);
  round.listen_to_all = round.is_judging && link.seems_cut(now) && now - listened_ >= kPressingAt;
  if (round.listen_to_all) listened_ = now;
  raise_alarms(round, now);
  if (!round.missed.empty() || !round.accused.empty()) inquire(round, now);
  pass_alarms_on(round, now);
  return round;
}

// Nobody here was probing for so long, so a host may have failed, or come back for a while. Those that others
// observe are left to their alarms, since an agent that is short of time must not take on more.
void Membership::discount(Time lost, Time now) {
  for (const Endpoint& host : nearest_observed()) {
    doubts_.try_emplace(host).first->second.is_observed |= !is_small();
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
    for (const Endpoint& host : nearest_observed()) {
      Doubt& doubt = doubts_.try_emplace(host, routine).first->second;
      doubt.is_observed = true;
      doubt.cause = Cause::kOwn;
    }
    // A host that is known to be late is left to its observers, and a late answer pays no debt.
    for (const auto& [host, debt] : debts_) {
      if (is_seeking() || is_small() || (debt.probed != kNever && !is_slow(host, now)))
        doubts_.try_emplace(host, routine);
    }
  }
  for (const Endpoint& host : beyond_alarms()) {
    const bool is_in_touch = now - members_.at(host).heard < kShortCut;
    if (members_.size() > 2 * kTurnsARound ? has_turn(host) : last_heartbeat_ == now)
      doubts_.try_emplace(host,
                          Doubt{.since = now - kHeartbeat, .is_observed = is_mute(host) || is_in_touch});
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
  const bool is_behind_a_queue = !is_small() && link.is_slow() && !link.is_unanswered(now);
  if (failed < (ring_.size() > kObservers ? kObservers * 3 / 4 : 2) || !is_news || is_behind_a_queue ||
      now - doubted_all_ < kShortCut)
    return;
  if (ring_.size() > kObservers) doubted_all_ = now;
  for (const Endpoint& host : ring_) {
    Doubt& doubt = doubts_.try_emplace(host, Doubt{.since = now - kHeadStart}).first->second;
    doubt.cause = doubt.probed == kNever && !doubt.is_observed ? Cause::kGuess : Cause::kOwn;
  }
}

// The hosts whose observers are all out of reach or have no agent, so that no alarm about them would come.
std::vector<Endpoint> Membership::beyond_alarms() const {
  std::vector<Endpoint> hosts = observed();
  hosts.erase(hosts.begin(), hosts.begin() + static_cast<ptrdiff_t>(std::min(hosts.size(), kMostObserved)));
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
void Membership::advance(const Endpoint& host, Doubt& doubt, bool was_probed, Time now, ProbeRound& round) {
  // The greetings of many new agents can fill a slow link. So a new one waits for a host that it has never
  // heard, unless a witness knows of a whole silence.
  if (doubt.began == kForever && members_.size() >= kTurnsARound && members_.at(host).heard == kNever &&
      !doubt.was_silent)
    doubt.verdict_from = std::max(doubt.verdict_from, first_tick_ + kLongestQueue);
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
  if ((doubt.pressing_rounds == 0 || was_probed) && ++doubt.pressing_rounds == kLeastRounds + 1)
    doubt.tried = doubt.probed;
  // Those who probe it have had the time to hear of any witness here that knows better.
  const HostAlarm* alarm = alarm_about(host);
  const bool is_attested = alarm != nullptr && !doubt.is_observed && now >= doubt.review_until &&
                           reaches(alarm->until - std::max(alive, alarm->since), kPatience) &&
                           alarm->until >= doubt.began + kAlarmAt;
  const bool is_denied = alarm != nullptr && !reaches(now - alarm->heard, kPatience);
  if ((!is_tried(host, doubt, now) && !is_attested) || is_denied || !reaches(doubt.silence, kPatience) ||
      now < doubt.verdict_from || link.is_congested(std::max(doubt.pressed_at, fell_silent + kShortCut), now))
    return;
  judge(host, doubt, now, round);
}

// This host's own probes are enough for a verdict. Behind a queue they are few and may be dropped, so the
// observers must agree, or the longest queue must have passed.
bool Membership::is_tried(const Endpoint& host, const Doubt& doubt, Time now) const {
  if (doubt.pressing_rounds <= kLeastRounds) return false;
  if (is_small() || doubt.was_silent) return true;
  const HostAlarm* alarm = alarm_about(host);
  const bool is_agreed =
      alarm != nullptr &&
      reaches(alarm->until - std::max(last_alive(host, doubt), alarm->since), kPatience - kTick);
  if (link.is_surely_cut(now)) return true;
  if (!link.is_slow()) return is_agreed || reaches(now - *doubt.asked, kAskingThroughACut);
  if (!link.has_drained(doubt.tried)) return false;
  const auto is_dropped = [&](const Endpoint& other) {
    return now - members_.at(other).answered > kShortCut;
  };
  const bool drops_most =
      std::cmp_greater_equal(std::ranges::count_if(nearest_observed(), is_dropped), kObservers / 2);
  return is_agreed || (doubt.pressing_rounds > 3 * kLeastRounds &&
                       doubt.silence > (drops_most ? kPatient.with_one : kLongestQueue));
}

void Membership::judge(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) {
  doubt.state = State::kSilent;
  doubt.pressed_at = now;
  if (doubt.judging_rounds > 0) doubt.review_until = std::max(doubt.review_until, now + kTick / 2);
  doubt.bridge.reset();
  doubt.cause = Cause::kOwn;
  doubt.asked = doubt.asked.value_or(doubt.began);
  set_reachable(host, false);
  round.judged.push_back(host);
}

Membership::Part Membership::play_part(const Endpoint& host, Doubt& doubt, bool was_probed, Time now,
                                       ProbeRound& round) {
  const bool is_silent = doubt.state == State::kSilent;
  const bool is_relieved = now - doubt.alarmed < kPressingAt;
  // An observer keeps a new verdict fresh, so that a VM that arrives meanwhile waits for no review.
  const bool is_reviewed = now < doubt.review_until || (doubt.is_observed && doubt.silence < kErrorDue);
  const Part part = doubt.is_observed || (!is_relieved && doubt.cause != Cause::kHearsay) ? Part::kSpokesman
                    : is_reviewed                                                         ? Part::kJudge
                                                                                          : Part::kBystander;
  const bool is_judging =
      is_silent ? is_reviewed : doubt.state == State::kPressed && part != Part::kBystander;
  doubt.judging_rounds =
      is_judging ? doubt.judging_rounds + (doubt.judging_rounds == 0 || was_probed ? 1 : 0) : 0;
  round.is_judging |= is_judging;

  bool accuses = !is_silent && doubt.rounds >= 2 && reaches(doubt.silence, kAlarmAt);
  // A host that is heard, and does not answer in time, may have a VM and the news of it in its queue.
  if (doubt.is_observed && !is_silent && debts_.contains(host) && excused_until(host, now) != now &&
      reaches(now - members_.at(host).prompt, kPressingAt))
    accuses |= !std::exchange(debts_.at(host).is_told, true);
  doubt.is_accused = accuses &= part == Part::kSpokesman;
  if (accuses || is_judging) (accuses ? round.accused : round.tried).push_back(host);
  return part;
}

// Until then it is taken to have been prompt, or its observers would have said so.
Membership::Debt& Membership::owe(const Endpoint& host, Time from) {
  const auto [debt, is_new] = debts_.try_emplace(host);
  if (Time& prompt = members_.at(host).prompt; is_new) prompt = std::max(prompt, from - kHeartbeat);
  return debt->second;
}

bool Membership::calm() const {
  return alarms_.empty() && std::ranges::all_of(doubts_, [](const auto& entry) {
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

std::vector<Endpoint> Membership::nearest_observed() const {
  std::vector<Endpoint> hosts = observed();
  hosts.resize(std::min(hosts.size(), kMostObserved));
  return hosts;
}

const HostAlarm* Membership::alarm_about(const Endpoint& host) const {
  return alarms_.empty() ? nullptr : alarms_.find(members_.at(host).place);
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
    const HostAlarm* alarm = alarm_about(host);
    const Time alive = std::max(last_alive(host, doubt_of(host)), alarm == nullptr ? kNever : alarm->heard);
    const bool is_unknown = (member.heard == kNever || !member.has_answered) &&
                            debt.second.probed != kNever &&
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

bool Membership::is_slow(const Endpoint& host, Time now) const {
  const Member& member = members_.at(host);
  const HostAlarm* alarm = alarm_about(host);
  return link.is_slow() || (alarm != nullptr && alarm->shows_a_queue()) ||
         (now - member.answered < kShortCut && member.answered - member.prompt >= kHeartbeat);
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
