#include "agent/fleet/node.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

bool due(Time& next, Time period, Time now) {
  if (now < next) return false;
  next = now + period - kTick / 2;
  return true;
}

}  // namespace

Node::Node(const HostBoot& self, const Secret& secret, const std::vector<Endpoint>& seeds, uint64_t random,
           Patience patience, size_t directory_hosts)
    : self_(self),
      secret_(secret),
      patience_(patience),
      directory_hosts_(directory_hosts),
      random_(random),
      session_(random_() << 3 | 4),
      directory_(self),
      membership_(self.endpoint) {
  set_seeds(seeds);
}

void Node::learn(const AddressRecord& record, Time now) {
  const Address& named = record.host.endpoint.address;
  if (record.host.boot == self_.boot) leave_address(named, now);
  const AddressRecord* known = directory_.find(record.key);
  const bool is_news = record.stage == Stage::kSettled && (known == nullptr || record.supersedes(*known));
  directory_.merge(record, now);
  if (!is_news) return;
  if (record.key.tenant == kHostsTenant) return learn_of_host(record, now);
  const bool is_change = known != nullptr || takes_all_ || now - record.since < kLongestQueue;
  if (is_change && membership_.is_out_of_reach(record.host.endpoint))
    indirect_news_.emplace_back(now, record.key);
  // After a gap in what this agent has heard, an address that is new to it may have had an earlier owner.
  if (known == nullptr && (last_tick_ == kNever || now - last_gap_ < kGapMemory) && counters_.received != 0)
    effects_.changes.suspect.insert(record.key);
  // So may one whose owner is younger than the connection for which it has been looked up.
  if (const Follow* wish = known == nullptr && !takes_all_ ? following(record) : nullptr;
      wish != nullptr && (wish->is_for_a_sweep || now - record.since < kShortCut))
    effects_.changes.suspect.insert(record.key);
  if (const auto displaced = directory_.dossier(record.key)->displaced) {
    if (const auto silence = membership_.silence_of(displaced->host.endpoint))
      directory_.note_silent(displaced->host.endpoint, silence->began, now);
  }
  if (record.fate != VmFate::kRunning || named == self_.endpoint.address || record.host.boot == self_.boot)
    return;
  if (const AddressRecord* move = directory_.move_from(named);
      move != nullptr && (move->host.boot == record.host.boot || record.is_awaited()) &&
      is_ghost(record.host.endpoint))
    return;
  OtherHost& host = peer(record.host.endpoint);
  membership_.set_greeted(record.host.endpoint, kNever);
  if (host.silent) {
    // The host may be back, unnoticed so far.
    host.silence_from = now;
    membership_.hurry(host.silence_from + kTick);
  }
  if (host.silent || membership_.pressed(record.host.endpoint)) effects_.changes.suspect.insert(record.key);
}

Time Node::welcome(const Resident& vm, Arrival arrival, Time now) {
  // One that has crossed a partition has only now been cut off from the other side. Any other has been for as
  // long as this host, and the wait is only to see whether the partition has just healed.
  // Just after a healing the records are out of date, and the VM has far more likely come from a host that is
  // back.
  Time silence_from = now;
  for (const AddressKey& key : vm.keys) {
    const AddressRecord* known = directory_.find(key);
    if (arrival == Arrival::kNew && now - returned_ >= kCatchingUp && known != nullptr &&
        membership_.failing(known->host.endpoint))
      silence_from = now + patience_with(known->host.endpoint);
  }
  membership_.hurry(std::min(silence_from, now + kPatience) + kHeartbeat);
  // A silent host may have had the address, and never have been heard by this agent.
  if (arrival == Arrival::kNew && membership_.worst_presumption() == Presumption::kLost) {
    for (const AddressKey& key : vm.keys) {
      if (directory_.find(key) == nullptr) effects_.changes.suspect.insert(key);
    }
  }
  if (arrival == Arrival::kNew) note_overtaking(vm, now);
  directory_.claim(vm, arrival, now);
  return silence_from;
}

