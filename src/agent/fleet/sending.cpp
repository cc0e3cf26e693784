// How a Node gets its outbox to the other hosts: directly, and through a third host where that fails.
#include <algorithm>
#include <bit>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kLazyRetryTicks = 10;       // between two tries, once the eager ones are spent
constexpr size_t kLeastBridgesTried = 8;  // in each tick
constexpr size_t kHostsBridged = 2;       // any more that do not answer share those tries
// Further changes wait for the next tick, so that a burst of them reaches a large fleet in full datagrams.
constexpr size_t kSmallUpdatesATick = 2048;
constexpr uint64_t kThinning = 8;
constexpr size_t kFewHosts = 16;  // whose backlogs a host can take all at once
// In so small a fleet. News waits behind a backlog, and each part that is lost holds it up for a tick.
constexpr int kCopiesOfBacklog = 3;
constexpr size_t kLatestLookedAt = 32;  // items, for fresh deaths
constexpr size_t kManyAwaited = 128;
constexpr size_t kRepeatsATick = 8;  // of what holds no news

}  // namespace

// Most copies through third hosts are left out while many hosts do not answer.
bool Node::holds_back() {
  return membership_.has_many_doubts() && random_() % kThinning != 0;
}

// One datagram at a time is on its way to each peer.
void Node::catch_up(const Endpoint& host, Time now) {
  const OtherHost& state = peers_.at(host);
  const size_t items = outbox_.pending(as_reader(host), kRecordsPerMessage / 2).size();
  const bool lacking = !state.link.established() || state.answer_due || items != 0;
  if (!lacking) awaited_.erase(host);
  if (!lacking || state.silent || !awaited_.insert(host).second) return;
  const bool is_small = state.link.established() && items < kRecordsPerMessage / 2;
  if (!is_small || ++small_updates_ <= kSmallUpdatesATick) send_lacking(host, now, bridge_to(host, now));
}

void Node::send_lacking(const Endpoint& host, Time now, const std::optional<Endpoint>& through) {
  const OtherHost& state = peers_.at(host);
  if (!state.link.established()) return send(DatagramKind::kHail, host, now, {}, through);
  Message update{.after = state.acknowledged};
  fill_update(update, as_reader(host), now);
  const int copies = peers_.size() <= kFewHosts && has_backlog(host) ? kCopiesOfBacklog : 1;
  for (int made = 0; made < copies; ++made) send(DatagramKind::kUpdate, host, now, update, through);
}

// Fresh deaths go ahead of a backlog.
void Node::fill_update(Message& update, const Outbox::Reader& reader, Time now) const {
  const auto add = [&](const Outbox::Item& item) {
    const Directory::Dossier* known = directory_.dossier(item.key);
    if (item.lease != Time()) {
      AddressRecord& request = update.records.emplace_back();
      request.key = item.key;
      request.version = known == nullptr ? 0 : known->digest();
      request.incarnation = item.lease.count();
      request.stage = Stage::kFollowed;
    } else if (known != nullptr) {
      known->add_records(update.records);
    }
  };
  const std::vector<Outbox::Item> items = outbox_.pending(reader, kRecordsPerMessage + 1);
  if (items.size() > kRecordsPerMessage) {
    for (const Outbox::Item& item : outbox_.latest(reader, kLatestLookedAt)) {
      if (item.number < items.back().number || update.records.size() >= kRecordsPerMessage / 3) break;
      if (now - item.died < kErrorDue) add(item);
    }
  }
  update.through = outbox_.end();
  for (const Outbox::Item& item : items) {
    if (update.records.size() + Directory::Dossier::kMostRecords > kRecordsPerMessage ||
        &item == items.data() + kRecordsPerMessage) {
      update.through = item.number - 1;
      return;
    }
    add(item);
  }
}

Outbox::Reader Node::as_reader(const Endpoint& host) const {
  return {host, peers_.at(host).acknowledged, takers_of_all_.contains(host)};
}

bool Node::has_backlog(const Endpoint& host) const {
  return outbox_.pending(as_reader(host), 2 * kRecordsPerMessage + 1).size() > 2 * kRecordsPerMessage;
}

