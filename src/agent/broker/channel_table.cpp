#include "agent/broker/channel_table.hpp"

#include <algorithm>
#include <random>

#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::agent {
namespace {

using wire::Reason;

constexpr std::chrono::seconds kTick{1};
constexpr std::chrono::seconds kSlowTick{5};
// After so many slow ticks, a pool that nobody has written gives up its pages, and a channel that has had no
// connection is dropped.
constexpr uint32_t kSlowTicksIdle = 3;
// Where processes are many, each pair has so few connections that it is often without one for a while.
constexpr uint32_t kSlowTicksInCrowd = 24;
constexpr size_t kAuditsInSlowTick = 128;
constexpr size_t kChannelsOfCrowd = 256;

std::pair<const Vm*, const Vm*> vms_of(const HeldChannel::Ends& ends) {
  return std::minmax({&ends[0].party->vm, &ends[1].party->vm});
}

ino_t netns_of(const HeldChannel::End& end) {
  return end.party->vm.netns ? end.party->vm.netns->inode : 0;
}

// Once for each desk that has not ended.
template <typename Visit>
void for_each_party(const HeldChannel& channel, Visit visit) {
  for (const int side : {0, 1}) {
    for (uint32_t desk = 0; desk < channel.desks(side).size(); ++desk) {
      if (const Party* party = channel.desks(side)[desk].party) visit(*party, side, desk);
    }
  }
}

// Those that have been written within a second or so.
int count_busy_slots(const HeldChannel& channel) {
  const uint64_t lately = __builtin_ia32_rdtsc() - (uint64_t{1} << 32);
  const channel::Channel& memory = channel.file()->memory();
  return static_cast<int>(std::ranges::count_if(channel.live_slots(), [&](uint32_t slot) {
    return std::max(memory.slots[slot].ring[0].stamp.load(), memory.slots[slot].ring[1].stamp.load()) >
           lately;
  }));
}

template <typename Key>
void count_down(std::map<Key, size_t>& counts, const std::type_identity_t<Key>& key) {
  if (--counts[key] == 0) counts.erase(key);
}

// What the memory cgroups of the two processes leave for their channels.
int64_t room_in_groups(const HeldChannel::Ends& ends) {
  return std::min(ends[0].party->memory_group->room(), ends[1].party->memory_group->room());
}

// The same for growth, which leaves an eighth of each group's part to new channels.
int64_t room_to_grow_in_groups(const HeldChannel::Ends& ends) {
  const auto room_in = [](MemoryGroup& group) {
    const int64_t room = group.room();  // which brings the capacity up to date
    return room - group.share()->quota->capacity / 8;
  };
  return std::min(room_in(*ends[0].party->memory_group), room_in(*ends[1].party->memory_group));
}

}  // namespace

ChannelTable::ChannelTable(asio::io_context& loop, std::shared_ptr<Quota> memory, RunningTotals& totals,
                           const to_local::Line& local, std::chrono::seconds probe_interval,
                           const LeaseSigner& signer, Unplaced unplaced)
    : commons_{loop, totals, signer, Errands(loop, ChannelFile::most()), local},
      memory_(std::move(memory)),
      unplaced_(std::move(unplaced)),
      ticking_(loop, channels_),
      probing_(commons_, channels_, probe_interval, [this](HeldChannel& blocked) { end(blocked); }),
      // A guest may still hold channels of an earlier agent, or of another host's.
      next_id_(uint64_t{std::random_device()()} << 31),
      timer_(loop, Clock::time_point::max()) {}

bool ChannelTable::has_room_for(const HeldChannel::End& one, const HeldChannel::End& other) {
  return find_with_room({one, other}) != nullptr || find_with_room({other, one}) != nullptr ||
         affordable_floor({other, one});
}

