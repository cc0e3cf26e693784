// The simulation's VMs. A socket knows when it last heard its peer, answers one keepalive in 500 ms, and is
// ended by the reset that a stranger at its peer's address sends back.
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr Time kTalkEvery = 50ms;
constexpr Time kWaitForReview = 1s;  // of a restored VM, behind others
constexpr Time kAnswerRest = 500ms;  // net.ipv4.tcp_invalid_ratelimit

}  // namespace

void Simulation::start_vm(size_t vm, size_t host) {
  arrive(start_unregistered_vm(vm, host), host);
}

// Incarnations are in no order, as after any step of a wall clock.
size_t Simulation::start_unregistered_vm(size_t vm, size_t host) {
  const size_t run = runs.size();
  runs.push_back({{{key(vm)}, random_(), {static_cast<int32_t>(run + 1), 0}}, host});
  owners_[key(vm).address] = run;
  runs_at_.emplace(key(vm).address, run);
  return run;
}

void Simulation::crash_vm(size_t vm, size_t host) {
  runs[run_of(vm)].died = now;
  note_end(host, run_of(vm));
  at(now + 5ms, [this, host, run = run_of(vm)] { silence(host, run); });
}

void Simulation::depart(size_t vm, size_t from) {
  machines[from].vms.at(key(vm)).departed = true;
  step(from, [&](Node& node, Time local) { node.depart(runs[run_of(vm)].resident, local); });
}

void Simulation::arrive(size_t run, size_t to) {
  when_working(to, [this, run, to](Node& node, Time local) {
    if (runs[run].alive() && runs[run].host == to) register_vm(to, run, Arrival::kNew, node, local);
  });
}

void Simulation::leave(size_t run, size_t from, bool process_ends) {
  when_working(from, [this, run, from, process_ends](Node& node, Time local) {
    const AddressKey& vm = runs[run].resident.keys[0];
    const auto found = machines[from].vms.find(vm);
    const bool registered = found != machines[from].vms.end() && found->second.run == run;
    const bool was_here = registered && !found->second.departed;
    if (registered) machines[from].vms.erase(found);
    const AddressRecord* record = node.directory().find(vm);
    if (process_ends && record != nullptr && record->host == machines[from].host &&
        record->fate == VmFate::kRunning && record->anchor == runs[run].resident.anchor)
      node.process_ended(AddressRecord(*record), local);
    if (process_ends && was_here) node.directory().end(runs[run].resident, VmFate::kDead, local);
  });
}

Time Simulation::migrate(size_t vm, size_t from, size_t to) {
  if (machines[from].vms.contains(key(vm))) depart(vm, from);
  runs[run_of(vm)].host = to;
  arrive(run_of(vm), to);
  leave(run_of(vm), from, false);
  return machines[to].vms.at(key(vm)).silence_from;
}

void Simulation::lose_in_transit(size_t vm, size_t host) {
  depart(vm, host);
  leave(run_of(vm), host, true);
}

void Simulation::end_stall(size_t run) {
  runs[run].stalled = false;
  for (size_t host = 0; host < machines.size(); ++host) schedule_sweep(host, runs[run].resident.keys[0]);
}

size_t Simulation::connect(size_t client_vm, size_t server_vm, Traffic traffic) {
  const size_t client = sockets.size();
  for (const size_t vm : {client_vm, server_vm}) {
    runs[run_of(vm)].sockets.push_back(sockets.size());
    sockets.push_back({run_of(vm), traffic, now});
    auto& registered = machines[runs[run_of(vm)].host].vms;
    if (registered.contains(key(vm))) registered.at(key(vm)).counted = kNever;
  }
  if (traffic == Traffic::kConnecting) sockets.back().ended = now;
  if (traffic == Traffic::kBusy || sockets.back().is_bulk()) {
    keep_talking(client);
    keep_talking(client + 1);
  }
  return client;
}

void Simulation::close(size_t socket) {
  for (const size_t end : {socket, socket ^ 1}) sockets[end].ended = std::min(sockets[end].ended, now);
}

void Simulation::abort(size_t socket) {
  sockets[socket].ended = now;
  send_reset(sockets[socket].run, socket ^ 1);
}

