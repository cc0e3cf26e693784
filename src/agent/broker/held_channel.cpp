#include "agent/broker/held_channel.hpp"

#include <algorithm>
#include <numeric>

#include "agent/channels/ending.hpp"
#include "protocol/channel/host.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {
namespace {

using channel::Channel;
using channel::Header;
using channel::Hold;

constexpr int64_t kPage = 4096;
constexpr int64_t kLaterDesksBytes =
    offsetof(Channel, pool) - offsetof(Channel, later_doorbells) / kPage * kPage;

// The pages before the pool that a channel with so many slots touches.
constexpr int64_t control_bytes(size_t slots) {
  if (slots <= Channel::kEarlySlots) return kPage;
  const size_t later = slots - Channel::kEarlySlots;
  const int64_t last_of_slots = (offsetof(Channel, slots) + slots * sizeof(channel::Slot) - 1) / kPage;
  const int64_t first = offsetof(Channel, later_ends) / kPage;
  const int64_t last = (offsetof(Channel, later_ends) + later * 2 * sizeof(channel::End) - 1) / kPage;
  const int64_t for_cells = slots > Channel::kEarlyCells ? 2 : 0;
  return std::min<int64_t>((std::min(last_of_slots + 1, first) + last - first + 1 + for_cells) * kPage,
                           offsetof(Channel, pool));
}
static_assert(control_bytes(1) == HeldChannel::kFirstControlBytes);

Pool::Accounts accounts_of(const HeldChannel::Ends& ends, const HeldChannel::Funding& funding) {
  Party& one = *ends[0].party;
  Party& other = *ends[1].party;
  Pool::Accounts accounts{{Claim(one.vm.growth_memory), Claim(other.vm.growth_memory),
                           Claim(ends[funding.founder].party->vm.founding_memory)},
                          {}};
  accounts.limits.emplace_back(funding.between_vms);
  accounts.limits.emplace_back(one.memory_group->share());
  if (other.memory_group != one.memory_group) accounts.limits.emplace_back(other.memory_group->share());
  return accounts;
}

}  // namespace

HeldChannel::HeldChannel(Commons& commons, uint64_t id, const Ends& ends, std::shared_ptr<ChannelFile> file,
                         const Funding& funding)
    : commons_(commons),
      id_(id),
      ends_(ends),
      file_(std::move(file)),
      between_vms_(funding.between_vms),
      control_(vm(funding.founder).founding_memory, kFirstControlBytes),
      descriptors_(vm(funding.founder).descriptors),
      pool_(file_, commons.file_errands, accounts_of(ends, funding)),
      recalls_(std::make_shared<SlotRecalls>(commons.loop, file_,
                                             [this](const SlotEnd& end) { return party_of(end); })) {
  for (const int side : {0, 1}) {
    Party* const party = ends[side].party;
    desks_[side].push_back({party, party->session, is_claimed() ? party->name : 0, 0});
  }
  for (const auto& notice : crash_notices_) notice->add(memory().header);
}

HeldChannel::~HeldChannel() {
  for (const auto& notice : crash_notices_) notice->remove(memory().header);
}

void HeldChannel::grant(base::Descriptor memfd, std::array<base::Descriptor, 2> bells, Pool::Floor floor) {
  memfd_ = std::make_shared<base::Descriptor>(std::move(memfd));
  for (const int side : {0, 1}) {
    desks_[side][0].bell = std::make_shared<base::Descriptor>(std::move(bells[side]));
    kept_[side].add(1 + side);
  }
  descriptors_.add(kFirstDescriptors);
  memory().header.layout_version = channel::kLayoutVersion;
  memory().header.state.store(Header::kDisabled);
  memory().header.blocks_wanted.store(Pool::kFirstBlocks);
  pool_.found(floor);
  for (const uint32_t side : {0U, 1U}) send_grant(side, 0, 0);
  if (!is_claimed()) let_go_of_files();
}

