// How VMs enter the registry.
#include <algorithm>
#include <future>

#include "agent/broker/registry.hpp"
#include "agent/fleet/anchors.hpp"
#include "agent/fleet/message.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "control/checkpoint.hpp"
#include "protocol/wire/far_addresses.hpp"

namespace nearwire::agent {
namespace {

using fleet::kLeastChosenIncarnation;
using life::Event;
using life::State;
using sockets::Address;

constexpr size_t kMostAddresses = 256;
// The agent's descriptors for each VM: its namespace, its listener, and the netlink sockets that pairing, the
// meter, the watch for changes and crash detection open in it.
constexpr int kOwnDescriptors = 14;

uint64_t new_incarnation() {
  using namespace std::chrono;
  const uint64_t now = duration_cast<microseconds>(system_clock::now().time_since_epoch()).count();
  return now < kLeastChosenIncarnation ? now + kLeastChosenIncarnation : now;
}

bool is_same_run(const Vm& vm, const control::VmSpec& spec, const Netns& netns, bool arrives) {
  if (vm.netns_cookie != netns.cookie) return false;
  if (spec.incarnation != 0) return spec.incarnation == vm.spec.incarnation;
  if (spec.pid == 0 || vm.spec.pid == 0 || spec.pid == vm.spec.pid) return true;
  // As a new run it would be back on rings in the middle of its migration.
  return vm.is_away() && !arrives && !fleet::has_ended(fleet::anchor_of(vm.spec.pid));
}

}  // namespace

void check_name(const char* what, const std::string& name) {
  if (name.size() > kLongestName ||
      std::ranges::any_of(name, [](unsigned char c) { return std::iscntrl(c); })) {
    base::fail("a {}'s name may have up to {} bytes, and no control characters", what, kLongestName);
  }
  using Handling = nlohmann::json::error_handler_t;
  const nlohmann::json text = name;
  if (text.dump(-1, ' ', false, Handling::ignore) != text.dump(-1, ' ', false, Handling::replace))
    base::fail("a {}'s name must be UTF-8", what);
}

fleet::MonitoredVm Registry::monitored(const control::VmSpec& spec, uint64_t run) {
  const std::set<Address> addresses = addresses_of(spec);
  return {spec.name, spec.tenant, run, {addresses.begin(), addresses.end()}};
}

fleet::MonitoredVm Registry::monitored(const Vm& vm) {
  return {vm.spec.name,
          vm.spec.tenant,
          vm.run,
          {vm.addresses.begin(), vm.addresses.end()},
          vm.netns ? vm.netns->descriptor.get() : -1,
          vm.spec.pid,
          vm.admission,
          vm.forward,
          std::bind_front(&CrashNotice::give, vm.crash_notice)};
}

bool Registry::has_owner(const control::VmSpec& spec) const {
  return with_.crashes.has_owner(monitored(spec, 0));
}

Vm& Registry::enter(const VmRecord& record, State state, std::optional<Netns> netns) {
  const VmId id{++numbers_};
  Vm& vm = *(vms_[id] = std::make_unique<Vm>(id, with_.rota, with_.quotas, record));
  vm.state = state;
  if (state == State::kNew || life::is_registered(state)) members_.emplace(vm.spec.name, &vm);
  if (!netns) return vm;
  vm.netns = std::make_shared<const Netns>(std::move(*netns));
  vm.own_descriptors.add(kOwnDescriptors);
  with_.local(to_local::AddVm{id, vm.spec.name, vm.netns, vm.descriptors, vm.offers});
  if (state != State::kNew) with_.local(to_local::ExpectUnmetGuests{id});
  return vm;
}

void Registry::restore(const Records& stored) {
  for (const VmRecord& record : stored.former) former_[record.spec.name] = record;
  for (const UnseenDeath& dead : stored.unseen_deaths) {
    Vm& vm = enter(dead.vm, State::kDead, std::nullopt);
    vm.found_dead_ms = dead.found_ms;
    vm.row = RecordTable::key_of(RecordTable::List::kUnseenDeaths, dead.vm);
  }
  for (const VmRecord& record : stored.released) {
    record.stragglers.empty()
        ? restore(record, State::kReleased)
        : with_.records.erase(RecordTable::key_of(RecordTable::List::kReleased, record));
  }
  for (const VmRecord& record : stored.vms)
    restore(record, record.departed ? State::kDepartedEarlier : State::kRecovering);
  std::map<ino_t, pid_t> pids;
  for (const auto& [id, vm] : vms_) {
    if (vm->netns) pids.emplace(vm->netns->inode, vm->spec.pid);
  }
  const std::function<void()> warn_earlier = with_.earlier_crash_notice(std::move(pids));
  if (warn_earlier) warn_earlier();  // before the monitor has any partner to reset
  // With no keeper, only the recovery finds a dead VM's channels. A reset that was drawn before that would
  // pass for a killed program's.
  with_.crashes.hold_checks(!warn_earlier && std::ranges::any_of(stored.vms, [this](const VmRecord& each) {
    return !each.departed &&
           (!members_.contains(each.spec.name) || fleet::has_ended(fleet::anchor_of(each.spec.pid)));
  }));
  to_local::Recover recovery;
  for (const auto& [name, vm] : members_) {
    vm->admission = ++numbers_;
    fleet::MonitoredVm watched = monitored(*vm);
    if (warn_earlier)
      watched.warn_partners = [own = watched.warn_partners, warn_earlier] { own(), warn_earlier(); };
    with_.crashes.restore(watched, vm->is_away(), fleet::Time(vm->restore_due_ms));
    if (vm->is_here()) recovery.vms.emplace(vm->id, begin_search(*vm));
  }
  last_restored_ = numbers_;
  with_.crashes.resume();
  with_.local(std::move(recovery));
}

void Registry::restore(const VmRecord& record, State state) {
  const bool is_registered = life::is_registered(state);
  const std::string row =
      RecordTable::key_of(is_registered ? RecordTable::List::kVms : RecordTable::List::kReleased, record);
  // Release 0.4.0 has no list of former VMs.
  if (state == State::kReleased && !former_.contains(record.spec.name)) remember(record);
  if (is_registered) forget_former(record.spec.name);
  try {
    std::optional<Netns> netns = Netns::reopen(record.spec.netns, record.netns_cookie);
    if (!netns && !is_registered) return with_.records.erase(row);
    if (!netns) {
      if (record.departed) remember(record);
      with_.crashes.lose(monitored(record.spec, record.run_in_fleet()),
                         record.discovered ? Exit::kStopped : Exit::kEnded,
                         control::time_left_after_dump(record.netns_cookie));
      base::fail("its namespace has gone from {}", record.spec.netns);
    }
    // Its addresses are not checked: another VM may have got one while it was leaving.
    if (is_registered) check(record.spec, netns->cookie, true);
    base::Descriptor door = life::is_here(state) ? try_door(*netns, record.spec.name) : base::Descriptor();
    Vm& vm = enter(record, state, std::move(netns));
    vm.row = row;
    give_door(vm, std::move(door));
    if (is_registered) settle_addresses(vm);
  } catch (const std::exception& error) {
    log::warning("vm_not_restored", {{"vm", record.spec.name}, {"error", error.what()}});
    with_.records.erase(row);
  }
}

void Registry::hear(to_broker::OlderNamespaces message) {
  with_.crashes.hold_checks(false);  // the recovery is over before any of its messages is heard
  older_namespaces_ = std::move(message.inodes);
  for (const auto& [name, vm] : members_) {
    if (vm->netns) older_namespaces_.erase(vm->netns->inode);
  }
}

base::Descriptor Registry::try_door(const Netns& netns, const std::string& name) try {
  return netns.listen(wire::kAgentAddress, name);
} catch (const AddressTaken& taken) {
  if (taken.by_root) throw;
  log::warning("vm_stays_on_tcp", {{"vm", name}, {"error", taken.what()}});
  return {};
}

void Registry::give_door(Vm& vm, base::Descriptor listener) const {
  vm.has_door = static_cast<bool>(listener);
  if (vm.has_door) with_.local(to_local::TakeDoor{vm.id, std::move(listener)});
}

void Registry::check(const control::VmSpec& spec, uint64_t netns_cookie, bool discovered) const {
  if (spec.name.empty()) base::fail("a VM needs a name");
  check_name("VM", spec.name);
  check_name("tenant", spec.tenant);
  if (spec.pid < 0) base::fail("{} is not a process id", spec.pid);
  if (spec.addresses.size() > kMostAddresses || (spec.addresses.empty() && !discovered)) {
    base::fail("a VM needs from 1 to {} addresses", kMostAddresses);
  }
  if (members_.size() >= kMostVms && !members_.contains(spec.name))
    base::fail("a host takes {} VMs at most", kMostVms);
  const auto addresses = addresses_of(spec);
  for (const auto& [name, member] : members_) {
    const Vm& other = *member;
    if (name == spec.name || other.discovered) continue;
    if (netns_cookie != 0 && other.netns_cookie == netns_cookie)
      base::fail("{} is already registered as {}", spec.netns, name);
    if (discovered || other.is_away() || other.spec.tenant != spec.tenant) continue;
    const auto shared =
        std::ranges::find_if(addresses, [&](const Address& address) { return other.owns(address); });
    if (shared != addresses.end()) {
      base::fail("{} belongs to {}: remove that VM first, or give this one another tenant", shared->text(),
                 name);
    }
  }
}

// A new VM replaces an earlier run of its name, and the namespace's registration by discovery.
void Registry::check_replacement(const control::VmSpec& spec, const Netns& netns, bool arrives) const {
  for (const auto& [name, member] : members_) {
    const Vm& leaving = *member;
    // Under another name or tenant, the same run would be present again.
    if (!arrives && leaving.is_away() && is_same_run(leaving, spec, netns, arrives) &&
        (name != spec.name || leaving.spec.tenant != spec.tenant)) {
      base::fail("{} is departing as {}: run `nearwire vm arrive` or `nearwire vm remove` first", spec.netns,
                 name);
    }
  }
  if (members_.contains(spec.name)) {
    const Vm& earlier = vm(spec.name);
    if (earlier.spec.tenant != spec.tenant && earlier.netns_cookie != netns.cookie && earlier.is_here() &&
        !earlier.discovered && Netns::reopen(earlier.spec.netns, earlier.netns_cookie)) {
      base::fail("another tenant has a VM named {} here: remove that one first, or choose another name",
                 spec.name);
    }
    if (spec.incarnation != 0 && spec.incarnation < earlier.spec.incarnation &&
        earlier.spec.incarnation < kLeastChosenIncarnation) {
      base::fail("{} is here as incarnation {}, which is newer than {}", spec.name, earlier.spec.incarnation,
                 spec.incarnation);
    }
  }
}

// Throws unless a new VM can have its descriptors and its door, once those that it replaces have gone.
void Registry::check_room(const std::string& name, const Netns& netns) const {
  int64_t spare = with_.quotas.descriptors->free();
  bool holds_door = false;
  bool replaces = members_.contains(name);
  for (const auto& [id, other] : vms_) {
    const bool is_there = other->netns_cookie == netns.cookie;
    if (is_there || (other->is_away() && other->spec.name == name)) spare += other->own_descriptors.amount();
    replaces |= is_there;
    holds_door |= is_there && other->has_door;
  }
  if (spare < kOwnDescriptors)
    base::fail("the agent has no open files to spare for {}: raise its hard limit, and restart it", name);
  if (replaces && !holds_door) try_door(netns, name);
}

// The fleet tells an address's owners apart by this alone, and an orchestrator may number each VM's runs
// from 1.
uint64_t Registry::name_run(const control::VmSpec& spec, bool arrives) const {
  const bool keeps_number = spec.incarnation >= kLeastChosenIncarnation ||
                            (arrives && with_.crashes.is_on_record(monitored(spec, spec.incarnation)));
  return keeps_number ? spec.incarnation : fleet::hash_of(fmt::format("{} {}", spec.incarnation, spec.name));
}

uint64_t Registry::roll_back_departure(const std::string& name) {
  return admit(vm(name).spec, vm(name).discovered, true);
}

uint64_t Registry::admit(control::VmSpec spec, bool discovered, bool arrives, bool is_ordered) {
  if (members_.contains(spec.name) && vm(spec.name).supplier != nullptr)
    base::fail("a VM named {} is here already, under QEMU", spec.name);
  Netns netns(spec.netns);
  check(spec, netns.cookie, discovered);
  // Only a VM that arrives can be news though its process has ended: its partners are then owed an error.
  const bool replaces = members_.contains(spec.name) && vm(spec.name).spec.pid != spec.pid;
  if ((!arrives || replaces) && fleet::has_ended(fleet::anchor_of(spec.pid)))
    base::fail("there is no process {}, so that run of {} has ended", spec.pid, spec.name);
  const bool goes_on = members_.contains(spec.name) && is_same_run(vm(spec.name), spec, netns, arrives);
  if (goes_on) {
    spec.incarnation = vm(spec.name).spec.incarnation;
    if (spec.pid == 0) spec.pid = vm(spec.name).spec.pid;
  }
  const bool is_new = !goes_on || vm(spec.name).spec.tenant != spec.tenant;
  if (is_new) check_replacement(spec, netns, arrives);
  if (is_new && spec.incarnation == 0) spec.incarnation = new_incarnation();
  Vm& admitted = is_new ? admit_new(spec, std::move(netns), discovered, arrives) : vm(spec.name);
  const bool stays_away = admitted.is_away() && !arrives;
  if (!is_new && !stays_away && !admitted.has_door) {
    base::Descriptor door = try_door(*admitted.netns, spec.name);
    carry_out(admitted, life::Effect::kShutDoor);
    give_door(admitted, std::move(door));
    if (admitted.is_away()) admitted.addresses.clear();
    if (admitted.is_away() || admitted.has_door)
      apply(admitted, admitted.is_away() ? Event::kArrive : Event::kGetDoor);
  } else if (!stays_away && admitted.admission > last_restored_ && admitted.spec == spec &&
             admitted.discovered == discovered && with_.crashes.is_on_record(monitored(admitted))) {
    // A caller that is kept waiting repeats itself, which must not add to the wait.
    return spec.incarnation;
  }
  const bool has_changed = admitted.spec != spec;
  admitted.spec = std::move(spec);
  admitted.discovered = discovered;
  if (!stays_away) {
    admitted.destination.clear();
    admitted.restore_due_ms = 0;
    admitted.admission = 0;
  }
  settle_addresses(admitted);
  store(admitted);
  if (!stays_away) {
    announce(admitted);
    log::info("vm_admitted", admitted.spec);
  } else if (has_changed) {
    // A runtime or discovery sees the addresses go because the VM takes them along.
    with_.crashes.amend(monitored(admitted), !is_ordered);
  }
  return admitted.spec.incarnation;
}

Vm& Registry::admit_new(const control::VmSpec& spec, Netns netns, bool discovered, bool arrives) {
  check_room(spec.name, netns);
  if (members_.contains(spec.name)) {
    const Vm& earlier = vm(spec.name);
    if (earlier.netns_cookie != netns.cookie && earlier.spec.pid != spec.pid)
      with_.crashes.note_replacement(spec.name);
    // It may have crashed, and its partners' sockets will now be challenged.
    if (earlier.netns_cookie != netns.cookie) earlier.crash_notice->give();
    remove(spec.name);
  }
  if (const Vm* twin = in_namespace(netns.cookie); twin != nullptr && life::is_registered(twin->state))
    remove(std::string(twin->spec.name));
  forget_if([&](const Vm& vm) {
    return vm.netns_cookie == netns.cookie || (vm.state == State::kDead && vm.spec.name == spec.name);
  });
  forget_former(spec.name);
  // A VM that arrives was sealed as it departed, unless it has been here all along and was forgotten.
  const bool is_clean = (arrives && !older_namespaces_.contains(netns.inode)) || !netns.has_unix_sockets();
  const VmRecord record{spec, netns.cookie, discovered, false, {}, name_run(spec, arrives)};
  base::Descriptor door = try_door(netns, spec.name);
  older_namespaces_.erase(netns.inode);
  Vm& vm = enter(record, State::kNew, std::move(netns));
  give_door(vm, std::move(door));
  if (arrives) with_.local(to_local::ExpectUnmetGuests{vm.id});
  apply(vm, is_clean ? Event::kAdmitClean : Event::kAdmitUsed);
  return vm;
}

void Registry::check_with_own_kernel(const control::VmSpec& spec) const {
  if (members_.contains(spec.name) && vm(spec.name).supplier == nullptr)
    base::fail("a VM named {} is here already, as a namespace", spec.name);
  check(spec, 0, false);
}

const Vm& Registry::admit_with_own_kernel(control::VmSpec spec, ChannelSupplier& supplier,
                                          fleet::Forward forward, bool has_departed) {
  check_with_own_kernel(spec);
  forget_former(spec.name);
  if (spec.incarnation == 0) spec.incarnation = new_incarnation();
  Vm& admitted = members_.contains(spec.name)
                     ? vm(spec.name)
                     : enter({spec, 0, false, false, {}, name_run(spec, false)},
                             has_departed ? State::kDeparted : State::kNew, std::nullopt);
  admitted.spec = std::move(spec);
  admitted.supplier = &supplier;
  admitted.forward = std::move(forward);
  admitted.has_door = true;
  if (has_departed) {
    admitted.admission = ++numbers_;
    settle_addresses(admitted);
    with_.crashes.restore(monitored(admitted), true);
    return admitted;
  }
  if (admitted.is_away()) admitted.addresses.clear();
  apply(admitted, admitted.is_away() ? Event::kArrive : Event::kAdmitClean);
  admitted.destination.clear();
  admitted.admission = 0;
  settle_addresses(admitted);
  store(admitted);
  announce(admitted);
  log::info("vm_admitted", admitted.spec);
  return admitted;
}

void Registry::in_one_step(const std::function<void()>& changes) {
  is_in_step_ = true;
  std::packaged_task<void()> task(changes);
  task();
  is_in_step_ = false;
  for (const auto& [name, vm] : members_) {
    if (vm->admission != 0 || !vm->is_here()) continue;
    try {
      announce(*vm);
    } catch (const std::exception& error) {
      log::warning("vm_not_announced", {{"vm", name}, {"error", error.what()}});
    }
    with_.changed();
  }
  task.get_future().get();
}

void Registry::announce(Vm& vm) {
  vm.admission = is_in_step_ ? 0 : ++numbers_;
  if (!is_in_step_) with_.crashes.add(monitored(vm));
}

void Registry::settle_addresses(Vm& vm) {
  for (Vm* rival : with_.addresses.update(vm)) settle_own_addresses(*rival);
  if (life::is_registered(vm.state)) settle_own_addresses(vm);
}

void Registry::settle_own_addresses(Vm& vm) {
  std::set<Address> addresses = with_.addresses.undisputed(vm);
  if (addresses == vm.addresses) return;
  if (!std::ranges::includes(addresses, vm.addresses)) with_.parties.dismiss(vm);
  for (const Address& address : addresses) {
    if (vm.is_here() && !vm.owns(address))
      with_.local(to_local::Arrival{wire::hash_of_address(address.bytes.data())});
  }
  vm.addresses = std::move(addresses);
  if (vm.admission != 0 && vm.is_here()) announce(vm);
}

}  // namespace nearwire::agent
