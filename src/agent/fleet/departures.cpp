// How a Node answers for the VMs that are leaving its host, until another host announces them.
#include "agent/fleet/node.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kEagerRepeats = 10;  // of such news, one a tick. Then it is repeated once in as many ticks

}  // namespace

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
    if (ticks < kEagerRepeats || ticks % kEagerRepeats == 0) tell_of_departure(*vm, now);
  }
}

}  // namespace nearwire::fleet