void HeldChannel::adopt(Desks desks) {
  desks_ = std::move(desks);
  is_adopted_ = true;
  for (const int side : {0, 1}) {
    for (uint32_t desk = 0; desk < desks_[side].size(); ++desk) {
      if (has_ended(side, desk)) memory().desk(side, desk).state.fetch_or(channel::Desk::kCleared);
    }
    if (has_ended(side, 0)) memory().header.mapped_blocks[side].store(channel::kBlocks);
  }
  pool_.adopt();
  claimable_ = channel::kSlots - memory().slots_withheld.load();
  for (uint32_t slot = 0, count = channel::slots_ever_given(memory()); slot < count; ++slot) {
    if (!is_claimed()) add_lease(commons_.signer.read(memory(), id_, slot));
    for (const int side : {0, 1}) memory().end(slot, side).is_borrowed.store(0);
  }
  control_.add(cost_of_slots(slots()));
  for (const uint32_t slot : live_slots()) {
    if (!is_claimed()) index_sockets(slot);
    recalls_->take_over(ends_of(slot));
  }
}

void HeldChannel::adopt_sealed(Desks desks) {
  desks_ = std::move(desks);
  recalls_.reset();
  pool_.adopt();
  pool_.release();
  for (uint32_t slot = 0, count = channel::slots_ever_given(memory()); slot < count; ++slot)
    add_lease(commons_.signer.read(memory(), id_, slot));
}

SlotEnd HeldChannel::end_of(uint32_t slot, int side) const {
  const channel::Cell cell{is_claimed() ? memory().cell(slot).load() : 0};
  const auto name_at = [&](int which) {
    return cell.desk(which) < desks_[which].size() ? desks_[which][cell.desk(which)].name : kNoName;
  };
  const volatile uint64_t& cookie = memory().end(slot, side).cookie;
  return {&memory(),
          slot,
          static_cast<uint32_t>(side),
          is_claimed() ? cookie : lease(slot).ends[side].cookie,
          {name_at(side), name_at(1 - side)},
          cell.desk(side),
          cell.desk(1 - side)};
}

uint32_t HeldChannel::slots() const {
  return is_claimed() ? channel::slots_ever_given(memory()) : leases_.size();
}

bool HeldChannel::is_live(uint32_t slot) const {
  if (!is_claimed()) return slot < leases_.size() && leases_[slot].is_live;
  const channel::Cell cell{slot < channel::kSlots ? memory().cell(slot).load() : 0};
  return (cell.has(0) && !has_ended(0, cell.desk(0))) || (cell.has(1) && !has_ended(1, cell.desk(1)));
}

Lease HeldChannel::lease(uint32_t slot) const {
  if (!is_claimed()) return slot < leases_.size() ? leases_[slot] : Lease{};
  Lease found{is_live(slot), {}};
  for (const int side : {0, 1}) {
    const volatile channel::End& end = memory().end(slot, side);
    found.ends[side] = {end.cookie, {end.ports[0], end.ports[1]}};
  }
  return found;
}

std::optional<uint32_t> HeldChannel::find_claimed(uint64_t cookie, int side) const {
  for (uint32_t slot = 0, count = is_claimed() ? slots() : 0; slot < count; ++slot) {
    const channel::End& end = memory().end(slot, side);
    if (end.cookie == cookie && end.hold.load() == Hold::kAttached && party_of(end_of(slot, side)) != nullptr)
      return slot;
  }
  return std::nullopt;
}

// Some may be borrowed, so a few do not count.
bool HeldChannel::make_room_for_claims() {
  constexpr uint32_t kFew = 8;
  uint32_t taken = 0;
  for (uint32_t slot = 0, count = slots(); slot < count; ++slot)
    taken += channel::Cell{memory().cell(slot).load()}.is_free() ? 0 : 1;
  if (memory().is_closed() || taken >= channel::kSlots - kFew) return false;
  const uint32_t wanted = std::min(2 * taken + kFew, channel::kSlots);
  if (taken + kFew > claimable_ &&
      cost_of_slots(wanted) <= std::min(control_.share().room(), spare_bytes())) {
    control_.add(cost_of_slots(wanted));
    promise_slots(0);
  }
  return taken < claimable_;
}