void Node::retransmit(Time now) {
  std::vector<Endpoint> next_in_ring = membership_.observed();
  next_in_ring.resize(std::min(next_in_ring.size(), 2 * Membership::kObservers));
  const bool is_many = peers_.size() > kFewHosts;
  std::vector<Datagram> stuck;
  for (const Endpoint& host : awaited_) {
    const int tries = ++peers_.at(host).unanswered;
    // A host that takes many others' backlogs answers late, and steady repeats would keep it so for ever. Nor
    // is anything repeated steadily to very many hosts, unless it tells of a fresh death.
    const std::vector<Outbox::Item> latest = outbox_.latest(as_reader(host), kRecordsPerMessage);
    const auto is_fresh_death = [&](const Outbox::Item& item) { return now - item.died < kErrorDue; };
    const bool can_wait = is_forming() && latest.empty();
    const bool is_slow = is_many && membership_.is_slow(host, now);
    const bool is_bulk =
        can_wait || is_slow || (latest.empty() && std::ranges::count(next_in_ring, host) == 0) ||
        has_backlog(host) ||
        (awaited_.size() > kManyAwaited && !latest.empty() && std::ranges::none_of(latest, is_fresh_death));
    const int waited = ++peers_.at(host).stuck;
    // One whose kernel does not answer either is passed over as it is pressed.
    const bool is_overdue =
        tries >= (is_slow || (is_many && (can_wait || has_backlog(host))) ? kEagerRetries : kDirectTries);
    if (is_overdue && (!is_many || now - peers_.at(host).echoed < kHeldUp)) membership_.set_mute(host, true);
    // Every host may owe it a greeting.
    const int rest =
        latest.empty() ? std::max<int>(kLazyRetryTicks, peers_.size() / kRepeatsATick) : kLazyRetryTicks;
    if (is_bulk && is_many && tries <= kEagerRetries &&
        (waited > kEagerRetries ? waited % rest != 0
                                : waited <= kDirectTries || !std::has_single_bit<unsigned>(waited)))
      continue;
    if (tries > kEagerRetries && peers_.at(host).as_home == Homes::State::kWorking) {
      set_home(host, Homes::State::kAway, now);
      pursue_vms_of(host, now);
    }
    if (tries > kEagerRetries && tries % rest != 0) continue;
    const OtherHost& state = peers_.at(host);
    const bool is_news = state.link.established() && !latest.empty();
    if (!is_news && awaited_.size() > kRepeatsATick && std::ranges::count(next_in_ring, host) == 0 &&
        random_() % awaited_.size() >= kRepeatsATick) {
      --peers_.at(host).stuck;
      continue;
    }
    if (tries >= kDirectTries && !is_slow) membership_.admit(host);
    send_lacking(host, now, bridge_to(host, now));
    // If its kernel answers, only its agent is at fault.
    if (!can_wait && !is_slow && tries > kDirectTries && now - peers_.at(host).echoed > kHeldUp &&
        (is_news || !membership_.has_many_doubts() || membership_.last_heard(host) > now - kHeldUp))
      stuck.push_back({host, effects_.datagrams.back().bytes});
  }
  if (!stuck.empty()) try_bridges(std::move(stuck));
}

// The host through which to send copies to one that does not answer directly.
std::optional<Endpoint> Node::bridge_to(const Endpoint& host, Time now) const {
  const OtherHost& state = peers_.at(host);
  const bool is_stuck = state.unanswered > 0 && now - state.echoed > kHeldUp;
  const std::optional<Endpoint> witness = membership_.bridge_to(host);
  return state.bridge && (is_stuck || witness) ? state.bridge : witness;
}

// Sends the datagrams through some more hosts too. An answer comes back through one that reaches both. If
// somebody hears an addressee and it is not known who, more are tried.
void Node::try_bridges(std::vector<Datagram> stuck) {
  std::vector<Endpoint> others = membership_.reachable();
  const auto is_cut = [this](const Endpoint& host) {
    return membership_.is_out_of_reach(host) || membership_.is_slow(host, last_tick_);
  };
  if (others.size() > kLeastBridgesTried) std::erase_if(others, is_cut);
  const auto is_hidden = [this](const Datagram& each) {
    return peers_.at(each.to).stuck > kDirectTries + 1 &&
           membership_.last_heard(each.to) > last_tick_ - kHeldUp && !bridge_to(each.to, last_tick_);
  };
  if (peers_.size() >= Membership::kTurnsARound) std::erase_if(stuck, std::not_fn(is_hidden));
  if (stuck.empty()) return;
  const bool tries_all = std::ranges::any_of(stuck, is_hidden) && !holds_back();
  const size_t for_one = std::min(others.size(), tries_all ? Membership::kTurnsARound : kLeastBridgesTried);
  if (stuck.size() > kHostsBridged) std::ranges::shuffle(stuck, random_);
  const size_t tries = for_one * std::min(stuck.size(), kHostsBridged);
  for (size_t made = 0; made < tries; ++made) {
    const auto& [host, bytes] = stuck[made * stuck.size() / tries];
    const size_t turn = stuck.size() > kHostsBridged ? bridges_tried_++ : peers_.at(host).bridges_tried++;
    const Endpoint& bridge = others[turn % others.size()];
    if (bridge == host) continue;
    effects_.datagrams.push_back({bridge, bytes});
    ++counters_.sent;
  }
}

