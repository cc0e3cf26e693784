#include "agent/broker/registry.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "control/checkpoint.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using life::Effect;
using life::Event;
using life::State;

void answer_departures(Vm& vm, const std::string& error) {
  for (const Vm::Departed& done : std::exchange(vm.departures, {})) done(error);
}

bool is_at_its_path(const Netns& netns) {
  struct stat file {};
  return fstat(sockets::try_open_netns(netns.path).get(), &file) == 0 && file.st_ino == netns.inode;
}

}  // namespace

Vm& Registry::vm(const std::string& name) const {
  const auto found = members_.find(name);
  if (found == members_.end())
    base::fail("no VM named {} is registered here: add it with `nearwire vm add`", name);
  return *found->second;
}

Vm* Registry::find(VmId id) const {
  const auto found = vms_.find(id);
  return found == vms_.end() ? nullptr : found->second.get();
}

const Vm* Registry::in_namespace(uint64_t netns_cookie) const {
  for (const auto& [id, vm] : vms_) {
    if (vm->netns_cookie == netns_cookie && (life::is_registered(vm->state) || vm->state == State::kReleased))
      return vm.get();
  }
  return nullptr;
}

const Vm* Registry::named(const std::string& name) const {
  if (members_.contains(name)) return members_.at(name);
  const Vm* latest = nullptr;
  for (const auto& [id, vm] : vms_) {
    if (vm->state == State::kReleased && vm->spec.name == name) latest = vm.get();
  }
  return latest;
}

std::vector<VmRecord> Registry::records() const {
  std::vector<VmRecord> records;
  records.reserve(members_.size());
  for (const auto& [name, vm] : members_) records.push_back(vm->record());
  return records;
}

std::vector<VmRecord> Registry::released() const {
  std::vector<VmRecord> records;
  for (const auto& [id, vm] : vms_) {
    if (vm->state == State::kReleased) records.push_back(vm->record());
  }
  return records;
}

void Registry::apply(Vm& vm, Event event) {
  const std::optional<life::Step> step = life::step(vm.state, event);
  if (!step) return;
  const State earlier = std::exchange(vm.state, step->next);
  if (life::is_registered(earlier) && !life::is_registered(vm.state)) {
    members_.erase(vm.spec.name);
    settle_addresses(vm);
  } else if (life::is_here(earlier) && !vm.is_here()) {
    with_.addresses.update(vm);  // its rivals get nothing while it may come back
  }
  for (const Effect effect : step->effects) carry_out(vm, effect);
  if (step->next == State::kGone) vms_.erase(VmId(vm.id));
}

void Registry::carry_out(Vm& vm, Effect effect) {
  switch (effect) {
    case Effect::kShutDoor:
      vm.has_door = false;
      return with_.local(to_local::ShutDoor{vm.id});
    case Effect::kDismiss:
      return with_.parties.dismiss(vm);
    case Effect::kSealOrphans:
      return with_.local(to_local::SealOrphans{vm.id, begin_search(vm)});
    case Effect::kOpenDoor:
      return with_.local(to_local::OpenDoor{vm.id});
    case Effect::kAwaitSeals:
      limit_departure(vm);
      return await_seals(vm.id);
    case Effect::kStore:
      return store(vm);
    case Effect::kTellFleetOfDeparture:
      return with_.crashes.depart(vm.spec.name);
    case Effect::kConfirmDeparture: {
      const auto took =
          std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - vm.departure_began);
      log::info("vm_departed",
                {{"name", vm.spec.name}, {"to", vm.destination}, {"microseconds", took.count()}});
      return answer_departures(vm, {});
    }
    case Effect::kCancelDeparture:
      return answer_departures(
          vm, fmt::format("{} did not depart: it has been removed or taken back meanwhile", vm.spec.name));
    case Effect::kRollBack:
      return roll_back(
          vm,
          "may have channels that this agent cannot seal. If it starts thousands of processes a second, try "
          "again. Otherwise they are of another release of Nearwire, or far too many: run the agent that "
          "made "
          "them once, or restart the VM's programs");
    case Effect::kTimeOut:
      return roll_back(
          vm,
          "has bytes in rings that its sockets have yet to take back, because one of its programs "
          "keeps a socket locked or TCP is out of memory. It stays here: try again");
    case Effect::kLetGo:
      vm.netns.reset();
      vm.own_descriptors.add(-vm.own_descriptors.amount());
      return with_.local(to_local::DropVm{vm.id});
  }
}

