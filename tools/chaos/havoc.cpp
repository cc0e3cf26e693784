// The schedule, and the faults of single VMs.
#include "chaos/havoc.hpp"

#include <cmath>
#include <future>
#include <list>

#include "lab/migration.hpp"
#include "lab/wait.hpp"

namespace nearwire::chaos {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kShortestPauseMs = 600;
constexpr int64_t kLongestPauseMs = 30'000;

// The last pause ends early enough for TCP's doubled timeouts to run out before the faults do.
lab::MigrationOptions draw_migration(Dice& dice, bool long_pause, Time time_left) {
  lab::MigrationOptions options;
  options.freeze_first = dice.chance(30);
  options.delay_events_ms = dice.chance(10) ? static_cast<int>(dice.scaled(10, 1000)) : 0;
  options.blackout_ms = dice.chance(30) ? 0 : static_cast<int>(dice.scaled(10, dice.chance(95) ? 80 : 300));
  if (long_pause) {
    const int64_t longest = std::clamp(time_left / 2 / kMillisecond, kShortestPauseMs, kLongestPauseMs);
    options.blackout_ms =
        static_cast<int>(dice.chance(20) ? longest : dice.scaled(kShortestPauseMs, longest));
  }
  return options;
}

}  // namespace

Havoc::Havoc(const lab::Lab& lab, const Settings& settings, Workload& workload, TimelineWriter& timeline)
    : lab_(lab), settings_(settings), workload_(workload), timeline_(timeline) {
  for (const lab::Vm vm : lab.vms()) vms_.push_back({vm, lab.host_of(vm)});
  for (const lab::Host host : lab.hosts()) hosts_.push_back({host});
}

uint32_t Havoc::address_of(lab::Vm vm) {
  return parse_address(vm.ipv4());
}

Time Havoc::time_of(const lab::Crash& crash) {
  return std::chrono::nanoseconds(crash.at.time_since_epoch()).count();
}

// Usually past the 2 s in which partners must hear, so that a reset from the next life cannot stand in for
// it.
void Havoc::stay_down(Dice& dice) {
  sleep_until(now() + (dice.chance(30) ? 0 : dice.between(2200, 3500) * kMillisecond));
}

void Havoc::wreak(const std::atomic<bool>& interrupted) {
  Dice dice(Dice::mix(settings_.seed) + lab_.plan().machine);
  const auto length = static_cast<Time>(settings_.seconds * kSecond);
  std::multimap<Time, FaultKind> schedule;
  for (const auto& [kind, rate] : settings_.per_minute) {
    const auto count = static_cast<int64_t>(std::ceil(rate * settings_.seconds / 60));
    for (int64_t made = 0; made < count; ++made) schedule.emplace(dice.between(0, length), kind);
  }
  const Time start = now();
  end_ = start + length;
  const auto reach = [&](Time moment) {
    return !lab::wait_until(std::chrono::nanoseconds(moment - now()), [&] { return interrupted.load(); });
  };
  std::list<std::future<void>> under_way;
  for (const auto& [offset, kind] : schedule) {
    if (!reach(start + offset)) break;
    under_way.remove_if([](const auto& fault) { return fault.wait_for(0s) == std::future_status::ready; });
    under_way.push_back(std::async(std::launch::async, &Havoc::cause, this, kind, Dice(dice.next())));
  }
  reach(end_);
  under_way.clear();
  timeline_.add({{"observed", {{"seconds_of_faults", (now() - start) / kSecond}}}});
  for (VmState& state : vms_) report_missing_programs(state);
}

void Havoc::cause(FaultKind kind, Dice dice) {
  attempt([&] {
    switch (kind) {
      case FaultKind::kMigration:
      case FaultKind::kPause:
        return migrate(dice, kind == FaultKind::kPause);
      case FaultKind::kVmCrash:
        return crash_vm(dice);
      case FaultKind::kHostCrash:
        return crash_host(dice);
      case FaultKind::kVmStop:
        return stop_vm(dice);
      case FaultKind::kProgramKill:
        return kill_program(dice);
      case FaultKind::kAgentKill:
        return kill_agent(dice);
      case FaultKind::kAgentPause:
      case FaultKind::kPartition:
      case FaultKind::kAgentCut:
        return cut_off_host(dice, kind);
      case FaultKind::kLoss:
        return lose_packets(dice);
      case FaultKind::kQueue:
        return slow_link(dice);
      case FaultKind::kSplit:
        return split_hosts(dice);
      case FaultKind::kClockStep:
        return step_clock(dice);
      case FaultKind::kLogStall:
      case FaultKind::kDiskStall:
        return stall_agents_files(dice, kind);
      case FaultKind::kFullDisk:
        return fill_disk(dice);
      case FaultKind::kVmStall:
        return stall_vm(dice);
      case FaultKind::kMemoryLimit:
      case FaultKind::kRlimits:
        return confine_program(dice, kind);
      case FaultKind::kBrokenMigration:
      case FaultKind::kLateAnnouncement:
      case FaultKind::kVmStart:
        return;  // they follow from others
    }
  });
}

