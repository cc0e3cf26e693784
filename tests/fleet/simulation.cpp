#include "simulation.hpp"

#include <arpa/inet.h>

#include <thread>

namespace nearwire::fleet {
namespace {

constexpr Time kMostClockDifference = 1000h;
// A larger fleet would spend its time on cache misses. So its hosts boot in batches, and each takes the
// packets of one millisecond together. Booting costs the square of its size, and so has several threads.
constexpr size_t kLargeFleet = 200;
constexpr size_t kBatch = 100;
constexpr size_t kBootThreads = 8;

Address address(uint32_t number) {
  const uint32_t raw = htonl(number);
  return Address::from(AF_INET, &raw);
}

std::chrono::nanoseconds processor_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

Simulation::Simulation(size_t hosts, size_t vms_per_host, uint64_t seed, const Options& options)
    : options_(options), random_(seed) {
  for (size_t host = 0; host < hosts; ++host)
    machines.push_back({{{address(0xc0000000 + host), static_cast<uint16_t>(host + 1)}, 0}});
  for (size_t host = 0; host < hosts; ++host) {
    reboot(booted_++);
    for (size_t vm = 0; vm < vms_per_host; ++vm) start_vm(vm * hosts + host, host);
    if (hosts <= kLargeFleet) run(Time(1 + random_() % 20));
    if (hosts > kLargeFleet && host % kBatch == 0) run(kTick + Time(random_() % 20));
  }
  run(3s);
  is_booting_ = false;
}

AddressKey Simulation::key(size_t vm) {
  return {0, address(0x0a000000 + vm)};
}

void Simulation::run(Time span) {
  const Time end = now + span;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto due = events_.extract(events_.begin());
    now = std::max(now, due.key());
    if (machines.size() > kLargeFleet)
      std::ranges::stable_sort(due.mapped(), {}, [](const auto& event) { return event.first; });
    if (machines.size() > kLargeFleet && (is_booting_ || options_.has_threads)) share_out(due.mapped());
    for (const auto& [host, action] : due.mapped()) action();
  }
  now = end;
}

void Simulation::at(Time time, std::function<void()> action, size_t host) {
  (own_events == nullptr ? events_ : *own_events)[time].emplace_back(host, std::move(action));
}

// Runs and removes those that have a host, by which they are sorted. The result is that of one thread.
void Simulation::share_out(Events& events) {
  const auto first_of = [&](size_t host) {
    return std::ranges::lower_bound(events, host, {}, &Events::value_type::first);
  };
  std::array<std::map<Time, Events>, kBootThreads> caused;
  std::vector<std::jthread> threads;
  threads.reserve(kBootThreads);
  for (size_t part = 0; part < kBootThreads; ++part) {
    const auto edge = [&](size_t which) { return first_of(which * booted_ / kBootThreads); };
    threads.emplace_back([share = std::span(edge(part), edge(part + 1)), &own = caused.at(part)] {
      own_events = &own;
      for (auto& [host, action] : share) std::exchange(action, {})();
    });
  }
  threads.clear();
  events.erase(events.begin(), first_of(booted_));
  for (auto& part : caused) {
    for (auto& [time, later] : part) std::ranges::move(later, std::back_inserter(events_[time]));
  }
}

void Simulation::kill_agent(size_t host) {
  Machine& machine = machines[host];
  if (machine.agent && !machine.disk_stalled) machine.files = machine.saved();
  machine.agent.reset();
  machine.unread.clear();
  machine.paused = false;
}

void Simulation::restart_agent(size_t host, bool with_files) {
  kill_agent(host);
  Machine& machine = machines[host];
  if (!with_files) {
    machine.files = {};
    machine.lost_files = now;
  }
  std::vector<Endpoint> seeds;
  for (size_t seed = 0; seed < std::min<size_t>(3, machines.size()); ++seed)
    seeds.push_back(machines[seed].host.endpoint);
  machine.agent.emplace(machine.host, secret_, seeds, random_(), options_.patience, options_.directory_hosts);
  machine.echo_replies.clear();
  machine.all_followed = kNever;
  machine.overhears_until = machine.overhears_strays_until = kNever;
  machine.tick_at = kForever;
  step(host, [&](Node& node, Time local) {
    for (const AddressRecord& record : machine.files.records) node.learn(record, local);
    node.directory().date_stored_changes(local);
    for (const Membership::Suspect& suspect : machine.files.suspects)
      node.membership().resume(suspect, local);
    // Stale files may name VMs that have long been gone.
    for (const AddressRecord& record : node.directory().hosted()) {
      const auto found = machine.vms.find(record.key);
      if ((found == machine.vms.end() || runs[found->second.run].resident.anchor != record.anchor) &&
          !node.directory().dossier(record.key)->departed)
        node.directory().give_up_for_dead({{record.key}, record.incarnation, record.anchor}, local);
    }
    for (const auto& [key, vm] : std::exchange(machine.vms, {})) {
      register_vm(host, vm.run, Arrival::kRestored, node, local);
      machine.vms.at(key).departed = vm.departed;
      if (vm.departed) node.depart(runs[vm.run].resident, local);
    }
    suspect(host, node.unsettled_addresses(local));
    for (const AddressRecord& record : node.directory().departures()) {
      if (!machine.vms.contains(record.key)) node.process_ended(record, local);
    }
  });
  resume_agent(host);
}

void Simulation::resume_agent(size_t host) {
  Machine& machine = machines[host];
  machine.paused = false;
  for (const auto& waiting : std::exchange(machine.unread, {}))
    step(host, [&](Node& node, Time local) { node.receive(waiting.first.bytes, waiting.second, local); });
  for (const auto& action : std::exchange(machine.backlog, {})) action();
  machine.tick_at = kForever;
  schedule_tick(host);
  for (auto& [key, vm] : machine.vms) {
    vm.sweep_at = kForever;
    schedule_sweep(host, key);
  }
}

void Simulation::crash_host(size_t host) {
  Machine& machine = machines[host];
  machine.powered = false;
  machine.agent.reset();
  machine.vms.clear();
  machine.backlog.clear();
  for (size_t run = 0; run < runs.size(); ++run) {
    if (runs[run].host != host || !runs[run].alive()) continue;
    runs[run].died = now;
    runs[run].died_with_host = true;
    note_end(host, run);
  }
}

void Simulation::reboot(size_t host) {
  machines[host].powered = true;
  machines[host].booted = now;
  machines[host].host.boot = random_();
  if (options_.clocks_differ) machines[host].clock = Time(random_() % kMostClockDifference.count()) - now;
  restart_agent(host);
}

void Simulation::deliver(const Node::Datagram& datagram, const Endpoint& source) {
  const size_t host = index_of(datagram.to);
  Machine& machine = machines[host];
  if (on_arrival) on_arrival(host, datagram.bytes);
  if (!machine.agent) return;
  ++machine.packets;
  if (machine.paused) {
    machine.unread.emplace_back(datagram, source);
    return;
  }
  // One that could be a replay is no sign of life.
  const auto unproven = [&] {
    return machine.agent->counters().forwarded + machine.agent->counters().repeated;
  };
  const uint64_t before = unproven();
  step(host, [&](Node& node, Time local) { node.receive(datagram.bytes, source, local); });
  if (on_heard && unproven() == before) on_heard(host, index_of(source));
}

bool Simulation::is_open(size_t from, size_t to) const {
  return machines[from].powered && machines[to].powered &&
         (from == to || (machines[from].side == machines[to].side && !(cut && cut(from, to))));
}

Time Simulation::slowest(size_t vm, Time since, const std::function<bool(const Machine&)>& observers) const {
  Time worst{};
  for (const Machine& machine : machines) {
    if (!machine.working() || (observers && !observers(machine))) continue;
    const auto found = machine.condemned.find(key(vm));
    worst = std::max(worst, found == machine.condemned.end() ? Time::max() : found->second - since);
  }
  return worst;
}

size_t Simulation::condemnations() const {
  size_t count = 0;
  for (const Machine& machine : machines) count += machine.condemned.size();
  return count;
}

std::optional<Time> Simulation::arrival(size_t from, size_t to, size_t payload) {
  if (from == to) return now;
  if (!is_open(from, to) || (loss > 0 && std::bernoulli_distribution(loss)(random_))) return std::nullopt;
  Time leaves = now;
  if (from / racks.hosts != to / racks.hosts) {
    std::chrono::nanoseconds& busy_until = racks.busy_until[from / racks.hosts];
    if (busy_until > now + racks.longest_wait) return std::nullopt;
    busy_until =
        std::max<std::chrono::nanoseconds>(busy_until, now) + 1'000'000'000ns / racks.packets_a_second;
    leaves = std::chrono::floor<Time>(busy_until);
  }
  Machine& sender = machines[from];
  Machine& receiver = machines[to];
  if (!is_booting_ && !options_.has_threads) ++receiver.offered;
  if (receiver.kbits_in != 0) {
    if (receiver.busy_until > now + kLongestWait) return std::nullopt;
    receiver.busy_until = std::max<std::chrono::nanoseconds>(receiver.busy_until, now) +
                          8'000'000ns * static_cast<int64_t>(kHeaders + payload) / receiver.kbits_in;
    leaves = std::max(leaves, std::chrono::floor<Time>(receiver.busy_until));
  }
  sender.sent_until = std::max(sender.sent_until, now + sender.queue_out);
  if (receiver.queue_in > 0ms)
    receiver.received_until = std::max(receiver.received_until, now + receiver.queue_in);
  return std::max({leaves, sender.sent_until, receiver.received_until}) + Time(1 + (from + to) % 3);
}

// Between the hosts themselves, and not their VMs.
void Simulation::carry(size_t from, size_t to, std::function<void()> deliver, size_t payload) {
  if (machines[from].agent_cut_off || machines[to].agent_cut_off) return;
  const auto time = arrival(from, to, payload);
  if (!time) return;
  at(
      *time,
      [this, from, to, deliver = std::move(deliver)] {
        if (on_arrival) on_arrival(to, machines[from].host.endpoint.text());
        if (const Time local = now + machines[to].clock; machines[to].overhears(now, true))
          machines[to].agent->overheard({machines[from].host.endpoint.address}, local - kTapDelay, local);
        deliver();
      },
      to);
}

void Simulation::step(size_t host, const Action& action) {
  Machine& machine = machines[host];
  if (!machine.working()) return;
  const auto start = measures_work ? processor_time() : 0ns;
  action(*machine.agent, now + machine.clock);
  Node::Effects effects = machine.agent->take_effects(now + machine.clock);
  if (measures_work) machine.work += processor_time() - start;
  take_effects(host, std::move(effects));
}

void Simulation::when_working(size_t host, const Action& action) {
  if (machines[host].working()) return step(host, action);
  if (machines[host].powered)
    machines[host].backlog.emplace_back([this, host, action] { step(host, action); });
}

void Simulation::take_effects(size_t host, Node::Effects effects) {
  Machine& machine = machines[host];
  machine.packets += effects.datagrams.size() + effects.echoes.size();
  machine.full_sweeps += effects.suspect_all ? 1 : 0;
  if (effects.overhear_until) machine.overhears_until = *effects.overhear_until - machine.clock;
  if (effects.overhear_strays_until)
    machine.overhears_strays_until = *effects.overhear_strays_until - machine.clock;
  for (Node::Datagram& datagram : effects.datagrams) {
    if (tap) tap(datagram, machine.host.endpoint);
    const size_t to = index_of(datagram.to);
    const size_t payload = datagram.bytes.size();
    carry(
        host, to, [this, host, sent = std::move(datagram)] { deliver(sent, machines[host].host.endpoint); },
        payload);
  }
  for (const Endpoint& target : effects.echoes) echo(host, index_of(target));
  for (const SocketQuery& query : effects.queries)
    at(
        now + 1ms, [this, host, query] { take_query(host, query); }, host);
  schedule_tick(host);
  if (effects.wants_census)
    at(
        now + 1ms, [this, host] { take_census(host); }, host);
  // An agent that is reminded of a VM watches its process.
  for (const AddressRecord& record : effects.changes.records) {
    if (record.host != machine.host || record.fate != VmFate::kRunning) continue;
    if (const size_t run = record.anchor.pid - 1; !runs[run].alive())
      at(now, [this, run, host] { leave(run, host, true); });
  }
  if (effects.changes.suspect.empty() && !effects.suspect_all) return;
  suspect(host, effects.changes.suspect);
  for (auto& [key, vm] : machine.vms) {
    if (!effects.suspect_all) break;
    vm.planner.suspect_all(now + machine.clock);
    schedule_sweep(host, key);
  }
  if (options_.note_condemned) note_condemned(host, std::move(effects.changes.suspect));
}

void Simulation::schedule_tick(size_t host) {
  Machine& machine = machines[host];
  if (!machine.working()) return;
  const Time due = std::max(now, machine.agent->next_tick() - machine.clock);
  if (std::exchange(machine.tick_at, due) == due) return;
  at(
      due,
      [this, host, due, &machine] {
        if (machine.tick_at != due || !machine.working()) return;
        machine.tick_at = kForever;
        step(host, [&](Node& node, Time local) {
          for (const auto& [target, asked] : std::exchange(machine.echo_replies, {}))
            node.echoed(machines[target].host.endpoint, asked, local);
          node.tick(local);
        });
      },
      host);
}

void Simulation::echo(size_t from, size_t to) {
  if (icmp_filtered) return;
  carry(from, to, [this, from, to, boot = machines[from].host.boot, asked = now + machines[from].clock] {
    machines[to].packets += 2;
    carry(to, from, [this, from, to, boot, asked] {
      if (machines[from].host.boot != boot) return;
      ++machines[from].packets;
      machines[from].echo_replies.emplace_back(to, asked);
      if (on_heard && machines[from].working()) on_heard(from, to);
    });
  });
}

void Simulation::note_condemned(size_t host, std::set<AddressKey> suspect) {
  if (suspect.empty()) return;
  at(now + 50ms, [this, host, suspect = std::move(suspect)] {
    Machine& machine = machines[host];
    const Time local = now + machine.clock;
    std::set<AddressKey> open;
    for (const AddressKey& peer : suspect) {
      if (!machine.agent) return;
      const Ruling ruling = machine.condemned.contains(peer)
                                ? machine.agent->ruling(peer, local)
                                : machine.agent->consult(peer, kNever, {{}, kNever}, local);
      if (local >= ruling.settled_at &&
          (ruling.reset_before != kNever || ruling.presumption == Presumption::kLost)) {
        machine.condemned.emplace(peer, now);
      } else if (ruling.presumption != Presumption::kNone) {
        open.insert(peer);
      }
    }
    note_condemned(host, std::move(open));
  });
}

}  // namespace nearwire::fleet
