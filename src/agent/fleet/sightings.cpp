// What a Node makes of the traffic that it and its VMs hear, and how it shares that as a witness.
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

// No host answers for such a VM, so nobody is asked about it. Whoever hears it tells the others.
bool Node::has_no_voice(const Directory::Dossier& vm) const {
  return vm.is_adrift() || (vm.departed && membership_.failing(vm.record.host.endpoint));
}

// A VM's old packets may be in a queue if this host's answers are slow, or the VM is here before the news of
// its departure. Otherwise its talk with its new neighbours must not hold up the verdict on its last host.
void Node::note_overtaking(const Resident& vm, Time now) {
  for (const AddressKey& key : vm.keys) {
    const Directory::Dossier* known = directory_.dossier(key);
    if (known == nullptr || known->record.incarnation != vm.incarnation ||
        known->record.host.endpoint == self_.endpoint)
      continue;
    if (membership_.link.lag() >= kHeartbeat ||
        (known->standing() == Standing::kRunning && !membership_.link.is_surely_cut(now)))
      overtakers_[key] = now;
  }
}

void Node::sighted(const AddressKey& peer, Time time) {
  const Directory::Dossier* vm = directory_.dossier(peer);
  if (time == kNever) return;
  if (vm == nullptr) return note_unknown_sender(time);
  note_sighting(peer, time);
  // Even a dead or departed VM's packets, as they come out of a queue, show that this host's link works.
  if (vm->record.host.endpoint != self_.endpoint || overtakers_.contains(peer))
    membership_.link.note_traffic(time);
  if (has_no_voice(*vm)) {
    Time& last = adrift_heard_.try_emplace(peer, time).first->second;
    last = std::max(last, time);
  }
}

// It may be a VM that this host has yet to look up, and whose packets fill the queue that holds the answer
// up.
void Node::note_unknown_sender(Time time) {
  if (!takes_all_) membership_.link.note_traffic(time);
}

void Node::overheard(const std::set<Address>& senders, Time time, Time now) {
  for (const Address& sender : senders) {
    if (const auto host = other_port_of({sender, 0}); host && sender != self_.endpoint.address) {
      membership_.link.note_traffic(time);
      if (membership_.heard_of(*host, time, now)) note_return(*host, now);
    }
    // A packet does not name its tenant, so an address that several use says nothing.
    const Directory::Dossiers vms = directory_.with_address(sender);
    if (vms.size() == 1) sighted(vms[0]->record.key, time);
    if (vms.empty()) note_unknown_sender(time);
  }
}

// What a VM hears after it has left says nothing of what this host can reach.
void Node::overheard_by(const LocalVm& vm, const std::set<Address>& senders, Time time) {
  if (vm.departed || vm.resident.keys.empty()) return;
  for (const Address& sender : senders) {
    const AddressKey key{vm.resident.keys[0].tenant, sender};
    sighted(key, time);
    if (!takes_all_ && !follows_.contains(key)) follow(key, time, vm.resident.incarnation);
  }
}

void Node::answer_inquiry(const Incoming& inquiry, const std::vector<Endpoint>& hosts, Time now) {
  const Message& message = inquiry.message;
  pass_on_late_news(hosts, message.from, now);
  const Concern concern{message.through};
  Message reports{.after = message.after};
  Message sightings = reports;
  for (const Endpoint& host : hosts) {
    if (host == self_.endpoint) continue;
    reports.reports.push_back(membership_.testify(host, message.from, concern == Concern::kAlarm, now));
    if (concern == Concern::kTrial) membership_.reopen(host, now);
    const Directory::Dossier* vm = last_sighted_on(host);
    if (vm != nullptr && (peers_.size() <= Membership::kObservers ||
                          vm->heard > now - std::min(kPatience, reports.reports.back().heard_ago)))
      sightings.sightings.push_back({vm->record.key, vm->record.version, now - vm->heard});
    if (sightings.sightings.size() == kSightingsPerMessage)
      send(DatagramKind::kSightings, message.from, now, std::exchange(sightings, {.after = message.after}));
  }
  if (!sightings.sightings.empty()) send(DatagramKind::kSightings, message.from, now, std::move(sightings));
  send(DatagramKind::kReport, message.from, now, std::move(reports), inquiry.through);
}

