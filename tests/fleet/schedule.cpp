// Each schedule has up to five faults that begin within 3 s, at a loss of 0, 5 or 20%. They are aimed at a
// cast of a few hosts, whose VMs talk to each other and to the rest, so that the faults meet. Every host's
// steady clock has an origin of its own, and incarnations come in no order, as after any step of a wall
// clock.
#include "schedule.hpp"

#include <fmt/format.h>

namespace nearwire::fleet {
namespace {

using Traffic = Simulation::Traffic;

constexpr size_t kVmsPerHost = 2;
constexpr size_t kCast = 5;
constexpr size_t kMostFaults = 5;
constexpr Time kOnset = 3s;
constexpr Time kLongestFault = 4s;
constexpr Time kAftermath = 5s;

class Schedule {
 public:
  Schedule(size_t hosts, uint64_t seed, uint64_t replay)
      : hosts_(hosts),
        random_(seed),
        fleet_(hosts, kVmsPerHost, random_() + replay, {.clocks_differ = true, .note_condemned = false}) {}

  Played play(Repertoire repertoire) {
    for (size_t chosen = 0; chosen < kCast; ++chosen) cast_.push_back(below(hosts_));
    for (size_t vm = 0; vm < hosts_ * kVmsPerHost; ++vm) connect(vm, any_vm(), Traffic::kIdle);
    for (size_t made = 0; made < 8 * kCast; ++made)
      connect(cast_vm(), chance(2) ? cast_vm() : any_vm(), chance(4) ? Traffic::kBusy : Traffic::kIdle);
    for (size_t made = 0; made < kCast; ++made) connect(any_vm(), cast_vm(), Traffic::kConnecting);
    fleet_.loss = std::array{0.0, 0.05, 0.2, 0.2}[below(4)];
    fleet_.cut = [this](size_t from, size_t to) {
      return std::ranges::any_of(cuts_, [&](const auto& each) { return each && each(from, to); });
    };
    began_ = fleet_.now;
    Referee referee(fleet_);
    tell("loss {}", fleet_.loss);
    static constexpr std::array kFaults{
        &Schedule::crash_vm,    &Schedule::crash_vm,       &Schedule::crash_host, &Schedule::partition,
        &Schedule::split_racks, &Schedule::cut_agents_off, &Schedule::fill_queue, &Schedule::pause_agent,
        &Schedule::kill_agent,  &Schedule::stall_vm,       &Schedule::freeze_vm,  &Schedule::migrate,
        &Schedule::migrate,     &Schedule::close_busy};
    for (size_t count = 1 + below(kMostFaults); count > 0; --count)
      after(1s + up_to(kOnset), [this, fault = kFaults[below(kFaults.size())]] { (this->*fault)(); });
    static constexpr std::array kLives{&Schedule::replace_vm,
                                       &Schedule::replace_vm,
                                       &Schedule::fail_over,
                                       &Schedule::misreport_death,
                                       &Schedule::move_and_return,
                                       &Schedule::lose_resets,
                                       &Schedule::restart_from_stale_files};
    for (size_t count = repertoire == Repertoire::kLives ? 1 + below(2) : 0; count > 0; --count)
      after(1s + up_to(kOnset), [this, event = kLives[below(kLives.size())]] { (this->*event)(); });
    fleet_.run(1s + kOnset);
    while (fleet_.now < quiet_at_ + kAftermath) fleet_.run(500ms);
    return {referee.conclude(), story_};
  }

 private:
  size_t below(size_t bound) { return random_() % bound; }
  bool chance(size_t one_in) { return below(one_in) == 0; }
  Time up_to(Time most) { return Time(below(most.count())); }
  Time duration() { return up_to(chance(2) ? 1s : kLongestFault); }
  size_t cast_host() { return cast_[below(kCast)]; }
  size_t cast_vm() { return below(kVmsPerHost) * hosts_ + cast_host(); }
  size_t any_vm() { return below(hosts_ * kVmsPerHost); }
  Simulation::Run& run(size_t vm) { return fleet_.runs[fleet_.run_of(vm)]; }

  template <typename... Values>
  void tell(fmt::format_string<Values...> format, Values&&... values) {
    story_ += fmt::format("{:6} {}\n", (fleet_.now - began_).count(),
                          fmt::format(format, std::forward<Values>(values)...));
  }

  void after(Time delay, std::function<void()> action) {
    quiet_at_ = std::max(quiet_at_, fleet_.now + delay);
    fleet_.at(fleet_.now + delay, std::move(action));
  }

