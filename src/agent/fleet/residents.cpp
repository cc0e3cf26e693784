// How a CrashMonitor follows the lives of this host's VMs.
#include <asio/post.hpp>

#include "agent/fleet/check/remains.hpp"
#include "agent/fleet/monitor.hpp"
#include "agent/fleet/witness/witness.hpp"
#include "agent/processes/program_ends.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::fleet {
namespace {

std::vector<AddressKey> keys_of(const MonitoredVm& vm) {
  std::vector<AddressKey> keys;
  keys.reserve(vm.addresses.size());
  for (const Address& address : vm.addresses) keys.push_back({key_of_tenant(vm.tenant), address});
  return keys;
}

// At the latest. It may have had another host's own tenant.
Time departure_of(const MonitoredVm& vm, const Directory& directory) {
  std::vector<Time> times;
  for (const Address& address : vm.addresses) {
    for (const Directory::Dossier* known : directory.with_address(address)) {
      if (known->departed && known->record.incarnation == vm.incarnation) times.push_back(known->departed_by);
    }
  }
  return times.empty() ? steady_now() : std::ranges::max(times);
}

Resident resident_of(const MonitoredVm& vm) {
  Resident resident{keys_of(vm), vm.incarnation, anchor_of(vm.pid)};
  for (const Address& address : vm.forward ? vm.addresses : sockets::link_local_addresses(vm.netns)) {
    if (std::ranges::count(vm.addresses, address) == 0)
      resident.keys.push_back({key_of_tenant(vm.tenant), address});
  }
  return resident;
}

}  // namespace

void CrashMonitor::add(const MonitoredVm& vm, Arrival arrival, bool departed, Time restore_due) {
  const uint64_t tenant = key_of_tenant(vm.tenant);
  Resident resident = resident_of(vm);

  const bool is_host = !vm.forward && std::filesystem::equivalent(fmt::format("/proc/self/fd/{}", vm.netns),
                                                                  "/proc/thread-self/ns/net");
  const NetnsName netns = vm.forward ? NetnsName() : NetnsName::of(vm.netns);

  const std::lock_guard lock(mutex_);
  if (arrival == Arrival::kRestored && node_.directory().is_dead(resident)) {
    const bool unseen = !departed && found_ended_.contains(vm.pid);
    if (unseen) silence_unwatched(vm, inherited_watch_);
    asio::post(loop_, [this, vm, unseen] { gone_(vm.name, vm.admission, unseen); });
    return;
  }
  // Another VM may have taken an address over since this one departed.
  std::erase_if(resident.keys, [&](const AddressKey& key) {
    const AddressRecord* known = node_.directory().find(key);
    return departed && known != nullptr && known->incarnation != vm.incarnation;
  });
  const Time left_by = departure_of(vm, node_.directory());
  if (vm.forward) {
    sweeper_.add(vm.name, {tenant, resident.keys, vm.forward});
    if (arrival == Arrival::kRestored)
      vm.forward({.are_all_suspect = true});  // so that its peers are followed
  } else {
    sweeper_.add(vm.name, tenant, vm.netns, resident.keys);
    overhearer_.add(vm.name, vm.netns);
  }
  if (const auto old = vms_.find(vm.name); old != vms_.end()) {
    Resident given_up = old->second.resident;
    std::erase_if(given_up.keys,
                  [&](const AddressKey& key) { return std::ranges::count(resident.keys, key) != 0; });
    node_.directory().end(given_up, VmFate::kRemoved, steady_now());
  }
  const Time seen_alive = arrival == Arrival::kRestored  ? inherited_watch_
                          : resident.anchor.started != 0 ? steady_now()
                                                         : kNever;
  // If it has to be announced again, the end of a dumped VM's process must still count for nothing.
  Resident claimed = resident;
  if (const Time left = restore_due - steady_now(); departed && left > Time())
    claimed.anchor = awaited_for(left);
  for (const AddressRecord& record : hosted(resident)) {
    if (departed && record.is_awaited()) claimed.anchor = record.anchor;
  }
  vms_[vm.name] = {{resident, node_.welcome(claimed, arrival, steady_now()), departed},
                   vm.admission,
                   seen_alive,
                   is_host,
                   netns,
                   vm.warn_partners};
  if (departed) node_.depart(resident, steady_now());
  if (departed || netns.cookie == 0) {
    witness::forget(netns.cookie);
  } else {
    witness::watch(netns.cookie, vm.netns,
                   {resident.keys, resident.incarnation, is_host ? Anchor() : resident.anchor});
  }
  vms_[vm.name].is_being_dumped =
      departed && std::ranges::any_of(hosted(resident), &AddressRecord::is_awaited);
  // Its link may have only just come back. A long absence can hide a whole pause, and has made errors late.
  if (arrival == Arrival::kRestored &&
      (left_unplugged_.contains(vm.incarnation) || steady_now() - inherited_watch_ >= kErrorDue))
    vms_[vm.name].reconnected_by = steady_now() + kReconnecting;
  ended_.erase(vm.name);
  if (arrival == Arrival::kRestored) return;
  sweeper_.note_arrival(vm.name, left_by);  // it may have missed rulings on its way here
  commit();
  asio::post(loop_, [this, anchor = resident.anchor] {
    watch_anchors();
    // Its end may have been reported already, for an earlier registration.
    if (has_ended(anchor)) anchor_ended(anchor, kNever);
  });
}