void ChannelTable::place(std::array<Party*, 2> parties, Pair pair) {
  for (const int side : {0, 1}) {
    RecalledSockets& recalled = parties[side]->vm.recalled;
    if (!recalled.contains(pair[side].cookie)) continue;
    const std::array owners{parties[0]->weak_from_this(), parties[1]->weak_from_this()};
    return recalled.when_over(pair[side].cookie, [this, owners, pair] {
      for (const int each : {0, 1}) {
        if (const auto party = owners[each].lock()) unplaced_(*party, pair[each]);
      }
    });
  }
  HeldChannel::Ends ends{{{parties[0], pair[0].lane}, {parties[1], pair[1].lane}}};
  // An adopted channel keeps the sides that an earlier agent chose, so both orders are tried.
  HeldChannel* channel = find_with_room(ends);
  if (channel == nullptr) {
    std::swap(ends[0], ends[1]);
    std::swap(pair[0], pair[1]);
    channel = find_with_room(ends);
  }
  if (channel == nullptr) channel = make(ends);
  if (channel != nullptr) return channel->admit(pair);
  for (const int side : {0, 1}) ends[side].party->refuse(pair[side], Reason::kBudget);
}

// Two of one family would need it at both sides, so they count as having none.
ChannelTable::Families ChannelTable::families_of(const Party& one, const Party& other) {
  return one.family != other.family ? Families{one.family, other.family}
                                    : Families{one.session, other.session};
}

std::pair<HeldChannel*, int> ChannelTable::find_open(const Party& one, const Party& other) const {
  if (const auto found = open_.find(families_of(one, other)); found != open_.end()) return {found->second, 0};
  const auto found = open_.find(families_of(other, one));
  return {found != open_.end() ? found->second : nullptr, 1};
}

bool ChannelTable::are_acquainted(const Party& one, const Party& other) const {
  return find_open(one, other).first != nullptr || partner_named(one, other.name) == &other;
}

bool ChannelTable::introduce_in_present_channel(Party& one, uint32_t lane, Party& other) {
  const auto own = by_party_.find(&one);
  if (own == by_party_.end()) return false;
  bool has_room = false;
  for (HeldChannel* channel : own->second.channels) {
    for (const int side : {0, 1}) {
      if (!channel->is_claimed() || &channel->vm(1 - side) != &other.vm) continue;
      const auto desk = channel->find_desk(side, one, lane);
      const auto peers_desk = channel->find_desk(1 - side, other);
      if (!desk || !peers_desk) continue;
      if (channel->may_never_meet(side, *desk, *peers_desk)) return end(*channel), false;
      channel->introduce_to(&one);
      channel->introduce_to(&other);
      has_room = has_room || channel->make_room_for_claims();
    }
  }
  return has_room;
}

// The agent keeps a descriptor of each bell for newcomers. When it runs short, the oldest channels take no
// more.
bool ChannelTable::provide(Party& one, uint32_t lane, Party& other) {
  if (introduce_in_present_channel(one, lane, other)) return true;
  auto [channel, side] = find_open(one, other);
  if (channel != nullptr &&
      (!channel->make_room_for_claims() || channel->desks(side).size() + 2 > channel::kDesks ||
       channel->desks(1 - side).size() == channel::kDesks))
    close_to_newcomers(*std::exchange(channel, nullptr));
  if (channel == nullptr) {
    side = 0;
    channel = make({{{&one, wire::Offer::kLaneOfClaims}, {&other, wire::Offer::kLaneOfClaims}}});
    if (channel == nullptr) return false;
    open_[open_by_id_[channel->id()] = families_of(one, other)] = channel;
    if (one.family != other.family) {
      for (const int each : {0, 1}) give_siblings_desks(*channel, each);
    }
  }
  const bool has_all = give_desk(*channel, 1 - side, other, 0) && give_desk(*channel, side, one, 0) &&
                       give_desk(*channel, side, one, lane);
  channel->introduce_to(&one);
  channel->introduce_to(&other);
  // Each of a VM's sessions needs some to be spare, or the next is refused.
  const auto is_short = [](const Vm& vm) { return vm.descriptors->room() < 8 * std::ssize(vm.parties); };
  if (&one == &other || is_short(one.vm) || is_short(other.vm)) close_to_newcomers(*channel);
  for (const Quota& all = *one.vm.descriptors->quota; !open_.empty() && all.free() < all.capacity / 16;)
    close_to_newcomers(*channels_.at(open_by_id_.begin()->first));
  return has_all;
}

bool ChannelTable::give_desk(HeldChannel& channel, int side, Party& party, uint32_t lane) try {
  if (channel.find_desk(side, party, lane)) return true;
  if (!may_have_another(party, channel.vm(1 - side)) || party.vm.descriptors->room() == 0 ||
      !channel.can_pay_for_desk())
    return false;
  channel.add_desk(side, party, lane, bells_.make());
  count_desk(channel, side, party);
  return true;
} catch (const std::runtime_error& error) {
  log::warning("desk_not_made", {{"error", error.what()}});
  return false;
}

