#include "referee.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace nearwire::fleet {
namespace {

constexpr Time kStep = 50ms;
constexpr Time kPromise = 2s;

}  // namespace

void Findings::add(const Findings& other) {
  deaths_heard += other.deaths_heard;
  excused_as_late += other.excused_as_late;
  partition_resets += other.partition_resets;
  kept += other.kept;
  forgotten += other.forgotten;
  slowest = std::max(slowest, other.slowest);
  std::ranges::copy(other.false_resets, std::back_inserter(false_resets));
  std::ranges::copy(other.missed_deaths, std::back_inserter(missed_deaths));
  std::ranges::copy(other.late_errors, std::back_inserter(late_errors));
}

std::string Findings::breaches() const {
  std::string text;
  for (const std::string& each : false_resets) text += "false reset: " + each + '\n';
  for (const std::string& each : missed_deaths) text += "missed death: " + each + '\n';
  for (const std::string& each : late_errors) text += "late error: " + each + '\n';
  return text;
}

bool Referee::Moment::is_open(size_t one, size_t other) const {
  return open[one * hosts.size() + other] && open[other * hosts.size() + one];
}

bool Referee::Moment::agents_meet(size_t one, size_t other) const {
  return is_open(one, other) && !hosts[one].agent_cut_off && !hosts[other].agent_cut_off;
}

bool Referee::Moment::hears(size_t listener, size_t speaker) const {
  const bool prompt = !hosts[listener].slow && !hosts[speaker].slow;
  return listener == speaker || (prompt && agents_meet(listener, speaker)) ||
         std::ranges::any_of(conversations, [&](const Conversation& each) {
           return each.listener == listener && each.speaker == speaker && (prompt || each.is_bulk);
         });
}

// A judge's own queue is no excuse while the traffic that fills it shows the judge that its link works.
bool Referee::Moment::hears_by_anyone(size_t judge, size_t speaker) const {
  const bool knows_its_link = std::ranges::any_of(
      conversations, [&](const Conversation& each) { return each.listener == judge && each.is_bulk; });
  if (hears(judge, speaker)) return true;
  if (hosts[judge].slow && !knows_its_link) return false;
  for (size_t witness = 0; witness < hosts.size(); ++witness) {
    if (witness != judge && hosts[witness].working && !hosts[witness].slow && agents_meet(judge, witness) &&
        hears(witness, speaker))
      return true;
  }
  return false;
}

bool Referee::Moment::all_hear(size_t speaker) const {
  for (size_t host = 0; host < hosts.size(); ++host) {
    const bool powered = is_open(host, host);
    if (powered && (!agents_meet(host, speaker) || hosts[host].slow)) return false;
  }
  return true;
}

Referee::Referee(Simulation& fleet)
    : fleet_(fleet), began_(fleet.now), heard_(fleet.machines.size() * fleet.machines.size(), kNever) {
  fleet.on_reset = std::bind_front(&Referee::check_reset, this);
  fleet.on_heard = [this](size_t listener, size_t speaker) {
    heard_[listener * fleet_.machines.size() + speaker] = fleet_.now;
  };
  take_moment();
}

Findings Referee::conclude() {
  for (size_t socket = 0; socket < fleet_.sockets.size(); ++socket) check_death(socket);
  return findings_;
}

