#include "agent/fleet/node.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

constexpr Time kCatchingUp = 500ms;         // after a partition, until the records are up to date
constexpr Time kSync = 1s;                  // between two comparisons of rosters, each with the next host
constexpr Time kJoining = 2s;               // a new agent syncs at each tick for so long, in case of loss
constexpr Time kRollCall = 2s;              // between two checks that the watched hosts have agents
constexpr Time kForgetting = 1min;          // between two searches for records that are too old
constexpr Time kLongestChallenging = 3min;  // a new agent looks into the changes of owner that are younger
constexpr Time kGapMemory = 30s;            // after missed news, a new address may have had an earlier owner
constexpr Time kStrangerSweep = 500ms;      // between two sweeps for such addresses
constexpr Time kOverhearing = 1s;           // outlasts the pause in pressing that follows each sign of life
// Between two looks at the connections to a silent host.
constexpr Time kLeastRevisit = 1s;
constexpr Time kMostRevisit = 1min;
constexpr size_t kFewSilent = 4;
constexpr Time kPromise = 2s;  // from a crash to its errors

bool due(Time& next, Time period, Time now) {
  if (now < next) return false;
  next = now + period - Detector::kTick / 2;
  return true;
}

}  // namespace

Node::Node(const HostBoot& self, const Secret& secret, const std::vector<Endpoint>& seeds, uint64_t random,
           Time patience)
    : self_(self),
      secret_(secret),
      patience_(patience),
      random_(random),
      session_(random_() | 1),
      directory_(self),
      detector_(self.endpoint),
      synced_(self.endpoint) {
  set_seeds(seeds);
}

void Node::set_seeds(const std::vector<Endpoint>& seeds) {
  for (auto& [host, state] : peers_) state.seed = false;
  for (const Endpoint& seed : seeds) {
    if (seed.address != self_.endpoint.address) peer(seed).seed = true;
  }
}

void Node::learn(const AddressRecord& record, Time now) {
  const AddressRecord* known = directory_.find(record.key);
  const bool is_news = known == nullptr || record.supersedes(*known);
  directory_.merge(record, now);
  if (!is_news) return;
  if (detector_.is_out_of_reach(record.host.endpoint)) indirect_news_.emplace_back(now, record.key);
  // After a gap in what this agent has heard, an address that is new to it may have had an earlier owner.
  strangers_ |=
      known == nullptr && (last_tick_ == kNever || now - last_gap_ < kGapMemory) && counters_.received != 0;
  if (const auto displaced = directory_.dossier(record.key)->displaced) {
    if (const auto silence = detector_.silence_of(displaced->host.endpoint))
      directory_.note_silent(displaced->host.endpoint, silence->began, now);
  }
  if (record.fate != VmFate::kRunning || record.host.endpoint.address == self_.endpoint.address ||
      record.host.boot == self_.boot)
    return;
  OtherHost& host = peer(record.host.endpoint);
  if (host.silent) {
    // The host may be back, unnoticed so far.
    host.silence_from = now;
    detector_.hurry(host.silence_from + Detector::kTick);
  }
  if (host.silent || detector_.pressed(record.host.endpoint)) effects_.changes.suspect.insert(record.key);
}

Time Node::welcome(const Resident& vm, Arrival arrival, Time now) {
  // One that has crossed a partition has only now been cut off from the other side. Any other has been for as
  // long as this host, and the wait is only to see whether the partition has just healed.
  // Just after a healing the records are out of date, and the VM has far more likely come from a host that is
  // back.
  const bool crossed = arrival == Arrival::kNew && now - returned_ >= kCatchingUp &&
                       std::ranges::any_of(vm.keys, [&](const AddressKey& key) {
                         const AddressRecord* known = directory_.find(key);
                         return known != nullptr && detector_.failing(known->host.endpoint);
                       });
  const Time silence_from = now + (crossed ? patience_ : 0ms);
  detector_.hurry(std::min(silence_from, now + Detector::kPatience) + Detector::kHeartbeat);
  // A silent host may have had the address, and never have been heard by this agent.
  strangers_ |=
      arrival == Arrival::kNew && detector_.worst_presumption() == Presumption::kLost &&
      std::ranges::any_of(vm.keys, [&](const AddressKey& key) { return directory_.find(key) == nullptr; });
  directory_.claim(vm, arrival, now);
  return silence_from;
}

