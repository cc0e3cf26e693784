#include "agent/broker/probing.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "sockets/window_probe.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;

// A blocked connection has a second in which to leave its rings. A change is heard of late, and may then wait
// for its round, so its probes are less patient.
constexpr Clock::duration kPatience = 700ms;
constexpr Clock::duration kPatienceAfterChange = 400ms;
constexpr Clock::duration kLeastPatience = 200ms;
constexpr Clock::duration kBetweenRounds = sockets::WindowProbe::kBetweenAnswers;
static_assert(to_broker::NetworkChanged::kLongestDelay + kBetweenRounds + kLeastPatience < 1s);

// journal/rings-obey-the-network.md has their cost.
constexpr int64_t kMostAllowance = 4096;
constexpr Clock::duration kToEarnProbe = 1ms;

// A dialler that takes its slot later than this after a change has been quiet so long that it asks for a
// probe itself (wire::Probe).
constexpr Clock::duration kLongestUnsettled = 1500ms;
// A process can hold up the probes of its sockets for ever.
constexpr Clock::duration kLongestErrand = 10s;

constexpr Clock::duration kShortestInterval = 1s;
constexpr Clock::duration kBetweenQuestions = 5s;

}  // namespace

Probing::Probing(HeldChannel::Commons& commons, Channels& channels, std::chrono::seconds interval, Drop drop)
    : commons_(commons), channels_(channels), interval_(interval), drop_(std::move(drop)) {}

void Probing::add(const HeldChannel& channel) {
  states_[channel.id()] = {};
  commons_.with_new_connections.insert(channel.id());
  if (!std::exchange(is_asking_, true)) ask_firewalls_in(kShortestInterval);
}

void Probing::remove(const HeldChannel& channel) {
  set_routes(channel.id(), {});
  states_.erase(channel.id());
  commons_.with_new_connections.erase(channel.id());
}

void Probing::set_routes(uint64_t channel, std::set<Route> routes) {
  for (const Route& route : routes) routes_[route].ids.insert(channel);
  std::set<Route>& own = states_.at(channel).routes;
  for (const Route& former : own) {
    if (routes.contains(former)) continue;
    std::set<uint64_t>& ids = routes_.at(former).ids;
    ids.erase(channel);
    if (ids.empty()) routes_.erase(former);
  }
  own = std::move(routes);
}

// A firewall or a translation that has lost a connection picks it up again only from the end that dialled.
std::optional<Probing::Connection> Probing::connection_in(const HeldChannel& channel, uint32_t slot) {
  if (!channel.lease(slot).is_live) return std::nullopt;
  const channel::Channel& memory = channel.file()->memory();
  const auto& rings = memory.slots[slot].ring;
  if (channel::Tail{rings[0].tail.load() & rings[1].tail.load()}.sealed()) return std::nullopt;
  const auto is_attached = [&](int side) {
    return memory.end(slot, side).hold.load() == channel::Hold::kAttached;
  };
  const int dialler = memory.end(slot, 1).has_dialled.load() != 0 ? 1 : 0;
  // A process that was given its socket does not know who dialled. A ring that has carried bytes has two
  // ends.
  const bool is_settled =
      memory.end(slot, dialler).has_dialled.load() != 0 || (is_attached(0) && is_attached(1)) ||
      std::ranges::any_of(
          rings, [](const channel::Ring& ring) { return channel::Tail{ring.tail.load()}.written() != 0; });
  if (!is_settled && channel.is_claimed()) return std::nullopt;
  const auto ends = channel.lease(slot).ends;
  return Connection{
      slot,
      dialler,
      is_settled,
      {&channel.vm(dialler), &channel.vm(1 - dialler), ends[dialler].ports[1], ends[1 - dialler].ports[0]}};
}

Probing::Connections Probing::connections_of(const HeldChannel& channel) {
  Connections all;
  for (uint32_t slot = 0, count = channel.slots(); slot < count; ++slot) {
    if (const auto connection = connection_in(channel, slot)) all.push_back(*connection);
  }
  return all;
}

void Probing::send(const HeldChannel& channel, const Connections& connections, Clock::duration patience) {
  std::vector<Errand>& errands = states_.at(channel.id()).errands;
  std::erase_if(errands, [](const Errand& errand) { return errand.handle.expired(); });
  // A guest that repeats itself must not queue them without end.
  if (errands.size() > 4 * size_t{channel.slots()}) return;
  std::map<SessionId, std::vector<SlotEnd>> by_session;
  for (const Connection& each : connections) {
    const SlotEnd end = channel.end_of(each.slot, each.dialler);
    if (const Party* party = channel.party_of(end); party != nullptr && each.is_settled)
      by_session[party->session].push_back(end);
  }
  for (auto& [session, senders] : by_session) {
    std::vector<uint32_t> slots;
    for (const SlotEnd& end : senders) slots.push_back(end.slot);
    auto handle = std::make_shared<std::shared_ptr<ChannelFile>>(channel.file());
    errands.push_back({handle, Clock::now(), std::move(slots)});
    commons_.local(to_local::Probe{session, channel.id(), KeptSlots({handle, handle->get()}),
                                   std::move(senders), static_cast<uint32_t>(patience / 1ms)});
  }
}