// Workers take turns at their service's connections, so a new channel is for all that have been busy lately.
// They are woken, since descriptors that wait in a socket count against the agent's user.
void ChannelTable::give_siblings_desks(HeldChannel& channel, int side) {
  const Party& founder = *channel.ends()[side].party;
  const Clock::time_point lately = Clock::now() - std::chrono::minutes(1);
  for (Party* sibling : founder.vm.parties) {
    if (sibling != &founder && sibling->family == founder.family && sibling->asked_at > lately &&
        channel.desks(side).size() < channel::kDesks / 2 && give_desk(channel, side, *sibling, 0))
      commons_.local(to_local::Notify{sibling->session, wire::Mailbox::kMessages, true});
  }
}

void ChannelTable::end_desk(HeldChannel& channel, int side, uint32_t desk) {
  const Party& party = *channel.desks(side)[desk].party;
  channel.end_desk(side, desk, next_id_++);
  if (!channel.has_party(side, party)) by_party_.at(&party).channels.erase(&channel);
  uncount_desk(channel, side, party);
}

void ChannelTable::count_desk(HeldChannel& channel, int side, const Party& party) {
  OfParty& own = by_party_[&party];
  ++desks_given_;
  own.channels.insert(&channel);
  ++own.count_by_lane[channel.ends()[side].lane];
  ++own.count_by_peer[&channel.vm(1 - side)];
}

void ChannelTable::uncount_desk(const HeldChannel& channel, int side, const Party& party) {
  OfParty& own = by_party_.at(&party);
  count_down(own.count_by_lane, channel.ends()[side].lane);
  count_down(own.count_by_peer, &channel.vm(1 - side));
  if (own.count_by_lane.empty()) by_party_.erase(&party);
}

void ChannelTable::forget_open(const HeldChannel& channel) {
  if (const auto entry = open_by_id_.extract(channel.id())) open_.erase(entry.mapped());
}

void ChannelTable::close_to_newcomers(HeldChannel& channel) {
  forget_open(channel);
  channel.take_no_newcomers();
}

Party* ChannelTable::partner_named(const Party& party, uint64_t name) const {
  const auto found = by_party_.find(&party);
  if (found == by_party_.end()) return nullptr;
  for (const HeldChannel* channel : found->second.channels) {
    for (const int side : {0, 1}) {
      for (const HeldChannel::Desk& desk : channel->desks(side)) {
        if (desk.party != nullptr && desk.name == name && channel->has_party(1 - side, party))
          return desk.party;
      }
    }
  }
  return nullptr;
}

void ChannelTable::count_joins() {
  for (const auto& [id, channel] : channels_) channel->count_joins();
}

HeldChannel* ChannelTable::find_with_room(const HeldChannel::Ends& ends) {
  const auto found = by_ends_.find(ends);
  if (found == by_ends_.end()) return nullptr;
  const auto newest =
      std::find_if(found->second.rbegin(), found->second.rend(), std::mem_fn(&HeldChannel::make_room));
  return newest != found->second.rend() ? *newest : nullptr;
}

// A process can map only so many channels. One VM leaves a fifth of those that others have not taken.
bool ChannelTable::may_have_another(const Party& party, const Vm& peer) const {
  const auto found = by_party_.find(&party);
  if (found == by_party_.end() || !found->second.count_by_peer.contains(&peer)) return true;
  const int64_t unused = int64_t{wire::kMostChannels} - std::ssize(found->second.channels);
  return std::cmp_less(found->second.count_by_peer.at(&peer), 4 * unused);
}

// Channels multiply with one side's processes and lanes. That side's are the new ones, with fewer channels,
// and it pays: a client cannot spend a server's share.
int ChannelTable::founder_of(const HeldChannel::Ends& ends) const {
  const auto rank = [this](const HeldChannel::End& end) {
    const auto found = by_party_.find(end.party);
    const bool has_lane = found != by_party_.end() && found->second.count_by_lane.contains(end.lane);
    return std::pair(has_lane ? found->second.count_by_lane.at(end.lane) : 0,
                     end.party->vm.founding_memory->held.load());
  };
  return rank(ends[1]) < rank(ends[0]) ? 1 : 0;
}