// Finds out which of the observed hosts have no agent to observe others. One is asked at each heartbeat, and
// the rest if one fails. If as many fail as a host has observers, any host may have none, and all are asked
// in turn.
void Node::call_roll(bool is_due, Time now) {
  std::vector<Endpoint> hosts = membership_.observed();
  const size_t mute = std::erase_if(hosts, [&](const Endpoint& host) { return membership_.is_mute(host); });
  const size_t earlier = std::exchange(mute_observed_, mute);
  if (mute >= Membership::kObservers && earlier < Membership::kObservers && !membership_.has_many_doubts() &&
      !is_forming()) {
    roll_ = membership_.reachable();
    std::ranges::shuffle(roll_, random_);
  }
  if (membership_.link.is_slow() && peers_.size() > kFewHosts) return roll_.clear();
  if (!roll_.empty()) {
    hosts.assign(roll_.end() - static_cast<ptrdiff_t>(std::min(roll_.size(), Membership::kTurnsARound)),
                 roll_.end());
    roll_.resize(roll_.size() - hosts.size());
    std::erase_if(hosts, [&](const Endpoint& host) { return !peers_.contains(host); });
    for (const Endpoint& host : hosts) membership_.admit(host);
  } else if (mute <= earlier || membership_.has_many_doubts()) {
    if (!is_due || hosts.empty()) return;
    hosts = {hosts[random_() % hosts.size()]};
  }
  for (const Endpoint& host : hosts) {
    OtherHost& state = peers_.at(host);
    state.answer_due = true;
    catch_up(host, now);
    state.unanswered = std::max(state.unanswered, 1);  // it has a whole tick for its answer
  }
}

void Node::sync_with_any(Time now) {
  const std::vector<Endpoint>& hosts = membership_.reachable();
  if (hosts.empty()) return;
  const bool wants_all = now - last_growth_ < kJoining && !membership_.link.is_slow();
  send(DatagramKind::kSync, hosts[random_() % hosts.size()], now, {.after = wants_all ? 0 : ++syncs_});
}

// One about nobody is a round trip, which a third host can carry.
void Node::inquire(const Endpoint& to, std::span<const Endpoint> hosts, Time now, Concern concern) {
  const auto through = hosts.empty() ? bridge_to(to, now) : std::nullopt;
  for (size_t start = 0; start == 0 || start < hosts.size(); start += kHostsPerInquiry) {
    const auto part = hosts.subspan(start, std::min(kHostsPerInquiry, hosts.size() - start));
    Message inquiry{.after = static_cast<uint64_t>(now.count()), .through = static_cast<uint64_t>(concern)};
    inquiry.hosts.assign(part.begin(), part.end());
    send(DatagramKind::kInquiry, to, now, std::move(inquiry), through);
  }
}

// Each part begins with the last host of the one before, so that no host falls between two. A host that finds
// its seed slow asks again and again, which must not make it slower.
void Node::send_roster(const Endpoint& to, uint64_t share, Time now) {
  if (!takes_all_ && now < peers_.at(to).next_roster) return;
  std::vector<Endpoint> hosts = membership_.reachable();
  peers_.at(to).next_roster = now + kTick / 2 * (hosts.size() / kHostsPerMessage);
  std::ranges::sort(hosts);
  const size_t shares = 1 + hosts.size() / (2 * kHostsPerMessage);
  for (size_t start = 0; start < hosts.size(); start += kHostsPerMessage - 1) {
    if (share != 0 && (start / (kHostsPerMessage - 1) + share) % shares != 0) continue;
    const size_t end = std::min(start + kHostsPerMessage, hosts.size());
    send(
        DatagramKind::kRoster, to, now,
        {.after = start, .through = hosts.size() - end, .hosts = {hosts.data() + start, hosts.data() + end}});
  }
}

void Node::send(DatagramKind kind, const Endpoint& to, Time now, Message message,
                const std::optional<Endpoint>& through) {
  const OtherHost& state = peers_.at(to);
  message.kind = kind;
  message.from = self_.endpoint;
  message.to = to;
  message.session = session_;
  message.follows = !takes_all_;
  if (kind == DatagramKind::kAnswer) message.through = 1;
  message.counter = counter_ = next_counter(counter_, now);
  message.received = state.received;
  message.verdicts = state.verdicts_given;
  message.digest = membership_.digest();
  state.link.stamp(message);
  ++counters_.sent;
  effects_.datagrams.push_back({to, secret_.seal(encode(message, now))});
  const bool is_probe = kind == DatagramKind::kInquiry
                            ? !membership_.is_seeking()
                            : kind == DatagramKind::kUpdate && message.records.empty();
  if (!through || through == to || (peers_.size() > kFewHosts && membership_.is_slow(to, now)) ||
      (is_probe && holds_back()))
    return;
  // The longer way has twice the chances of loss.
  const Datagram copy{*through, effects_.datagrams.back().bytes};
  effects_.datagrams.insert(effects_.datagrams.end(), 2, copy);
  counters_.sent += 2;
}

}  // namespace nearwire::fleet