void Probing::hear(const wire::Probe& message, const HeldChannel& channel) {
  if (const auto connection = connection_in(channel, message.slot)) send(channel, {*connection}, kPatience);
}

void Probing::ask_firewalls_in(Clock::duration delay) {
  next_question_.expires_after(delay);
  next_question_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    is_asking_ = !channels_.empty();
    to_local::AskFirewalls question;
    for (const auto& [id, channel] : channels_) question.vms.insert({channel->vm(0).id, channel->vm(1).id});
    if (is_asking_) commons_.local(std::move(question));
  });
}

void Probing::hear(const to_broker::Firewalls& firewalls) {
  const auto interval_for = [this](std::chrono::seconds timeout) {
    return std::min<Clock::duration>(std::max(Clock::duration(timeout) / 3, kShortestInterval), interval_);
  };
  std::map<VmId, Clock::duration> intervals;
  Clock::duration shortest =
      interval_ == 0s ? kBetweenQuestions : std::min<Clock::duration>(kBetweenQuestions, interval_);
  for (const auto& [vm, timeout] : firewalls.timeouts) {
    intervals[vm] = interval_for(timeout);
    if (interval_ != 0s) shortest = std::min(shortest, intervals[vm]);
  }
  ask_firewalls_in(shortest);
  if (tour_.is_under_way()) return;
  tour_.begin(shortest / 3, [this, intervals](const auto& channel) {
    Clock::duration interval = interval_;
    for (const int side : {0, 1}) {
      if (const auto own = intervals.find(channel->vm(side).id); own != intervals.end())
        interval = std::min(interval, own->second);
    }
    probe_if_due(*channel, interval);
  });
}

// Channels that were made together should not come due together. The periods go by the machine's clock, so a
// new worker does not put them off.
void Probing::probe_if_due(HeldChannel& channel, Clock::duration interval) {
  constexpr int kPhases = 32;
  const auto now = Clock::now();
  State& state = states_.at(channel.id());
  const auto is_stuck = [&](const Errand& errand) {
    return !errand.handle.expired() && now - errand.began > kLongestErrand;
  };
  if (std::ranges::any_of(state.errands, is_stuck))
    return block(channel, [](const Connection&) { return false; });
  const auto period_at = [&](Clock::time_point time) {
    return (time.time_since_epoch() + interval * static_cast<int>(channel.id() % kPhases) / kPhases) /
           interval;
  };
  if (interval == 0s || period_at(now) == period_at(state.probed)) return;
  state.probed = now;
  send(channel, connections_of(channel), kPatience);
}

void Probing::note_change(Vm& vm) {
  vm.network_changed = Clock::now();
  if (!first_change_) first_change_ = vm.network_changed;
  plan_round();
}

void Probing::note_hosts_change() {
  commons_.network_changed = Clock::now();
  if (!first_change_) first_change_ = commons_.network_changed;
  plan_round();
}

// One look at the networks may find several changes, which should share a round.
void Probing::plan_round() {
  if (std::exchange(is_round_planned_, true)) return;
  next_round_.expires_at(std::max(last_round_ + kBetweenRounds, Clock::now() + 20ms));
  next_round_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) hold_round();
  });
}

Clock::time_point Probing::last_change_between(const Vm& one, const Vm& other) const {
  return std::max({commons_.network_changed, one.network_changed, other.network_changed});
}

// Enters them under their routes, and probes those that a change has missed. True if all are settled.
bool Probing::see_to_new_connections(const HeldChannel& channel) {
  State& state = states_.at(channel.id());
  const bool has_changed =
      last_round_ - last_change_between(channel.vm(0), channel.vm(1)) < kLongestUnsettled;
  const std::vector<uint32_t> awaited = std::exchange(state.unsettled, {});
  std::set<Route> routes;
  Connections missed;
  bool are_all_settled = true;
  for (const Connection& each : connections_of(channel)) {
    are_all_settled &= each.is_settled;
    if (each.is_settled) {
      routes.insert(each.route);
      if (std::ranges::binary_search(awaited, each.slot)) missed.push_back(each);
    } else if (has_changed) {
      state.unsettled.push_back(each.slot);
    }
  }
  set_routes(channel.id(), std::move(routes));
  send(channel, missed, kLeastPatience);
  if (!state.unsettled.empty()) plan_round();
  return are_all_settled;
}