int Havoc::agent_deaths(lab::Host host) {
  const Guard guard(mutex_);
  return state_of(host).agent_deaths;
}

// The caller has the VM to itself, apart from crashes.
void Havoc::report_missing_programs(VmState& state) {
  const std::vector<std::string> names = workload_.missing(state.vm);
  const Guard guard(mutex_);
  if (names.empty() || state.dead || state.endangered != 0 || state.mourned ||
      lab_.record(state.vm).state != lab::State::kRunning)
    return;
  state.mourned = true;
  timeline_.trouble(fmt::format("in {}, {} ended unbidden", state.vm.name(), fmt::join(names, " and ")));
}

// More than half of the moves take a VM home, so that most stay beside the peers that they call most.
void Havoc::migrate(Dice& dice, bool long_pause) {
  Guard guard(mutex_);
  const auto home = [&](const VmState& state) { return workload_.home_of(state.vm); };
  const auto movable = [&](const VmState& state) {
    return state.is_resting() && !state_of(state.host).closed &&
           std::ranges::count(hosts_, false, &HostState::closed) > 1;
  };
  const auto homesick = [&](const VmState& state) {
    return movable(state) && state.host != home(state) && !state_of(home(state)).closed;
  };
  const bool homewards = dice.chance(55) && std::ranges::any_of(vms_, homesick);
  VmState& state = homewards ? pick(guard, vms_, dice, homesick) : pick(guard, vms_, dice, movable);
  HostState& from = state_of(state.host);
  HostState& to = pick(guard, hosts_, dice, [&](const HostState& host) {
    return homewards ? host.host == home(state) : !host.closed && &host != &from;
  });
  const auto visit = [&](int step) {
    for (HostState* host : {&from, &to}) {
      host->visitors += step;
      host->long_visitors += long_pause ? step : 0;
    }
  };
  for (std::set<uint32_t>* hit : to.visited_by) hit->insert(address_of(state.vm));
  state.heading_for = to.host;
  state.use = VmState::Use::kMoving;
  visit(1);
  const int crashes = from.crashes + to.crashes;
  guard.unlock();

  report_missing_programs(state);
  lab::MigrationOptions options = draw_migration(dice, long_pause, end_ - now());
  options.criu = settings_.criu;
  options.freeze_first &= !options.criu;
  Fault fault{long_pause ? FaultKind::kPause : FaultKind::kMigration, {now()}, {address_of(state.vm)}};
  fault.note =
      fmt::format("{} to {}, blackout {} ms, events {} ms late{}", from.host.name(), to.host.name(),
                  options.blackout_ms, options.delay_events_ms, options.freeze_first ? ", frozen first" : "");
  std::string failure;
  try {
    const lab::MigrationReport report = lab::migrate(lab_, state.vm, to.host, options);
    fault.note += fmt::format(", paused {:.0f} ms ({:.0f} for agents), {} channels", report.pause_ms,
                              report.nearwire_ms, report.channels);
    // The lab itself can be slow, as links change under one lock for the whole machine. Waiting for an agent
    // is no excuse.
    if (report.pause_ms - report.nearwire_ms >= kShortestPauseMs) fault.kind = FaultKind::kPause;
  } catch (const std::exception& error) {
    failure = error.what();
    if (!long_pause) fault.kind = FaultKind::kBrokenMigration;
    fault.note += ": " + failure;
  }
  fault.during.end = now();
  // The VM was running while the agents waited to be told.
  const Interval untold{std::max(fault.during.end - options.delay_events_ms * kMillisecond,
                                 fault.during.begin + kUsualMigration),
                        fault.during.end};
  if (fault.kind == FaultKind::kPause && failure.empty())
    fault.during.end -= options.delay_events_ms * kMillisecond;
  if (fault.kind == FaultKind::kMigration && untold.length() > 0)
    timeline_.add(Fault{FaultKind::kLateAnnouncement, untold, fault.addresses});
  timeline_.add(fault);
  timeline_.place(address_of(state.vm), lab_.host_of(state.vm).number);
  bool is_lost = false;  // the lab has crashed it, since it could not be restored
  bool was_hit = false;
  update([&] {
    const bool has_crashed = lab_.record(state.vm).state == lab::State::kCrashed;
    was_hit = state.dead || (has_crashed && state.endangered != 0) || from.crashes + to.crashes != crashes;
    if (!failure.empty() && !was_hit) timeline_.trouble(failure);
    is_lost = has_crashed && !state.dead && state.endangered == 0;
    state.dead |= is_lost;
    state.host = lab_.host_of(state.vm);
    state.use = VmState::Use::kFree;
    visit(-1);
  });
  // A slow machine has more moves under way when a host crashes, and must still make as many.
  if (!failure.empty() && was_hit && !is_lost && !long_pause) return migrate(dice, false);
  if (!is_lost) return;
  timeline_.add(Fault{FaultKind::kVmCrash, fault.during, fault.addresses, fault.during.end});
  revive(state);
}

