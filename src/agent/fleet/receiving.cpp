// How a Node admits the datagrams of other hosts, and acts on them.
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

void Node::receive(std::string_view datagram, const Endpoint& source, Time now) {
  ++counters_.received;
  const auto bytes = secret_.open(datagram);
  auto message = bytes ? decode(*bytes, 0ms) : std::nullopt;
  // Only what comes straight from its sender is forwarded, so nothing goes round in circles.
  if (message && message->from == source && membership_.is_reachable(message->to)) {
    ++counters_.forwarded;
    return effects_.datagrams.push_back({message->to, std::string(datagram)});
  }
  if (!message || message->to != self_.endpoint || message->from == self_.endpoint) {
    ++counters_.rejected;
    return;
  }
  const Endpoint from = message->from;
  const auto through = source != from && peers_.contains(source) ? std::optional(source) : std::nullopt;
  const bool is_unknown = !peers_.contains(from);
  OtherHost& sender = peer(from);
  sender.is_met = true;
  if (is_unknown && !takes_all_) membership_.set_greeted(from, now + kLongestQueue);
  const PeerLink::Admission admission = sender.link.admit(*message);
  if (through) sender.bridge = through;
  if (admission == PeerLink::Admission::kRepeated) {
    ++counters_.repeated;
    // The direct copy came first, but the sender does not seem to hear the direct answers.
    if (through && message->kind == DatagramKind::kUpdate)
      send(DatagramKind::kAnswer, from, now, {}, through);
    if (through && message->kind == DatagramKind::kInquiry)
      send(DatagramKind::kReport, from, now, {.after = message->after}, through);
    return;
  }
  if (admission == PeerLink::Admission::kUnproven) {
    // Its content may be a replay, but it is as good a sign of life as any packet that is overheard.
    if (source == from && membership_.is_reachable(from))
      membership_.heard_of(from, earliest_arrival(now), now);
    return send(DatagramKind::kHail, from, now, {.response = message->challenge}, through);
  }

  const Time sent = date(*message, sender, now);
  sender.spoke = sent;
  if (!through) membership_.link.note_transit(earliest_arrival(now) - sent, now);
  for (AddressRecord& record : message->records) record.since += sent;
  // However long it was queued on its way, it shows that the network is still bringing this host's packets.
  // But a third host's queue says nothing of the sender.
  const Time heard = std::max(sent, earliest_arrival(now));
  if (through ? membership_.heard_of(from, sent, now) : membership_.heard(from, heard))
    note_return(from, now);
  if (through && membership_.heard(*through, heard)) note_return(*through, now);
  // A host with a new agent may have been down.
  if (const Time silence = membership_.take_silence(from); admission != PeerLink::Admission::kNewSession) {
    counters_.longest_silence = std::max(counters_.longest_silence, silence);
    if (silence >= kPatience) ++counters_.long_silences;
  } else {
    begin_session(*message, sender, now);
    last_gap_ = now;  // its VMs may be far older than the news of them
  }
  read_header(*message, sender, now);
  act_on({*message, through, sent}, sender, now);
  // A death that outranks nothing counts only once its VM's successor is known, whose record comes after it.
  for (const AddressRecord& record : message->records) {
    if (record.fate == VmFate::kDead && record.version == 0) learn(record, now);
  }
  publish(now);
  catch_up(from, now);
  if (admission != PeerLink::Admission::kNewSession) return;
  remind_of_adrift_vms(from, now);
  // After a slow answer, the next greetings wait for a tick.
  if (const auto greeting = greeted_.extract(from);
      greeting && (takes_all_ || now - greeting.mapped() < kPromptGreeting))
    meet(now);
  if (sender.seed && (takes_all_ || unmet_.empty())) send(DatagramKind::kSync, from, now);
  // The host has changed its port. Its kernel would answer the pings for the old one for ever.
  while (const auto former = other_port_of(from)) forget(*former, now);
}

Time Node::date(const Message& message, OtherHost& sender, Time now) {
  const bool is_round_trip = message.kind == DatagramKind::kReport && message.your_session == session_ &&
                             message.after != 0 && message.after <= static_cast<uint64_t>(now.count());
  const Time sent = sender.link.sent_at(message, now, is_round_trip ? Time(message.after) : kNever)
                        .value_or(earliest_arrival(now));
  if (!is_round_trip && !(membership_.link.is_slow() && peers_.size() > Membership::kObservers) &&
      earliest_arrival(now) - sent > kTick && sender.link.try_to_check_clock(now))
    inquire(message.from, {}, now);
  return sent;
}

std::optional<Endpoint> Node::other_port_of(const Endpoint& host) const {
  for (auto next = peers_.lower_bound({host.address, 0});
       next != peers_.end() && next->first.address == host.address; ++next) {
    if (next->first != host) return next->first;
  }
  return std::nullopt;
}

// A datagram is read as it arrives, unless the agent has been standing still.
Time Node::earliest_arrival(Time now) const {
  return last_tick_ != kNever && now >= tick_due_ + kTick && now - last_tick_ >= kHeldUp ? last_tick_ : now;
}