void Simulation::register_vm(size_t host, size_t run, Arrival arrival, Node& node, Time local) {
  const Resident& resident = runs[run].resident;
  runs[run].is_outsider = false;
  Registration vm{run, node.welcome(resident, arrival, local)};
  vm.planner.query_all(local + kQueryAfterArrival + (arrival == Arrival::kNew ? 0ms : kWaitForReview));
  if (arrival == Arrival::kNew) vm.planner.suspect_all(local);
  machines[host].vms.insert_or_assign(resident.keys[0], std::move(vm));
  schedule_sweep(host, resident.keys[0]);
}

// Each host that still answers for the VM sees its process end.
void Simulation::note_end(size_t host, size_t run) {
  const AddressKey& vm = runs[run].resident.keys[0];
  for (size_t other = 0; other < machines.size(); ++other) {
    const auto found = machines[other].vms.find(vm);
    if (other == host || (found != machines[other].vms.end() && found->second.run == run))
      leave(run, other, true);
  }
}

// As with a Sweeper's index, news reaches the VMs that have connections to it: now, and after a second
// census.
void Simulation::suspect(size_t host, const std::set<AddressKey>& peers, Time made_from) {
  if (sockets.empty()) return;
  std::set<AddressKey> concerned;
  for (const AddressKey& peer : peers) {
    for (auto [next, end] = runs_at_.equal_range(peer.address); next != end; ++next) {
      for (const size_t far : runs[next->second].sockets) {
        const TcpEnd& own = sockets[far ^ 1];
        const auto vm = machines[host].vms.find(runs[own.run].resident.keys[0]);
        if (vm == machines[host].vms.end() || vm->second.run != own.run || !own.open() ||
            own.made < made_from)
          continue;
        vm->second.planner.suspect(peer.address, now + machines[host].clock);
        concerned.insert(vm->first);
      }
    }
  }
  for (const AddressKey& vm : concerned) schedule_sweep(host, vm);
  if (made_from == kNever)
    at(
        now + kSocketRest, [this, host, peers, news = now] { suspect(host, peers, news); }, host);
}

// As with a Sweeper, a VM is counted if it has made a connection, and once a minute.
void Simulation::take_census(size_t host) {
  Machine& machine = machines[host];
  if (!machine.working()) return;
  std::vector<std::pair<AddressKey, uint64_t>> peers;  // each with its partner
  for (auto& [key, vm] : machine.vms) {
    if (now - vm.counted < 1min) continue;
    vm.counted = now;
    for (const size_t socket : runs[vm.run].sockets) {
      if (sockets[socket].open() && sockets[socket].traffic != Traffic::kDatagrams)
        peers.emplace_back(runs[sockets[socket ^ 1].run].resident.keys[0], runs[vm.run].resident.incarnation);
    }
  }
  if (options_.note_condemned &&
      (machine.followed_vms != owners_.size() || now - machine.all_followed >= 1min)) {
    machine.followed_vms = owners_.size();
    machine.all_followed = now;
    for (const auto& [address, run] : owners_) peers.emplace_back(AddressKey{0, address}, run);
  }
  if (peers.empty()) return;
  step(host, [&](Node& node, Time local) {
    for (const auto& [peer, partner] : peers) node.follow(peer, local, partner);
  });
}

void Simulation::schedule_sweep(size_t host, const AddressKey& vm) {
  Machine& machine = machines[host];
  const auto found = machine.vms.find(vm);
  if (found == machine.vms.end() || found->second.planner.next_sweep() == kForever) return;
  const Time due = std::max(now + 1ms, found->second.planner.next_sweep() - machine.clock);
  if (due >= found->second.sweep_at) return;
  found->second.sweep_at = due;
  at(
      due, [this, host, vm] { sweep(host, vm); }, host);
}