// Replies are read at each tick, so this one has come since the last.
void Node::echoed(const Endpoint& host, Time asked, Time now) {
  detector_.note_round_trip(asked, last_tick_);
  detector_.note_prompt(host, asked);
  const auto found = peers_.find(host);
  if (found == peers_.end()) return;
  found->second.echoed = now;
  if (detector_.heard(host, std::max(asked, last_tick_))) note_return(host, now);
}

void Node::tick(Time now) {
  if (last_tick_ == kNever || earliest_arrival(now) != now) last_gap_ = last_held_up_ = now;
  last_tick_due_ = std::clamp(tick_due_, now - Detector::kTick / 2, now);
  last_tick_ = now;
  weigh_sightings(now);
  const std::vector<Endpoint> watched = detector_.watched();
  Detector::ProbeRound round = detector_.tick(now);
  if (now < seeking_until_) seek(round, now);
  counters_.echoes += round.echo.size();
  effects_.echoes = std::move(round.echo);
  for (const Endpoint& host : round.hail) send(DatagramKind::kHail, host, now);
  if (!round.accused.empty()) {
    ++counters_.alarms;
    for (const Endpoint& host : detector_.reachable()) {
      if (!std::ranges::binary_search(round.accused, host))
        send_hosts(DatagramKind::kAlarm, host, round.accused, now, bridge_to(host, now));
    }
  }
  for (const auto& [witness, hosts] : round.inquiries)
    send_hosts(DatagramKind::kInquiry, witness, hosts, now);
  check_placings(round, now);
  if (!round.pressed.empty()) last_gap_ = now;
  effects_.suspect_all |= round.listen_to_all;
  if (round.is_judging) effects_.overhear_until = now + kOverhearing;
  add_vms_of(round.pressed, effects_.changes.suspect);
  if (!round.pressed.empty()) suspect_vacant_addresses(now);
  if (!round.judged.empty()) judge(round.judged, watched, now);
  if (now >= next_revisit_) revisit_silent_hosts(now);
  repeat_departures(now);
  tell_of_adrift_vms(now);
  if (strangers_ && due(next_stranger_sweep_, kStrangerSweep, now))
    effects_.suspect_all = std::exchange(strangers_, false);
  retransmit(now);
  started_ = std::min(started_, now);
  if (due(next_sync_, now - started_ < kJoining ? Detector::kTick : kSync, now)) sync_with_next(now);
  if (due(next_roll_call_, kRollCall, now)) call_roll(now);
  if (due(next_forgetting_, kForgetting, now)) forget_old(now);
}

// Lateness does not add up, but probes always get half a tick for their answers. A host that is alone only
// has old records to forget.
Time Node::next_tick() const {
  const bool calm = last_tick_ >= seeking_until_ && awaited_.empty() && departures_.empty() &&
                    adrift_heard_.empty() && !strangers_ && detector_.calm();
  const Time rest = !calm ? Detector::kTick : peers_.empty() ? kForgetting : Detector::kHeartbeat;
  return std::max(last_tick_due_ + rest, last_tick_ + Detector::kTick / 2);
}

Node::Effects Node::take_effects(Time now) {
  if (std::exchange(announced_, directory_.log_end()) != directory_.log_end()) {
    for (const auto& [host, unused] : peers_) catch_up(host, now);
  }
  tick_due_ = next_tick();
  Directory::Changes changes = directory_.take_changes();
  changes.suspect.merge(effects_.changes.suspect);
  effects_.changes = std::move(changes);
  return std::exchange(effects_, {});
}

std::set<AddressKey> Node::unsettled_addresses() const {
  std::set<AddressKey> keys;
  const auto is_unsettled = [&](const AddressRecord& record) {
    const Directory::Dossier& known = *directory_.dossier(record.key);
    return record.fate == VmFate::kDead || known.predecessor_died != kNever || known.is_adrift() ||
           detector_.failing(record.host.endpoint);
  };
  for (const AddressRecord& record : directory_.select(is_unsettled)) keys.insert(record.key);
  return keys;
}

std::set<AddressKey> Node::young_addresses(Time now) const {
  std::set<AddressKey> keys;
  const auto is_young = [&](const AddressRecord& record) {
    return now - directory_.dossier(record.key)->born < kLongestChallenging;
  };
  for (const AddressRecord& record : directory_.select(is_young)) keys.insert(record.key);
  return keys;
}