void Node::take_answers(const Incoming& answers, Time now) {
  const Message& message = answers.message;
  // An answer that was meant for an earlier boot would bring that one's clock.
  if (message.your_session != session_ || message.after > static_cast<uint64_t>(now.count())) return;
  // What comes unasked is known at first hand.
  const Time inquired = message.after == 0 ? answers.sent : Time(message.after);
  if (message.after != 0) {
    membership_.link.note_round_trip(inquired, earliest_arrival(now));
    membership_.note_prompt(message.from, inquired);
  }
  for (const WitnessReport& report : message.reports) {
    if (membership_.weigh(report, message.from, inquired, answers.sent)) note_return(report.host, now);
  }
  Message behind;
  for (const VmSighting& sighting : message.sightings) {
    const Directory::Dossier* vm = directory_.dossier(sighting.key);
    const Time heard = inquired - sighting.heard_ago;
    // The news of that VM may be waiting behind its own traffic.
    if (const uint64_t known = vm == nullptr ? 0 : vm->record.version;
        known < sighting.version && behind.sightings.size() < kSightingsPerMessage)
      behind.sightings.push_back({sighting.key, known});
    if (vm == nullptr || heard <= vm->heard) continue;
    // Giving a VM up takes one step of its version, and any other change takes two.
    const auto [lower, higher] = std::minmax(vm->record.version, sighting.version);
    if (higher - lower > (vm->is_adrift() ? 1U : 0U)) continue;
    if (note_sighting(sighting.key, heard)) membership_.recommend(vm->record.host.endpoint, message.from);
  }
  if (!behind.sightings.empty()) send(DatagramKind::kPlacing, message.from, now, std::move(behind));
}

// True if the VM is on another host.
bool Node::note_sighting(const AddressKey& key, Time time) {
  directory_.note_heard(key, time);
  const Directory::Dossier* vm = directory_.dossier(key);
  if (vm == nullptr || vm->record.fate != VmFate::kRunning || vm->record.host.endpoint == self_.endpoint ||
      vm->departed || time == kNever)
    return false;
  if (key.address.is_link_local()) return false;  // any router may have the same
  sighted_vms_[vm->record.host.endpoint].insert(key);
  const Endpoint& host = vm->record.host.endpoint;
  membership_.set_vms_heard(host, last_sighted_on(host)->heard);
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
  std::erase_if(overtakers_, [&](const auto& entry) {
    return membership_.link.has_drained(entry.second) || now - entry.second > kLongestQueue;
  });
  std::erase_if(sighted_vms_, [&](const auto& entry) {
    const Directory::Dossier* vm = last_sighted_on(entry.first);
    membership_.set_vms_heard(entry.first, vm == nullptr ? kNever : vm->heard);
    return vm == nullptr || now - vm->heard > 2 * kPatience;
  });
}

// A new agent would count such a VM's silence from when it went missing.
void Node::remind_of_adrift_vms(const Endpoint& host, Time now) {
  Message message;
  for (const Directory::Dossier* vm : directory_.adrift_and_heard_since(now - patience_.with_one)) {
    if (message.sightings.size() < kSightingsPerMessage)
      message.sightings.push_back({vm->record.key, vm->record.version, now - vm->heard});
  }
  if (!message.sightings.empty()) send(DatagramKind::kSightings, host, now, std::move(message));
}

void Node::tell_of_adrift_vms(Time now) {
  std::erase_if(adrift_heard_, [&](const auto& entry) {
    const Directory::Dossier* vm = directory_.dossier(entry.first);
    return vm == nullptr || !has_no_voice(*vm) || now - entry.second > kPressingAt;
  });
  for (const auto& [key, heard] : adrift_heard_) {
    const Message message{.sightings = {{key, directory_.find(key)->version, now - heard}}};
    for (const Endpoint& host : membership_.reachable())
      send(DatagramKind::kSightings, host, now, message, bridge_to(host, now));
  }
}

}  // namespace nearwire::fleet
