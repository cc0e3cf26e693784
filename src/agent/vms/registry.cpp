#include "agent/vms/registry.hpp"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "agent/channels/sweep.hpp"
#include "agent/fleet/anchors.hpp"
#include "agent/fleet/message.hpp"
#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

namespace nearwire::agent {
namespace {

using fleet::kLeastChosenIncarnation;
using sockets::Address;

constexpr size_t kMostAddresses = 256;

std::set<Address> addresses_of(const control::VmSpec& spec) {
  std::set<Address> addresses;
  for (const auto& text : spec.addresses) addresses.insert(Address::parse(text));
  // Every VM has these, and no packet leaves a VM for them.
  std::erase_if(addresses, [](const Address& address) { return address.is_loopback(); });
  return addresses;
}

fleet::MonitoredVm monitored(const control::VmSpec& spec, uint64_t run) {
  const std::set<Address> addresses = addresses_of(spec);
  return {spec.name, spec.tenant, run, {addresses.begin(), addresses.end()}};
}

fleet::MonitoredVm monitored(const Registry::Member& member) {
  const Vm& vm = *member.vm;
  return {vm.spec.name,
          vm.spec.tenant,
          member.run,
          {vm.addresses.begin(), vm.addresses.end()},
          vm.netns.descriptor.get(),
          vm.spec.pid,
          member.admission};
}

VmRecord record_of(const Registry::Member& member) {
  const Vm& vm = *member.vm;
  return {vm.spec,        vm.netns.cookie, vm.discovered,    vm.departed && !member.is_sealing,
          vm.destination, member.run,      member.enrolments};
}

// Nothing if the path no longer names it. Any other failure throws, since it says nothing of the VM.
std::optional<Netns> reopen(const VmRecord& record) {
  base::Descriptor file(open(record.spec.netns.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file ? ioctl(file.get(), NS_GET_NSTYPE) != CLONE_NEWNET : errno == ENOENT || errno == ESRCH) return {};
  Netns netns(record.spec.netns);
  if (netns.cookie != record.netns_cookie) return {};
  return netns;
}

// Seals all that the namespace's processes have mapped, and leaves the last survey in `found`. True if
// nothing can be open any more.
bool sweep_namespace(ino_t netns, const LeaseSigner& signer, const Errands& closings, Survey& found) {
  constexpr int kMostSurveys = 16;
  Swept swept = Swept::kUncertain;
  for (int surveys = 0; swept == Swept::kUncertain && surveys < kMostSurveys; ++surveys) {
    found = survey(Residents(netns, ProcessListing()), 0, closings);
    swept = sweep(found, {}, signer);
  }
  invite(found);
  return swept == Swept::kClean;
}

void note_idle_guests(Vm& vm, const Survey& found) {
  for (const FoundGuest& guest : found.guests) vm.idle_guests.add(guest.task, guest.bell);
}

// A departed VM's are left to its next host.
std::vector<pid_t> idle_guests_of(const Vm& vm) {
  std::vector<pid_t> pids;
  if (!vm.departed)
    vm.idle_guests.each([&](const Process& idle) { return pids.push_back(idle.pid()), true; });
  return pids;
}

// Opens the last of `pids` that is still in the VM, and forgets it and those after it. Null if there is none.
std::shared_ptr<const Process> take_resident(std::vector<pid_t>& pids, const Vm& vm) {
  while (!pids.empty()) {
    auto process = std::make_shared<const Process>(pids.back());
    pids.pop_back();
    if (const auto found = locate(process->pid()); found && found->netns == vm.netns.inode) return process;
  }
  return nullptr;
}

// Runs each VM's job, and passes `take` the results. It gives up on one that has come to a standstill, and on
// all after a time that healthy VMs never need.
template <typename Result, typename Take>
void run_for_each(Errands& errands, const std::map<Registry::Member*, std::function<Result()>>& jobs,
                  Take take) {
  struct Started {
    Registry::Member* member;
    std::shared_ptr<std::atomic<pid_t>> thread = std::make_shared<std::atomic<pid_t>>();
    std::future<Result> result{};
    base::Standstill standstill{};
  };
  std::list<Started> awaited;
  for (const auto& [member, job] : jobs) {
    Started& started = awaited.emplace_back(Started{member});
    started.result =
        errands.start([job = job, thread = started.thread] { return *thread = gettid(), job(); });
  }
  const auto deadline = Clock::now() + std::chrono::seconds(3);
  while (!awaited.empty() && Clock::now() < deadline) {
    if (errands.await(awaited.front().result, Clock::now() + base::Standstill::kBetweenLooks)) {
      take(*awaited.front().member, awaited.front().result.get());
      awaited.pop_front();
    } else {
      awaited.remove_if([](Started& each) {
        return *each.thread != 0 && each.standstill.look_at(*each.thread) && !base::is_ready(each.result);
      });
    }
  }
  for (Started& each : awaited) {
    if (base::is_ready(each.result)) take(*each.member, each.result.get());
  }
}

void shut(std::shared_ptr<Door>& door) {
  if (door) std::exchange(door, nullptr)->close();
}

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

uint64_t new_incarnation() {
  using namespace std::chrono;
  const uint64_t now = duration_cast<microseconds>(system_clock::now().time_since_epoch()).count();
  return now < kLeastChosenIncarnation ? now + kLeastChosenIncarnation : now;
}

bool is_same_run(const Vm& vm, const control::VmSpec& spec, const Netns& netns) {
  if (vm.netns.cookie != netns.cookie) return false;
  if (spec.incarnation != 0) return spec.incarnation == vm.spec.incarnation;
  return spec.pid == 0 || vm.spec.pid == 0 || spec.pid == vm.spec.pid;
}

}  // namespace

Vm& Registry::vm(const std::string& name) const {
  const auto found = members_.find(name);
  if (found == members_.end())
    base::fail("no VM named {} is registered here: add it with `nearwire vm add`", name);
  return *found->second.vm;
}

bool Registry::has_owner(const control::VmSpec& spec) const {
  return crashes_.has_owner(monitored(spec, 0));
}

std::vector<VmRecord> Registry::records() const {
  std::vector<VmRecord> records;
  records.reserve(members_.size());
  for (const auto& [name, member] : members_) records.push_back(record_of(member));
  return records;
}

std::vector<VmRecord> Registry::released() const {
  std::vector<VmRecord> records;
  for (const Member& member : released_) {
    VmRecord& record = records.emplace_back(record_of(member));
    record.stragglers = member.later_stragglers;
    for (const auto& process : member.stragglers) record.stragglers.push_back(process->pid());
  }
  return records;
}

void Registry::restore(const Records& stored) {
  unseen_deaths_ = stored.unseen_deaths;
  for (const VmRecord& record : stored.released) {
    try {
      if (std::optional<Netns> netns = reopen(record)) restore_released(record, std::move(*netns));
    } catch (const std::exception& error) {
      log::warning("vm_not_restored", {{"vm", record.spec.name}, {"error", error.what()}});
    }
  }
  ProcessListing listing;
  for (const Located& process : listing.processes) older_namespaces_.insert(process.netns);
  for (const VmRecord& record : stored.vms) {
    try {
      std::optional<Netns> netns = reopen(record);
      if (!netns) {
        crashes_.lose(monitored(record.spec, record.run_in_fleet()),
                      record.discovered ? Exit::kStopped : Exit::kEnded);
        base::fail("its namespace has gone from {}", record.spec.netns);
      }
      restore(record, std::move(*netns));
    } catch (const std::exception& error) {
      log::warning("vm_not_restored", {{"vm", record.spec.name}, {"error", error.what()}});
    }
  }
  settle_addresses();
  std::vector<Member*> present;
  for (auto& [name, member] : members_) {
    member.admission = ++admissions_;
    crashes_.restore(monitored(member), member.vm->departed);
    member.vm->departed ? open_parting_door(member) : present.push_back(&member);
  }
  crashes_.resume();
  guests_.hand_backs().take_over_notes(
      [this](uint64_t cookie) {
        const auto found = std::ranges::find(members_, cookie,
                                             [](const auto& entry) { return entry.second.vm->netns.cookie; });
        return found == members_.end()
                   ? base::Descriptor()
                   : base::Descriptor(fcntl(found->second.vm->netns.descriptor.get(), F_DUPFD_CLOEXEC, 0));
      },
      borrow_from_any_holder);
  recover(present, std::move(listing));
}

void Registry::restore(const VmRecord& record, Netns netns) {
  check(record.spec, netns, record.discovered || record.departed);
  Member member{std::make_unique<Vm>(rota_, quotas_, record.spec, std::move(netns)), nullptr,
                record.departed};
  member.run = record.run_in_fleet();
  member.enrolments = record.enrolments;
  member.vm->discovered = record.discovered;
  member.vm->departed = member.has_stored_departure = record.departed;
  member.vm->destination = record.destination;
  if (!record.departed) member.door = try_door(*member.vm);
  older_namespaces_.erase(member.vm->netns.inode);
  members_.emplace(record.spec.name, std::move(member));
}

void Registry::restore_released(const VmRecord& record, Netns netns) {
  Member& member = released_.emplace_back(
      Member{std::make_unique<Vm>(rota_, quotas_, record.spec, std::move(netns)), nullptr});
  member.enrolments = record.enrolments;
  open_parting_door(member);
  member.later_stragglers = record.stragglers;
  if (!record.stragglers.empty()) await_stragglers(member);
}

std::shared_ptr<Door> Registry::try_door(Vm& vm) try {
  return guests_.make_door(vm);
} catch (const Door::Taken& taken) {
  if (taken.by_root) throw;
  log::warning("vm_stays_on_tcp", {{"vm", vm.spec.name}, {"error", taken.what()}});
  return nullptr;
}

void Registry::open_parting_door(Member& member) try {
  if (member.parting_door || is_closed_) return;
  const auto hand_back = std::bind_front(&sockets::HandBackService::submit, &guests_.hand_backs());
  member.parting_door = std::make_shared<Door>(rota_.loop(), *member.vm,
                                               Door::Handlers{{}, hand_back, {}, {}}, wire::kPartingAddress);
  member.parting_door->open();
} catch (const std::runtime_error& error) {
  // As a rule an earlier host of the VM still has the address, and does the same work.
  log::debug("no_parting_door", {{"vm", member.vm->spec.name}, {"error", error.what()}});
}

void Registry::open_missing_doors() {
  forget_released([](const Vm& vm) {
    struct stat file {};
    return stat(vm.spec.netns.c_str(), &file) != 0 || file.st_ino != vm.netns.inode;
  });
  forget_unseen_deaths([](const VmRecord& dead) { return access(dead.spec.netns.c_str(), F_OK) != 0; });
  for (auto& [name, member] : members_) {
    if (member.vm->departed) open_parting_door(member);
    if (member.door || member.vm->departed || is_closed_) continue;
    try {
      member.door = guests_.make_door(*member.vm);
      open_after_sweep(member);
    } catch (const std::runtime_error& error) {
      log::debug("vm_stays_on_tcp", {{"vm", name}, {"error", error.what()}});
    }
  }
}

// Each step waits for all VMs, since a channel has two ends, but not for long: one that is too slow loses its
// channels, and is swept like a newcomer.
void Registry::recover(const std::vector<Member*>& members, ProcessListing listing) {
  const LeaseSigner signer = guests_.channels().signer();
  // One thread as a rule. The programs are running, and a thread for each VM would take all their cores.
  Errands errands(rota_.loop(), kMostVms);
  // The VMs share the work of asking after the processes that start meanwhile.
  const auto residents_of = [listing = std::make_shared<ProcessListing>(std::move(listing)),
                             mutex = std::make_shared<std::mutex>()](ino_t netns) {
    const std::lock_guard lock(*mutex);
    listing->update();
    return Residents(netns, *listing);
  };
  std::map<Member*, std::function<Survey()>> surveying;
  for (Member* member : members) {
    surveying[member] = [=, netns = member->vm->netns.inode, closings = member->vm->closings,
                         descriptors = member->vm->descriptors] {
      return survey(residents_of(netns), signer.id(), closings, descriptors);
    };
  }
  std::map<Vm*, std::shared_ptr<Survey>> surveys;
  run_for_each(errands, surveying, [&](Member& member, Survey found) {
    note_idle_guests(*member.vm, found);
    surveys[member.vm.get()] = std::make_shared<Survey>(std::move(found));
  });

  const auto adopted = std::make_shared<const std::unordered_set<ino_t>>(guests_.adopt(surveys));
  std::map<Member*, std::function<Swept()>> sweeping;
  for (const auto& [vm, found] : surveys) {
    sweeping[&members_.at(vm->spec.name)] = [found = found, adopted, signer] {
      const Swept swept = sweep(*found, *adopted, signer);
      invite(*found);
      return swept;
    };
  }
  std::set<Member*> late(members.begin(), members.end());
  run_for_each(errands, sweeping, [&](Member& member, Swept swept) {
    late.erase(&member);
    member.swept = swept == Swept::kClean;  // otherwise its departure sweeps it again
    guests_.count(*surveys.at(member.vm.get()), member.vm->spec.name);
    if (member.door) member.door->open();
  });
  for (Member* member : late) {
    guests_.dismiss(*member->vm);
    open_after_sweep(*member);
  }
}

void Registry::check(const control::VmSpec& spec, const Netns& netns, bool discovered) {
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
    const Vm& other = *member.vm;
    if (name == spec.name || other.discovered) continue;
    if (other.netns.cookie == netns.cookie) base::fail("{} is already registered as {}", spec.netns, name);
    if (discovered || other.departed || other.spec.tenant != spec.tenant) continue;
    const auto shared =
        std::ranges::find_if(addresses, [&](const Address& address) { return other.owns(address); });
    if (shared != addresses.end()) {
      base::fail("{} belongs to {}: remove that VM first, or give this one another tenant", shared->text(),
                 name);
    }
  }
}

// Removes an earlier run of the same VM, and the namespace's registration by discovery.
void Registry::make_way(const control::VmSpec& spec, const Netns& netns, bool arrives) {
  for (const auto& [name, member] : members_) {
    const Vm& leaving = *member.vm;
    // Under another name or tenant, the same run would be present again.
    if (!arrives && leaving.departed && is_same_run(leaving, spec, netns) &&
        (name != spec.name || leaving.spec.tenant != spec.tenant)) {
      base::fail("{} is departing as {}: run `nearwire vm arrive` or `nearwire vm remove` first", spec.netns,
                 name);
    }
  }
  if (members_.contains(spec.name) &&
      (!is_same_run(vm(spec.name), spec, netns) || vm(spec.name).spec.tenant != spec.tenant)) {
    const Vm& earlier = vm(spec.name);
    if (earlier.spec.tenant != spec.tenant && earlier.netns.cookie != netns.cookie && !earlier.departed &&
        !earlier.discovered && reopen(record_of(members_.at(spec.name)))) {
      base::fail("another tenant has a VM named {} here: remove that one first, or choose another name",
                 spec.name);
    }
    if (spec.incarnation != 0 && spec.incarnation < earlier.spec.incarnation &&
        earlier.spec.incarnation < kLeastChosenIncarnation) {
      base::fail("{} is here as incarnation {}, which is newer than {}", spec.name, earlier.spec.incarnation,
                 spec.incarnation);
    }
    remove(spec.name);
  }
  const auto twin = std::ranges::find_if(members_, [&](const auto& entry) {
    return entry.first != spec.name && entry.second.vm->netns.cookie == netns.cookie;
  });
  if (twin != members_.end()) remove(std::string(twin->first));
}

// The fleet tells an address's owners apart by this alone, and an orchestrator may number each VM's runs
// from 1.
uint64_t Registry::name_run(const control::VmSpec& spec, bool arrives) const {
  const bool keeps_number = spec.incarnation >= kLeastChosenIncarnation ||
                            (arrives && crashes_.is_on_record(monitored(spec, spec.incarnation)));
  return keeps_number ? spec.incarnation : fleet::hash_of(fmt::format("{} {}", spec.incarnation, spec.name));
}

uint64_t Registry::roll_back_departure(const std::string& name) {
  return admit(vm(name).spec, vm(name).discovered, true);
}

uint64_t Registry::admit(control::VmSpec spec, bool discovered, bool arrives) {
  Netns netns(spec.netns);
  check(spec, netns, discovered);
  // Only a VM that arrives can be news though its process has ended: its partners are then owed an error.
  const bool replaces = members_.contains(spec.name) && vm(spec.name).spec.pid != spec.pid;
  if ((!arrives || replaces) && fleet::has_ended(fleet::anchor_of(spec.pid)))
    base::fail("there is no process {}, so that run of {} has ended", spec.pid, spec.name);
  if (members_.contains(spec.name) && is_same_run(vm(spec.name), spec, netns)) {
    spec.incarnation = vm(spec.name).spec.incarnation;
    if (spec.pid == 0) spec.pid = vm(spec.name).spec.pid;
  }
  make_way(spec, netns, arrives);
  forget_released([&](const Vm& vm) { return vm.netns.cookie == netns.cookie; });
  forget_unseen_deaths(
      [&](const VmRecord& dead) { return dead.spec.name == spec.name || dead.netns_cookie == netns.cookie; });
  const std::string name = spec.name;
  auto entry = members_.find(name);
  if (entry == members_.end()) {
    if (spec.incarnation == 0) spec.incarnation = new_incarnation();
    // A VM that arrives was sealed as it departed, unless it has been here all along and was forgotten.
    const bool is_older = older_namespaces_.erase(netns.inode) > 0;
    const bool is_clean = !netns.has_unix_sockets || (arrives && !is_older);
    Member member{std::make_unique<Vm>(rota_, quotas_, spec, std::move(netns)), nullptr, is_clean};
    if (quotas_.descriptors->used > quotas_.descriptors->capacity)
      base::fail("the agent has no open files to spare for {}: raise its hard limit, and restart it", name);
    member.run = name_run(spec, arrives);
    member.door = try_door(*member.vm);
    entry = members_.emplace(name, std::move(member)).first;
    open_after_sweep(entry->second);
  } else {
    Member& member = entry->second;
    if (member.vm->departed && !arrives) {
      member.vm->spec = spec;
      member.vm->discovered = discovered;
      settle_addresses();
      note_change();
      return spec.incarnation;
    }
    // An earlier agent may have taken it back, and died before that was stored.
    if (member.vm->departed && !member.announced) member.swept = false;
    if (!member.door) {
      member.door = try_door(*member.vm);
      open_after_sweep(member);
    } else if (member.announced && member.vm->spec == spec && member.vm->discovered == discovered &&
               crashes_.is_on_record(monitored(member))) {
      // A caller that is kept waiting repeats itself, which must not add to the wait.
      return spec.incarnation;
    }
  }
  Vm& admitted = *entry->second.vm;
  admitted.spec = std::move(spec);
  admitted.discovered = discovered;
  admitted.departed = entry->second.is_sealing = false;
  admitted.destination.clear();
  shut(entry->second.parting_door);
  entry->second.admission = 0;
  settle_addresses();
  note_change();
  announce(entry->second);
  log::info("vm_admitted", admitted.spec);
  return admitted.spec.incarnation;
}

void Registry::in_one_step(const std::function<void()>& changes) {
  is_in_step_ = true;
  std::packaged_task<void()> task(changes);
  task();
  is_in_step_ = false;
  if (std::exchange(step_has_changes_, false)) {
    settle_addresses();
    changed_();
    for (auto& [name, member] : members_) {
      if (member.admission != 0 || member.vm->departed) continue;
      try {
        announce(member);
      } catch (const std::exception& error) {
        log::warning("vm_not_announced", {{"vm", name}, {"error", error.what()}});
      }
      note_progress();
    }
  }
  task.get_future().get();
}

void Registry::note_change() {
  if (!is_in_step_) return changed_();
  step_has_changes_ = true;
  note_progress();
}

// The supervisor takes each set of records for a sign of life.
void Registry::note_progress() {
  if (Clock::now() < next_progress_) return;
  changed_();
  next_progress_ = Clock::now() + std::chrono::milliseconds(200);
}

void Registry::announce(Member& member) {
  if (is_in_step_) return;
  member.admission = ++admissions_;
  crashes_.add(monitored(member));
  member.announced = true;
}

// A discovered VM chooses its own addresses, so it loses any that another VM of its tenant has too.
void Registry::settle_addresses() {
  if (is_in_step_) return;
  std::map<std::pair<std::string_view, Address>, int> claimants;
  for (const auto& [name, member] : members_) {
    if (member.vm->departed) continue;
    for (const Address& address : addresses_of(member.vm->spec))
      ++claimants[{member.vm->spec.tenant, address}];
  }
  for (auto& [name, member] : members_) {
    Vm& each = *member.vm;
    auto addresses = addresses_of(each.spec);
    if (each.discovered) {
      std::erase_if(addresses, [&](const Address& address) {
        return claimants[{each.spec.tenant, address}] > 1;
      });
    }
    if (!std::ranges::includes(addresses, each.addresses)) guests_.dismiss(each);
    if (each.addresses == addresses) continue;
    each.addresses = std::move(addresses);
    if (member.admission != 0 && !each.departed) announce(member);
  }
  publish_addresses();
}

void Registry::publish_addresses() {
  Pairing::Addresses near;
  for (const auto& [name, member] : members_) {
    if (member.vm->departed) continue;
    for (const Address& address : member.vm->addresses) near.emplace(member.vm->spec.tenant, address);
  }
  guests_.set_near(std::move(near));
}

void Registry::open_after_sweep(Member& member) {
  if (!member.door) return;
  if (member.swept) return member.door->open();
  start_sweep(member, [door = std::weak_ptr(member.door)](const Member& swept) {
    if (swept.door && swept.door == door.lock()) swept.door->open();
  });
}

void Registry::start_sweep(Member& member, std::function<void(Member&)> then) {
  Vm& vm = *member.vm;
  const auto found = std::make_shared<Survey>();
  vm.errands.add(
      [found, netns = vm.netns.inode, closings = vm.closings, signer = guests_.channels().signer()] {
        return sweep_namespace(netns, signer, closings, *found);
      },
      [this, found, name = vm.spec.name, same = std::weak_ptr(vm.turns), barrier = vm.seals_under_way(),
       then = std::move(then)](std::future<bool> is_clean) {
        guests_.count(*found, name);
        // The VM may have been removed.
        if (!members_.contains(name) || members_.at(name).vm->turns != same.lock()) return;
        Member& swept = members_.at(name);
        note_idle_guests(*swept.vm, *found);
        swept.swept = is_clean.get();
        if (then) then(swept);
      });
}

void Registry::close(Member& member) {
  shut(member.door);
  shut(member.parting_door);
  guests_.dismiss(*member.vm);
}

void Registry::depart(const std::string& name, const std::string& destination, const Departed& done) {
  const auto began = Clock::now();
  Vm& leaving = vm(name);
  Member& member = members_.at(name);
  const bool is_in_doubt = std::exchange(member.has_stored_departure, false) && leaving.departed;
  if (is_in_doubt) member.swept = false;
  if (leaving.departed && !member.is_sealing && member.swept && leaving.destination == destination)
    return done({});
  // Each guest that the seal wakes would otherwise take the CPU, and lengthen the pause.
  hurry(rota_.loop());
  const bool was_here = !std::exchange(leaving.departed, true);
  member.is_sealing |= was_here;
  leaving.destination = destination;
  close(member);
  publish_addresses();
  if ((was_here || is_in_doubt) && !member.swept) start_sweep(member);
  finish_departure(name, began, done);
}

void Registry::finish_departure(const std::string& name, Clock::time_point began, const Departed& done) {
  const auto entry = members_.find(name);
  if (entry == members_.end() || !entry->second.vm->departed)
    return done(fmt::format("{} did not depart: it has been removed or taken back meanwhile", name));
  Member& member = entry->second;
  if (const auto barrier = member.vm->seals.lock())
    return barrier->then([=, this] { finish_departure(name, began, done); });
  if (!member.swept) {
    try {
      roll_back_departure(name);
    } catch (const std::exception& error) {
      log::warning("vm_stays_on_tcp", {{"vm", name}, {"error", error.what()}});
    }
    return done(
        fmt::format("{} may have channels that this agent cannot seal. If it starts thousands of processes a "
                    "second, try again. Otherwise they are of a later version of Nearwire, or far too many: "
                    "run the agent that made them once, or restart the VM's programs",
                    name));
  }
  // Recorded only now. An agent killed before this finds the VM present, and seals what is left.
  member.is_sealing = false;
  note_change();
  crashes_.depart(name);
  open_parting_door(member);
  const auto took = std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - began);
  log::info("vm_departed", {{"name", name}, {"to", member.vm->destination}, {"microseconds", took.count()}});
  done({});
}