void Referee::take_moment() {
  const Moment first{};
  const Moment& last = moments_.empty() ? first : moments_.back();
  Moment& moment = moments_.emplace_back(Moment{fleet_.now, last.last_queue, last.deepest_queue});
  for (const Simulation::Run& run : fleet_.runs)
    moment.runs.push_back({run.host, run.audible(), run.stalled, false, {}, {}});
  for (size_t host = 0; host < fleet_.machines.size(); ++host) {
    Simulation::Machine& machine = fleet_.machines[host];
    const bool slow = machine.queue_in + machine.queue_out > 0ms ||
                      std::max(machine.sent_until, machine.received_until) > fleet_.now;
    moment.hosts.push_back({machine.working(), machine.agent_cut_off, slow,
                            machine.queue_in + machine.queue_out, machine.host.boot});
    if (slow) moment.last_queue = fleet_.now;
    moment.deepest_queue = std::max(moment.deepest_queue, moment.hosts.back().queue);
    for (size_t to = 0; to < fleet_.machines.size(); ++to) moment.open.push_back(fleet_.is_open(host, to));
    for (size_t run = 0; run < fleet_.runs.size() && machine.agent; ++run) {
      const Simulation::Run& each = fleet_.runs[run];
      if (!each.alive() && machine.agent->directory().find(each.resident.keys[0]) != nullptr)
        moment.runs[run].remembered_by.push_back(host);
    }
    for (const auto& [key, vm] : machine.vms) {
      moment.runs[vm.run].registered_at.push_back(host);
      moment.runs[vm.run].announced |= host == fleet_.runs[vm.run].host && !vm.departed;
    }
  }
  for (size_t socket = 0; socket < fleet_.sockets.size(); ++socket) {
    const Simulation::TcpEnd& end = fleet_.sockets[socket];
    const RunState& own = moment.runs[end.run];
    const RunState& far = moment.runs[fleet_.sockets[socket ^ 1].run];
    if (end.open() && fleet_.sockets[socket ^ 1].open() && own.audible && own.announced && !own.stalled &&
        far.audible && far.announced && own.host != far.host && moment.is_open(own.host, far.host) &&
        knows_where(own.host, fleet_.sockets[socket ^ 1].run))
      moment.conversations.push_back({own.host, far.host, end.is_bulk()});
  }
  fleet_.at(fleet_.now + kStep, [this] { take_moment(); });
}

// True if the host's agent runs, and has the record that places the VM where it is.
bool Referee::knows_where(size_t host, size_t run) const {
  const Resident& vm = fleet_.runs[run].resident;
  Simulation::Machine& machine = fleet_.machines[host];
  const AddressRecord* known = machine.agent ? machine.agent->directory().find(vm.keys[0]) : nullptr;
  return known != nullptr && known->incarnation == vm.incarnation &&
         known->host == fleet_.machines[fleet_.runs[run].host].host;
}

std::span<const Referee::Moment> Referee::moments(Time from, Time until) const {
  return {std::ranges::lower_bound(moments_, from, {}, &Moment::time),
          std::ranges::upper_bound(moments_, until, {}, &Moment::time)};
}

// True in any of three cases. The host could be heard through somebody for all of the time in which everybody
// is asked. Or everybody could hear it for a while, less than a second and a quarter ago, and no loss has
// lengthened the cut. Or a host did hear it lately, and has been within the judge's reach since.
bool Referee::was_heard_before(size_t judge, size_t host, Time now) const {
  if (std::ranges::all_of(moments(now - 750ms, now - 100ms),
                          [&](const Moment& moment) { return moment.hears_by_anyone(judge, host); }))
    return true;
  Time clear{};
  for (const Moment& moment : moments(now - 1250ms, now)) {
    clear = moment.all_hear(host) ? clear + kStep : 0ms;
    if (clear > 300ms && fleet_.loss == 0) return true;
  }
  for (size_t witness = 0; witness < fleet_.machines.size(); ++witness) {
    const Time heard = heard_[witness * fleet_.machines.size() + host];
    const auto in_reach = [&](const Moment& moment) {
      return moment.hosts[witness].working && !moment.hosts[witness].slow && !moment.hosts[judge].slow &&
             moment.agents_meet(judge, witness);
    };
    if (heard > now - 1100ms && heard < now - 500ms &&
        (witness == judge || std::ranges::all_of(moments(heard - kStep, now), in_reach)))
      return true;
  }
  return false;
}

// A judge behind a queue learns of a silence that much later, and of its end too.
bool Referee::was_heard(size_t judge, size_t host) const {
  if (!was_heard_before(judge, host, fleet_.now)) return false;
  Time delay{};
  for (const Moment& moment : moments(fleet_.now - 2 * kPromise, fleet_.now))
    delay = std::max(delay, moment.hosts[judge].queue);
  // Only a silence of the full length counts then, in which the host was cut off and not just delayed.
  Time silence{};
  for (const Moment& moment : moments(fleet_.now - delay - kPatience - kStep, fleet_.now)) {
    bool audible = false;
    for (size_t witness = 0; witness < moment.hosts.size(); ++witness)
      audible |= witness != host && moment.is_open(judge, witness) && moment.is_open(witness, host);
    silence = audible ? 0ms : silence + kStep;
    if (delay > 0ms && silence >= kPatience - 2 * kStep) return false;
  }
  return true;
}