  // Only if a handshake could get through.
  std::optional<size_t> connect(size_t client, size_t server, Traffic traffic) {
    const auto is_slow = [&](size_t host) {
      const Simulation::Machine& machine = fleet_.machines[host];
      return machine.queue_in + machine.queue_out > 0ms ||
             std::max(machine.sent_until, machine.received_until) > fleet_.now;
    };
    const size_t from = run(client).host;
    const size_t to = run(server).host;
    if (client == server || !run(client).audible() || !run(server).audible() || !fleet_.is_open(from, to) ||
        !fleet_.is_open(to, from) || is_slow(from) || is_slow(to))
      return std::nullopt;
    return fleet_.connect(client, server, traffic);
  }

  // Its partners connect again at once.
  void restart_vm(size_t vm, size_t host) {
    if (run(vm).alive() || !fleet_.machines[host].working()) return;
    tell("vm {} starts on host {}", vm, host);
    fleet_.start_vm(vm, host);
    for (int made = 0; made < 3; ++made)
      after(up_to(300ms),
            [this, vm] { connect(cast_vm(), vm, chance(3) ? Traffic::kBusy : Traffic::kIdle); });
  }

  void crash_vm() {
    const size_t vm = cast_vm();
    if (!run(vm).alive()) return;
    const size_t host = run(vm).host;
    tell("vm {} crashes on host {}", vm, host);
    fleet_.crash_vm(vm, host);
    if (!chance(3))
      after(50ms + duration(), [this, vm, to = chance(2) ? host : cast_host()] { restart_vm(vm, to); });
  }

  // It may boot again with no network, and start its VMs before it has heard of anybody.
  void crash_host() {
    const size_t host = cast_host();
    if (!fleet_.machines[host].powered) return;
    tell("host {} crashes", host);
    fleet_.crash_host(host);
    if (chance(3)) after(50ms + duration(), [this, host] { restart_vm(host, cast_host()); });
    if (chance(3)) return;
    after(50ms + duration(), [this, host] {
      tell("host {} boots", host);
      if (chance(2)) isolate({host}, duration());
      fleet_.reboot(host);
      for (size_t vm = host; vm < hosts_ * kVmsPerHost; vm += hosts_) restart_vm(vm, host);
      if (chance(2)) after(duration() + 1s, [this] { chance(2) ? crash_vm() : crash_host(); });
    });
  }

  void cut_for(Time span, std::function<bool(size_t, size_t)> cut) {
    cuts_.push_back(std::move(cut));
    after(span, [this, index = cuts_.size() - 1] { cuts_[index] = nullptr; });
  }

  void isolate(const std::set<size_t>& group, Time span) {
    tell("{} hosts with host {} are cut off for {} ms", group.size(), *group.begin(), span.count());
    cut_for(span, [group](size_t from, size_t to) { return group.contains(from) != group.contains(to); });
  }

  void partition() {
    std::set<size_t> group{cast_host()};
    for (size_t more = chance(2) ? 0 : below(hosts_ / 2); more > 0; --more) group.insert(below(hosts_));
    isolate(group, duration());
  }

  // Two groups lose each other, or one direction between them, and a few hosts still reach both.
  void split_racks() {
    const size_t first = cast_host();
    const size_t size = chance(2) ? 1 : 1 + below(hosts_ / 2);
    std::set<size_t> bridges;
    for (size_t count = 1 + below(3); count > 0; --count) bridges.insert(below(hosts_));
    const bool one_way = chance(4);
    const Time span = up_to(kLongestFault) + 1s;
    tell("hosts {} to {} lose the rest{} for {} ms, except {} from host {}", first,
         (first + size - 1) % hosts_, one_way ? " one way" : "", span.count(), bridges.size(),
         *bridges.begin());
    cut_for(span, [=, this](size_t from, size_t to) {
      const auto inside = [&](size_t host) { return (host + hosts_ - first) % hosts_ < size; };
      return inside(from) != inside(to) && (!one_way || inside(from)) && !bridges.contains(from) &&
             !bridges.contains(to);
    });
  }

  void cut_agents_off() {
    const size_t host = cast_host();
    const Time span = duration() + 1s;
    tell("host {}'s agent is cut off for {} ms", host, span.count());
    fleet_.machines[host].agent_cut_off = true;
    after(span, [this, host] { fleet_.machines[host].agent_cut_off = false; });
  }