void CrashMonitor::resume() {
  const std::lock_guard lock(mutex_);
  has_resumed_ = true;
  for (Silencing::Unfinished& left : std::exchange(unfinished_, {})) {
    const auto is_there = [&](const auto& vm) { return vm.second.netns.cookie == left.work.netns.cookie; };
    if (has_next_run(left.work.keys) || std::ranges::any_of(vms_, is_there)) continue;
    while (vms_.contains(left.work.name)) left.work.name += " (dead)";
    try {
      silence_unwatched(left.work, left.netns.get());
    } catch (const std::exception& error) {
      log::warning("connections_not_reset", {{"vm", left.work.name}, {"error", error.what()}});
    }
  }
  sweeper_.suspect(strangers_.with_aliases(node_.unsettled_addresses(steady_now())));
  commit();
  asio::post(loop_, [this] { watch_anchors(); });
}

void CrashMonitor::hold_checks(bool holds) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(holds_checks_, holds) && !holds) sweeper_.suspect_all();
}

void CrashMonitor::depart(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = vms_.find(name);
  if (found == vms_.end()) return;
  found->second.departed = true;
  witness::forget(found->second.netns.cookie);
  node_.depart(found->second.resident, steady_now());
  commit();
}

void CrashMonitor::amend(const MonitoredVm& vm, bool keeps_addresses) {
  Resident next = resident_of(vm);
  const std::lock_guard lock(mutex_);
  const auto found = vms_.find(vm.name);
  if (found == vms_.end()) return;
  WatchedVm& watched = found->second;
  const std::vector<AddressRecord> still_here = hosted(watched.resident);
  Resident given_up = watched.resident;
  std::erase_if(given_up.keys, [&](const AddressKey& key) {
    if (std::ranges::count(next.keys, key) != 0) return true;
    // A link that is down for the migration has lost its link-local addresses.
    const bool stays = keeps_addresses || key.address.is_link_local();
    if (stays) next.keys.push_back(key);
    return stays;
  });
  sweeper_.add(vm.name, key_of_tenant(vm.tenant), vm.netns, next.keys);
  const bool has_new_process = next.anchor != watched.resident.anchor;
  const auto awaited = std::ranges::find_if(still_here, &AddressRecord::is_awaited);
  Resident claimed{next.keys, next.incarnation, awaited != still_here.end() ? awaited->anchor : next.anchor};
  std::erase_if(claimed.keys, [&](const AddressKey& key) {
    if (std::ranges::count(watched.resident.keys, key) == 0) return still_here.empty();
    return !has_new_process || awaited != still_here.end() ||
           std::ranges::count(still_here, key, &AddressRecord::key) == 0;
  });
  node_.directory().end(given_up, VmFate::kRemoved, steady_now());
  node_.directory().claim(claimed, Arrival::kNew, steady_now());
  if (watched.departed) node_.depart(claimed, steady_now());
  watched.resident = next;
  if (has_new_process) ended_.erase(vm.name);
  commit();
  asio::post(loop_, [this] { watch_anchors(); });
}

void CrashMonitor::await_restore(const std::string& name, Time limit) {
  const std::lock_guard lock(mutex_);
  const auto found = vms_.find(name);
  if (found == vms_.end() || !found->second.departed) return;
  found->second.is_being_dumped = true;
  const Resident& vm = found->second.resident;
  Resident dumped{{}, vm.incarnation, limit != Time() ? awaited_for(limit) : vm.anchor};
  for (const AddressRecord& record : hosted(vm)) dumped.keys.push_back(record.key);
  node_.directory().claim(dumped, Arrival::kNew, steady_now());
  node_.depart(dumped, steady_now());
  commit();
}

