#include "agent/fleet/node.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

constexpr int kEagerRetries = 20;  // one a tick. After them the peer's agent counts as down
constexpr int kLazyRetryTicks = 10;
constexpr Time kCatchingUp = 500ms;
constexpr Time kSync = 1s;
constexpr Time kRollCall = 2s;
constexpr Time kForgetting = 1min;
// Of a peer that is presumed lost. Short enough for a crash just after its host's last answer to a probe.
constexpr Time kSocketPatience = Detector::kPatience - Detector::kHeartbeat - Detector::kTick;
constexpr Time kPartitionMemory = 10min;  // far longer than a VM stays in transit

bool due(Time& next, Time period, Time now) {
  if (now < next) return false;
  next = now + period - Detector::kTick / 2;
  return true;
}

// A missing VM is asked for a sign of life for as long as a host is probed. Its last packets, and the news of
// its arrival, get a moment first.
Ruling rule_on_missing(Time since, Time now) {
  if (now < since + Directory::kSettling) return {.pending = true};
  return {.reset_before = since + Directory::kSettling / 2,
          .pending = now < since + Detector::kPatience,
          .presumed = true};
}

}  // namespace

Node::Node(const Host& self, const Secret& secret, const std::vector<Endpoint>& seeds, uint64_t random)
    : self_(self),
      secret_(secret),
      random_(random),
      session_(random_() | 1),
      directory_(self),
      detector_(self.endpoint),
      synced_(self.endpoint) {
  for (const Endpoint& seed : seeds) {
    if (seed != self.endpoint) peer(seed).seed = true;
  }
}

void Node::learn(const Record& record, Time now) {
  const Record* known = directory_.find(record.key);
  if (known != nullptr && !record.supersedes(*known)) return;
  directory_.merge(record, now);
  if (record.fate != Fate::kRunning || record.host.endpoint == self_.endpoint ||
      record.host.boot == self_.boot)
    return;
  Peer& host = peer(record.host.endpoint);
  if (!host.silent) return;
  // The host may be back, unnoticed so far.
  host.silence_from = now;
  detector_.hurry(host.silence_from + Detector::kTick);
  effects_.changes.suspect.insert(record.key);
}

Time Node::welcome(const Resident& vm, uint64_t version, Time now) {
  // One that has crossed a partition has only now been cut off from the other side. Any other has been for as
  // long as this host, and the wait is only to see whether the partition has just healed.
  // Just after a healing the records are out of date, and the VM has far more likely come from a host that is
  // back.
  const bool crossed = now - returned_ >= kCatchingUp && std::ranges::any_of(vm.keys, [&](const Key& key) {
                         const Record* known = directory_.find(key);
                         return version != 0 && known != nullptr && detector_.failing(known->host.endpoint);
                       });
  const Time silence_from = now + (crossed ? Detector::kPatience : 0ms);
  detector_.hurry(silence_from + Detector::kTick);
  directory_.claim(vm, version, now);
  return silence_from;
}

void Node::report_missing(const Record& record, Time now) {
  directory_.note_missing(record, now);
  missing_.insert(record.key);
  send_missing(record, now);
}

void Node::receive(std::string_view datagram, Time arrived, Time now) {
  ++counters_.received;
  const auto bytes = secret_.open(datagram);
  const auto message = bytes ? decode(*bytes, arrived) : std::nullopt;
  if (!message || message->to != self_.endpoint || message->from == self_.endpoint) {
    ++counters_.rejected;
    return;
  }
  Peer& sender = peer(message->from);
  const Link::Verdict verdict = sender.link.admit(*message);
  if (verdict == Link::Verdict::kRepeated) {
    ++counters_.repeated;
    return;
  }
  if (verdict == Link::Verdict::kUnproven) {
    Message challenge;
    challenge.response = message->challenge;
    return send(Kind::kHail, message->from, now, challenge);
  }
  heard(message->from, arrived, now);
  if (verdict == Link::Verdict::kNewSession) begin_session(message->from, sender);
  read_header(*message, sender, now);
  act_on(*message, sender, arrived, now);
  if (verdict == Link::Verdict::kNewSession && sender.seed) send(Kind::kSync, message->from, now);
  catch_up(message->from, now);
}

void Node::echoed(const Endpoint& host, Time asked, Time now) {
  if (peers_.contains(host)) heard(host, asked, now);
}

Time Node::tick(Time now) {
  const std::vector<Endpoint> watched = detector_.watched();
  Detector::Round round = detector_.tick(now);
  counters_.echoes += round.echo.size();
  effects_.echoes = std::move(round.echo);
  for (const Endpoint& host : round.hail) send(Kind::kHail, host, now);
  if (!round.accused.empty()) {
    ++counters_.alarms;
    for (const Endpoint& host : detector_.reachable()) {
      if (!std::ranges::binary_search(round.accused, host))
        send_hosts(Kind::kAlarm, host, round.accused, now);
    }
  }
  for (const auto& [witness, hosts] : round.inquiries) send_hosts(Kind::kInquiry, witness, hosts, now);
  if (!round.fading.empty()) suspect_vms_of(round.fading);
  if (!round.judged.empty()) judge(round.judged, watched, now);
  std::erase_if(missing_, [&](const Key& key) { return !directory_.missing_since(key); });
  for (const Key& key : missing_) send_missing(*directory_.find(key), now);
  const bool calm = awaited_.empty() && missing_.empty() && detector_.calm();
  retransmit(now);
  if (due(next_sync_, kSync, now)) sync_with_next(now);
  if (due(next_roll_call_, kRollCall, now)) call_roll(now);
  if (due(next_forgetting_, kForgetting, now)) forget_old(now);
  return calm ? Detector::kHeartbeat : Detector::kTick;
}