size_t Node::mute_hosts() const {
  return std::ranges::count_if(detector_.mute(), [&](const Endpoint& host) {
    std::set<AddressKey> vms;
    add_vms_of({host}, vms);
    return peers_.at(host).seed || !vms.empty();
  });
}

Node::OtherHost& Node::peer(const Endpoint& host) {
  const auto found = peers_.find(host);
  if (found != peers_.end()) return found->second;
  detector_.admit(host);
  awaited_.insert(host);
  return peers_.emplace(host, OtherHost{PeerLink(random_() | 1)}).first->second;
}

void Node::note_return(const Endpoint& host, Time now) {
  OtherHost& state = peers_.at(host);
  if (!std::exchange(state.silent, false)) return;
  // The resets that followed the verdict never reached it, so it has to learn of the verdict.
  state.answer_due = true;
  state.unanswered = 0;
  partitioned_ = returned_ = last_gap_ = now;
  effects_.returned.push_back(host);
  catch_up(host, now);
}

// Every host passes on a silent host's records, since its watchers may have restarted or missed its last
// news. In a large partition that would hold up all other news, so it is left to the watchers then.
void Node::judge(const std::vector<Endpoint>& hosts, const std::vector<Endpoint>& watched, Time now) {
  const bool are_few = detector_.unheard_since(kForever).size() <= kFewSilent;
  partitioned_ = now;
  next_revisit_ = now;
  for (const Endpoint& host : hosts) {
    OtherHost& state = peers_.at(host);
    awaited_.erase(host);
    ++state.verdicts_given;
    state.silent = true;
    ++counters_.verdicts;
    effects_.fell_silent.push_back(host);
    directory_.note_silent(host, detector_.silence_of(host)->began, now);
    // A VM that arrives meanwhile then waits for no review.
    if (are_few) detector_.keep_fresh(host, detector_.silence_of(host)->began + kPromise);
    if (are_few || std::ranges::find(watched, host) != watched.end()) directory_.adopt(host);
  }
}

// Has the connections to silent hosts looked at: when the patience runs out, and ever more rarely afterwards.
// A host whose agents' network alone is cut can get new connections, and crash later.
void Node::revisit_silent_hosts(Time now) {
  std::vector<Endpoint> hosts;
  Time wait = kMostRevisit;
  for (const Endpoint& host : detector_.unheard_since(kForever)) {
    const Time overdue = now - detector_.silence_of(host)->began - patience_;
    if (overdue >= -Detector::kPatience) hosts.push_back(host);
    wait = std::min(wait, std::max({kLeastRevisit, overdue / 8, -overdue - Detector::kPatience}));
  }
  // Translated addresses were read as the doubt began, and a fresh verdict does not wait to read them again.
  add_vms_of(hosts, effects_.fell_silent.empty() ? effects_.changes.suspect : effects_.overdue);
  next_revisit_ = now + wait;
}

// A failing host may have started a VM at one of them, and been unable to say so.
void Node::suspect_vacant_addresses(Time now) {
  const auto is_vacant = [&](const AddressRecord& record) {
    return record.fate == VmFate::kDead && now - record.since < kLongestChallenging;
  };
  for (const AddressRecord& record : directory_.select(is_vacant))
    effects_.changes.suspect.insert(record.key);
}

void Node::add_vms_of(const std::vector<Endpoint>& hosts, std::set<AddressKey>& keys) const {
  if (hosts.empty()) return;
  const auto is_theirs = [&](const AddressRecord& record) {
    return record.fate == VmFate::kRunning && std::ranges::binary_search(hosts, record.host.endpoint);
  };
  for (const AddressRecord& record : directory_.select(is_theirs)) keys.insert(record.key);
}

void Node::forget_old(Time now) {
  const std::vector<Endpoint> gone = detector_.unheard_since(now - patience_ - kMemory);
  directory_.drop([&](const AddressRecord& record) {
    return record.fate == VmFate::kRunning ? std::ranges::binary_search(gone, record.host.endpoint)
                                           : record.since < now - kMemory;
  });
  for (const Endpoint& host : gone) {
    OtherHost& state = peers_.at(host);
    state.received = 0;
    if (!state.seed) forget(host);
  }
}

void Node::forget(const Endpoint& host) {
  detector_.forget(host);
  awaited_.erase(host);
  peers_.erase(host);
}

}  // namespace nearwire::fleet
