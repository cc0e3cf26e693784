#include "agent/broker/probing.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;

using to_broker::NetworkChanged;

constexpr Clock::duration kPatience = 700ms;
constexpr Clock::duration kPatienceAfterChange = 400ms;

// A probe that meets a firewall in the middle of its restart can draw a reset. So it waits until the network
// has been left alone for a while, but not for ever.
constexpr Clock::duration kTimeToSettle = 500ms;
constexpr Clock::duration kLongestChange = 2s;
constexpr Clock::duration kBetweenRounds = 100ms;

// journal/rings-obey-the-network.md has their cost.
constexpr int64_t kMostAllowance = 4096;
constexpr Clock::duration kToEarnProbe = 1ms;

// A process can hold up the probes of its sockets for ever.
constexpr Clock::duration kLongestErrand = 10s;

constexpr Clock::duration kShortestInterval = 1s;
constexpr Clock::duration kBetweenQuestions = 5s;

}  // namespace

Probing::Probing(HeldChannel::Commons& commons, Channels& channels, std::chrono::seconds interval, Drop drop)
    : commons_(commons), channels_(channels), interval_(interval), drop_(std::move(drop)) {}

void Probing::add(const HeldChannel& channel) {
  states_[channel.id()] = {};
  if (!std::exchange(is_asking_, true)) ask_firewalls_in(kShortestInterval);
}

void Probing::remove(const HeldChannel& channel) {
  states_.erase(channel.id());
  changes_.erase(channel.id());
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
  return is_settled ? std::optional(Connection{slot, dialler}) : std::nullopt;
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
    if (const Party* party = channel.party_of(end); party != nullptr)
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
  if (std::ranges::any_of(state.errands, is_stuck)) return block(channel, {});
  const auto period_at = [&](Clock::time_point time) {
    return (time.time_since_epoch() + interval * static_cast<int>(channel.id() % kPhases) / kPhases) /
           interval;
  };
  if (interval == 0s || period_at(now) == period_at(state.probed)) return;
  if (now - state.changed < kLongestChange && !std::exchange(state.is_put_off, true)) return;
  state.is_put_off = false;
  state.probed = now;
  send(channel, connections_of(channel), kPatience);
}

void Probing::note_change(const HeldChannel& channel, uint64_t since) {
  const Clock::time_point now = Clock::now();
  Change& change = changes_.try_emplace(channel.id(), Change{since, now, now}).first->second;
  change.since = std::min(change.since, since);
  if (since != NetworkChanged::kUnwatched) {
    channel.file()->memory().network_changes.fetch_add(1);
    states_.at(channel.id()).changed = now;
    change.due = std::min(now + kTimeToSettle, change.began + kLongestChange);
  }
  plan_round(20ms);
}

void Probing::plan_round(Clock::duration delay) {
  if (std::exchange(is_round_planned_, true)) return;
  next_round_.expires_after(delay);
  next_round_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) hold_round();
  });
}

// The stamps of a VM with its own kernel are by another counter.
bool Probing::was_in_use(const HeldChannel& channel, uint32_t slot, uint64_t since) {
  return std::ranges::any_of(channel.file()->memory().slots[slot].ring, [&](const channel::Ring& ring) {
    return since == NetworkChanged::kUnwatched || channel::has_unread(ring) ||
           (channel.vm(0).supplier == nullptr ? ring.stamp.load() >= since : !channel::is_running(ring));
  });
}

// The channels take turns at the allowance.
void Probing::hold_round() {
  is_round_planned_ = false;
  const Clock::time_point last_round = std::exchange(last_round_, Clock::now());
  allowance_ = std::min(allowance_ + (last_round_ - last_round) / kToEarnProbe, kMostAllowance);
  auto next = changes_.upper_bound(served_last_);
  for (size_t left = changes_.size(); left > 0 && allowance_ > 0; --left) {
    if (next == changes_.end()) next = changes_.begin();
    const auto [id, change] = *next++;
    if (change.due > last_round_) continue;
    changes_.erase(served_last_ = id);
    const HeldChannel& channel = *channels_.at(id);
    Connections used = connections_of(channel);
    std::erase_if(
        used, [&, since = change.since](const auto& each) { return !was_in_use(channel, each.slot, since); });
    allowance_ -= std::ssize(used);
    send(channel, used, kPatienceAfterChange);
  }
  if (!changes_.empty()) plan_round(kBetweenRounds);
}

void Probing::hear(const to_broker::Unanswered& message, HeldChannel& channel) {
  Connections silent = connections_of(channel);
  std::erase_if(silent, [&](const Connection& each) {
    return std::ranges::count(message.cookies, channel.lease(each.slot).ends[each.dialler].cookie) == 0;
  });
  if (!silent.empty()) block(channel, silent);  // or else they have left their rings meanwhile
}

// The seal ends the channel's other errands before their verdicts, so their connections count as silent too.
// The rest soon take new slots.
void Probing::block(HeldChannel& channel, const Connections& silent) {
  const State& state = states_.at(channel.id());
  size_t count = 0;
  for (const Connection& each : connections_of(channel)) {
    const auto awaits_verdict = [&](const Errand& errand) {
      return !errand.handle.expired() && std::ranges::binary_search(errand.slots, each.slot);
    };
    if (std::ranges::count(silent, each.slot, &Connection::slot) == 0 &&
        std::ranges::none_of(state.errands, awaits_verdict))
      continue;
    for (const int side : {0, 1}) channel.vm(side).blocked.add(channel.lease(each.slot).ends[side].cookie);
    ++count;
  }
  log::info("connections_blocked",
            {{"vm", channel.vm(0).spec.name}, {"peer", channel.vm(1).spec.name}, {"connections", count}});
  channel.file()->memory().network_changes.fetch_add(1);
  drop_(channel);
}

}  // namespace nearwire::agent