Node::Effects Node::take_effects(Time now) {
  if (std::exchange(announced_, directory_.log_end()) != directory_.log_end()) {
    for (const auto& [host, unused] : peers_) catch_up(host, now);
  }
  Directory::Changes changes = directory_.take_changes();
  changes.suspect.merge(effects_.changes.suspect);
  effects_.changes = std::move(changes);
  return std::exchange(effects_, {});
}

Ruling Node::ruling(const Key& key, Time now, Time silence_from) const {
  Ruling ruling = directory_.ruling(key, now);
  if (ruling.presumed) ruling.reset_before = std::min(ruling.reset_before, now - kSocketPatience);
  if (ruling.challenge_before == kNever) return ruling;  // not the address of a running VM
  if (now - partitioned_ < kPartitionMemory) ruling.parted_before = partitioned_;
  const Endpoint& host = directory_.find(key)->host.endpoint;
  const auto silent_at = detector_.silent_at(host);
  if (silent_at && *silent_at >= std::max(silence_from, peers_.at(host).silence_from)) {
    return {.reset_before = std::min(*silent_at, now - kSocketPatience),
            .reset_connecting = true,
            .presumed = true};
  }
  if (const auto since = directory_.missing_since(key)) return rule_on_missing(*since, now);
  return detector_.fading(host) ? Ruling{.pending = true, .presumed = true} : ruling;
}

bool Node::lost_sight_of(const Resident& departed) const {
  return detector_.reachable().empty() || std::ranges::any_of(departed.keys, [&](const Key& key) {
           const Record* known = directory_.find(key);
           return known != nullptr && known->host.boot != self_.boot;
         });
}

Node::Peer& Node::peer(const Endpoint& host) {
  const auto found = peers_.find(host);
  if (found != peers_.end()) return found->second;
  detector_.admit(host);
  awaited_.insert(host);
  return peers_.emplace(host, Peer{Link(random_() | 1)}).first->second;
}

void Node::heard(const Endpoint& host, Time time, Time now) {
  Peer& state = peers_.at(host);
  if (!detector_.heard(host, time) || !state.silent) return;
  // The resets that followed the verdict never reached it, so it has to learn of the verdict.
  state.silent = false;
  state.answer_due = true;
  state.unanswered = 0;
  partitioned_ = returned_ = now;
  effects_.returned.push_back(host);
  catch_up(host, now);
}

void Node::begin_session(const Endpoint& host, Peer& peer) {
  peer.received = 0;
  peer.acknowledged = 0;
  peer.verdicts_suffered = 0;
  peer.answer_due = true;  // its answer shows that it trusts this session too
  awaited_.erase(host);
  if (detector_.would_watch(host)) directory_.remind(host);
}

void Node::read_header(const Message& message, Peer& peer, Time now) {
  const uint64_t acknowledged = message.your_session == session_ ? message.received : 0;
  const bool progress =
      acknowledged != peer.acknowledged || (peer.answer_due && message.kind == Kind::kAnswer);
  peer.acknowledged = acknowledged;
  if (message.kind == Kind::kAnswer) peer.answer_due = false;
  if (progress) awaited_.erase(message.from);
  if (std::exchange(peer.unanswered, 0) > kEagerRetries) detector_.set_mute(message.from, false);
  if (std::exchange(peer.verdicts_suffered, message.verdicts) != message.verdicts) {
    partitioned_ = now;
    effects_.suspect_all = true;
  }
}

void Node::act_on(const Message& message, Peer& peer, Time arrived, Time now) {
  switch (message.kind) {
    case Kind::kAnswer:
      return;
    case Kind::kRoster:
      for (const Endpoint& host : message.hosts) {
        if (host != self_.endpoint) this->peer(host);
      }
      // This host may have missed every alarm about one that the sender cannot reach.
      for (const Endpoint& host : detector_.reachable()) {
        if (host != message.from && !std::ranges::binary_search(message.hosts, host)) detector_.admit(host);
      }
      return;
    case Kind::kAlarm:
      for (const Endpoint& host : message.hosts) detector_.accuse(host, arrived);
      return;
    case Kind::kInquiry: {
      Message answer;
      answer.after = message.after;
      for (const Endpoint& host : message.hosts) answer.testimonies.push_back(detector_.testify(host, now));
      return send(Kind::kTestimony, message.from, now, std::move(answer));
    }
    case Kind::kTestimony:
      // An answer that was meant for an earlier boot would bring that one's clock.
      if (message.your_session != session_ || message.after > static_cast<uint64_t>(now.count())) return;
      for (const Testimony& testimony : message.testimonies)
        detector_.weigh(testimony, Time(message.after), arrived);
      return;
    case Kind::kMissing:
      for (const Record& record : message.records) {
        learn(record, now);
        directory_.note_missing(record, now);
      }
      return;
    case Kind::kSync:
      if (message.digest != detector_.digest()) {
        const auto& hosts = detector_.reachable();
        send_hosts(Kind::kRoster, message.from, {hosts.begin(), hosts.end()}, now);
      }
      break;
    case Kind::kUpdate:
      for (const Record& record : message.records) learn(record, now);
      if (message.after <= peer.received) peer.received = std::max(peer.received, message.through);
      break;
    case Kind::kHail:
      break;
  }
  send(Kind::kAnswer, message.from, now);
}