void Referee::check_reset(size_t socket, size_t judge) {
  const Simulation::TcpEnd& far = fleet_.sockets[socket ^ 1];
  const bool connecting = far.traffic == Simulation::Traffic::kConnecting;
  if (!fleet_.runs[far.run].alive() || !fleet_.runs[fleet_.sockets[socket].run].alive() ||
      (!far.open() && !connecting))
    return;
  // A VM that cannot answer for itself belongs to the hosts that have had it lately. If the judge has not had
  // the chance to learn where it is, it has nothing to go by.
  std::set<size_t> hosts{fleet_.runs[far.run].host};
  const size_t own = fleet_.sockets[socket].run;
  const auto is_mute = [&](const Moment& moment) {
    if (std::max(own, far.run) >= moment.runs.size()) return true;
    const RunState& asker = moment.runs[own];
    const RunState& peer = moment.runs[far.run];
    return !peer.audible || !asker.audible || asker.stalled || !moment.is_open(asker.host, peer.host) ||
           moment.hosts[asker.host].slow || moment.hosts[peer.host].slow;
  };
  // Its own host has said that it is dead, so only its answers can keep it.
  if (fleet_.runs[far.run].misreported &&
      std::ranges::any_of(moments(fleet_.now - kPatience, fleet_.now), is_mute)) {
    ++findings_.partition_resets;
    return;
  }
  if (std::ranges::count_if(moments(fleet_.now - kPatience, fleet_.now), is_mute) * kStep > 1s) {
    for (const Moment& moment : moments(fleet_.now - 2 * kPromise, fleet_.now)) {
      if (far.run < moment.runs.size())
        hosts.insert(moment.runs[far.run].registered_at.begin(), moment.runs[far.run].registered_at.end());
    }
    const auto could_learn = [&](const Moment& moment) {
      if (far.run >= moment.runs.size()) return false;
      const size_t host = moment.runs[far.run].host;
      return moment.runs[far.run].announced && moment.hosts[host].working && !moment.hosts[host].slow &&
             !moment.hosts[judge].slow && moment.agents_meet(judge, host);
    };
    const auto is_silenced = [&](const Moment& moment) {
      return std::max(own, far.run) >= moment.runs.size() || !moment.runs[far.run].audible ||
             !moment.is_open(moment.runs[own].host, moment.runs[far.run].host);
    };
    if (!knows_where(judge, far.run) &&
        std::ranges::any_of(moments(fleet_.now - kPatience, fleet_.now), is_silenced) &&
        !std::ranges::all_of(moments(fleet_.now - 1s, fleet_.now), could_learn)) {
      ++findings_.partition_resets;
      return;
    }
  }
  if (std::ranges::all_of(hosts, [&](size_t host) { return was_heard(judge, host); })) {
    findings_.false_resets.push_back(fmt::format("{}, by host {}", describe(socket), judge));
  } else {
    ++findings_.partition_resets;
  }
}