std::vector<AddressRecord> CrashMonitor::awaited() const {
  const std::lock_guard lock(mutex_);
  return node_.directory().awaited();
}

void CrashMonitor::note_disconnection(const std::string& name, const Address& address) {
  const std::lock_guard lock(mutex_);
  const auto found = vms_.find(name);
  if (found == vms_.end() || !found->second.departed) return;
  for (const AddressRecord& record : hosted(found->second.resident)) {
    if (record.key.address != address || record.is_awaited()) continue;
    node_.process_ended(record, steady_now());
    std::erase(found->second.resident.keys, record.key);
  }
  commit();
}

void CrashMonitor::note_replacement(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto found = vms_.find(name); found != vms_.end())
    found->second.is_replaced = found->second.resident.anchor.pid != 0 && !found->second.departed;
}

bool CrashMonitor::remove(const std::string& name, Exit exit) {
  const std::lock_guard lock(mutex_);
  const auto removed = vms_.extract(name);
  if (!removed) return false;
  LocalVm& vm = removed.mapped();
  ended_.erase(name);
  // The witness ends a watch itself when the VM's process does.
  if (removed.mapped().is_host || (!removed.mapped().is_replaced && !has_ended(vm.resident.anchor)))
    witness::forget(removed.mapped().netns.cookie);
  const bool is_awaited = std::ranges::any_of(hosted(vm.resident), &AddressRecord::is_awaited);
  if (is_awaited && exit != Exit::kCrashed) exit = Exit::kStopped;
  // Its sockets are only noted, since they may be delivering or have other holders.
  if (exit == Exit::kEnded && !vm.departed) sweeper_.note_crash(name, spare_other_addresses({}));
  if (exit == Exit::kDisconnected) {
    if (!vm.departed) sweeper_.note_crash(name, spare_other_addresses(vm.resident.keys));
    exit = Exit::kEnded;
  }
  // Once another host has announced a departed VM, its namespace may be running there.
  if (exit == Exit::kCrashed && vm.departed && transport_) receive();
  if (exit == Exit::kCrashed && (!vm.departed || !hosted(vm.resident).empty()))
    note_crash({name, vm.resident.keys, removed.mapped().netns, kForever});
  if (exit == Exit::kEnded && vm.resident.anchor.pid == 0) vm.resident.anchor = kExited;
  sweeper_.remove(name);
  overhearer_.remove(name);
  if (exit == Exit::kCrashed || (!vm.departed && (exit == Exit::kEnded || has_ended(vm.resident.anchor)))) {
    node_.directory().end(vm.resident, VmFate::kDead, steady_now());
  } else if (exit == Exit::kEnded) {
    for (const AddressRecord& record : hosted(vm.resident)) node_.process_ended(record, steady_now());
  } else if (removed.mapped().is_replaced) {
    node_.directory().drop_claims(vm.resident);
  } else if (!vm.departed || (identity_.alone && !is_awaited)) {
    node_.directory().end(vm.resident, VmFate::kRemoved, steady_now());
  }
  commit();
  asio::post(loop_, [this] { watch_anchors(); });
  return true;
}

void CrashMonitor::note_report(const std::string& name) {
  agent::note_program_failure(name);
}

void CrashMonitor::condemn(const MonitoredVm& vm, bool had_departed) {
  const std::lock_guard lock(mutex_);
  const std::vector<AddressKey> keys = keys_of(vm);
  bool was_here = false;
  for (const Directory::Dossier* known : node_.directory().on_host(identity_.self.endpoint.address)) {
    const AddressRecord record = known->record;
    const bool is_link_local =
        record.key.tenant == key_of_tenant(vm.tenant) && record.key.address.is_link_local();
    if (record.incarnation != vm.incarnation || record.host.boot != identity_.self.boot ||
        (!is_link_local && std::ranges::count(keys, record.key) == 0))
      continue;
    // In a fleet, one that has departed and been given up may be any host's.
    const bool is_let_go = record.fate == VmFate::kRemoved || record.anchor == kVanished;
    if (is_let_go && (!had_departed || identity_.alone)) {
      node_.directory().revise(record.key, VmFate::kDead, steady_now());
      was_here = !had_departed;
    } else if (had_departed && record.fate == VmFate::kRunning) {
      node_.process_ended(record, steady_now());
    }
  }
  if (was_here && vm.netns >= 0) silence_unwatched(vm, kForever);
  commit();
}

