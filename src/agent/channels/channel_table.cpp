#include "agent/channels/channel_table.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"

namespace nearwire::agent {
namespace {

using wire::Reason;

// An idle channel's pages are gone within kSlowTick + Pool::kLongestHold * kTick.
constexpr std::chrono::seconds kTick{1};
constexpr std::chrono::seconds kSlowTick{10};
constexpr uint32_t kTicksUnused = 15;
constexpr uint64_t kTicksBetweenAudits = 8;

base::Descriptor make_empty_netns() {
  return base::in_netns(base::current_netns().get(), [] {
    base::check(unshare(CLONE_NEWNET), "cannot make a network namespace");
    return base::current_netns();
  });
}

std::shared_ptr<const base::Descriptor> make_bell() {
  auto bell = std::make_shared<base::Descriptor>(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot make a bell"));
  ring_bell(bell->get());
  return bell;
}

std::pair<const Vm*, const Vm*> vms_of(const HeldChannel& link) {
  return std::minmax({&link.vm(0), &link.vm(1)});
}

}  // namespace

void refuse(Session& session, const wire::Offer& offer, Reason reason) {
  session.send(wire::Refuse{.reason = static_cast<uint32_t>(reason), .token = offer.token});
}

ChannelTable::ChannelTable(asio::io_context& loop, std::shared_ptr<Quota> memory, RunningTotals& totals,
                           Conntrack& host_conntrack, std::chrono::seconds probe_interval, Unplaced unplaced)
    : memory_(std::move(memory)),
      totals_(totals),
      host_conntrack_(host_conntrack),
      unplaced_(std::move(unplaced)),
      empty_netns_(make_empty_netns()),
      // A guest may still hold channels of an earlier agent, or of another host's.
      next_id_(std::chrono::system_clock::now().time_since_epoch().count()),
      timer_(loop, Clock::time_point::max()),
      probe_interval_(probe_interval),
      shortest_probe_interval_(kSlowTick) {}

const std::vector<HeldChannel*>& ChannelTable::channels_of(const Session* session) const {
  static const std::vector<HeldChannel*> none;
  const auto found = by_session_.find(session);
  return found == by_session_.end() ? none : found->second;
}

void ChannelTable::place(std::array<Session*, 2> sessions, Pair pair) {
  HeldChannel::Ends ends{{{sessions[0], pair[0].lane}, {sessions[1], pair[1].lane}}};
  if (ends[1] < ends[0]) {
    std::swap(ends[0], ends[1]);
    std::swap(pair[0], pair[1]);
  }
  HeldChannel* link = link_with_room(ends);
  if (link == nullptr) link = make_link(ends);
  if (link != nullptr) return link->admit(pair);
  for (const int side : {0, 1}) refuse(*ends[side].session, pair[side], Reason::kBudget);
}

HeldChannel* ChannelTable::link_with_room(const HeldChannel::Ends& ends) {
  const auto& one = channels_of(ends[0].session);
  const auto& other = channels_of(ends[1].session);
  const auto& links = one.size() < other.size() ? one : other;
  const auto found = std::find_if(links.rbegin(), links.rend(), [&](HeldChannel* link) {
    return link->ends() == ends && link->make_room();
  });
  return found == links.rend() ? nullptr : *found;
}

HeldChannel* ChannelTable::make_link(const HeldChannel::Ends& ends) try {
  // Channels multiply with one side's processes and lanes. That side's are the new ones, with fewer channels,
  // and it pays: a client cannot spend a server's share.
  const auto count_channels = [&](const HeldChannel::End& end) {
    return std::ranges::count_if(channels_of(end.session), [&](const HeldChannel* link) {
      return std::ranges::count(link->ends(), end) > 0;
    });
  };
  const auto rank = [&](int side) {
    return std::pair(count_channels(ends[side]), ends[side].session->vm().founding_memory->held.load());
  };
  const int payer = rank(1) < rank(0) ? 1 : 0;
  const Vm& vm = ends[payer].session->vm();
  if (vm.founding_memory->room() < HeldChannel::kFirstBytes ||
      vm.descriptors->room() < HeldChannel::kDescriptors)
    return nullptr;

  const auto bells = base::in_netns(empty_netns_.get(), [] { return std::array{make_bell(), make_bell()}; });
  const uint64_t id = next_id_++;
  HeldChannel* link = channels_.emplace(id, std::make_unique<HeldChannel>(id, ends, payer, bells, totals_))
                          .first->second.get();
  by_session_[ends[0].session].push_back(link);
  if (ends[1].session != ends[0].session) by_session_[ends[1].session].push_back(link);
  by_vms_[vms_of(*link)].insert(link);
  tick_within(kTick);
  return link;
} catch (const std::system_error& error) {
  log::warning("channel_not_made", {{"error", error.what()}});
  return nullptr;
}

HeldChannel* ChannelTable::find(uint64_t id, const Session& session, int side) const {
  const auto found = channels_.find(id);
  return found != channels_.end() && found->second->ends()[side].session == &session ? found->second.get()
                                                                                     : nullptr;
}

void ChannelTable::mapped(Session& session, const wire::Mapped& message) {
  HeldChannel* link = find(message.channel, session, message.side);
  if (link == nullptr) return;
  message.accepted != 0 ? link->note_mapped(message.side) : drop(*link, Reason::kDescriptors);
}

void ChannelTable::unread(Session& session, const wire::Unread& message) {
  if (HeldChannel* link = find(message.channel, session, message.side))
    link->note_unread(message.slot, 1 - message.side);
}

int64_t ChannelTable::bytes_between(const HeldChannel& link) const {
  int64_t bytes = 0;
  for (const HeldChannel* other : by_vms_.at(vms_of(link))) bytes += other->charged_bytes();
  return bytes;
}

void ChannelTable::grow(Session& session, const wire::Grow& message) {
  const int side = find(message.channel, session, 0) != nullptr ? 0 : 1;
  HeldChannel* const found = find(message.channel, session, side);
  if (found == nullptr) return;
  HeldChannel& link = *found;

  // Busy channels would fill the budget, so an eighth is kept for new ones. And a reader that never reads
  // spends its writer's share, so two VMs get a third of the rest, which leaves the writer room for others.
  const int64_t free = memory_->free() - memory_->capacity / 8;
  const int64_t held = session.vm().founding_memory->held + session.vm().growth_memory->held;
  const int64_t room = std::min((free - held) / 2, (free - 2 * bytes_between(link)) / 3);
  const uint32_t blocks = link.pool().blocks();
  const auto more = std::min<int64_t>(
      {std::max(blocks, Pool::kFirstBlocks), channel::kBlocks - blocks, room / channel::kBlockBytes});
  if (more > 0) {
    link.pool().grant(more, side);
    link.header().starved.store(0);
  }
  tick_within(kTick);
}

void ChannelTable::drop(HeldChannel& link, Reason refusal) {
  const std::vector<Pair> waiting = link.seal();
  // A guest that makes no call keeps its mapping. A departure has no time for this.
  if (!link.vm(0).departed && !link.vm(1).departed) link.pool().release();
  const HeldChannel::Ends ends = link.ends();
  for (const HeldChannel::End& end : ends) {
    auto& links = by_session_[end.session];
    std::erase(links, &link);
    if (links.empty()) by_session_.erase(end.session);
  }
  const auto between = by_vms_.find(vms_of(link));
  between->second.erase(&link);
  if (between->second.empty()) by_vms_.erase(between);
  channels_.erase(link.id());
  for (const Pair& pair : waiting) {
    for (const int side : {0, 1}) {
      Session& session = *ends[side].session;
      refusal == Reason::kNone ? unplaced_(session, pair[side]) : refuse(session, pair[side], refusal);
    }
  }
}

void ChannelTable::seal_all_of(const Session& session) {
  while (!channels_of(&session).empty()) drop(*channels_of(&session).back());
}

void ChannelTable::seal_if(const std::function<bool(const HeldChannel&)>& doomed) {
  for (auto next = channels_.begin(); next != channels_.end();) {
    HeldChannel& link = *(next++)->second;
    if (doomed(link)) drop(link);
  }
}

void ChannelTable::set_budget(int64_t bytes) {
  memory_->capacity = bytes;
  if (memory_->used <= bytes) return;
  std::vector<HeldChannel*> links;
  for (const auto& [id, link] : channels_) {
    link->pool().tick(thrift());
    links.push_back(link.get());
  }
  std::ranges::sort(links, std::greater(), &HeldChannel::charged_bytes);
  for (HeldChannel* link : links) {
    if (memory_->used > bytes) drop(*link, Reason::kBudget);
  }
}

void ChannelTable::tick_within(Clock::duration delay) {
  if (timer_.expiry() <= Clock::now() + delay) return;
  timer_.expires_after(delay);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) tick();
  });
}