void HeldChannel::promise_slots(int64_t most_bytes) {
  if (!is_claimed()) return;
  const int64_t bytes = std::min(most_bytes, spare_bytes() + promised_.amount());
  uint32_t count = channel::kSlots;
  while (count > Channel::kEarlySlots && cost_of_slots(count) > bytes) count -= Channel::kEarlySlots;
  if (std::exchange(claimable_, count) != count) {
    memory().slots_withheld.store(channel::kSlots - count);
    control_.add(cost_of_slots(slots()));
  }
  promised_.add(cost_of_slots(count) - promised_.amount());
}

int64_t HeldChannel::spare_bytes() const {
  return std::max<int64_t>(control_.share().quota->free() - commons_.promised->held, 0);
}

bool HeldChannel::can_pay_for_desk() const {
  return desks_[0].size() + desks_[1].size() > 2 || kLaterDesksBytes <= spare_bytes();
}

void HeldChannel::count_joins() {
  if (!is_claimed() || memory().joins.load() == 0) return;
  commons_.totals.add_pairing(vm(0).spec.name, vm(1).spec.name, memory().joins.exchange(0));
  control_.add(cost_of_slots(slots()));
  unused_ticks_ = 0;
}

// A socket that has left one slot may have another by now.
void HeldChannel::index_sockets(uint32_t slot) {
  for (const SlotEnd& end : ends_of(slot)) {
    if (end.cookie != kNoCookie && !end.shared().has_left())
      ends_[end.side].party->vm.slots[end.cookie] = {this, static_cast<uint16_t>(slot),
                                                     static_cast<uint16_t>(end.side)};
  }
}

void HeldChannel::forget_sockets(uint32_t slot) {
  for (const int side : {0, 1}) {
    auto& index = vm(side).slots;
    const auto found = index.find(lease(slot).ends[side].cookie);
    if (found != index.end() && found->second.channel == this && found->second.slot == slot)
      index.erase(found);
  }
}

std::vector<uint32_t> HeldChannel::live_slots() const {
  std::vector<uint32_t> live;
  for (uint32_t slot = 0, count = slots(); slot < count; ++slot) {
    if (is_live(slot)) live.push_back(slot);
  }
  return live;
}

void HeldChannel::add_lease(const Lease& lease) {
  leases_.push_back(lease);
  control_.add(cost_of_slots(leases_.size()));
}

int64_t HeldChannel::cost_of_slots(size_t slots) const {
  const int64_t for_desks = desks_[0].size() + desks_[1].size() > 2 ? kLaterDesksBytes : 0;
  return std::max<int64_t>(control_bytes(slots) + for_desks - control_.amount(), 0);
}

bool HeldChannel::may_have_slots(size_t slots) const {
  return slots <= channel::kSlots && cost_of_slots(slots) <= spare_bytes();
}

// Guests write those cache lines, so reading them all for each connection would cost more than its pairing.
bool HeldChannel::make_room() {
  constexpr size_t kSlotsReadForEach = 16;
  if ((memory().header.state.load() & Header::kSealed) != 0)
    return false;  // by a late search for orphans, or by a guest
  size_t used = waiting_.size();
  if (++unreaped_ * kSlotsReadForEach < leases_.size() && may_have_slots(used + leases_.size() + 1))
    return true;
  unreaped_ = 0;
  const bool may_free = file_->slot_errands == 0;
  for (uint32_t slot = 0; slot < leases_.size(); ++slot) {
    if (may_free && is_live(slot) && channel::slot_is_vacated(memory(), slot)) {
      forget_sockets(slot);
      leases_[slot].is_live = false;
    }
    used += is_live(slot) ? 1 : 0;
  }
  return may_have_slots(used + 1);
}

void HeldChannel::admit(const Pair& pair) {
  if (is_enabled()) return attach(pair);
  waiting_.push_back(pair);
  control_.add(cost_of_slots(live_slots().size() + waiting_.size()));
}

void HeldChannel::note_mapped(int side, uint32_t desk) {
  if (std::exchange(desks_[side][desk].is_mapped, true)) return;
  is_adopted_ ? settle_adopted_slots(side, desk) : introduce_to(desks_[side][desk].party);
  if (std::exchange(mapped_[side], true) || !is_enabled()) return;
  memory().header.state.fetch_and(~Header::kDisabled);
  descriptors_.add(-descriptors_.amount());
  for (const Pair& pair : std::exchange(waiting_, {})) attach(pair);
}