void Node::judge(const std::vector<Endpoint>& hosts, const std::vector<Endpoint>& watched, Time now) {
  partitioned_ = now;
  for (const Endpoint& host : hosts) {
    Peer& state = peers_.at(host);
    awaited_.erase(host);
    ++state.verdicts_given;
    state.silent = true;
    ++counters_.verdicts;
    effects_.fell_silent.push_back(host);
    if (std::ranges::find(watched, host) != watched.end()) directory_.adopt(host);
  }
  suspect_vms_of(hosts);
}

void Node::suspect_vms_of(const std::vector<Endpoint>& hosts) {
  const auto lost = [&](const Record& record) {
    return record.fate == Fate::kRunning && std::ranges::binary_search(hosts, record.host.endpoint);
  };
  for (const Record& record : directory_.select(lost)) effects_.changes.suspect.insert(record.key);
}

// One datagram at a time is on its way to each peer.
void Node::catch_up(const Endpoint& host, Time now) {
  const Peer& state = peers_.at(host);
  const bool lacking =
      !state.link.established() || state.answer_due || state.acknowledged < directory_.log_end();
  if (!lacking) awaited_.erase(host);
  if (lacking && !state.silent && awaited_.insert(host).second) send_lacking(host, now);
}

void Node::send_lacking(const Endpoint& host, Time now) {
  const Peer& state = peers_.at(host);
  if (!state.link.established()) return send(Kind::kHail, host, now);
  Message update;
  update.to = host;
  update.after = state.acknowledged;
  directory_.read_log(update);
  send(Kind::kUpdate, host, now, std::move(update));
}

// Nobody answers this. It is repeated at each tick, until the VM is announced or buried.
void Node::send_missing(const Record& record, Time now) {
  Message report;
  report.records = {record};
  for (const Endpoint& host : detector_.reachable()) send(Kind::kMissing, host, now, report);
}

void Node::retransmit(Time now) {
  for (const Endpoint& host : awaited_) {
    const int tries = ++peers_.at(host).unanswered;
    if (tries > kEagerRetries) detector_.set_mute(host, true);
    if (tries <= kEagerRetries || tries % kLazyRetryTicks == 0) send_lacking(host, now);
  }
}

// Finds out which of the watched hosts have no agent to watch others.
void Node::call_roll(Time now) {
  for (const Endpoint& host : detector_.watched()) {
    peers_.at(host).answer_due = true;
    catch_up(host, now);
  }
}

void Node::sync_with_next(Time now) {
  const auto& hosts = detector_.reachable();
  if (hosts.empty()) return;
  const auto next = hosts.upper_bound(synced_);
  synced_ = next == hosts.end() ? *hosts.begin() : *next;
  send(Kind::kSync, synced_, now);
}

void Node::forget_old(Time now) {
  const std::vector<Endpoint> gone = detector_.unheard_since(now - kMemory);
  directory_.drop([&](const Record& record) {
    return record.fate == Fate::kRunning ? std::ranges::binary_search(gone, record.host.endpoint)
                                         : record.since < now - kMemory;
  });
  for (const Endpoint& host : gone) {
    Peer& state = peers_.at(host);
    state.received = 0;
    if (state.seed) continue;
    detector_.forget(host);
    awaited_.erase(host);
    peers_.erase(host);
  }
}

void Node::send_hosts(Kind kind, const Endpoint& to, const std::vector<Endpoint>& hosts, Time now) {
  const size_t most = kind == Kind::kInquiry ? kHostsPerInquiry : kHostsPerMessage;
  for (size_t start = 0; start < hosts.size(); start += most) {
    Message message;
    if (kind == Kind::kInquiry) message.after = now.count();
    message.hosts.assign(&hosts[start], &hosts[start] + std::min(most, hosts.size() - start));
    send(kind, to, now, std::move(message));
  }
}

void Node::send(Kind kind, const Endpoint& to, Time now, Message message) {
  const Peer& state = peers_.at(to);
  message.kind = kind;
  message.from = self_.endpoint;
  message.to = to;
  message.session = session_;
  message.counter = ++counters_.sent;
  message.received = state.received;
  message.verdicts = state.verdicts_given;
  message.digest = detector_.digest();
  state.link.stamp(message);
  effects_.datagrams.push_back({to, secret_.seal(encode(message, now))});
}

}  // namespace nearwire::fleet
