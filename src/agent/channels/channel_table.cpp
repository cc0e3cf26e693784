#include "agent/channels/channel_table.hpp"

#include <algorithm>
#include <random>

#include "base/error.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"

namespace nearwire::agent {
namespace {

using wire::Reason;

constexpr std::chrono::seconds kTick{1};
constexpr std::chrono::seconds kSlowTick{5};
// After so many slow ticks, a pool that nobody has written gives up its pages, and a channel that has had no
// connection is dropped.
constexpr uint32_t kSlowTicksIdle = 3;
constexpr size_t kAuditsInSlowTick = 128;

base::Descriptor make_empty_netns() {
  return base::in_netns(base::current_netns().get(), [] {
    base::check(unshare(CLONE_NEWNET), "cannot make a network namespace");
    return base::current_netns();
  });
}

base::Descriptor make_bell() {
  base::Descriptor bell(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot make a bell"));
  ring_bell(bell.get());
  return bell;
}

std::pair<const Vm*, const Vm*> vms_of(const HeldChannel::Ends& ends) {
  return std::minmax({&ends[0].session->vm(), &ends[1].session->vm()});
}

template <typename Key>
void count_down(std::map<Key, size_t>& counts, const std::type_identity_t<Key>& key) {
  if (--counts[key] == 0) counts.erase(key);
}

// What the memory cgroups of the two processes leave for their channels.
int64_t room_in_groups(const HeldChannel::Ends& ends) {
  return std::min(ends[0].session->memory_group().room(), ends[1].session->memory_group().room());
}

// The same for growth, which leaves an eighth of each group's part to new channels.
int64_t room_to_grow_in_groups(const HeldChannel::Ends& ends) {
  const auto room_in = [](MemoryGroup& group) {
    const int64_t room = group.room();  // which brings the capacity up to date
    return room - group.share()->quota->capacity / 8;
  };
  return std::min(room_in(ends[0].session->memory_group()), room_in(ends[1].session->memory_group()));
}

}  // namespace

void refuse(Session& session, const wire::Offer& offer, Reason reason) {
  session.send(wire::Refuse{.reason = static_cast<uint32_t>(reason), .token = offer.token});
}

ChannelTable::ChannelTable(asio::io_context& loop, std::shared_ptr<Quota> memory, RunningTotals& totals,
                           Conntrack& host_conntrack, std::chrono::seconds probe_interval,
                           const std::string& key, Unplaced unplaced)
    : commons_{loop, totals, LeaseSigner(key), Errands(loop, ChannelFile::kMost)},
      memory_(std::move(memory)),
      host_conntrack_(host_conntrack),
      unplaced_(std::move(unplaced)),
      empty_netns_(make_empty_netns()),
      // A guest may still hold channels of an earlier agent, or of another host's.
      next_id_(uint64_t{std::random_device()()} << 31),
      timer_(loop, Clock::time_point::max()),
      probe_interval_(probe_interval),
      shortest_probe_interval_(kSlowTick) {}

bool ChannelTable::has_room_for(const HeldChannel::End& one, const HeldChannel::End& other) {
  return find_with_room({one, other}) != nullptr || find_with_room({other, one}) != nullptr ||
         affordable_floor({other, one});
}

void ChannelTable::place(std::array<Session*, 2> sessions, Pair pair) {
  HeldChannel::Ends ends{{{sessions[0], pair[0].lane}, {sessions[1], pair[1].lane}}};
  // An adopted channel keeps the sides that an earlier agent chose, so both orders are tried.
  HeldChannel* channel = find_with_room(ends);
  if (channel == nullptr) {
    std::swap(ends[0], ends[1]);
    std::swap(pair[0], pair[1]);
    channel = find_with_room(ends);
  }
  if (channel == nullptr) channel = make(ends);
  if (channel != nullptr) return channel->admit(pair);
  for (const int side : {0, 1}) refuse(*ends[side].session, pair[side], Reason::kBudget);
}

HeldChannel* ChannelTable::find_with_room(const HeldChannel::Ends& ends) {
  for (auto [oldest, next] = by_ends_.equal_range(ends); next != oldest;) {
    if (HeldChannel* channel = (--next)->second; channel->make_room()) return channel;
  }
  return nullptr;
}

// A process can map only so many channels. One VM leaves a fifth of those that others have not taken.
bool ChannelTable::may_have_another(const Session& session, const Vm& peer) const {
  const auto found = by_session_.find(&session);
  if (found == by_session_.end() || !found->second.count_by_peer.contains(&peer)) return true;
  const int64_t unused = int64_t{wire::kMostChannels} - std::ssize(found->second.channels);
  return std::cmp_less(found->second.count_by_peer.at(&peer), 4 * unused);
}

// Channels multiply with one side's processes and lanes. That side's are the new ones, with fewer channels,
// and it pays: a client cannot spend a server's share.
int ChannelTable::founder_of(const HeldChannel::Ends& ends) const {
  const auto rank = [this](const HeldChannel::End& end) {
    const auto found = by_session_.find(end.session);
    const bool has_lane = found != by_session_.end() && found->second.count_by_lane.contains(end.lane);
    return std::pair(has_lane ? found->second.count_by_lane.at(end.lane) : 0,
                     end.session->vm().founding_memory->held.load());
  };
  return rank(ends[1]) < rank(ends[0]) ? 1 : 0;
}

// Whole blocks may take an eighth of the budget, or of what a memory cgroup allows, and a VM's first few
// channels have them in any case. The channels of a host with thousands of them, which mostly carry one
// connection each, start from seeds.
Pool::Floor ChannelTable::floor_for(const HeldChannel::Ends& ends) const {
  constexpr int64_t kBytes = Pool::bytes_of(Pool::Floor::kBlocks);
  const auto has_plenty = [](const HeldChannel::End& end) {
    MemoryGroup& group = end.session->memory_group();
    return 7 * (group.share()->held + kBytes) < group.room();
  };
  const auto has_few = [this](const HeldChannel::End& end) {
    return end.session->vm().founding_memory->held <= memory_->capacity / 512;
  };
  const bool are_few =
      (std::ssize(channels_) * kBytes < memory_->capacity / 8 || std::ranges::all_of(ends, has_few)) &&
      memory_->free() > 4 * kBytes;
  return are_few && std::ranges::all_of(ends, has_plenty) ? Pool::Floor::kBlocks : Pool::Floor::kSeed;
}

std::optional<Pool::Floor> ChannelTable::affordable_floor(const HeldChannel::Ends& ends) const {
  for (const int side : {0, 1}) {
    if (!may_have_another(*ends[side].session, ends[1 - side].session->vm())) return std::nullopt;
  }
  const Vm& vm = ends[founder_of(ends)].session->vm();
  const int64_t room =
      std::min(vm.founding_memory->room() - HeldChannel::kFirstControlBytes, room_in_groups(ends));
  const Pool::Floor floor =
      room < Pool::bytes_of(Pool::Floor::kBlocks) ? Pool::Floor::kSeed : floor_for(ends);
  if (room < Pool::bytes_of(floor) || vm.descriptors->room() < HeldChannel::kFirstDescriptors ||
      channels_.size() >= ChannelFile::kMost) {
    return std::nullopt;
  }
  return floor;
}

HeldChannel* ChannelTable::make(const HeldChannel::Ends& ends) try {
  const std::optional<Pool::Floor> floor = affordable_floor(ends);
  if (!floor) return nullptr;
  const ChannelName name{channel::kLayoutVersion,
                         next_id_++,
                         {ends[0].session->process().pid(), ends[1].session->process().pid()},
                         {ends[0].lane, ends[1].lane},
                         signer().id()};
  auto bells = base::in_netns(empty_netns_.get(), [] { return std::array{make_bell(), make_bell()}; });
  base::Descriptor memfd = make_channel_memfd(name);
  HeldChannel& channel = enter(name.id, ends, std::make_shared<ChannelFile>(memfd.get()), founder_of(ends));
  channel.pool().set_price(price_for(channel.pool()));
  channel.grant(std::move(memfd), std::move(bells), *floor);
  return &channel;
} catch (const std::runtime_error& error) {
  log::warning("channel_not_made", {{"error", error.what()}});
  return nullptr;
}

HeldChannel& ChannelTable::enter(uint64_t id, const HeldChannel::Ends& ends,
                                 std::shared_ptr<ChannelFile> file, int founder) {
  Between& between = between_vms_[vms_of(ends)];
  ++between.channels;
  auto& channel = channels_[id] = std::make_unique<HeldChannel>(commons_, id, ends, std::move(file),
                                                                HeldChannel::Funding{founder, between.share});
  by_ends_.emplace(ends, channel.get());
  for (const int side : {0, 1}) {
    OfSession& own = by_session_[ends[side].session];
    own.channels.insert(channel.get());
    ++own.count_by_lane[ends[side].lane];
    ++own.count_by_peer[&channel->vm(1 - side)];
  }
  tick_within(kTick);
  return *channel;
}

bool ChannelTable::may_adopt(const ChannelName& name, const ChannelFile& file) const {
  const channel::Channel& memory = file.memory();
  return memory.header.state.load() == 0 && memory.grants.unfinished.load() == 0 &&
         !channels_.contains(name.id);
}

void ChannelTable::adopt(const ChannelName& name, std::shared_ptr<ChannelFile> file,
                         std::array<Session*, 2> sessions) {
  const HeldChannel::Ends ends{{{sessions[0], name.lanes[0]}, {sessions[1], name.lanes[1]}}};
  const int founder = founder_of(ends);
  HeldChannel& channel = enter(name.id, ends, std::move(file), founder);
  channel.adopt();
  const bool has_grown = channel.pool().blocks() > Pool::kFirstBlocks;
  if (has_grown) grown_.insert(&channel);
  // A guest can forge the record of grants, or a whole channel with itself. By the rules nobody gets so much.
  const int64_t held = has_grown ? channel.between_vms().held : channel.vm(founder).founding_memory->held;
  if (held > memory_->capacity / 2) drop(channel);
}

void ChannelTable::resume(Session& session) {
  const auto found = by_session_.find(&session);
  if (found == by_session_.end()) return;
  for (HeldChannel* channel : found->second.channels) {
    for (const int side : {0, 1}) {
      if (channel->ends()[side].session == &session) channel->note_mapped(side);
    }
  }
}

HeldChannel* ChannelTable::find(uint64_t id, const Session& session, int side) const {
  const auto found = channels_.find(id);
  return found != channels_.end() && found->second->ends()[side].session == &session ? found->second.get()
                                                                                     : nullptr;
}

void ChannelTable::mapped(Session& session, const wire::Mapped& message) {
  HeldChannel* channel = find(message.channel, session, message.side);
  if (channel == nullptr) return;
  if (message.accepted != 0) return channel->note_mapped(message.side);
  drop(*channel, Reason::kDescriptors);
}

// It may come from a forked child, which has no part in the channel's sessions.
void ChannelTable::unread(const Vm& vm, const wire::Unread& message) {
  const auto found = channels_.find(message.channel);
  if (found != channels_.end() && &found->second->vm(message.side) == &vm)
    found->second->note_unread(message.slot, 1 - message.side);
}

void ChannelTable::widen(Session& session, const wire::Widen& message) {
  if (HeldChannel* channel = find(message.channel, session, message.side))
    channel->widen(message.slot, message.side, std::min(message.bytes, wire::Widen::kMostBytes));
}

void ChannelTable::probe(Session& session, const wire::Probe& message) {
  HeldChannel* channel = find(message.channel, session, message.side);
  if (channel != nullptr && probe_interval_.count() != 0) channel->probe(message.slot, message.side);
}

// Busy channels would fill the budget, so an eighth is kept for new ones. And a reader that never reads
// spends its writer's share, so two VMs get a third of the rest, which leaves the writer room for others.
int64_t ChannelTable::room_to_grow(const HeldChannel& channel, const Vm& payer) const {
  const int64_t free = memory_->free() - memory_->capacity / 8;
  const int64_t held = payer.founding_memory->held + payer.growth_memory->held;
  return std::min({(free - held) / 2, (free - 2 * channel.between_vms().held) / 3,
                   room_to_grow_in_groups(channel.ends())});
}

void ChannelTable::grow(Session& session, const wire::Grow& message) {
  const int side = find(message.channel, session, 0) != nullptr ? 0 : 1;
  HeldChannel* const channel = find(message.channel, session, side);
  if (channel == nullptr) return;
  const uint32_t blocks = channel->pool().blocks();
  const auto more = std::min<int64_t>(channel->pool().next_size(price_for(channel->pool())) - blocks,
                                      room_to_grow(*channel, session.vm()) / channel::kBlockBytes);
  // Otherwise Header::starved stays set until a tick, and keeps the writers from asking again at once.
  if (more <= 0) return;
  channel->grow_to(blocks + more, side);
  if (channel->pool().blocks() > blocks) channel->pool().set_price(price_for(channel->pool()));
  if (channel->pool().blocks() > Pool::kFirstBlocks) grown_.insert(channel);
  tick_within(kTick);
}

std::unique_ptr<HeldChannel> ChannelTable::drop(HeldChannel& channel, Reason refusal) {
  const std::vector<Pair> waiting = channel.seal();
  const HeldChannel::Ends ends = channel.ends();
  for (const int side : {0, 1}) {
    OfSession& own = by_session_[ends[side].session];
    own.channels.erase(&channel);
    count_down(own.count_by_lane, ends[side].lane);
    count_down(own.count_by_peer, &channel.vm(1 - side));
    if (own.count_by_lane.empty()) by_session_.erase(ends[side].session);
  }
  auto same_ends = by_ends_.lower_bound(ends);
  while (same_ends->second != &channel) ++same_ends;
  by_ends_.erase(same_ends);
  grown_.erase(&channel);
  std::unique_ptr<HeldChannel> dropped = std::move(channels_.extract(channel.id()).mapped());
  if (--between_vms_.at(vms_of(ends)).channels == 0) between_vms_.erase(vms_of(ends));
  for (const Pair& pair : waiting) {
    for (const int side : {0, 1}) {
      Session& session = *ends[side].session;
      refusal == Reason::kNone ? unplaced_(session, pair[side]) : refuse(session, pair[side], refusal);
    }
  }
  return dropped;
}

void ChannelTable::seal_all_of(const Session& session) {
  ended_.erase(&session);
  while (by_session_.contains(&session)) {
    std::unique_ptr<HeldChannel> channel = drop(**by_session_.at(&session).channels.begin());
    const int reader = channel->ends()[0].session == &session ? 1 : 0;
    if (session.vm().departed || channel->vm(reader).departed || !channel->has_unread(reader)) continue;
    const Session* const key = channel->ends()[reader].session;
    ended_.emplace(key, Ended{std::move(channel), reader, &session.vm()});
    tick_within(kTick);
  }
}

void ChannelTable::note_departure(const Vm& vm) {
  std::erase_if(ended_, [&vm](const auto& entry) { return entry.second.writers_vm == &vm; });
}

void ChannelTable::free_ended() {
  std::erase_if(ended_, [](const auto& entry) {
    const auto& [channel, reader, writers_vm] = entry.second;
    if (!channel->is_left_by(reader)) return false;
    channel->pool().release();
    return true;
  });
}

int64_t ChannelTable::resident_bytes_of_ended() const {
  int64_t bytes = 0;
  for (const auto& [session, ended] : ended_) bytes += ended.channel->resident_bytes();
  return bytes;
}

void ChannelTable::seal_if(const std::function<bool(const HeldChannel&)>& doomed) {
  for (auto next = channels_.begin(); next != channels_.end();) {
    HeldChannel& channel = *(next++)->second;
    if (doomed(channel)) drop(channel);
  }
}

void ChannelTable::set_budget(int64_t bytes) {
  memory_->capacity = bytes;
  free_ended();
  if (memory_->used <= bytes) return;
  std::vector<HeldChannel*> by_size;
  for (const auto& [id, channel] : channels_) {
    channel->pool().tick(1, Pool::Floor::kSeed, price_for(channel->pool()));
    by_size.push_back(channel.get());
  }
  std::ranges::sort(by_size, std::greater(), &HeldChannel::charged_bytes);
  for (HeldChannel* channel : by_size) {
    if (memory_->used > bytes) drop(*channel, Reason::kBudget);
  }
}

void ChannelTable::tick_within(Clock::duration delay) {
  if (timer_.expiry() <= Clock::now() + delay) return;
  timer_.expires_after(delay);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) tick();
  });
}