// A guest reads all that the earlier agent sent it before it calls this one. So a slot that it has neither
// taken nor declined by now is one of which it was never told, and the other end must stop waiting for it.
// Whatever Recall it sent since the adoption was lost too.
void HeldChannel::settle_adopted_slots(int side, uint32_t desk) {
  for (const uint32_t slot : live_slots()) {
    if (is_claimed() && memory().desk_in(slot, side) != desk) continue;
    if (auto& hold = memory().end(slot, side).hold; hold.load() == Hold::kGranted && !is_claimed()) {
      seal_slot(memory(), slot);
      hold.store(Hold::kLeft);
    }
    recalls_->take_over(ends_of(slot));
  }
}

void HeldChannel::recall_peer(uint32_t slot, int asker) {
  // An open ring may be another connection's, which took the slot after the guest wrote its message.
  if (is_live(slot) && (memory().end(slot, asker).hold.load() == Hold::kAttached ||
                        channel::Tail{memory().slots[slot].ring[asker].tail.load()}.sealed()))
    recalls_->recall_peer(ends_of(slot), asker);
}

void HeldChannel::recall_both(uint32_t slot, int asker) {
  if (is_live(slot)) recalls_->recall_both(ends_of(slot), asker);
}

// Each end of an honest slot needs two at most. A guest that repeats itself must not queue them without end.
bool HeldChannel::has_room_for_errand() const {
  return std::cmp_less_equal(file_->slot_errands.load(), 4 * slots());
}

void HeldChannel::widen(const Party& party, const wire::Widen& message) {
  if (!is_live(message.slot) || !has_room_for_errand()) return;
  if (const SlotEnd end = end_of(message.slot, message.side); party_of(end) == &party)
    commons_.local(to_local::Widen{party.session, KeptSlots(file_), end, message});
}

void HeldChannel::attach(const Pair& pair) {
  const auto slot =
      static_cast<uint16_t>(std::ranges::find(leases_, false, &Lease::is_live) - leases_.begin());
  if (slot == leases_.size()) add_lease({});
  Lease& lease = leases_[slot] = {.is_live = true, .ends = {}};
  channel::reset_slot(whole_view(memory()), slot);
  for (const int side : {0, 1}) {
    lease.ends[side] = {pair[side].cookie, {pair[side].local.port, pair[side].remote.port}};
    memory().end(slot, side).descriptor.store(pair[side].descriptor);
  }
  commons_.signer.write(memory(), id_, slot, lease);
  index_sockets(slot);
  commons_.totals.add_pairing(vm(0).spec.name, vm(1).spec.name);
  unused_ticks_ = 0;
  constexpr int64_t kMostSettledMs = 5000;  // an unpaired connection gets no probes
  const auto since = std::max({ends_[0].party->began, ends_[1].party->began, commons_.network_changed,
                               vm(0).network_changed, vm(1).network_changed});
  const auto settled_ms = static_cast<uint32_t>(
      std::min<int64_t>((Clock::now() - since) / std::chrono::milliseconds(1), kMostSettledMs));
  for (const uint16_t side : {0, 1}) {
    const wire::Attach attach{.side = side,
                              .slot = slot,
                              .channel = id_,
                              .token = pair[side].token,
                              .settled_ms = settled_ms,
                              .network_changes = memory().network_changes.load()};
    commons_.local(to_local::Tell{ends_[side].party->session, attach, {}, pair[side].cookie});
  }
}

void HeldChannel::grow_to(uint32_t blocks, int payer) {
  const std::array mapped{memory().header.mapped_blocks[0].load(), memory().header.mapped_blocks[1].load()};
  const uint32_t count = std::min({blocks, mapped[0], mapped[1], channel::kBlocks});
  memory().header.blocks_wanted.store(blocks);
  if (count > pool_.blocks()) pool_.grow_to(count, payer);
  for (const int side : {0, 1}) {
    if (mapped[side] < channel::blocks_to_map(blocks))
      commons_.local(
          to_local::Notify{ends_[side].party->session, wire::Mailbox::kGrowth, desks_[side].size() > 1});
  }
}