bool CrashMonitor::could_condemn(const MonitoredVm& vm) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(keys_of(vm), [&](const AddressKey& key) {
    const AddressRecord* known = node_.directory().find(key);
    return known != nullptr && known->incarnation == vm.incarnation && !known->is_seen_death() &&
           known->host.boot == identity_.self.boot;
  });
}

void CrashMonitor::doubt_unregistered() {
  const std::lock_guard lock(mutex_);
  std::set<uint64_t> registered;
  for (const auto& [name, vm] : vms_) registered.insert(vm.resident.incarnation);
  for (const AddressRecord& record : node_.directory().hosted()) {
    if (record.key.tenant != kHostsTenant && record.anchor == Anchor() &&
        !registered.contains(record.incarnation) && !node_.directory().dossier(record.key)->departed) {
      doubted_[record.key] = record;
      node_.directory().give_up_for_dead({{record.key}, record.incarnation, {}}, steady_now());
    }
  }
  commit();
}

void CrashMonitor::silence(const MonitoredVm& vm, Time dead_by) {
  const std::lock_guard lock(mutex_);
  if (!has_next_run(keys_of(vm))) silence_unwatched(vm, dead_by);
}

bool CrashMonitor::has_next_run(const std::vector<AddressKey>& keys) const {
  return std::ranges::any_of(keys, [&](const AddressKey& key) {
    const AddressRecord* known = node_.directory().find(key);
    return known != nullptr && known->fate != VmFate::kDead;
  });
}

void CrashMonitor::lose(const MonitoredVm& vm, Exit exit, Time time_to_restore) {
  const std::lock_guard lock(mutex_);
  sweeper_.note_loss();
  const std::vector<AddressKey> keys = keys_of(vm);
  for (AddressRecord record : node_.directory().hosted()) {
    const bool is_link_local =
        record.key.tenant == key_of_tenant(vm.tenant) && record.key.address.is_link_local();
    if (record.incarnation != vm.incarnation || record.is_awaited() ||
        (!is_link_local && std::ranges::count(keys, record.key) == 0))
      continue;
    if (time_to_restore > Time()) {
      const Resident dumped{{record.key}, record.incarnation, awaited_for(time_to_restore)};
      node_.directory().claim(dumped, Arrival::kNew, steady_now());
      node_.depart(dumped, steady_now());
    } else if (exit == Exit::kStopped) {
      node_.directory().end({{record.key}, record.incarnation, {}}, VmFate::kRemoved, steady_now());
    } else if (record.anchor.pid == 0) {
      record.anchor = kExited;
      node_.process_ended(record, steady_now());
    }
  }
  commit();
}

bool CrashMonitor::is_on_record(const MonitoredVm& vm) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(keys_of(vm), [&](const AddressKey& key) {
    const AddressRecord* known = node_.directory().find(key);
    return known != nullptr && known->incarnation == vm.incarnation &&
           (known->fate == VmFate::kRunning || known->anchor == kVanished);
  });
}

bool CrashMonitor::has_owner(const MonitoredVm& vm) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(keys_of(vm), [&](const AddressKey& key) {
    const AddressRecord* known = node_.directory().find(key);
    return known != nullptr && known->fate == VmFate::kRunning;
  });
}

bool CrashMonitor::has_departed_owner(const MonitoredVm& vm) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(keys_of(vm), [&](const AddressKey& key) {
    const Directory::Dossier* known = node_.directory().dossier(key);
    return known != nullptr && known->record.fate == VmFate::kRunning && known->departed;
  });
}

std::set<uint64_t> CrashMonitor::tenants_of_run(const MonitoredVm& vm) {
  const std::lock_guard lock(mutex_);
  std::set<uint64_t> tenants;
  for (const Address& address : vm.addresses) {
    for (const Directory::Dossier* known : node_.directory().with_address(address)) {
      if (known->record.incarnation == vm.incarnation && known->record.fate != VmFate::kRemoved)
        tenants.insert(known->record.key.tenant);
    }
  }
  if (tenants.empty()) ask_all_about(vm.addresses);
  return tenants;
}