  // The delay comes all at once, as when a hundred uploads start together.
  void fill_queue() {
    const size_t vm = cast_vm();
    const auto bulk = connect(vm, any_vm(), chance(2) ? Traffic::kBulk : Traffic::kDatagrams);
    if (!bulk || run(vm).host == fleet_.runs[fleet_.sockets[*bulk + 1].run].host) return;
    const size_t host = run(vm).host;
    const bool outward = chance(2);
    const Time depth = up_to(3s);
    const Time span = duration();
    tell("bulk {} between vm {} and host {} queues {} ms {} host {} for {} ms",
         fleet_.sockets[*bulk].traffic == Traffic::kBulk ? "TCP" : "UDP", vm,
         fleet_.runs[fleet_.sockets[*bulk + 1].run].host, depth.count(), outward ? "out of" : "into", host,
         span.count());
    Time& queue = outward ? fleet_.machines[host].queue_out : fleet_.machines[host].queue_in;
    queue = depth;
    after(span, [&queue] { queue = 0ms; });
    after(span + depth, [this, bulk] { fleet_.close(*bulk); });
  }

  void pause_agent() {
    const size_t host = cast_host();
    if (!fleet_.machines[host].working()) return;
    const Time span = duration();
    tell("host {}'s agent is paused for {} ms", host, span.count());
    fleet_.machines[host].paused = true;
    after(span, [this, host] {
      if (fleet_.machines[host].agent && fleet_.machines[host].paused) fleet_.resume_agent(host);
    });
  }

  // With a stalled or full disk, its successor finds no files.
  void kill_agent() {
    const size_t host = cast_host();
    if (!fleet_.machines[host].working()) return;
    const Time span = chance(2) ? 50ms : duration();
    const bool with_files = !chance(3);
    tell("host {}'s agent is down for {} ms{}", host, span.count(),
         with_files ? "" : ", and its disk had stalled");
    fleet_.kill_agent(host);
    after(span, [this, host, with_files] {
      if (fleet_.machines[host].powered && !fleet_.machines[host].agent)
        fleet_.restart_agent(host, with_files);
    });
  }

  void stall_vm() {
    const size_t vm = cast_vm();
    const Time span = duration();
    tell("vm {} holds a socket's lock for {} ms", vm, span.count());
    run(vm).stalled = true;
    after(span, [this, stalled = fleet_.run_of(vm)] { fleet_.end_stall(stalled); });
  }

  void freeze_vm() { freeze(cast_vm()); }

  void freeze(size_t vm) {
    if (!run(vm).audible()) return;
    const Time span = duration();
    tell("vm {} is paused for {} ms", vm, span.count());
    run(vm).frozen = true;
    after(span, [this, frozen = fleet_.run_of(vm)] { fleet_.runs[frozen].frozen = false; });
  }

  void migrate() {
    const size_t vm = cast_vm();
    move(vm, cast_host());
  }

  // As with a real hypervisor, the process at the source ends once the VM runs at the destination.
  bool move(size_t vm, size_t to) {
    const size_t moved = fleet_.run_of(vm);
    const size_t from = run(vm).host;
    const auto registered = fleet_.machines[from].vms.find(Simulation::key(vm));
    if (from == to || !run(vm).audible() || !fleet_.machines[from].working() ||
        !fleet_.machines[to].powered || registered == fleet_.machines[from].vms.end() ||
        registered->second.departed)
      return false;
    const Time blackout = chance(4) ? duration() : 50ms;
    const Time unannounced = chance(4) ? duration() : 0ms;
    tell("vm {} moves from host {} to host {} in {} ms, and is announced {} ms later", vm, from, to,
         blackout.count(), unannounced.count());
    fleet_.depart(vm, from);
    run(vm).frozen = true;
    after(blackout, [=, this] {
      Simulation::Run& run = fleet_.runs[moved];
      if (!run.alive()) return;
      run.frozen = false;
      if (!fleet_.machines[to].powered || !fleet_.is_open(from, to)) return fleet_.arrive(moved, from);
      run.host = to;
      fleet_.leave(moved, from, true);
      after(unannounced, [=, this] { fleet_.arrive(moved, to); });
    });
    return true;
  }

  void move_and_return() {
    const size_t vm = cast_vm();
    const size_t home = run(vm).host;
    if (move(vm, cast_host())) after(60ms + up_to(500ms), [=, this] { move(vm, home); });
  }