// Replies are read at each tick, so this one has come since the last.
void Node::echoed(const Endpoint& host, Time asked, Time now) {
  const bool is_own = own_addresses_.contains(host.address);
  if (!is_own) membership_.link.note_round_trip(asked, last_tick_);
  membership_.note_prompt(host, asked);
  const auto found = peers_.find(host);
  if (found == peers_.end()) return;
  found->second.echoed = now;
  if (membership_.heard(host, std::max(asked, last_tick_), !is_own)) note_return(host, now);
}

void Node::tick(Time now) {
  if (last_tick_ == kNever || earliest_arrival(now) != now) last_gap_ = last_held_up_ = now;
  last_tick_due_ = std::clamp(tick_due_, now - kTick / 2, now);
  last_tick_ = now;
  small_updates_ = 0;
  lookups_made_ = {};
  weigh_sightings(now);
  Membership::ProbeRound round = membership_.tick(now);
  if (now < seeking_until_) seek(now);
  counters_.echoes += round.echo.size();
  effects_.echoes = std::move(round.echo);
  for (const Endpoint& host : round.hail) inquire(host, {}, now);
  for (const auto& [witness, hosts] : round.inquiries) inquire(witness, hosts, now);
  for (const Endpoint& witness : round.sampled) inquire(witness, round.tried, now, Concern::kTrial);
  for (const Endpoint& witness : round.alarmed) inquire(witness, round.accused, now, Concern::kAlarm);
  for (auto& [host, alarms] : round.alarms)
    send(DatagramKind::kAlarms, host, now,
         {.after = static_cast<uint64_t>(now.count()), .alarms = std::move(alarms)});
  if (!round.alarmed.empty()) ++counters_.alarms;
  check_placings(round, now);
  if (!round.pressed.empty()) last_gap_ = now;
  effects_.suspect_all |= round.listen_to_all;
  if (round.is_judging) effects_.overhear_until = now + kOverhearing;
  if (round.is_witness) effects_.overhear_strays_until = now + kOverhearing;
  add_vms_of(round.pressed, effects_.changes.suspect);
  if (!round.pressed.empty()) suspect_vacant_addresses(now);
  if (!round.judged.empty()) judge(round.judged, now);
  if (now >= next_revisit_) revisit_silent_hosts(now);
  give_up_missing_vms(now);
  tell_of_adrift_vms(now);
  for (const Endpoint& host : awaited_) {
    if (!takes_all_ && !std::exchange(peers_.at(host).is_met, true)) unmet_.emplace(host, host);
  }
  retransmit(now);
  meet(now);
  started_ = std::min(started_, now);
  if (due(next_sync_, takes_all_ && now - started_ < kJoining ? kTick : kBetweenSyncs, now) && unmet_.empty())
    sync_with_any(now);
  call_roll(due(next_roll_call_, kHeartbeat, now), now);
  if (due(next_forgetting_, kBetweenSyncs, now)) forget_old(now);
  if (due(next_renewal_, kForgetting, now)) renew_follows(now);
  effects_.wants_census |= !takes_all_ && due(next_census_, kCensus, now);
}

// Lateness does not add up, but probes always get half a tick for their answers. A host that is alone only
// has old records to forget.
Time Node::next_tick() const {
  const bool calm = last_tick_ >= seeking_until_ && awaited_.empty() && !has_missing_vm_ &&
                    adrift_heard_.empty() &&
                    (lookups_[0].empty() || lookups_[0].begin()->first > last_tick_) && membership_.calm();
  const Time rest = !calm ? kTick : peers_.empty() ? kForgetting : kHeartbeat;
  return std::max(last_tick_due_ + rest, last_tick_ + kTick / 2);
}

Node::Effects Node::take_effects(Time now) {
  publish(now);
  make_lookups(now);
  if (std::exchange(has_public_news_, false)) {
    for (const auto& [host, unused] : peers_) catch_up(host, now);
  }
  for (const Endpoint& host : std::exchange(behind_, {})) catch_up(host, now);
  tick_due_ = next_tick();
  Directory::Changes changes = directory_.take_changes();
  changes.suspect.merge(effects_.changes.suspect);
  effects_.changes = std::move(changes);
  return std::exchange(effects_, {});
}