void Simulation::sweep(size_t host, const AddressKey& vm) {
  Machine& machine = machines[host];
  const auto found = machine.vms.find(vm);
  if (found == machine.vms.end() || found->second.sweep_at != now) return;
  Registration& registration = found->second;
  registration.sweep_at = kForever;
  const Run& run = runs[registration.run];
  if (!machine.working() || run.stalled) return;

  const Time local = now + machine.clock;
  SocketListing listing{local, 0ms, {}, std::exchange(registration.ping_answers, {})};
  listing.ping_questions = std::exchange(registration.ping_questions, {});
  listing.is_unplugged = [&] { return run.frozen; };
  registration.last_sweep = local;
  for (const size_t socket : run.sockets) {
    if (!sockets[socket].open() || sockets[socket].traffic == Traffic::kDatagrams) continue;
    const bool connecting = sockets[socket].traffic == Traffic::kConnecting;
    listing.sockets.push_back(
        {{},
         socket,
         0,
         runs[sockets[socket ^ 1].run].resident.keys[0].address,
         connecting ? std::nullopt : std::optional(sockets[socket].heard + machine.clock),
         connecting});
    // A busy socket's last bytes are acknowledged by what it has last heard.
    const bool is_idle = sockets[socket].traffic == Traffic::kIdle;
    listing.sockets.back().spoke = (is_idle ? sockets[socket].made : now) + machine.clock;
    listing.sockets.back().has_bytes_to_send =
        !is_idle && (!runs[sockets[socket ^ 1].run].alive() || now - sockets[socket].heard > kTalkEvery);
  }
  Node& node = *machine.agent;
  const size_t followed = node.followed();
  const auto consult = [&](const Address& peer, Time heard) {
    return node.consult({0, peer}, heard, local_vm(registration), local);
  };
  const SweepOrders orders =
      registration.planner.sweep(registration.planner.due(local), listing, consult, local);
  for (const ListedSocket* socket : orders.resets) {
    if (on_reset) on_reset(socket->cookie, host);
    sockets[socket->cookie].ended = now;
    send_reset(registration.run, socket->cookie ^ 1);
  }
  for (const ListedSocket* socket : orders.questions) send_segment(socket->cookie, true);
  for (const ListedSocket* socket : orders.pleas) plead(socket->cookie);
  for (const Address& peer : orders.pings) ping(host, registration.run, peer);
  for (const ListedSocket* socket : orders.challenges) send_segment(socket->cookie, true);
  machine.keepalives += orders.questions.size() + orders.pleas.size() + orders.challenges.size();
  std::vector<SocketQuery> queries = orders.for_node;
  for (const ListedSocket* socket : orders.queries)
    queries.emplace_back(query_about(socket->cookie)).asked = local;
  const LocalVm asker = local_vm(registration);
  if (!queries.empty() || node.followed() != followed)
    step(host, [&](Node& agent, Time) { agent.relay(&asker, queries, local); });
  schedule_sweep(host, vm);
}

LocalVm Simulation::local_vm(const Registration& vm) const {
  return {runs[vm.run].resident, vm.silence_from, vm.departed};
}

// A socket's cookie is its place in `sockets`.
SocketQuery Simulation::query_about(size_t socket) const {
  const auto end = [&](size_t which) {
    return Endpoint{runs[sockets[which].run].resident.keys[0].address, 0};
  };
  return {.flow = {end(socket), end(socket ^ 1)}, .cookie = socket};
}

void Simulation::take_query(size_t host, SocketQuery query) {
  if (query.state == SocketQuery::State::kSilenced) return;  // every VM has had the news
  Machine& machine = machines[host];
  for (auto& [key, registration] : machine.vms) {
    const LocalVm vm = local_vm(registration);
    if (!machine.working() || runs[registration.run].stalled || !vm.is_addressed(query)) continue;
    if (query.state != SocketQuery::State::kAsked) {
      registration.planner.note_reply(query, now + machine.clock);
      return schedule_sweep(host, key);
    }
    const TcpEnd& far = sockets[query.cookie ^ 1];
    query.state =
        far.run == registration.run && far.open() ? SocketQuery::State::kPresent : SocketQuery::State::kGone;
    if (query.state == SocketQuery::State::kGone && runs[registration.run].frozen) return;
    return step(host, [&](Node& node, Time local) { node.relay(&vm, {query}, local); });
  }
}

void Simulation::silence(size_t host, size_t run) {
  std::vector<SocketQuery> words;
  for (const size_t socket : runs[run].sockets) {
    if (sockets[socket].open()) words.emplace_back(query_about(socket)).state = SocketQuery::State::kSilenced;
  }
  words.push_back(
      {.state = SocketQuery::State::kNothingRemains, .flow = {{}, {runs[run].resident.keys[0].address, 0}}});
  step(host, [&](Node& node, Time local) { node.relay(nullptr, words, local); });
}