// Whole blocks may take three eighths of the budget, or an eighth of what a memory cgroup allows, and a VM's
// first few channels have them in any case. The channels of a host with thousands of them, which mostly carry
// one connection each, start from seeds.
Pool::Floor ChannelTable::floor_for(const HeldChannel::Ends& ends) const {
  constexpr int64_t kBytes = Pool::bytes_of(Pool::Floor::kBlocks);
  const auto has_plenty = [](const HeldChannel::End& end) {
    MemoryGroup& group = *end.party->memory_group;
    return 7 * (group.share()->held + kBytes) < group.room();
  };
  const auto has_few = [this](const HeldChannel::End& end) {
    return end.party->vm.founding_memory->held <= memory_->capacity / 512;
  };
  const bool are_few =
      (std::ssize(channels_) * kBytes < memory_->capacity / 8 * 3 || std::ranges::all_of(ends, has_few)) &&
      memory_->free() > 4 * kBytes;
  return are_few && std::ranges::all_of(ends, has_plenty) ? Pool::Floor::kBlocks : Pool::Floor::kSeed;
}

std::optional<Pool::Floor> ChannelTable::affordable_floor(const HeldChannel::Ends& ends) const {
  for (const int side : {0, 1}) {
    if (!may_have_another(*ends[side].party, ends[1 - side].party->vm)) return std::nullopt;
  }
  const Vm& vm = ends[founder_of(ends)].party->vm;
  const int64_t room =
      std::min(std::min(vm.founding_memory->room(), spare_bytes()) - HeldChannel::kFirstControlBytes,
               room_in_groups(ends));
  const Pool::Floor floor =
      room < Pool::bytes_of(Pool::Floor::kBlocks) ? Pool::Floor::kSeed : floor_for(ends);
  if (room < Pool::bytes_of(floor) || vm.descriptors->room() < HeldChannel::kFirstDescriptors ||
      channels_.size() >= ChannelFile::most()) {
    return std::nullopt;
  }
  const auto [one, other] = vms_of(ends);
  if (one->supplier != other->supplier || (one->supplier && !one->supplier->prepare({one->id, other->id})))
    return std::nullopt;
  return floor;
}

HeldChannel* ChannelTable::make(const HeldChannel::Ends& ends) try {
  const std::optional<Pool::Floor> floor = affordable_floor(ends);
  if (!floor) return nullptr;
  ChannelName name{channel::kLayoutVersion,      next_id_++,    {ends[0].party->pid, ends[1].party->pid},
                   {ends[0].lane, ends[1].lane}, signer().id(), {netns_of(ends[0]), netns_of(ends[1])}};
  if (ends[0].lane == wire::Offer::kLaneOfClaims) {
    name.names = {ends[0].party->name, ends[1].party->name};
    name.is_wide = has_wide_families_;
  }
  ChannelSupplier* const supplier = ends[0].party->vm.supplier;
  auto bells = supplier ? std::array<base::Descriptor, 2>() : std::array{bells_.make(), bells_.make()};
  base::Descriptor memfd = supplier ? base::Descriptor() : make_channel_memfd(name);
  auto file = supplier ? supplier->take(name.id, {ends[0].party->vm.id, ends[1].party->vm.id})
                       : std::make_shared<ChannelFile>(memfd.get());
  HeldChannel& channel = enter(name.id, ends, std::move(file), founder_of(ends));
  for (const int side : {0, 1}) count_desk(channel, side, *ends[side].party);
  channel.pool().set_price(price_for(channel.pool()));
  promise_slots(channel);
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
  if (!channel->is_claimed()) by_ends_[ends].push_back(channel.get());
  for (const int side : {0, 1}) ++count_by_vm_[&channel->vm(side)];
  probing_.add(*channel);
  size_budget();
  tick_within(kTick);
  if (channels_.size() == 1) watch_for_stalls();
  return *channel;
}