// The second faults that hold up an error.
bool Referee::is_hindered(const Moment& moment, size_t partner, size_t victim) const {
  if (partner >= moment.runs.size()) return true;
  const RunState& own = moment.runs[partner];
  const HostState& judge = moment.hosts[own.host];
  if (!judge.working || !own.announced || own.stalled || judge.slow || judge.agent_cut_off) return true;
  const auto meets_judge = [&](size_t host) {
    return moment.hosts[host].working && !moment.hosts[host].slow && moment.agents_meet(own.host, host);
  };
  // Its agent has lost its files, and meets nobody who can tell it of the victim.
  if (fleet_.machines[own.host].lost_files > began_ && moment.time > fleet_.runs[victim].died &&
      std::ranges::none_of(moment.runs[victim].remembered_by,
                           [&](size_t host) { return host == own.host || meets_judge(host); }))
    return true;
  // The judge hears others, and its own packets reach nobody.
  bool hears_others = false;
  bool is_answered = false;
  for (size_t host = 0; host < moment.hosts.size(); ++host) {
    hears_others |= host != own.host && moment.open[host * moment.hosts.size() + own.host];
    is_answered |= host != own.host && meets_judge(host);
  }
  if (hears_others && !is_answered) return true;
  // It reaches nobody, and its last answers came out of a queue, in which more may be waiting.
  if (!is_answered && moment.time < moment.last_queue + moment.deepest_queue) return true;

  const Simulation::Run& dead = fleet_.runs[victim];
  const HostState& reporter = moment.hosts[dead.host];
  const bool is_up = moment.is_open(dead.host, dead.host);
  if (reporter.slow || (is_up && (!reporter.working || reporter.agent_cut_off))) return true;
  if (!dead.died_with_host) return false;
  // The host is back before its verdict, and has yet to get in touch.
  if ((is_up && !meets_judge(dead.host)) || reporter.boot != (&moment - 1)->hosts[dead.host].boot)
    return true;
  // Its last packets are still in a queue.
  if (std::ranges::any_of(moment.hosts, &HostState::slow)) return true;
  // Something answers at an address of its VMs, and has not been announced.
  for (size_t run = 0; run < moment.runs.size(); ++run) {
    const auto had_its_address = [&](const Simulation::Run& other) {
      return other.host == dead.host && other.died == dead.died &&
             other.resident.keys == fleet_.runs[run].resident.keys;
    };
    if (moment.runs[run].audible && (!moment.runs[run].announced || !meets_judge(moment.runs[run].host)) &&
        std::ranges::any_of(fleet_.runs, had_its_address))
      return true;
  }
  return false;
}

void Referee::check_death(size_t socket) {
  const Simulation::TcpEnd& end = fleet_.sockets[socket];
  // No agent watches the sockets of a VM that has been reported dead.
  if (end.traffic == Simulation::Traffic::kDatagrams || fleet_.runs[end.run].misreported) return;
  const size_t victim = fleet_.sockets[socket ^ 1].run;
  const Time died = fleet_.runs[victim].died;
  const Time ended = std::min(end.ended, fleet_.runs[end.run].died);
  if (end.is_owed_reset && ended == kForever && !fleet_.runs[victim].misreported)
    return findings_.missed_deaths.push_back(describe(socket) + ", which aborted it");
  if (died == kForever) findings_.kept += ended == kForever ? 1 : 0;
  if (ended <= died || fleet_.runs[victim].is_outsider || fleet_.runs[victim].misreported) return;
  // A `connect` goes on to the address's next owner, as on plain TCP.
  const auto is_successor = [&](const Simulation::Run& run) {
    return run.resident.keys == fleet_.runs[victim].resident.keys;
  };
  if (end.traffic == Simulation::Traffic::kConnecting &&
      std::any_of(fleet_.runs.begin() + static_cast<ptrdiff_t>(victim) + 1, fleet_.runs.end(), is_successor))
    return;
  if (ended == kForever && moments_.back().runs[victim].remembered_by.empty()) {
    ++findings_.forgotten;
    return;
  }
  if (ended == kForever) return findings_.missed_deaths.push_back(describe(socket));
  Time clear = died;
  for (const Moment& moment : moments(died - kStep, ended)) {
    if (is_hindered(moment, end.run, victim)) clear = std::max(clear, moment.time + kStep);
  }
  ++findings_.deaths_heard;
  if (clear == died) findings_.slowest = std::max(findings_.slowest, ended - died);
  if (ended - clear > kPromise) {
    findings_.late_errors.push_back(
        fmt::format("{}, {} ms after the death", describe(socket), (ended - died).count()));
  } else if (ended - died > kPromise) {
    ++findings_.excused_as_late;
  }
}

std::string Referee::describe(size_t socket) const {
  const Simulation::Run& own = fleet_.runs[fleet_.sockets[socket].run];
  const Simulation::Run& far = fleet_.runs[fleet_.sockets[socket ^ 1].run];
  return fmt::format("at {} ms, socket {} (traffic {}) of {} on host {} to {} on host {}",
                     (std::min(fleet_.sockets[socket].ended, fleet_.now) - began_).count(), socket,
                     static_cast<int>(fleet_.sockets[socket].traffic), own.resident.keys[0].address.text(),
                     own.host, far.resident.keys[0].address.text(), far.host);
}

}  // namespace nearwire::fleet