void Registry::remove(const std::string& name, Exit exit) {
  if (members_.contains(name)) {
    std::vector<std::shared_ptr<const Process>> guests;
    for (const auto& session : guests_.sessions_in(vm(name))) guests.push_back(session->shared_process());
    std::vector<pid_t> idle = idle_guests_of(vm(name));
    Member removed = take_out(name, exit);
    if (exit == Exit::kCrashed) confirm_unseen_death(name);
    if (exit != Exit::kStopped || (guests.empty() && idle.empty())) return;
    removed.stragglers = std::move(guests);
    removed.later_stragglers = std::move(idle);
    open_parting_door(released_.emplace_back(std::move(removed)));
    await_stragglers(released_.back());
    return note_change();
  }
  if (exit == Exit::kCrashed) {
    crashes_.remove(name, exit);
    return confirm_unseen_death(name);
  }
  forget_unseen_deaths([&](const VmRecord& dead) { return dead.spec.name == name; });
}

void Registry::note_unseen_death(const Member& member) {
  if (unseen_deaths_.size() < kMostVms)
    unseen_deaths_.push_back({record_of(member), fleet::steady_now().count()});
}

// An orchestrator that has been kept waiting may have started the next run already, and then adds it at once.
void Registry::confirm_unseen_death(const std::string& name) {
  constexpr std::chrono::seconds kAwaitingNextRun{1};
  const auto dead =
      std::ranges::find(unseen_deaths_, name, [](const UnseenDeath& each) { return each.vm.spec.name; });
  if (dead == unseen_deaths_.end()) return;
  const auto timer = std::make_shared<asio::steady_timer>(rota_.loop(), kAwaitingNextRun);
  timer->async_wait([this, timer, reported = *dead](std::error_code) {
    const auto is_same = [&](const VmRecord& each) { return each.spec == reported.vm.spec; };
    if (std::ranges::none_of(unseen_deaths_, is_same, &UnseenDeath::vm)) return;
    forget_unseen_deaths(is_same);
    try {
      const std::optional<Netns> netns = reopen(reported.vm);
      if (!netns) return;
      fleet::MonitoredVm vm = monitored(reported.vm.spec, reported.vm.run);
      vm.netns = netns->descriptor.get();
      crashes_.silence(vm, fleet::Time(reported.found_ms));
    } catch (const std::exception& error) {
      log::warning("connections_not_reset", {{"vm", reported.vm.spec.name}, {"error", error.what()}});
    }
  });
}