// Growth is free up to an eighth of the budget. After that a pool pays by the square of its size, so that a
// mesh takes memory in proportion to its channels. That price doubles for each 16th by which a busy
// mesh exceeds its usual memory. From half of the budget on, every pool pays a price that doubles with each
// 32nd of it.
uint32_t ChannelTable::price_for(const Pool& pool) const {
  constexpr int64_t kHighest = 8192;
  constexpr int64_t kUsualChannelBytes = 560 << 10;
  const int64_t used = memory_->used - hoarded_;
  const int64_t usual = std::max(std::ssize(channels_) * kUsualChannelBytes, memory_->capacity * 5 / 16 + 1);
  const int64_t excess = std::clamp<int64_t>(16 * used / usual - 15, 0, 16);
  const int64_t parts = 32 * used / std::max<int64_t>(memory_->capacity, 1);
  const int64_t for_size = parts < 4 ? 1 : int64_t{5} * pool.blocks() * pool.blocks() / 2 << excess;
  const int64_t for_scarcity = int64_t{1} << (parts < 16 ? 0 : std::min<int64_t>(parts - 14, 16));
  return std::min(std::max(for_size, for_scarcity), kHighest);
}

// What VMs hold beyond a sixteenth of the budget each. It must not raise the price for the others.
int64_t ChannelTable::count_hoarded() const {
  std::unordered_set<const Vm*> vms;
  for (const auto& [two, share] : between_vms_) vms.insert({two.first, two.second});
  int64_t bytes = 0;
  for (const Vm* vm : vms)
    bytes +=
        std::max<int64_t>(vm->founding_memory->held + vm->growth_memory->held - memory_->capacity / 16, 0);
  return bytes;
}