void Node::begin_session(const Message& first, OtherHost& peer, Time now) {
  const Endpoint& host = first.from;
  peer.received = 0;
  peer.acknowledged = 0;
  peer.verdicts_suffered = 0;
  // Its answer shows that it trusts this session too. Only a small fleet can afford to ask for that twice.
  peer.answer_due |= takes_all_ || first.your_session != session_;
  awaited_.erase(host);
  membership_.note_session(host, now);
  first.follows ? void(takers_of_all_.erase(host)) : void(takers_of_all_.insert(host));
  start_over_with(host, now);
}

void Node::read_header(const Message& message, OtherHost& peer, Time now) {
  const uint64_t acknowledged = message.your_session == session_ ? message.received : 0;
  const bool is_answer = message.kind == DatagramKind::kAnswer;
  const bool progress = acknowledged != peer.acknowledged || (peer.answer_due && is_answer);
  const bool begins_to_follow = message.follows && takers_of_all_.erase(message.from) != 0;
  if (acknowledged < std::exchange(peer.acknowledged, acknowledged) || begins_to_follow)
    start_over_with(message.from, now);
  outbox_.acknowledge(message.from, acknowledged);
  if (peer.as_home == Homes::State::kAway && !peer.silent)
    set_home(message.from, Homes::State::kWorking, now);
  if (is_answer) peer.answer_due = false;
  if (progress) awaited_.erase(message.from);
  membership_.set_mute(message.from, false);
  // Its agent runs. If it still does not get what it lacks, the way there is at fault.
  peer.unanswered = progress ? 0 : std::min(peer.unanswered, kDirectTries);
  if (progress) peer.stuck = 0;
  if (std::exchange(peer.verdicts_suffered, message.verdicts) != message.verdicts) {
    partitioned_ = now;
    effects_.suspect_all = true;
  }
}

void Node::act_on(const Incoming& incoming, OtherHost& peer, Time now) {
  const Message& message = incoming.message;
  // An update that is about to leave is an answer too.
  const bool can_send = !incoming.through && !peer.silent && !awaited_.contains(message.from);
  switch (message.kind) {
    using enum DatagramKind;
    case kAnswer:
      return;
    case kRoster:
      take_roster(message);
      return meet(now);
    case kQueries:
      return take_queries(incoming, now);
    case kPlacing:
      return correct_placings(incoming, now);
    case kRecords:
      for (const AddressRecord& record : message.records) learn(record, now);
      return;
    case kInquiry:
      return answer_inquiry(incoming, message.hosts, now);
    case kAlarms:
      if (const auto hosts = membership_.take_alarms(message.alarms, incoming.sent, now); !hosts.empty())
        answer_inquiry(incoming, hosts, now);
      return;
    case kReport:
    case kSightings:
      return take_answers(incoming, now);
    case kSync:
      if (message.digest != membership_.digest()) send_roster(message.from, message.after, now);
      break;
    case kUpdate:
      if (take_update(incoming, peer, now) && can_send && behind_.contains(message.from)) return;
      break;
    case kHail:
      if (!takes_all_ && can_send && peer.answer_due) return;
      break;
  }
  send(DatagramKind::kAnswer, message.from, now, {}, incoming.through);
}

void Node::take_roster(const Message& roster) {
  for (const Endpoint& host : roster.hosts) {
    if (!peers_.contains(host) && host != self_.endpoint) unmet_[host] = roster.from;
    if (!membership_.is_reachable(host)) membership_.recommend(host, roster.from);
  }
  if (!unmet_.empty()) note_growth();
  // This host may have missed every alarm about one that the sender cannot reach. But while a large fleet
  // forms, the sender has yet to meet most of them.
  if (roster.hosts.empty() || is_forming()) return;
  for (auto next = roster.after == 0 ? peers_.begin() : peers_.lower_bound(roster.hosts.front());
       next != peers_.end() && (roster.through == 0 || next->first < roster.hosts.back()); ++next) {
    if (next->first != roster.from && !std::ranges::binary_search(roster.hosts, next->first))
      membership_.admit(next->first);
  }
}

// A host that speaks of its own VM with too low a version is sent the record that outranks it. Its update
// stays unacknowledged, and so is repeated, until it has either defended the VM or given way.
bool Node::take_update(const Incoming& update, OtherHost& peer, Time now) {
  const Message& message = update.message;
  const uint64_t last_item = outbox_.end();
  bool has_asked = false;
  std::map<AddressKey, const AddressRecord*> last_words;
  for (const AddressRecord& record : message.records) {
    has_asked |= record.stage == Stage::kFollowed;
    record.stage == Stage::kFollowed ? add_follower(message.from, record, now) : learn(record, now);
    if (record.stage == Stage::kSettled) last_words[record.key] = &record;
  }
  // What a correction makes this host say must reach its sender as soon as it reaches the others.
  publish(now);
  if (message.through == 0 && outbox_.end() != last_item) awaited_.erase(message.from);
  Message corrections;
  for (const auto& [key, record] : last_words) {
    const AddressRecord& known = *directory_.find(key);
    if (record->host.endpoint == message.from && known.supersedes(*record))
      corrections.records.push_back(known);
  }
  if (!corrections.records.empty()) {
    // A correction is not itself corrected: it is the one update that covers nothing of its sender's outbox.
    if (message.through != 0)
      send(DatagramKind::kUpdate, message.from, now, std::move(corrections), update.through);
  } else if (message.after <= peer.received) {
    peer.received = std::max(peer.received, message.through);
  }
  return has_asked;
}

}  // namespace nearwire::fleet