Havoc::VmState& Havoc::hold_vm(Dice& dice) {
  Guard guard(mutex_);
  VmState& state = pick(guard, vms_, dice,
                        [&](const VmState& vm) { return vm.is_resting() && !state_of(vm.host).closed; });
  state.use = VmState::Use::kHeld;
  ++state_of(state.host).starts;
  guard.unlock();
  report_missing_programs(state);
  return state;
}

// Starts a dead VM where it last was, once whatever it was doing has ended.
void Havoc::revive(VmState& state) {
  Guard guard(mutex_);
  changed_.wait(guard,
                [&] { return state.use == VmState::Use::kFree && !state_of(lab_.host_of(state.vm)).closed; });
  state.host = lab_.host_of(state.vm);
  state.use = VmState::Use::kHeld;
  HostState& host = state_of(state.host);
  ++host.starts;
  guard.unlock();
  const bool started = attempt([&] {
    const Time begin = now();
    lab::start(lab_, state.vm);
    timeline_.add(
        Fault{FaultKind::kVmStart, {begin, now()}, {address_of(state.vm)}, 0, 0, "on " + host.host.name()});
    workload_.start(state.vm);
  });
  update([&] {
    state.use = VmState::Use::kFree;
    state.dead = !started;
    state.mourned = false;
    --host.starts;
  });
}

// A fifth of the crashes hit a VM in the middle of a migration, if one is under way.
void Havoc::crash_vm(Dice& dice) {
  Guard guard(mutex_);
  const auto moving = [](const VmState& vm) { return vm.use == VmState::Use::kMoving && !vm.dead; };
  const auto resting = [](const VmState& vm) { return vm.is_resting(); };
  const bool in_transit = dice.chance(20) && std::ranges::any_of(vms_, moving);
  VmState& state = in_transit ? pick(guard, vms_, dice, moving) : pick(guard, vms_, dice, resting);
  state.dead = true;
  guard.unlock();
  attempt([&] {
    const std::shared_lock no_host_crash(host_crash_);
    if (lab_.record(state.vm).state != lab::State::kRunning) return;  // its host was quicker
    Fault fault{FaultKind::kVmCrash, {now()}, {address_of(state.vm)}};
    fault.at = time_of(lab::crash(lab_, state.vm));
    fault.during.end = now();
    fault.note = "on " + lab_.host_of(state.vm).name();
    timeline_.add(fault);
  });
  stay_down(dice);
  revive(state);
}

void Havoc::stop_vm(Dice& dice) {
  VmState& state = hold_vm(dice);
  Fault fault{FaultKind::kVmStop, {now()}, {address_of(state.vm)}};
  attempt([&] { lab::stop(lab_, state.vm); });
  fault.during.end = now();
  timeline_.add(fault);
  update([&] {
    state.use = VmState::Use::kFree;
    state.dead = true;
    --state_of(state.host).starts;
  });
  stay_down(dice);
  revive(state);
}

void Havoc::kill_program(Dice& dice) {
  VmState& state = hold_vm(dice);
  const int program = static_cast<int>(dice.below(settings_.programs));
  attempt([&] {
    Fault fault{FaultKind::kProgramKill, {now()}, {address_of(state.vm)}, 0, Workload::port_of(program)};
    workload_.kill_stream(state.vm, program);
    fault.during.end = now();
    fault.note = fmt::format("port {}", fault.port);
    timeline_.add(fault);
    workload_.start_stream(state.vm, program);
  });
  update([&] {
    state.use = VmState::Use::kFree;
    --state_of(state.host).starts;
  });
}

}  // namespace nearwire::chaos
