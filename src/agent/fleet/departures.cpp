// How a Node answers for the VMs that are leaving its host, until another host announces them.
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

void Node::depart(const Resident& vm, Time now) {
  directory_.release(vm);
  for (const AddressKey& key : vm.keys) {
    const AddressRecord* known = directory_.find(key);
    if (known != nullptr && known->host == self_) directory_.note_leaving(*known, Stage::kDeparted, now);
    has_missing_vm_ |= known != nullptr && known->is_awaited();
  }
}

void Node::process_ended(const AddressRecord& record, Time now) {
  if (!directory_.dossier(record.key)->departed)
    return directory_.end({{record.key}, record.incarnation, record.anchor}, VmFate::kDead, now);
  directory_.note_leaving(record, Stage::kMissing, now);
  has_missing_vm_ = true;
}

// Every host keeps the time, since the one that dumped the VM may fail, reboot or be retired meanwhile. Under
// the default tenant, each host has a record of its own for the address.
void Node::look_for_restore(const AddressRecord& record, Time now) {
  const Directory::Dossier& known = *directory_.dossier(record.key);
  const Directory::Dossiers all = directory_.with_address(record.key.address);
  const auto next = std::ranges::find_if(all, [&](const Directory::Dossier* other) {
    return other->record.incarnation == record.incarnation && other->record.fate == VmFate::kRunning &&
           (other->record.is_awaited() ? other->dumped > known.dumped : !other->departed);
  });
  const bool is_next_here = next != all.end() && (*next)->record.host == self_;
  has_missing_vm_ |= next == all.end() || is_next_here;
  if (next == all.end()) {
    if (now >= known.restore_due()) directory_.note_leaving(record, Stage::kMissing, now);
  } else if (record.host.boot == self_.boot) {
    directory_.end({{record.key}, record.incarnation, {}}, VmFate::kRemoved, now);
  } else if (record.host.is_other_boot_of(self_) || (is_next_here && now >= (*next)->learned + kShortCut)) {
    // The agent that dumped it has not done this.
    directory_.revise(record.key, VmFate::kRemoved, now, record.anchor);
  }
}

void Node::give_up_missing_vms(Time now) {
  has_missing_vm_ = false;
  for (const AddressRecord& record : directory_.awaited()) look_for_restore(record, now);
  for (const AddressRecord& record : directory_.departures()) {
    const std::optional<Time> since = directory_.dossier(record.key)->missing_since;
    has_missing_vm_ |= since.has_value();
    if (since && now >= *since + kDepartureGrace)
      directory_.give_up_for_dead({{record.key}, record.incarnation, {}}, *since);
  }
}

}  // namespace nearwire::fleet