  void lose_resets() {
    const size_t vm = cast_vm();
    if (!move(vm, cast_host())) return;
    tell("the peers of vm {} abort their connections", vm);
    for (const size_t socket : run(vm).sockets) {
      Simulation::TcpEnd& end = fleet_.sockets[socket];
      if (end.traffic != Traffic::kIdle || !end.open() || !fleet_.sockets[socket ^ 1].open() || chance(2))
        continue;
      end.is_owed_reset = !fleet_.runs[fleet_.sockets[socket ^ 1].run].has_firewall;
      fleet_.abort(socket ^ 1);
    }
  }

  // The next owner may have a firewall, be registered late, and be paused. Its partners connect at once.
  void take_address(size_t vm) {
    const size_t host = cast_host();
    if (run(vm).alive() || !fleet_.machines[host].working()) return;
    const size_t next = fleet_.start_unregistered_vm(vm, host);
    run(vm).is_outsider = true;
    run(vm).has_firewall = chance(2);
    const Time unannounced = chance(3) ? duration() : 0ms;
    tell("vm {} starts on host {}{}, and is announced {} ms later", vm, host,
         run(vm).has_firewall ? " with a firewall" : "", unannounced.count());
    after(unannounced, [=, this] { fleet_.arrive(next, host); });
    for (int made = 0; made < 4; ++made)
      after(up_to(100ms),
            [this, vm] { connect(cast_vm(), vm, chance(3) ? Traffic::kBusy : Traffic::kIdle); });
    if (chance(2)) after(100ms + up_to(1s), [this, vm] { freeze(vm); });
  }

  void replace_vm() {
    const size_t vm = cast_vm();
    if (!run(vm).alive()) return;
    tell("vm {} crashes on host {}", vm, run(vm).host);
    fleet_.crash_vm(vm, run(vm).host);
    after(50ms + duration(), [this, vm] { take_address(vm); });
  }

  // A standby takes the address first, and the death is reported afterwards.
  void fail_over() {
    const size_t vm = cast_vm();
    const size_t old = fleet_.run_of(vm);
    const size_t host = run(vm).host;
    const size_t standby = cast_host();
    const auto registered = fleet_.machines[host].vms.find(Simulation::key(vm));
    if (!run(vm).audible() || standby == host || !fleet_.machines[standby].working() ||
        registered == fleet_.machines[host].vms.end() || registered->second.departed)
      return;
    const Time unreported = up_to(300ms);
    tell("vm {} hangs on host {}, which reports that {} ms later", vm, host, unreported.count());
    run(vm).died = fleet_.now;
    restart_vm(vm, standby);
    after(unreported, [=, this] { fleet_.leave(old, host, true); });
  }

  // As when a container ends, and its kernel goes on delivering.
  void misreport_death() {
    const size_t vm = cast_vm();
    if (!run(vm).audible() || !fleet_.machines[run(vm).host].working()) return;
    tell("vm {} is reported dead by host {}, and lives", vm, run(vm).host);
    run(vm).misreported = true;
    fleet_.leave(fleet_.run_of(vm), run(vm).host, true);
  }

  void restart_from_stale_files() {
    const size_t host = cast_host();
    Simulation::Machine& machine = fleet_.machines[host];
    if (!machine.working()) return;
    const Simulation::Files backup = machine.saved();
    tell("host {}'s files are copied", host);
    after(duration(), [=, this, &machine, boot = machine.host.boot] {
      if (!machine.working() || machine.host.boot != boot) return;
      tell("host {}'s agent restarts from that copy", host);
      fleet_.kill_agent(host);
      machine.files = backup;
      machine.lost_files = fleet_.now;
      fleet_.restart_agent(host, true);
    });
  }

  void close_busy() {
    tell("the busy connections are closed");
    for (size_t socket = 0; socket < fleet_.sockets.size(); socket += 2) {
      if (fleet_.sockets[socket].traffic == Traffic::kBusy) fleet_.close(socket);
    }
  }

  const size_t hosts_;
  std::mt19937_64 random_;
  Simulation fleet_;
  std::vector<size_t> cast_;
  std::vector<std::function<bool(size_t, size_t)>> cuts_;
  Time began_{};
  Time quiet_at_ = kNever;  // the end of the last fault
  std::string story_;
};

}  // namespace

Played play_schedule(size_t hosts, uint64_t seed, Repertoire repertoire, uint64_t replay) {
  return Schedule(hosts, seed, replay).play(repertoire);
}

}  // namespace nearwire::fleet