// Regrowing costs page faults, so blocks are kept for long while memory is plentiful.
Pool::Thrift ChannelTable::thrift() const {
  if (memory_->used < memory_->capacity / 4) return {Pool::kLongestHold, Pool::kFirstBlocks};
  if (memory_->used < memory_->capacity / 4 * 3) return {4, Pool::kFirstBlocks};
  return {1, 0};
}

void ChannelTable::tick() {
  timer_.expires_at(Clock::time_point::max());
  const bool audit = ++ticks_ % kTicksBetweenAudits == 0;
  bool unsettled = false;
  for (auto next = channels_.begin(); next != channels_.end();) {
    HeldChannel& link = *(next++)->second;
    const uint32_t unused = link.tick_unused();
    if (unused > kTicksUnused) {
      drop(link, Reason::kLittleTraffic);
      continue;
    }
    unsettled |= link.pool().tick(thrift()) || unused > 0;
    if (audit && link.resident_bytes() > link.charged_bytes()) link.pool().punch_strays();
  }
  probe();
  if (!channels_.empty()) tick_within(unsettled ? kTick : shortest_probe_interval_);
}

// Well before the firewall of the host or of either VM would forget a connection.
void ChannelTable::probe() {
  const auto now = Clock::now();
  if (probe_interval_.count() == 0 || now < next_probe_) return;
  std::map<const Conntrack*, Clock::duration> intervals;
  const auto interval_for = [&](Conntrack& firewall) {
    const auto [entry, is_new] = intervals.try_emplace(&firewall, probe_interval_);
    if (const auto timeout = is_new ? firewall.idle_timeout() : std::nullopt) {
      entry->second = std::clamp<Clock::duration>(Clock::duration(*timeout) / 3, kTick, probe_interval_);
    }
    return entry->second;
  };
  shortest_probe_interval_ = kSlowTick;
  for (const auto& [id, link] : channels_) {
    const auto interval = std::min({interval_for(host_conntrack_), interval_for(link->vm(0).conntrack),
                                    interval_for(link->vm(1).conntrack)});
    shortest_probe_interval_ = std::min(shortest_probe_interval_, interval);
    link->probe(interval);
  }
  next_probe_ = now + shortest_probe_interval_ / 2;
}

}  // namespace nearwire::agent
