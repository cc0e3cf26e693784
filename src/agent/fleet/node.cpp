#include "agent/fleet/node.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

constexpr int kDirectTries = 2;           // after them, copies also go through another host
constexpr size_t kLeastBridgesTried = 8;  // in each tick
constexpr size_t kTicksToTryAll = 2;
constexpr int kEagerRetries = 20;  // one a tick. After them the peer's agent counts as down
constexpr int kLazyRetryTicks = 10;
constexpr Time kCatchingUp = 500ms;
constexpr Time kSync = 1s;
constexpr Time kJoining = 2s;  // a new agent syncs at each tick for so long, in case of loss
constexpr Time kRollCall = 2s;
constexpr Time kForgetting = 1min;
constexpr Time kLongestChallenging = 3min;
constexpr Time kGapMemory = 30s;
constexpr Time kStrangerSweep = 500ms;
constexpr Time kOverhearing = 1s;  // outlasts the pause in pressing that follows each sign of life
constexpr Time kLeastRevisit = 1s;
constexpr Time kMostRevisit = 1min;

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
    if (seed != self_.endpoint) peer(seed).seed = true;
  }
}

void Node::learn(const AddressRecord& record, Time now) {
  const AddressRecord* known = directory_.find(record.key);
  const bool is_news = known == nullptr || record.supersedes(*known);
  directory_.merge(record, now);
  if (!is_news) return;
  // After a gap in what this agent has heard, an address that is new to it may have had an earlier owner.
  strangers_ |=
      known == nullptr && (last_tick_ == kNever || now - last_gap_ < kGapMemory) && counters_.received != 0;
  if (const auto displaced = directory_.dossier(record.key)->displaced) {
    if (const auto silence = detector_.silence_of(displaced->host.endpoint))
      directory_.note_silent(displaced->host.endpoint, silence->began, now);
  }
  if (record.fate != VmFate::kRunning || record.host.endpoint == self_.endpoint ||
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
  directory_.claim(vm, arrival, now);
  return silence_from;
}

void Node::depart(const Resident& vm, Time now) {
  directory_.release(vm);
  for (const AddressKey& key : vm.keys) {
    const Directory::Dossier* known = directory_.dossier(key);
    if (known == nullptr || known->record.host != self_ || known->record.fate != VmFate::kRunning) continue;
    directory_.note_departed(known->record);
    departures_[key] = 0;
    tell_of_departure(*known, now);
  }
}

void Node::resume_departure(const AddressRecord& record) {
  AddressRecord running = record;
  running.fate = VmFate::kRunning;
  directory_.note_departed(running);
  if (record.fate == VmFate::kDead) directory_.note_missing(running, record.since);
  departures_[record.key] = 0;
}

std::vector<AddressRecord> Node::departures() const {
  std::vector<AddressRecord> records;
  for (const auto& [key, ticks] : departures_) {
    const Directory::Dossier* vm = directory_.dossier(key);
    if (vm == nullptr || !vm->departed) continue;
    AddressRecord& record = records.emplace_back(vm->record);
    if (vm->missing_since) std::tie(record.fate, record.since) = std::pair(VmFate::kDead, *vm->missing_since);
  }
  return records;
}

void Node::process_ended(const AddressRecord& record, Time now) {
  if (!directory_.dossier(record.key)->departed)
    return directory_.end({{record.key}, record.incarnation, record.anchor}, VmFate::kDead, now);
  directory_.note_missing(record, now);
  departures_[record.key] = 0;
  tell_of_departure(*directory_.dossier(record.key), now);
}

void Node::receive(std::string_view datagram, const Endpoint& source, Time now) {
  ++counters_.received;
  const auto bytes = secret_.open(datagram);
  auto message = bytes ? decode(*bytes, 0ms) : std::nullopt;
  // Only what comes straight from its sender is forwarded, so nothing goes round in circles.
  if (message && message->from == source && detector_.reachable().contains(message->to)) {
    ++counters_.forwarded;
    return effects_.datagrams.push_back({message->to, std::string(datagram)});
  }
  if (!message || message->to != self_.endpoint || message->from == self_.endpoint) {
    ++counters_.rejected;
    return;
  }
  const Endpoint from = message->from;
  const auto through = source != from && peers_.contains(source) ? std::optional(source) : std::nullopt;
  OtherHost& sender = peer(from);
  const PeerLink::Admission admission = sender.link.admit(*message);
  if (through) sender.bridge = through;
  if (admission == PeerLink::Admission::kRepeated) {
    ++counters_.repeated;
    // The direct copy came first, but the sender does not seem to hear the direct answers.
    if (through && message->kind == DatagramKind::kUpdate)
      send(DatagramKind::kAnswer, from, now, {}, through);
    return;
  }
  if (admission == PeerLink::Admission::kUnproven)
    return send(DatagramKind::kHail, from, now, {.response = message->challenge}, through);

  const Time sent = sender.link.sent_at(*message, now).value_or(earliest_arrival(now));
  for (AddressRecord& record : message->records) record.since += sent;
  // However long it was queued on its way, it shows that the network is still bringing this host's packets.
  const Time heard = std::max(sent, earliest_arrival(now));
  if (through ? detector_.heard_of(from, heard, now) : detector_.heard(from, heard)) note_return(from, now);
  if (through && detector_.heard(*through, heard)) note_return(*through, now);
  if (admission == PeerLink::Admission::kNewSession) begin_session(from, sender);
  read_header(*message, sender, now);
  act_on({*message, through, sent}, sender, now);
  if (admission == PeerLink::Admission::kNewSession && sender.seed) send(DatagramKind::kSync, from, now);
  catch_up(from, now);
}

// Replies are read at each tick, so this one has come since the last.
void Node::echoed(const Endpoint& host, Time asked, Time now) {
  detector_.note_round_trip(asked, last_tick_);
  const auto found = peers_.find(host);
  if (found == peers_.end()) return;
  found->second.echoed = now;
  if (detector_.heard(host, std::max(asked, last_tick_))) note_return(host, now);
}

void Node::sighted(const AddressKey& peer, Time time) {
  const Directory::Dossier* vm = directory_.dossier(peer);
  if (vm == nullptr || time == kNever) return;
  note_sighting(peer, time);
  // Even a dead VM's packets, as they come out of a queue, show that this host's link works.
  if (vm->record.host.endpoint != self_.endpoint && !vm->departed) detector_.note_traffic(time);
  // No host answers for such a VM, so nobody is asked about it. Whoever hears it tells the others.
  if (vm->is_adrift()) {
    Time& last = adrift_heard_.try_emplace(peer, time).first->second;
    last = std::max(last, time);
  }
}

void Node::overheard(const std::set<Address>& senders, Time time, Time now) {
  for (const auto& [host, unused] : peers_) {
    if (!senders.contains(host.address) || host.address == self_.endpoint.address) continue;
    detector_.note_traffic(time);
    if (detector_.heard_of(host, time, now)) note_return(host, now);
  }
  // A packet does not name its tenant, so an address that several use says nothing.
  std::multimap<Address, AddressKey> keys;
  const auto has_sent = [&](const AddressRecord& record) { return senders.contains(record.key.address); };
  for (const AddressRecord& record : directory_.select(has_sent))
    keys.emplace(record.key.address, record.key);
  for (const auto& [address, key] : keys) {
    if (keys.count(address) == 1) sighted(key, time);
  }
}

// What a VM hears after it has left says nothing of what this host can reach.
void Node::overheard_by(const LocalVm& vm, const std::set<Address>& senders, Time time) {
  if (vm.departed || vm.resident.keys.empty()) return;
  for (const Address& sender : senders) sighted({vm.resident.keys[0].tenant, sender}, time);
}

void Node::tick(Time now) {
  if (last_tick_ == kNever || earliest_arrival(now) != now) last_gap_ = last_held_up_ = now;
  last_tick_due_ = std::clamp(tick_due_, now - Detector::kTick / 2, now);
  last_tick_ = now;
  weigh_sightings(now);
  const std::vector<Endpoint> watched = detector_.watched();
  Detector::ProbeRound round = detector_.tick(now);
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
  const bool calm =
      awaited_.empty() && departures_.empty() && adrift_heard_.empty() && !strangers_ && detector_.calm();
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

Node::OtherHost& Node::peer(const Endpoint& host) {
  const auto found = peers_.find(host);
  if (found != peers_.end()) return found->second;
  detector_.admit(host);
  awaited_.insert(host);
  return peers_.emplace(host, OtherHost{PeerLink(random_() | 1)}).first->second;
}

// A datagram is read as it arrives, unless the agent has been standing still.
Time Node::earliest_arrival(Time now) const {
  return last_tick_ != kNever && now >= tick_due_ + Detector::kTick && now - last_tick_ >= Detector::kHeldUp
             ? last_tick_
             : now;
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

void Node::begin_session(const Endpoint& host, OtherHost& peer) {
  peer.received = 0;
  peer.acknowledged = 0;
  peer.verdicts_suffered = 0;
  peer.answer_due = true;  // its answer shows that it trusts this session too
  awaited_.erase(host);
  if (detector_.would_watch(host)) directory_.remind(host);
}

void Node::read_header(const Message& message, OtherHost& peer, Time now) {
  const uint64_t acknowledged = message.your_session == session_ ? message.received : 0;
  const bool is_answer = message.kind == DatagramKind::kAnswer;
  const bool progress = acknowledged != peer.acknowledged || (peer.answer_due && is_answer);
  peer.acknowledged = acknowledged;
  if (is_answer) peer.answer_due = false;
  if (progress) awaited_.erase(message.from);
  if (peer.unanswered > kEagerRetries) detector_.set_mute(message.from, false);
  // Its agent runs. If it still does not get what it lacks, the way there is at fault.
  peer.unanswered = progress ? 0 : std::min(peer.unanswered, kDirectTries);
  if (std::exchange(peer.verdicts_suffered, message.verdicts) != message.verdicts) {
    partitioned_ = now;
    effects_.suspect_all = true;
  }
}

void Node::act_on(const Incoming& incoming, OtherHost& peer, Time now) {
  const Message& message = incoming.message;
  switch (message.kind) {
    using enum DatagramKind;
    case kAnswer:
      return;
    case kRoster:
      return take_roster(message);
    case kAlarm:
      for (const Endpoint& host : message.hosts) detector_.accuse(host, incoming.sent);
      return;
    case kInquiry:
      return answer_inquiry(incoming, now);
    case kReport:
    case kSightings:
      return take_answers(incoming, now);
    case kDeparted:
    case kMissing:
      for (const AddressRecord& record : message.records) {
        learn(record, now);
        directory_.note_departed(record);
        if (message.kind == kMissing) directory_.note_missing(record, incoming.sent);
      }
      return;
    case kSync:
      if (message.digest != detector_.digest()) {
        const auto& hosts = detector_.reachable();
        send_hosts(kRoster, message.from, {hosts.begin(), hosts.end()}, now);
      }
      break;
    case kUpdate:
      take_update(incoming, peer, now);
      break;
    case kHail:
      break;
  }
  send(DatagramKind::kAnswer, message.from, now, {}, incoming.through);
}

void Node::take_roster(const Message& roster) {
  for (const Endpoint& host : roster.hosts) {
    if (host == self_.endpoint) continue;
    peer(host);
    if (!detector_.reachable().contains(host)) detector_.recommend(host, roster.from);
  }
  // This host may have missed every alarm about one that the sender cannot reach.
  for (const Endpoint& host : detector_.reachable()) {
    if (host != roster.from && !std::ranges::binary_search(roster.hosts, host)) detector_.admit(host);
  }
}

// A host that speaks of its own VM with too low a version is sent the record that outranks it. Its update
// stays unacknowledged, and so is repeated, until it has either defended the VM or given way.
void Node::take_update(const Incoming& update, OtherHost& peer, Time now) {
  const Message& message = update.message;
  std::map<AddressKey, const AddressRecord*> last_words;
  for (const AddressRecord& record : message.records) {
    learn(record, now);
    last_words[record.key] = &record;
  }
  Message corrections;
  for (const auto& [key, record] : last_words) {
    const AddressRecord& known = *directory_.find(key);
    if (record->host.endpoint == message.from && known.supersedes(*record))
      corrections.records.push_back(known);
  }
  if (!corrections.records.empty()) {
    // A correction is not itself corrected: it is the one update that covers nothing of its sender's log.
    if (message.through != 0)
      send(DatagramKind::kUpdate, message.from, now, std::move(corrections), update.through);
  } else if (message.after <= peer.received) {
    peer.received = std::max(peer.received, message.through);
  }
}

void Node::answer_inquiry(const Incoming& inquiry, Time now) {
  const Message& message = inquiry.message;
  Message reports{.after = message.after};
  Message sightings = reports;
  for (const Endpoint& host : message.hosts) {
    if (host == self_.endpoint) continue;
    reports.reports.push_back(detector_.testify(host, message.from, now));
    if (const Directory::Dossier* vm = last_sighted_on(host))
      sightings.sightings.push_back({vm->record.key, vm->record.version, now - vm->heard});
    if (sightings.sightings.size() == kSightingsPerMessage)
      send(DatagramKind::kSightings, message.from, now, std::exchange(sightings, {.after = message.after}));
  }
  if (!sightings.sightings.empty()) send(DatagramKind::kSightings, message.from, now, std::move(sightings));
  send(DatagramKind::kReport, message.from, now, std::move(reports));
}

void Node::take_answers(const Incoming& answers, Time now) {
  const Message& message = answers.message;
  // An answer that was meant for an earlier boot would bring that one's clock.
  if (message.your_session != session_ || message.after > static_cast<uint64_t>(now.count())) return;
  // What comes unasked is known at first hand.
  const Time inquired = message.after == 0 ? answers.sent : Time(message.after);
  if (message.after != 0) detector_.note_round_trip(inquired, earliest_arrival(now));
  for (const WitnessReport& report : message.reports) {
    if (detector_.weigh(report, message.from, inquired, answers.sent)) note_return(report.host, now);
  }
  for (const VmSighting& sighting : message.sightings) {
    const Directory::Dossier* vm = directory_.dossier(sighting.key);
    const Time heard = inquired - sighting.heard_ago;
    if (vm == nullptr || heard <= vm->heard) continue;
    // Giving a VM up takes one step of its version, and any other change takes two.
    const auto [lower, higher] = std::minmax(vm->record.version, sighting.version);
    if (higher - lower > (vm->is_adrift() ? 1U : 0U)) continue;
    if (note_sighting(sighting.key, heard)) detector_.recommend(vm->record.host.endpoint, message.from);
  }
}

// True if the VM is on another host.
bool Node::note_sighting(const AddressKey& key, Time time) {
  directory_.note_heard(key, time);
  const Directory::Dossier* vm = directory_.dossier(key);
  if (vm == nullptr || vm->record.fate != VmFate::kRunning || vm->record.host.endpoint == self_.endpoint ||
      vm->departed || time == kNever)
    return false;
  sighted_vms_[vm->record.host.endpoint].insert(key);
  const Endpoint& host = vm->record.host.endpoint;
  detector_.set_vms_heard(host, last_sighted_on(host)->heard);
  return true;
}

// The VM that was heard last, of those that the records still place on `host`.
const Directory::Dossier* Node::last_sighted_on(const Endpoint& host) const {
  const auto found = sighted_vms_.find(host);
  if (found == sighted_vms_.end()) return nullptr;
  const Directory::Dossier* last = nullptr;
  for (const AddressKey& key : found->second) {
    const Directory::Dossier* vm = directory_.dossier(key);
    if (vm == nullptr || vm->record.host.endpoint != host || vm->record.fate != VmFate::kRunning ||
        vm->departed || vm->heard == kNever)
      continue;
    if (last == nullptr || vm->heard > last->heard) last = vm;
  }
  return last;
}

// A sighting stops counting for a host as soon as the VM turns out to have left it, or to have a successor.
void Node::weigh_sightings(Time now) {
  std::erase_if(sighted_vms_, [&](const auto& entry) {
    const Directory::Dossier* vm = last_sighted_on(entry.first);
    detector_.set_vms_heard(entry.first, vm == nullptr ? kNever : vm->heard);
    return vm == nullptr || now - vm->heard > 2 * Detector::kPatience;
  });
}

void Node::judge(const std::vector<Endpoint>& hosts, const std::vector<Endpoint>& watched, Time now) {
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
    if (std::ranges::find(watched, host) != watched.end()) directory_.adopt(host);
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

// One datagram at a time is on its way to each peer.
void Node::catch_up(const Endpoint& host, Time now) {
  const OtherHost& state = peers_.at(host);
  const bool lacking =
      !state.link.established() || state.answer_due || state.acknowledged < directory_.log_end();
  if (!lacking) awaited_.erase(host);
  if (lacking && !state.silent && awaited_.insert(host).second) send_lacking(host, now, bridge_to(host, now));
}

void Node::send_lacking(const Endpoint& host, Time now, const std::optional<Endpoint>& through) {
  const OtherHost& state = peers_.at(host);
  if (!state.link.established()) return send(DatagramKind::kHail, host, now, {}, through);
  Message update{.to = host, .after = state.acknowledged};
  directory_.read_log(update);
  send(DatagramKind::kUpdate, host, now, std::move(update), through);
}

void Node::tell_of_departure(const Directory::Dossier& vm, Time now) {
  const DatagramKind kind = vm.missing_since ? DatagramKind::kMissing : DatagramKind::kDeparted;
  for (const Endpoint& host : detector_.reachable())
    send(kind, host, now, {.records = {vm.record}}, bridge_to(host, now));
}

// Nobody answers such news, so it is repeated until the VM is announced or given up.
void Node::repeat_departures(Time now) {
  for (auto next = departures_.begin(); next != departures_.end();) {
    const Directory::Dossier* vm = directory_.dossier(next->first);
    if (vm != nullptr && vm->missing_since && now >= *vm->missing_since + kDepartureGrace)
      directory_.give_up_for_dead({{next->first}, vm->record.incarnation, {}}, *vm->missing_since);
    if (vm == nullptr || !vm->departed) {
      next = departures_.erase(next);
      continue;
    }
    const int ticks = ++next++->second;
    if (ticks < kLazyRetryTicks || ticks % kLazyRetryTicks == 0) tell_of_departure(*vm, now);
  }
}

void Node::tell_of_adrift_vms(Time now) {
  std::erase_if(adrift_heard_, [&](const auto& entry) {
    const Directory::Dossier* vm = directory_.dossier(entry.first);
    return vm == nullptr || !vm->is_adrift() || now - entry.second > Detector::kPressingAt;
  });
  for (const auto& [key, heard] : adrift_heard_) {
    const Message message{.sightings = {{key, directory_.find(key)->version, now - heard}}};
    for (const Endpoint& host : detector_.reachable())
      send(DatagramKind::kSightings, host, now, message, bridge_to(host, now));
  }
}

void Node::retransmit(Time now) {
  for (const Endpoint& host : awaited_) {
    const int tries = ++peers_.at(host).unanswered;
    if (tries > kEagerRetries) detector_.set_mute(host, true);
    if (tries > kEagerRetries && tries % kLazyRetryTicks != 0) continue;
    if (tries >= kDirectTries) detector_.admit(host);
    send_lacking(host, now, bridge_to(host, now));
    // If its kernel answers, only its agent is at fault.
    if (tries > kDirectTries && now - peers_.at(host).echoed > Detector::kHeldUp) try_bridges(host);
  }
}

// The host through which to send copies to one that does not answer directly.
std::optional<Endpoint> Node::bridge_to(const Endpoint& host, Time now) const {
  const OtherHost& state = peers_.at(host);
  const bool is_stuck = state.unanswered > 0 && now - state.echoed > Detector::kHeldUp;
  const std::optional<Endpoint> witness = detector_.bridge_to(host);
  return state.bridge && (is_stuck || witness) ? state.bridge : witness;
}

// Sends the datagram that has just gone to `host` through some more hosts, so that all are tried in a few
// ticks. The answer comes back through one that reaches both.
void Node::try_bridges(const Endpoint& host) {
  const std::string bytes = effects_.datagrams.back().bytes;
  const size_t others = detector_.reachable().size();
  for (size_t left = std::min(others, std::max(kLeastBridgesTried, others / kTicksToTryAll)); left > 0;
       --left) {
    const Endpoint bridge = next_reachable(peers_.at(host).tried);
    if (bridge == host) continue;
    effects_.datagrams.push_back({bridge, bytes});
    ++counters_.sent;
  }
}

// Finds out which of the watched hosts have no agent to watch others.
void Node::call_roll(Time now) {
  for (const Endpoint& host : detector_.watched()) {
    peers_.at(host).answer_due = true;
    catch_up(host, now);
  }
}

// Moves `last` on through the reachable hosts, of which there must be one.
Endpoint Node::next_reachable(Endpoint& last) const {
  const auto& hosts = detector_.reachable();
  const auto next = hosts.upper_bound(last);
  return last = next == hosts.end() ? *hosts.begin() : *next;
}

void Node::sync_with_next(Time now) {
  if (!detector_.reachable().empty()) send(DatagramKind::kSync, next_reachable(synced_), now);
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
    if (state.seed) continue;
    detector_.forget(host);
    awaited_.erase(host);
    peers_.erase(host);
  }
}

void Node::send_hosts(DatagramKind kind, const Endpoint& to, const std::vector<Endpoint>& hosts, Time now,
                      const std::optional<Endpoint>& through) {
  const size_t most = kind == DatagramKind::kInquiry ? kHostsPerInquiry : kHostsPerMessage;
  for (size_t start = 0; start < hosts.size(); start += most) {
    Message message;
    if (kind == DatagramKind::kInquiry) message.after = now.count();
    message.hosts.assign(&hosts[start], &hosts[start] + std::min(most, hosts.size() - start));
    send(kind, to, now, std::move(message), through);
  }
}

void Node::send(DatagramKind kind, const Endpoint& to, Time now, Message message,
                const std::optional<Endpoint>& through) {
  const OtherHost& state = peers_.at(to);
  message.kind = kind;
  message.from = self_.endpoint;
  message.to = to;
  message.session = session_;
  message.counter = counter_ = next_counter(counter_, now);
  message.received = state.received;
  message.verdicts = state.verdicts_given;
  message.digest = detector_.digest();
  state.link.stamp(message);
  ++counters_.sent;
  effects_.datagrams.push_back({to, secret_.seal(encode(message, now))});
  if (!through || through == to) return;
  // The longer way has twice the chances of loss.
  const Datagram copy{*through, effects_.datagrams.back().bytes};
  effects_.datagrams.insert(effects_.datagrams.end(), 2, copy);
  counters_.sent += 2;
}

}  // namespace nearwire::fleet