void Registry::store(Vm& vm) {
  if (vm.supplier != nullptr) return with_.changed();
  using enum RecordTable::List;
  const VmRecord record = vm.record();
  const bool is_dead = vm.state == State::kDead;
  const bool has_row = vm.state != State::kGone;
  const auto list = life::is_registered(vm.state) ? kVms : is_dead ? kUnseenDeaths : kReleased;
  const std::string row = has_row ? RecordTable::key_of(list, record) : "";
  if (row != vm.row) with_.records.erase(std::exchange(vm.row, row));
  if (has_row)
    with_.records.put(
        row, is_dead ? nlohmann::json(UnseenDeath{record, vm.found_dead_ms}) : nlohmann::json(record));
  with_.changed();
}

Ticket Registry::begin_search(Vm& vm) {
  searches_.emplace(vm.search = ++numbers_, vm.seals_under_way());
  return vm.search;
}

void Registry::hear(const to_broker::OrphansSealed& message) {
  using enum to_broker::OrphansSealed::Outcome;
  searches_.erase(message.ticket);
  Vm* const vm = find(message.vm);
  if (vm == nullptr || vm->search != message.ticket) return;
  apply(*vm, message.outcome == kAll      ? Event::kOrphansSealed
             : message.outcome == kNotAll ? Event::kOrphansRemain
                                          : Event::kOrphansTakeTooLong);
}

void Registry::depart(const std::string& name, const std::string& destination, Vm::Departed done) {
  Vm& leaving = vm(name);
  // Each program that the seal wakes would otherwise take the CPU, and lengthen the pause.
  if (leaving.is_here()) hurry(with_.rota.loop());
  if (leaving.departures.empty()) leaving.departure_began = Clock::now();
  leaving.departures.push_back(std::move(done));
  leaving.destination = destination;
  apply(leaving, Event::kDepart);
}

void Registry::await_restore(const std::string& name, fleet::Time limit) {
  with_.crashes.await_restore(name, limit);
  Vm& dumped = vm(name);
  if (!life::has_departed(dumped.state)) return;
  dumped.restore_due_ms = limit == fleet::Time() ? 0 : (fleet::steady_now() + limit).count();
  store(dumped);
}

void Registry::await_seals(VmId id) {
  Vm* const vm = find(id);
  if (vm == nullptr || vm->state != State::kSealing) return;
  if (const auto barrier = vm->seals.lock()) return barrier->then([this, id] { await_seals(id); });
  apply(*vm, Event::kSealsFinished);
}

void Registry::limit_departure(const Vm& vm) {
  constexpr std::chrono::seconds kLongest{4};  // a caller repeats itself after 5 s
  const auto timer = std::make_shared<asio::steady_timer>(with_.rota.loop(), kLongest);
  timer->async_wait([this, timer, id = vm.id, began = vm.departure_began](std::error_code) {
    if (Vm* const same = find(id); same != nullptr && same->departure_began == began)
      apply(*same, Event::kSealsTakeTooLong);
  });
}

void Registry::roll_back(Vm& vm, std::string_view cause) {
  const std::string name = vm.spec.name;
  const std::vector<Vm::Departed> departures = std::exchange(vm.departures, {});
  try {
    roll_back_departure(name);
  } catch (const std::exception& error) {
    log::warning("vm_stays_on_tcp", {{"vm", name}, {"error", error.what()}});
  }
  for (const Vm::Departed& done : departures) done(fmt::format("{} {}", name, cause));
}