void Registry::forget_unseen_deaths(const std::function<bool(const VmRecord&)>& chosen) {
  if (std::erase_if(unseen_deaths_, [&](const UnseenDeath& each) { return chosen(each.vm); }) != 0)
    note_change();
}

void Registry::release(const std::string& name) {
  open_parting_door(released_.emplace_back(take_out(name, Exit::kStopped)));
  note_change();
}

// The door holds the namespace, and with it the link's name, which the VM's next run may want at once.
void Registry::await_stragglers(Member& member) {
  for (;; member.stragglers.pop_back()) {
    if (member.stragglers.empty()) {
      auto next = take_resident(member.later_stragglers, *member.vm);
      if (!next) break;
      member.stragglers.push_back(std::move(next));
    }
    base::Descriptor end = member.stragglers.back()->pidfd();
    if (!end) continue;
    member.stragglers_end = std::make_unique<asio::posix::stream_descriptor>(rota_.loop(), end.release());
    return member.stragglers_end->async_wait(
        asio::posix::descriptor_base::wait_read,
        [this, &member, same = std::weak_ptr(member.vm->turns)](std::error_code cancelled) {
          if (cancelled || same.expired()) return;
          member.stragglers.pop_back();
          await_stragglers(member);
        });
  }
  forget_released([gone = member.vm.get()](const Vm& vm) { return &vm == gone; });
}