// Those of its records that still have it running here.
std::vector<AddressRecord> CrashMonitor::hosted(const Resident& vm) {
  std::vector<AddressRecord> records;
  for (const AddressKey& key : vm.keys) {
    const AddressRecord* known = node_.directory().find(key);
    if (known != nullptr && known->incarnation == vm.incarnation && known->fate == VmFate::kRunning &&
        known->host.boot == identity_.self.boot) {
      records.push_back(*known);
    }
  }
  return records;
}

// The report was not of a VM that goes on answering.
void CrashMonitor::withdraw_doubts(Time now) {
  std::erase_if(doubted_, [&](const auto& entry) {
    const Directory::Dossier* known = node_.directory().dossier(entry.first);
    if (known == nullptr || known->record.version != entry.second.version + 1) return true;
    if (known->heard < known->record.since + kShortCut) return false;
    AddressRecord record = entry.second;
    record.version = known->record.version + 1;
    node_.learn(record, now);
    return true;
  });
}

// With no fleet nobody can announce a migrated VM, so one that goes on answering has arrived.
void CrashMonitor::note_heard_alone(const AddressKey& peer, Time heard) {
  const AddressRecord* known = node_.directory().find(peer);
  if (known == nullptr || known->anchor != kVanished || heard < known->since + kPatience) return;
  node_.directory().revise(peer, VmFate::kRemoved, steady_now());
  asio::post(loop_, [this] {
    const std::lock_guard lock(mutex_);
    commit();
  });
}

void CrashMonitor::watch_anchors() {
  std::set<Anchor> anchors;
  {
    const std::lock_guard lock(mutex_);
    for (const AddressRecord& record : node_.directory().hosted()) anchors.insert(record.anchor);
    for (const auto& [name, vm] : vms_) anchors.insert(vm.resident.anchor);
  }
  anchors_.watch(anchors);
}

// Its `seen_alive` is as in Anchors::Ended. The note is written before the death is committed.
void CrashMonitor::note_crash(Silencing work) {
  if (work.seen_alive == kNever) return;
  const Sparing spare = work.seen_alive == kForever ? Sparing() : spare_next_run(work.seen_alive);
  work.seen_alive = std::min(work.seen_alive, steady_now());
  sweeper_.note_crash(work.name, spare, work.netns.cookie == 0 ? nullptr : work.note_in(folder_));
}

void CrashMonitor::silence_unwatched(const MonitoredVm& vm, Time seen_alive) {
  silence_unwatched({vm.name, keys_of(vm), NetnsName::of(vm.netns), seen_alive}, vm.netns);
}

void CrashMonitor::silence_unwatched(const Silencing& work, int netns) {
  sweeper_.add(work.name, 0, netns, work.keys);
  note_crash(work);
  sweeper_.remove(work.name);
}

void CrashMonitor::anchor_ended(const Anchor& anchor, Time seen_alive) {
  const std::lock_guard lock(mutex_);
  note_end(anchor);
  for (const auto& [name, vm] : vms_) {
    if (vm.resident.anchor != anchor) continue;
    vm.warn_partners();
    if (!vm.departed) node_.directory().end(vm.resident, VmFate::kDead, steady_now());
    if (!vm.departed) note_crash({name, vm.resident.keys, vm.netns, std::max(seen_alive, vm.seen_alive)});
    ended_.emplace(name, !vm.departed && seen_alive != kForever);
  }
  commit();
}

void CrashMonitor::note_end(const Anchor& anchor) {
  for (const AddressRecord& record : node_.directory().hosted()) {
    if (record.anchor != anchor) continue;
    log::info(node_.directory().dossier(record.key)->departed ? "vm_missing" : "vm_process_ended",
              {{"address", record.key.address.text()}, {"pid", anchor.pid}});
    node_.process_ended(record, steady_now());
  }
}

void CrashMonitor::give_up_unclaimed(Time now) {
  const auto earlier = std::exchange(unclaimed_, {});
  for (const AddressRecord& record : node_.directory().departures()) {
    const bool is_registered = std::ranges::any_of(vms_, [&](const auto& entry) {
      return entry.second.resident.incarnation == record.incarnation &&
             std::ranges::count(entry.second.resident.keys, record.key) > 0;
    });
    if (is_registered || record.is_awaited()) continue;
    const std::pair which(record.key, record.version);
    const Time since = unclaimed_[which] = earlier.contains(which) ? earlier.at(which) : now;
    if (now - since >= kUnclaimed)
      node_.directory().end({{record.key}, record.incarnation, {}}, VmFate::kRemoved, now);
  }
}

}  // namespace nearwire::fleet