std::vector<Pair> HeldChannel::seal() {
  memory().grants.unfinished.fetch_or(channel::Grants::kEnding);
  count_joins();
  promised_.add(-promised_.amount());
  recalls_.reset();
  let_go_of_files();
  std::vector<Sealing::Part> parts = seal_slots(live_slots());
  std::vector<uint32_t> all(slots());
  std::iota(all.begin(), all.end(), 0);
  // A guest that makes no call keeps its mapping, and so does one with unread bytes. A departure has time
  // only for those.
  if ((!vm(0).is_away() && !vm(1).is_away()) || has_unread(0) || has_unread(1)) pool_.release();
  commons_.sealing.begin(id_, file_, {std::move(all)}, std::move(parts), clearings_.lock());
  return std::exchange(waiting_, {});
}

void HeldChannel::serve_heirs(const Party& dead, int side) const {
  for (uint32_t desk = 0; desk < desks_[side].size(); ++desk) {
    if (desks_[side][desk].session != dead.session) continue;
    std::vector<SlotEnd> readers;
    for (const uint32_t slot : live_slots()) readers.push_back(end_of(slot, side));
    std::erase_if(readers, [desk](const SlotEnd& end) {
      return end.desk != desk || !channel::has_unread(end.incoming());
    });
    if (!readers.empty())
      commons_.local(
          to_local::BeginSeal{dead.session, KeptSlots(file_), std::move(readers), id_, side, desk});
  }
  commons_.local(to_local::EndSeal{id_});
}

// Idle connections have no unread bytes, so their slots are read only now and then, for a lost wire::Recall.
void HeldChannel::recall_stalled() {
  constexpr uint32_t kLooksForAll = 8;
  count_joins();
  if ((++looks_ + id_) % kLooksForAll != 0 && !recalls_->has_suspects() && pool_.is_all_free()) return;
  recalls_->begin_look();
  for (const uint32_t slot : live_slots()) recalls_->look_at(ends_of(slot));
}

uint32_t HeldChannel::tick_unused() {
  const uint32_t count = slots();
  uint32_t slot = 0;
  while (slot < count && (!is_live(slot) || channel::slot_is_vacated(memory(), slot))) ++slot;
  unused_ticks_ = slot < count ? 0 : unused_ticks_ + 1;
  return unused_ticks_;
}

void HeldChannel::audit() {
  control_.add(cost_of_slots(slots()));
  if (file_->resident_bytes() > charged_bytes()) pool_.punch_strays();
}

bool HeldChannel::carries_any_of(const std::set<uint16_t>& ports) const {
  if (ports.empty()) return false;
  // A lease that a guest has spoilt may be of any port.
  const auto in_end = [&](const Lease::End& end) {
    return end.cookie == kNoCookie || ports.contains(end.ports[0]) || ports.contains(end.ports[1]);
  };
  const auto in_offer = [&](const wire::Offer& offer) {
    return ports.contains(offer.local.port) || ports.contains(offer.remote.port);
  };
  return std::ranges::any_of(live_slots(),
                             [&](uint32_t slot) { return std::ranges::any_of(lease(slot).ends, in_end); }) ||
         std::ranges::any_of(waiting_, [&](const Pair& pair) { return std::ranges::any_of(pair, in_offer); });
}

bool HeldChannel::has_unread(int side) const {
  return std::ranges::any_of(live_slots(), [&](uint32_t slot) {
    return !memory().end(slot, side).has_left() && channel::has_unread(memory().slots[slot].ring[side]);
  });
}

bool HeldChannel::has_stake(int side) const {
  return std::ranges::any_of(live_slots(), [&](uint32_t slot) {
    return !memory().end(slot, side).has_left() &&
           (std::ranges::any_of(memory().slots[slot].ring, channel::has_unread) ||
            memory().end(slot, 1 - side).run() != channel::Run::kNone);
  });
}

}  // namespace nearwire::agent