void ChannelTable::adopt(const ChannelName& name, std::shared_ptr<ChannelFile> file,
                         HeldChannel::Desks desks) {
  const auto end_at = [&](int side) {
    return HeldChannel::End{std::ranges::find_if(desks[side], &HeldChannel::Desk::party)->party,
                            name.lanes[side]};
  };
  const HeldChannel::Ends ends{end_at(0), end_at(1)};
  const int founder = founder_of(ends);
  HeldChannel& channel = enter(name.id, ends, std::move(file), founder);
  channel.adopt(std::move(desks));
  promise_slots(channel);
  for_each_party(channel, [&](const Party& party, int side, uint32_t) { count_desk(channel, side, party); });
  probing_.note_change(channel, to_broker::NetworkChanged::kUnwatched);
  const bool has_grown = channel.pool().blocks() > Pool::kFirstBlocks;
  if (has_grown) grown_.insert(&channel);
  // A guest can forge the record of grants, or a whole channel with itself. By the rules nobody gets so much.
  const int64_t held = has_grown ? channel.between_vms().held : channel.vm(founder).founding_memory->held;
  if (held > (automatic_ ? automatic_->ceiling() : memory_->capacity) / 2) drop(channel);
}

void ChannelTable::resume(Party& party) {
  const auto found = by_party_.find(&party);
  if (found == by_party_.end()) return;
  for (HeldChannel* channel : found->second.channels) {
    for_each_party(*channel, [&](const Party& each, int side, uint32_t desk) {
      if (&each == &party) channel->note_mapped(side, desk);
    });
  }
}

HeldChannel* ChannelTable::find(uint64_t id, const Party& party, int side) const {
  const auto found = channels_.find(id);
  return found != channels_.end() && found->second->has_party(side, party) ? found->second.get() : nullptr;
}

void ChannelTable::mapped(Party& party, const wire::Mapped& message) {
  HeldChannel* channel = find(message.channel, party, message.side);
  if (channel == nullptr) return;
  const auto& desks = channel->desks(message.side);
  if (message.desk >= desks.size() || desks[message.desk].party != &party) return;
  if (message.accepted != 0) return channel->note_mapped(message.side, message.desk);
  if (desks[message.desk].is_mapped || std::ranges::count_if(desks, &HeldChannel::Desk::party) == 1)
    return void(drop(*channel, Reason::kDescriptors));
  end_desk(*channel, message.side, message.desk);
}

void ChannelTable::recall(const Vm& vm, const wire::Recall& message) {
  const auto found = channels_.find(message.channel);
  if (found != channels_.end() && &found->second->vm(message.side) == &vm)
    found->second->recall_peer(message.slot, message.side);
}

void ChannelTable::recall(const Vm& vm, const wire::RecallSocket& message) {
  const auto found = vm.slots.find(message.cookie);
  if (found != vm.slots.end()) found->second.channel->recall_both(found->second.slot, found->second.side);
  for (HeldChannel* channel : channels_of(vm)) {
    for (const int side : {0, 1}) {
      if (const auto slot =
              &channel->vm(side) == &vm ? channel->find_claimed(message.cookie, side) : std::nullopt)
        channel->recall_both(*slot, side);
    }
  }
}

std::set<HeldChannel*> ChannelTable::channels_of(const Vm& vm) const {
  std::set<HeldChannel*> own;
  for (const Party* party : vm.parties) {
    if (const auto its = by_party_.find(party); its != by_party_.end())
      own.insert(its->second.channels.begin(), its->second.channels.end());
  }
  return own;
}

void ChannelTable::note_network_change(Vm* vm, uint64_t since) {
  (vm != nullptr ? vm->network_changed : commons_.network_changed) = Clock::now();
  if (vm != nullptr) {
    for (const HeldChannel* channel : channels_of(*vm)) probing_.note_change(*channel, since);
  } else {
    for (const auto& [id, channel] : channels_) probing_.note_change(*channel, since);
  }
}

void ChannelTable::widen(Party& party, const wire::Widen& message) {
  if (HeldChannel* channel = find(message.channel, party, message.side)) channel->widen(party, message);
}

void ChannelTable::probe(Party& party, const wire::Probe& message) {
  if (HeldChannel* channel = find(message.channel, party, message.side)) probing_.hear(message, *channel);
}

void ChannelTable::unanswered(Party& party, const to_broker::Unanswered& message) {
  const int side = find(message.channel, party, 0) != nullptr ? 0 : 1;
  if (HeldChannel* channel = find(message.channel, party, side)) probing_.hear(message, *channel);
}