// Probes the route's connections in its next channel, and returns how many.
size_t Probing::probe_next(Routes::value_type& route, size_t most, Clock::duration patience) {
  Members& members = route.second;
  const auto next = members.ids.lower_bound(members.next);
  const HeldChannel& channel = *channels_.at(next == members.ids.end() ? *members.ids.begin() : *next);
  Connections own = connections_of(channel);
  std::erase_if(own, [&](const Connection& each) { return !each.is_settled || each.route != route.first; });
  if (own.empty()) commons_.with_new_connections.insert(channel.id());  // which takes it off the route
  if (own.size() <= most) {
    members.next = channel.id() + 1;
    --members.left;
  }
  own.resize(std::min(own.size(), most));
  send(channel, own, patience);
  return own.size();
}

void Probing::hold_round() {
  is_round_planned_ = false;
  const Clock::time_point last_round = std::exchange(last_round_, Clock::now());
  allowance_ = std::min(allowance_ + (last_round_ - last_round) / kToEarnProbe, kMostAllowance);
  const Clock::duration waited = last_round_ - std::exchange(first_change_, {}).value_or(last_round_);
  const Clock::duration patience = std::max(kPatienceAfterChange - waited, kLeastPatience);
  for (const auto& [id, channel] : channels_) channel->count_joins();
  std::erase_if(commons_.with_new_connections,
                [this](uint64_t id) { return see_to_new_connections(*channels_.at(id)); });
  const auto has_changed = [&](const Route& route) {
    return last_change_between(*route.client, *route.server) > last_round;
  };
  std::vector<Routes::value_type*> behind;
  for (auto& route : routes_) {
    if (has_changed(route.first)) route.second.left = route.second.ids.size();
    if (route.second.left > 0) behind.push_back(&route);
  }
  std::ranges::sort(behind, {}, [](const auto* route) { return route->second.served; });
  for (Routes::value_type* route : behind) {
    Members& members = route->second;
    if (allowance_ > 0) members.served = last_round_;
    bool is_owed_one = has_changed(route->first);
    while (members.left > 0 && (allowance_ > 0 || is_owed_one)) {
      const size_t sent = probe_next(*route, allowance_ > 0 ? channel::kSlots : 1, patience);
      if (allowance_ > 0) allowance_ -= static_cast<int64_t>(sent);
      is_owed_one &= sent == 0;
    }
    if (members.left > 0) plan_round();
  }
}

void Probing::hear(const to_broker::Unanswered& message, HeldChannel& channel) {
  const auto is_silent = [&](const Connection& each) {
    return std::ranges::count(message.cookies, channel.lease(each.slot).ends[each.dialler].cookie) != 0;
  };
  Connections silent = connections_of(channel);
  std::erase_if(silent, std::not_fn(is_silent));
  if (silent.empty()) return;  // they have left their rings meanwhile
  std::set<Route> represented;
  std::set<uint64_t> doomed{channel.id()};
  for (const Connection& each : silent) {
    const auto route = routes_.find(each.route);
    if (route != routes_.end() && route->second.left > 0 && represented.insert(each.route).second)
      doomed.insert(route->second.ids.begin(), route->second.ids.end());
  }
  for (const uint64_t id : doomed) {
    block(*channels_.at(id), [&, is_own = id == message.channel](const Connection& each) {
      return represented.contains(each.route) || (is_own && is_silent(each));
    });
  }
}

// The seal ends the channel's other errands before their verdicts, so their connections count as silent too.
// The rest take new slots at once.
void Probing::block(HeldChannel& channel, const std::function<bool(const Connection&)>& is_silent) {
  const State& state = states_.at(channel.id());
  size_t count = 0;
  for (const Connection& each : connections_of(channel)) {
    const auto awaits_verdict = [&](const Errand& errand) {
      return !errand.handle.expired() && std::ranges::binary_search(errand.slots, each.slot);
    };
    if (!is_silent(each) && std::ranges::none_of(state.errands, awaits_verdict)) continue;
    for (const int side : {0, 1}) channel.vm(side).blocked.add(channel.lease(each.slot).ends[side].cookie);
    ++count;
  }
  log::info("connections_blocked",
            {{"vm", channel.vm(0).spec.name}, {"peer", channel.vm(1).spec.name}, {"connections", count}});
  drop_(channel);
}

}  // namespace nearwire::agent