void ChannelTable::tick() {
  timer_.expires_at(Clock::time_point::max());
  free_ended();
  hoarded_ = count_hoarded();
  if (Clock::now() >= next_tick_of_all_) tick_all();
  std::erase_if(grown_, [this](HeldChannel* channel) {
    channel->pool().tick(Pool::kLongestHold, floor_for(channel->ends()), price_for(channel->pool()));
    return channel->pool().blocks() <= Pool::kFirstBlocks;
  });
  probe();
  if (!ended_.empty()) tick_within(kTick);
  if (!channels_.empty()) tick_within(grown_.empty() ? shortest_probe_interval_ : kTick);
}

void ChannelTable::tick_all() {
  next_tick_of_all_ = Clock::now() + kSlowTick - kTick / 2;
  for (auto next = channels_.begin(); next != channels_.end();) {
    HeldChannel& channel = *(next++)->second;
    if (channel.tick_unused() > kSlowTicksIdle) {
      drop(channel, Reason::kLittleTraffic);
    } else if (!grown_.contains(&channel)) {
      channel.pool().tick(kSlowTicksIdle, floor_for(channel.ends()), price_for(channel.pool()));
    }
  }
  auto next = channels_.lower_bound(next_to_audit_);
  for (size_t audits = 0; audits < kAuditsInSlowTick && next != channels_.end(); ++audits)
    (next++)->second->audit();
  next_to_audit_ = next == channels_.end() ? 0 : next->first;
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
  for (const auto& [id, channel] : channels_) {
    const auto interval = std::min({interval_for(host_conntrack_), interval_for(channel->vm(0).conntrack),
                                    interval_for(channel->vm(1).conntrack)});
    shortest_probe_interval_ = std::min(shortest_probe_interval_, interval);
    channel->probe(interval);
  }
  next_probe_ = now + shortest_probe_interval_ / 2;
}

}  // namespace nearwire::agent