int64_t ChannelTable::spare_bytes() const {
  return memory_->free() - commons_.promised->held;
}

// Guests claim slots without asking, so each channel has an equal part of a quarter of the free memory.
void ChannelTable::promise_slots(HeldChannel& channel) {
  channel.promise_slots(memory_->free() / 4 / std::ssize(channels_));
}

// Busy channels would fill the budget, so an eighth is kept for new ones. And a reader that never reads
// spends its writer's share, so two VMs get a third of the rest, which leaves the writer room for others.
int64_t ChannelTable::room_to_grow(const HeldChannel& channel, const Vm& payer) const {
  const int64_t free = memory_->free() - memory_->capacity / 8;
  const int64_t held = payer.founding_memory->held + payer.growth_memory->held;
  return std::min({(free - held) / 2, (free - 2 * channel.between_vms().held) / 3, spare_bytes(),
                   room_to_grow_in_groups(channel.ends())});
}

void ChannelTable::grow(Party& party, const wire::Grow& message) {
  const int side = find(message.channel, party, 0) != nullptr ? 0 : 1;
  HeldChannel* const channel = find(message.channel, party, side);
  if (channel == nullptr) return;
  const uint32_t blocks = channel->pool().blocks();
  const auto more = std::min<int64_t>(channel->pool().next_size(price_for(channel->pool())) - blocks,
                                      room_to_grow(*channel, party.vm) / channel::kBlockBytes);
  // If nothing is granted, Header::starved keeps the writers from asking again until the pool's next tick.
  grown_.insert(channel);
  tick_within(kTick);
  if (more <= 0) return;
  channel->grow_to(blocks + more, side);
  if (channel->pool().blocks() > blocks) channel->pool().set_price(price_for(channel->pool()));
}

std::unique_ptr<HeldChannel> ChannelTable::drop(HeldChannel& channel, Reason refusal) {
  const std::vector<Pair> waiting = channel.seal();
  const HeldChannel::Ends ends = channel.ends();
  for_each_party(channel, [&](const Party& party, int side, uint32_t) {
    by_party_.at(&party).channels.erase(&channel);
    uncount_desk(channel, side, party);
  });
  for (const int side : {0, 1}) count_down(count_by_vm_, &channel.vm(side));
  if (!channel.is_claimed() && std::erase(by_ends_.at(ends), &channel) != 0 && by_ends_.at(ends).empty())
    by_ends_.erase(ends);
  forget_open(channel);
  grown_.erase(&channel);
  probing_.remove(channel);
  std::unique_ptr<HeldChannel> dropped = std::move(channels_.extract(channel.id()).mapped());
  if (--between_vms_.at(vms_of(ends)).channels == 0) between_vms_.erase(vms_of(ends));
  for (const Pair& pair : waiting) {
    for (const int side : {0, 1}) {
      Party& party = *ends[side].party;
      refusal == Reason::kNone ? unplaced_(party, pair[side]) : party.refuse(pair[side], refusal);
    }
  }
  return dropped;
}

void ChannelTable::end(HeldChannel& open, const Party* gone) {
  const std::shared_ptr<HeldChannel> channel = drop(open);
  const bool has_lost_party = gone != nullptr && !gone->vm.is_away();
  if (!has_lost_party && !channel->has_unread(0) && !channel->has_unread(1)) return;
  const std::array has_stake{channel->has_stake(0), channel->has_stake(1)};
  for_each_party(*channel, [&](const Party& party, int side, uint32_t desk) {
    if (&party == gone || party.vm.is_away() || !has_stake[side] || channel->desks(side)[desk].lane != 0)
      return;
    ended_.emplace(&party, Ended{channel, side, &channel->vm(1 - side)});
    tick_within(kTick);
  });
}

// A guest can forge such a channel, and so spend its own VM's share.
void ChannelTable::adopt_sealed(Party& party, to_broker::FoundSealed found) {
  if (party.vm.founding_memory->room() == 0 || party.vm.growth_memory->room() == 0) return;
  const uint32_t lane = found.desks[0][0].name != 0 ? wire::Offer::kLaneOfClaims : 0;
  const HeldChannel::Ends ends{{{&party, lane}, {&party, lane}}};
  HeldChannel::Desks desks;
  for (const int side : {0, 1}) {
    for (const auto& each : found.desks[side])
      desks[side].push_back(
          {each.session == party.session ? &party : nullptr, each.session, each.name, each.lane});
  }
  const auto channel = std::make_shared<HeldChannel>(commons_, found.channel, ends, std::move(found.file),
                                                     HeldChannel::Funding{0, Between().share});
  channel->adopt_sealed(std::move(desks));
  ended_.emplace(&party, Ended{channel, found.side, nullptr});
  tick_within(kTick);
}