void Registry::remove(const std::string& name, Exit exit) {
  if (exit == Exit::kCrashed) fleet::CrashMonitor::note_report(name);
  if (members_.contains(name)) {
    take_out(vm(name), exit, exit == Exit::kStopped ? Event::kStop : Event::kEnd);
  } else {
    const Vm* const released = named(name);
    const auto former = former_.find(name);
    if (exit == Exit::kCrashed && former != former_.end()) {
      fleet::MonitoredVm dead = monitored(former->second.spec, former->second.run_in_fleet());
      if (released != nullptr && released->netns_cookie == former->second.netns_cookie)
        dead.netns = released->netns->descriptor.get();
      with_.crashes.condemn(dead, former->second.departed);
    } else if (exit == Exit::kCrashed) {
      with_.crashes.doubt_unregistered();
    } else {
      forget_if([&](const Vm& vm) { return vm.state == State::kDead && vm.spec.name == name; });
    }
    if (former != former_.end() && (exit == Exit::kCrashed || !former->second.departed)) forget_former(name);
    if (released != nullptr) apply(*find(released->id), Event::kForget);
  }
  if (exit == Exit::kCrashed) confirm_unseen_death(name);
}

void Registry::release(const std::string& name) {
  take_out(vm(name), Exit::kStopped, Event::kRelease);
}

void Registry::remember(const VmRecord& former) {
  if (former_.size() >= 2 * kMostVms) forget_former(std::string(former_.begin()->first));
  VmRecord& kept = former_[former.spec.name] = former;
  kept.enrolments.clear();
  with_.records.put(RecordTable::key_of(RecordTable::List::kFormer, kept), kept);
}

void Registry::forget_former(const std::string& name) {
  if (const auto former = former_.extract(name))
    with_.records.erase(RecordTable::key_of(RecordTable::List::kFormer, former.mapped()));
}

void Registry::note_gone(const std::string& name, uint64_t admission, bool unseen) {
  if (members_.contains(name) && vm(name).admission == admission)
    take_out(vm(name), Exit::kEnded, unseen ? Event::kDieUnseen : Event::kEnd);
}

// A container that has been dumped from among others still needs its partners when their VM ends.
bool Registry::await_dumped_containers(const Vm& vm) {
  if (!vm.is_here() || vm.enrolments.empty()) return false;
  const fleet::Time left = control::time_left_after_dump(vm.netns_cookie);
  if (left == fleet::Time()) return false;
  with_.crashes.depart(vm.spec.name);
  with_.crashes.await_restore(vm.spec.name, left);
  VmRecord former = vm.record();
  former.departed = true;
  remember(former);
  return true;
}

void Registry::take_out(Vm& vm, Exit exit, Event event) {
  const std::string name = vm.spec.name;
  if (event == Event::kRelease || (life::has_departed(vm.state) && exit != Exit::kCrashed))
    remember(vm.record());
  const bool is_awaited =
      (exit == Exit::kEnded || exit == Exit::kDisconnected) && await_dumped_containers(vm);
  if (exit != Exit::kStopped) vm.crash_notice->give();
  if (!with_.crashes.remove(name, exit) && exit == Exit::kCrashed && vm.is_here()) event = Event::kDieUnseen;
  if (event == Event::kDieUnseen && (!vm.netns || vms_.size() - members_.size() >= kMostVms))
    event = Event::kEnd;
  const bool resets =
      exit == Exit::kCrashed || (exit != Exit::kStopped && !is_awaited && !life::has_departed(vm.state));
  vm.found_dead_ms = fleet::steady_now().count();
  apply(vm, event);
  log::info("vm_removed", {{"name", name}, {"crashed", exit == Exit::kCrashed}, {"partners_reset", resets}});
}