void Simulation::send_to_address(size_t from_run, const Address& to, std::function<void(size_t)> deliver) {
  if (!runs[from_run].audible()) return;
  const size_t to_host = runs[owners_.at(to)].host;
  const auto time = arrival(runs[from_run].host, to_host);
  if (!time) return;
  at(
      *time,
      [this, from_run, to, to_host, deliver = std::move(deliver)] {
        const size_t owner = owners_.at(to);
        if (!runs[owner].audible() || runs[owner].host != to_host) return;
        overhear(from_run, owner);
        deliver(owner);
      },
      to_host);
}

void Simulation::overhear(size_t from_run, size_t to_run, bool is_stray) {
  const Run& run = runs[to_run];
  Machine& machine = machines[run.host];
  if (on_arrival) on_arrival(run.host, runs[from_run].resident.keys[0].address.text());
  if (!machine.overhears(now, is_stray)) return;
  const auto found = machine.vms.find(run.resident.keys[0]);
  if (found == machine.vms.end() || found->second.run != to_run) return;
  machine.agent->overheard_by({run.resident, found->second.silence_from, found->second.departed},
                              {runs[from_run].resident.keys[0].address}, now + machine.clock - kTapDelay);
}

void Simulation::send_segment(size_t socket, bool is_keepalive) {
  const Address& peer = runs[sockets[socket ^ 1].run].resident.keys[0].address;
  send_to_address(sockets[socket].run, peer, [this, socket, is_keepalive](size_t owner) {
    TcpEnd& far = sockets[socket ^ 1];
    if (owner != far.run || !far.open()) {
      if (!runs[owner].has_firewall) send_reset(owner, socket);
    } else if (is_keepalive) {
      answer_keepalive(socket ^ 1);
    } else {
      far.heard = now;
    }
  });
}

void Simulation::plead(size_t socket) {
  const TcpEnd& far = sockets[socket ^ 1];
  send_to_address(sockets[socket].run, runs[far.run].resident.keys[0].address,
                  [this, socket, &far](size_t owner) {
                    if (owner == far.run && far.open()) send_segment(socket ^ 1, false);
                  });
}

void Simulation::send_reset(size_t from_run, size_t to_socket) {
  send_to_address(from_run, runs[sockets[to_socket].run].resident.keys[0].address,
                  [this, to_socket](size_t owner) {
                    TcpEnd& end = sockets[to_socket];
                    if (owner == end.run) end.ended = std::min(end.ended, now);
                  });
}

void Simulation::answer_keepalive(size_t socket) {
  if (now - sockets[socket].last_answer < kAnswerRest) return;
  sockets[socket].last_answer = now;
  send_segment(socket, false);
}

void Simulation::ping(size_t host, size_t run, const Address& peer) {
  const AddressKey vm = runs[run].resident.keys[0];
  const Time asked = now + machines[host].clock;
  send_to_address(run, peer, [this, host, vm, peer, asked](size_t owner) {
    send_to_address(owner, vm.address, [this, host, vm, peer, asked](size_t) {
      const auto found = machines[host].vms.find(vm);
      if (found == machines[host].vms.end()) return;
      found->second.ping_answers[peer] = found->second.last_sweep;
      found->second.ping_questions[peer] = asked;
    });
  });
}

void Simulation::keep_talking(size_t socket) {
  TcpEnd& end = sockets[socket];
  if (!end.open() || !runs[end.run].alive()) return;
  const Run& own = runs[end.run];
  TcpEnd& far = sockets[socket ^ 1];
  if (end.is_bulk() && own.audible() && runs[far.run].audible() && far.open() &&
      is_open(own.host, runs[far.run].host)) {
    far.heard = now;
    overhear(end.run, far.run, end.traffic == Traffic::kDatagrams);
  } else if (end.traffic != Traffic::kDatagrams) {
    send_segment(socket, false);
  }
  at(now + kTalkEvery, [this, socket] { keep_talking(socket); });
}

}  // namespace nearwire::fleet