void ChannelTable::seal_all_of(const Party& party) {
  while (const auto entry = ended_.extract(&party)) {
    if (party.has_died && party.vm.supplier == nullptr)
      entry.mapped().channel->serve_heirs(party, entry.mapped().side);
  }
  while (by_party_.contains(&party)) {
    HeldChannel& channel = **by_party_.at(&party).channels.begin();
    if (!party.has_exited || !channel.can_outlive(party)) {
      end(channel, &party);
      continue;
    }
    for_each_party(channel, [&](const Party& each, int side, uint32_t desk) {
      if (&each == &party) end_desk(channel, side, desk);
    });
  }
}

void ChannelTable::note_departure(const Vm& vm) {
  std::erase_if(ended_, [&vm](const auto& entry) { return entry.second.others_vm == &vm; });
}

void ChannelTable::free_ended() {
  std::erase_if(ended_, [](const auto& entry) {
    const Ended& ended = entry.second;
    if (ended.channel->has_stake(ended.side)) return false;
    ended.channel->pool().release();
    return true;
  });
}

std::vector<const HeldChannel*> ChannelTable::of(const Party& party) const {
  const auto found = by_party_.find(&party);
  if (found == by_party_.end()) return {};
  return {found->second.channels.begin(), found->second.channels.end()};
}

std::vector<const HeldChannel*> ChannelTable::ended() const {
  std::set<const HeldChannel*> channels;
  for (const auto& [party, ended] : ended_) channels.insert(ended.channel.get());
  return {channels.begin(), channels.end()};
}

void ChannelTable::seal_if(const std::function<bool(const HeldChannel&)>& doomed) {
  for (auto next = channels_.begin(); next != channels_.end();) {
    HeldChannel& channel = *(next++)->second;
    if (doomed(channel)) end(channel);
  }
}

void ChannelTable::forbid(std::function<bool(const HeldChannel&)> is_forbidden) {
  is_forbidden_ = std::move(is_forbidden);
  plan_seals();
}

// The quietest go first, while the others still save the host the time for that.
void ChannelTable::plan_seals() {
  constexpr int64_t kCostOfDesk = 2;
  std::vector<std::tuple<bool, double, const HeldChannel*>> in_order;
  const bool is_over_budget = memory_->used > memory_->capacity;
  for (const auto& [id, channel] : channels_) {
    const bool is_forbidden = is_forbidden_(*channel);
    if (!is_forbidden && !is_over_budget) continue;
    const double use = 1.0 + count_busy_slots(*channel);
    in_order.emplace_back(!is_forbidden, use / (is_forbidden ? 1 : channel->charged_bytes()), channel.get());
  }
  std::ranges::sort(in_order);
  std::deque<PacedSeals::Item> items;
  for (const auto& [is_for_budget, use, channel] : in_order) {
    const auto desks = std::ssize(channel->desks(0)) + std::ssize(channel->desks(1));
    items.push_back({channel->id(), std::ssize(channel->live_slots()) + kCostOfDesk * desks});
  }
  paced_.plan(std::move(items));
}

bool ChannelTable::seal_if_due(uint64_t id) {
  const auto found = channels_.find(id);
  if (found == channels_.end()) return false;
  if (is_forbidden_(*found->second)) return end(*found->second), true;
  return memory_->used > memory_->capacity && drop(*found->second, Reason::kBudget) != nullptr;
}

void ChannelTable::size_budget() {
  if (automatic_)
    memory_->capacity =
        automatic_->next(std::ssize(count_by_vm_), std::ssize(channels_), memory_->capacity, memory_->used);
}