void Registry::note_enrolments(const std::string& name, std::vector<control::Enrolment> enrolments) {
  const auto found = members_.find(name);
  if (found == members_.end() || found->second.enrolments == enrolments) return;
  found->second.enrolments = std::move(enrolments);
  note_change();
}

void Registry::forget_released(const std::function<bool(const Vm&)>& chosen) {
  released_.remove_if([&](Member& member) {
    if (!chosen(*member.vm)) return false;
    shut(member.parting_door);
    return true;
  });
}

Registry::Member Registry::take_out(const std::string& name, Exit exit) {
  Member& member = members_.at(name);
  if (!crashes_.remove(name, exit) && exit == Exit::kCrashed && !member.vm->departed)
    note_unseen_death(member);
  close(member);
  if (!member.swept) start_sweep(member);
  const bool resets = exit == Exit::kCrashed || (exit != Exit::kStopped && !has_departed(name));
  auto taken = members_.extract(name);
  settle_addresses();
  note_change();
  log::info("vm_removed", {{"name", name}, {"crashed", exit == Exit::kCrashed}, {"partners_reset", resets}});
  return std::move(taken.mapped());
}

void Registry::note_gone(const std::string& name, uint64_t admission, bool unseen) {
  if (!members_.contains(name) || members_.at(name).admission != admission) return;
  if (unseen) note_unseen_death(members_.at(name));
  remove(name, Exit::kEnded);
}

void Registry::close_all(bool leaves_channels, std::function<void()> done) {
  is_closed_ = true;
  for (Member& member : released_) shut(member.parting_door);
  const auto all = std::make_shared<Barrier>(rota_.loop());
  all->then(std::move(done));
  for (auto& [name, member] : members_) {
    shut(member.door);
    shut(member.parting_door);
    if (!leaves_channels) guests_.dismiss(*member.vm);
  }
  for (auto& [name, member] : members_) member.vm->seals_under_way()->then([all] {});
}

}  // namespace nearwire::agent