// An orchestrator that has been kept waiting may have started the next run already, and then adds it at once.
void Registry::confirm_unseen_death(const std::string& name) {
  constexpr std::chrono::seconds kAwaitingNextRun{1};
  const auto dead = std::ranges::find_if(vms_, [&](const auto& entry) {
    return entry.second->state == State::kDead && entry.second->spec.name == name;
  });
  if (dead == vms_.end()) return;
  const auto timer = std::make_shared<asio::steady_timer>(with_.rota.loop(), kAwaitingNextRun);
  timer->async_wait([this, timer, id = dead->first](std::error_code) {
    Vm* const vm = find(id);
    if (vm == nullptr) return;
    try {
      if (const std::optional<Netns> netns = Netns::reopen(vm->spec.netns, vm->netns_cookie)) {
        fleet::MonitoredVm reported = monitored(vm->spec, vm->run);
        reported.netns = netns->descriptor.get();
        with_.crashes.silence(reported, fleet::Time(vm->found_dead_ms));
      }
    } catch (const std::exception& error) {
      log::warning("connections_not_reset", {{"vm", vm->spec.name}, {"error", error.what()}});
    }
    apply(*vm, Event::kForget);
  });
}

void Registry::note_enrolments(const std::string& name, std::vector<control::Enrolment> enrolments) {
  if (!members_.contains(name) || vm(name).enrolments == enrolments) return;
  vm(name).enrolments = std::move(enrolments);
  store(vm(name));
  if (vm(name).is_among(with_.parties.policy().vms)) with_.parties.enforce(with_.parties.policy());
}

// Of those that are no longer registered.
void Registry::forget_if(const std::function<bool(const Vm&)>& chosen) {
  if (vms_.size() == members_.size()) return;
  for (auto next = vms_.begin(); next != vms_.end();) {
    Vm& vm = *(next++)->second;
    if (!life::is_registered(vm.state) && chosen(vm)) apply(vm, Event::kForget);
  }
}

void Registry::tidy() {
  for (auto next = former_.begin(); next != former_.end();) {
    const VmRecord& vm = (next++)->second;
    if (!with_.crashes.could_condemn(monitored(vm.spec, vm.run_in_fleet())))
      forget_former(std::string(vm.spec.name));
  }
  forget_if([](const Vm& vm) {
    return vm.netns ? !is_at_its_path(*vm.netns) : access(vm.spec.netns.c_str(), F_OK) != 0;
  });
  for (const auto& [name, vm] : members_) {
    if (vm->has_door || !vm->is_here() || is_closed_) continue;
    try {
      give_door(*vm, vm->netns->listen(wire::kAgentAddress, name));
      apply(*vm, Event::kGetDoor);
    } catch (const std::runtime_error& error) {
      log::debug("vm_stays_on_tcp", {{"vm", name}, {"error", error.what()}});
    }
  }
}

void Registry::await_all_seals(std::function<void()> done) {
  const auto limit = std::make_shared<asio::steady_timer>(with_.rota.loop(), Sealing::kLongest);
  limit->async_wait([limit, done = std::move(done)](std::error_code) { done(); });
  const auto all = std::make_shared<Barrier>(with_.rota.loop());
  all->then([limit] { limit->cancel(); });
  for (const auto& [name, vm] : members_) vm->seals_under_way()->then([all] {});
}

void Registry::close_all(bool leaves_channels, std::function<void()> done) {
  is_closed_ = true;
  const auto all = std::make_shared<Barrier>(with_.rota.loop());
  all->then(std::move(done));
  for (const auto& [id, vm] : vms_) {
    carry_out(*vm, Effect::kShutDoor);
    if (!leaves_channels) carry_out(*vm, Effect::kDismiss);
  }
  for (const auto& [name, vm] : members_) vm->seals_under_way()->then([all] {});
}

}  // namespace nearwire::agent