void ChannelTable::set_budget(std::optional<int64_t> chosen) {
  automatic_ = chosen ? std::nullopt : std::optional(AutomaticBudget::of_this_host());
  memory_->capacity = chosen.value_or(memory_->capacity);
  size_budget();
  free_ended();
  for (const auto& [id, channel] : channels_) promise_slots(*channel);
  if (memory_->used <= memory_->capacity) return;
  for (const auto& [id, channel] : channels_)
    channel->pool().tick(1, Pool::Floor::kSeed, price_for(channel->pool()));
  plan_seals();
}

void ChannelTable::tick_within(Clock::duration delay) {
  if (timer_.expiry() <= Clock::now() + delay) return;
  timer_.expires_after(delay);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) tick();
  });
}

// Growth is free up to three eighths of the budget. After that a pool pays by the square of its size, so that
// a mesh takes memory in proportion to its channels. That price doubles for each 16th by which a busy mesh
// exceeds its usual memory. From eleven sixteenths of the budget on, every pool pays a price that rises
// eightfold with each 16th of it.
uint32_t ChannelTable::price_for(const Pool& pool) const {
  constexpr int64_t kHighest = 8192;
  constexpr int64_t kUsualChannelBytes = 560 << 10;
  const int64_t used = memory_->used - hoarded_;
  const int64_t usual = std::max(std::ssize(channels_) * kUsualChannelBytes, memory_->capacity * 5 / 8 + 1);
  const int64_t excess = std::clamp<int64_t>(16 * used / usual - 15, 0, 16);
  const int64_t parts = 32 * used / std::max<int64_t>(memory_->capacity, 1);
  const int64_t for_size = parts < 12 ? 1 : int64_t{5} * pool.blocks() * pool.blocks() / 2 << excess;
  const int64_t for_scarcity = int64_t{1} << (parts < 22 ? 0 : std::min<int64_t>((parts - 20) * 3 / 2, 16));
  return std::min(std::max(for_size, for_scarcity), kHighest);
}

// What VMs hold beyond a sixteenth of the budget each. It must not raise the price for the others.
int64_t ChannelTable::count_hoarded() const {
  int64_t bytes = 0;
  for (const auto& [vm, channels] : count_by_vm_)
    bytes +=
        std::max<int64_t>(vm->founding_memory->held + vm->growth_memory->held - memory_->capacity / 16, 0);
  return bytes;
}

void ChannelTable::tick() {
  timer_.expires_at(Clock::time_point::max());
  free_ended();
  size_budget();
  hoarded_ = count_hoarded();
  if (Clock::now() >= next_tick_of_all_ && !ticking_.is_under_way()) tick_all();
  std::erase_if(grown_, [this](HeldChannel* channel) {
    channel->pool().tick(Pool::kLongestHold, floor_for(channel->ends()), price_for(channel->pool()),
                         is_memory_spare());
    return channel->pool().blocks() <= Pool::kFirstBlocks;
  });
  if (!ended_.empty()) tick_within(kTick);
  if (!channels_.empty()) tick_within(grown_.empty() ? kSlowTick : kTick);
}

void ChannelTable::tick_all() {
  next_tick_of_all_ = Clock::now() + kSlowTick - kTick / 2;
  const bool is_crowded = channels_.size() >= kChannelsOfCrowd;
  const uint32_t most_unused = is_crowded && is_memory_spare() ? kSlowTicksInCrowd : kSlowTicksIdle;
  ticking_.begin(kSlowTick / 2, [this, most_unused](const auto& held) {
    HeldChannel& channel = *held;
    if (channel.tick_unused() > most_unused) {
      drop(channel, Reason::kLittleTraffic);
    } else if (!grown_.contains(&channel)) {
      channel.pool().tick(kSlowTicksIdle, floor_for(channel.ends()), price_for(channel.pool()));
    }
  });
  auto next = channels_.lower_bound(next_to_audit_);
  for (size_t audits = 0; audits < kAuditsInSlowTick && next != channels_.end(); ++audits)
    (next++)->second->audit();
  next_to_audit_ = next == channels_.end() ? 0 : next->first;
}

void ChannelTable::watch_for_stalls() {
  next_watch_.expires_after(kTick);
  next_watch_.async_wait([this](std::error_code cancelled) {
    if (cancelled || channels_.empty()) return;
    if (!watching_.is_under_way())
      watching_.begin(kTick / 4, [this](const auto& held) {
        held->recall_stalled();
        promise_slots(*held);
      });
    watch_for_stalls();
  });
}

}  // namespace nearwire::agent