std::set<AddressKey> Node::unsettled_addresses(Time now) const {
  std::set<AddressKey> keys;
  directory_.visit([&](const Directory::Dossier& known) {
    if (known.standing() > Standing::kDeparted || known.predecessor_died != kNever ||
        now - known.born < kLongestChallenging || membership_.failing(known.record.host.endpoint))
      keys.insert(known.record.key);
  });
  return keys;
}

void Node::note_return(const Endpoint& host, Time now) {
  OtherHost& state = peers_.at(host);
  if (!std::exchange(state.silent, false)) return;
  // The resets that followed the verdict never reached it, so it has to learn of the verdict.
  state.answer_due = true;
  state.is_one_of_several = false;
  state.unanswered = 0;
  partitioned_ = returned_ = last_gap_ = now;
  effects_.returned.push_back(host);
  catch_up(host, now);
}

void Node::judge(const std::vector<Endpoint>& hosts, Time now) {
  partitioned_ = now;
  next_revisit_ = now;
  for (const Endpoint& host : hosts) {
    OtherHost& state = peers_.at(host);
    awaited_.erase(host);
    ++state.verdicts_given;
    state.silent = true;
    ++counters_.verdicts;
    effects_.fell_silent.push_back(host);
    directory_.note_silent(host, membership_.silence_of(host)->began, now);
    if (state.as_home == Homes::State::kWorking) set_home(host, Homes::State::kAway, now);
  }
  for (const Endpoint& host : hosts) directory_.adopt(host, std::bind_front(&Node::keeps_for, this, host));
  group_silences(hosts);
}

// The hosts behind one fault need not fall silent in the same moment, as routes are withdrawn one by one.
void Node::group_silences(const std::vector<Endpoint>& judged) {
  const Time began = membership_.silence_of(judged.front())->began;
  std::vector<Endpoint> group = membership_.unheard_since(kForever);
  std::erase_if(group, [&](const Endpoint& host) {
    return abs(membership_.silence_of(host)->began - began) > kLongestQueue;
  });
  if (group.size() < 2) return;
  for (const Endpoint& host : group) peers_.at(host).is_one_of_several = true;
}

Time Node::patience_with(const Endpoint& host) const {
  const auto found = peers_.find(host);
  return found != peers_.end() && found->second.is_one_of_several ? patience_.with_several
                                                                  : patience_.with_one;
}

// Has the connections to silent hosts looked at: when the patience runs out, and ever more rarely afterwards.
// A host whose agents' network alone is cut can get new connections, and crash later.
void Node::revisit_silent_hosts(Time now) {
  std::vector<Endpoint> hosts;
  Time wait = kMostRevisit;
  for (const Endpoint& host : membership_.unheard_since(kForever)) {
    const Time overdue = now - membership_.silence_of(host)->began - patience_with(host);
    if (overdue >= -kPatience) hosts.push_back(host);
    wait = std::min(wait, std::max({kLeastRevisit, overdue / 8, -overdue - kPatience}));
  }
  add_vms_of(hosts, effects_.changes.suspect);
  next_revisit_ = now + wait;
}

// A failing host may have started a VM at one of them, and been unable to say so.
void Node::suspect_vacant_addresses(Time now) {
  for (const AddressKey& key : directory_.vacant(now)) effects_.changes.suspect.insert(key);
}

void Node::add_vms_of(const std::vector<Endpoint>& hosts, std::set<AddressKey>& keys) const {
  for (const Endpoint& host : hosts) {
    for (const Directory::Dossier* vm : directory_.on_host(host.address)) {
      if (vm->record.fate == VmFate::kRunning && vm->record.host.endpoint == host)
        keys.insert(vm->record.key);
    }
  }
}

void Node::forget_old(Time now) {
  std::erase_if(asked_of_all_, [&](const auto& entry) { return now - entry.second > kErrorDue; });
  directory_.drop_old(now - kMemory, kForgetting / kBetweenSyncs,
                      [&](const Directory::Dossier& known) { return is_needed(known, now); });
  for (const Endpoint& host : membership_.unheard_since(now - patience_.with_several - kMemory)) {
    directory_.drop_host(host);
    OtherHost& state = peers_.at(host);
    state.received = 0;
    if (!state.seed) forget(host, now);
  }
}

}  // namespace nearwire::fleet
