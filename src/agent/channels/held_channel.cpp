#include "agent/channels/held_channel.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Channel;
using channel::Header;
using channel::Tenancy;

constexpr int64_t kPage = 4096;

// The pages before the pool that a channel with so many slots touches.
constexpr int64_t control_bytes(size_t slots) {
  const int64_t last_of_slots = (offsetof(Channel, slots) + slots * sizeof(channel::Slot) - 1) / kPage;
  if (slots <= Channel::kEarlySlots) return kPage;
  const size_t later = slots - Channel::kEarlySlots;
  const int64_t first = offsetof(Channel, later_tenancies) / kPage;
  const int64_t last = (offsetof(Channel, later_tenancies) + later * 2 * sizeof(Tenancy) - 1) / kPage;
  return (std::min(last_of_slots + 1, first) + last - first + 1) * kPage;
}

base::Descriptor make_memfd(const ChannelName& name) {
  base::Descriptor memfd(base::check(memfd_create(name.text().c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING),
                                     "cannot make a channel"));
  base::check(ftruncate(memfd.get(), sizeof(Channel)), "cannot size a channel");
  base::check(fcntl(memfd.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
              "cannot seal a memfd");
  return memfd;
}

MappedFile<Channel> map_channel(int memfd) {
  auto memory = map_file<Channel>(memfd);
  if (!memory) base::fail_errno("cannot map a channel");
  return memory;
}

}  // namespace

const int64_t HeldChannel::kFirstBytes =
    control_bytes(1) + int64_t{Pool::kFirstBlocks} * channel::kBlockBytes;

HeldChannel::HeldChannel(uint64_t id, const Ends& ends, int payer,
                         const std::array<Session::Enclosures::value_type, 2>& bells, RunningTotals& totals)
    : id_(id),
      ends_(ends),
      totals_(totals),
      memfd_(std::make_shared<base::Descriptor>(
          make_memfd({channel::kLayoutVersion,
                      id,
                      {ends[0].session->process().pid(), ends[1].session->process().pid()}}))),
      memory_(map_channel(memfd_->get())),
      control_(vm(payer).founding_memory, control_bytes(1)),
      descriptors_(vm(payer).descriptors, kDescriptors),
      pool_(*memory_, memfd_->get(),
            {Claim(vm(0).growth_memory), Claim(vm(1).growth_memory), Claim(vm(payer).founding_memory)}) {
  memory_->header.layout_version = channel::kLayoutVersion;
  pool_.grant(Pool::kFirstBlocks, Pool::kFounder);
  for (const uint32_t side : {0U, 1U}) {
    ends_[side].session->send(wire::Grant{.side = side, .channel = id},
                              {memfd_, bells[side], bells[1 - side]});
  }
}

// Guests write those cache lines, so reading them all for each connection would cost more than its pairing.
bool HeldChannel::make_room() {
  constexpr size_t kSlotsReadForEach = 16;
  size_t used = waiting_.size();
  if (++unreaped_ * kSlotsReadForEach < leases_.size() && used + leases_.size() < channel::kSlots)
    return true;
  unreaped_ = 0;
  for (uint32_t slot = 0; slot < leases_.size(); ++slot) {
    bool& live = leases_[slot].live;
    live = live && !channel::slot_is_vacated(*memory_, slot);
    used += live ? 1 : 0;
  }
  return used < channel::kSlots;
}

void HeldChannel::admit(const Pair& pair) {
  is_enabled() ? attach(pair) : waiting_.push_back(pair);
}

void HeldChannel::note_mapped(int side) {
  if (std::exchange(mapped_[side], true) || !is_enabled()) return;
  descriptors_.add(1 - kDescriptors);
  for (const Pair& pair : std::exchange(waiting_, {})) attach(pair);
}

void HeldChannel::note_unread(uint32_t slot, int side) {
  if (slot >= leases_.size() || !leases_[slot].live) return;
  // The slot may have gone to another connection since the guest wrote.
  channel::Ring& ring = memory_->slots[slot].ring[side];
  if (channel::Tail{ring.tail.load()}.sealed() && channel::seal(ring) != 0) set_linger(tenant(slot, side));
}

void HeldChannel::attach(const Pair& pair) {
  const auto slot = static_cast<uint16_t>(std::ranges::find(leases_, false, &Lease::live) - leases_.begin());
  if (slot == leases_.size()) {
    leases_.emplace_back();
    control_.add(control_bytes(leases_.size()) - control_.amount());
  }
  leases_[slot] = {true,
                   {pair[0].cookie, pair[1].cookie},
                   {pair[0].local.port, pair[0].remote.port, pair[1].local.port, pair[1].remote.port},
                   0};
  channel::reset_slot(*memory_, slot);
  for (const int side : {0, 1}) {
    memory_->tenancy(slot, side).descriptor.store(pair[side].descriptor);
    memory_->tenancy(slot, side).cookie = pair[side].cookie;
  }
  totals_.add_pairing(vm(0).spec.name, vm(1).spec.name);
  unused_ticks_ = 0;
  for (const uint16_t side : {0, 1}) {
    ends_[side].session->send(
        wire::Attach{.side = side, .slot = slot, .channel = id_, .token = pair[side].token});
  }
}

Tenant HeldChannel::tenant(uint32_t slot, int side) const {
  return {vm(side), ends_[side].session->process(), memory_->tenancy(slot, side),
          leases_[slot].cookies[side]};
}

std::vector<Pair> HeldChannel::seal() {
  const std::array dead{ends_[0].session->has_ended(), ends_[1].session->has_ended()};
  const auto each_ring = [&](auto visit) {
    for (uint32_t slot = 0; slot < leases_.size(); ++slot) {
      if (!leases_[slot].live) continue;
      for (const int side : {0, 1}) visit(memory_->slots[slot].ring[side], slot, side);
    }
  };
  for (const int side : {0, 1}) {
    if (dead[side]) header().state.fetch_or(Header::died(side));
  }
  each_ring([&](channel::Ring& ring, uint32_t slot, int side) {
    if (channel::seal(ring) != 0 && !dead[side]) set_linger(tenant(slot, side));
  });
  header().state.fetch_or(Header::kSealed);
  mark_sealed(memfd_->get());
  each_ring([](channel::Ring& ring, uint32_t, int) { wake_sleepers(ring); });
  for (const End& end : ends_) end.session->announce_seal();
  return std::exchange(waiting_, {});
}

void HeldChannel::probe(Clock::duration interval) {
  // Channels that were made together should not come due together.
  constexpr int kPhases = 32;
  const auto now = Clock::now();
  const int phase = was_probed_ ? 0 : static_cast<int>(id_ % kPhases);
  if (now - probed_ < interval - interval * phase / kPhases) return;
  probed_ = now;
  was_probed_ = true;
  for (uint32_t slot = 0; slot < leases_.size(); ++slot) {
    if (!leases_[slot].live) continue;
    uint32_t written = 0;
    for (const channel::Ring& ring : memory_->slots[slot].ring)
      written += channel::Tail{ring.tail.load()}.written();
    if (std::exchange(leases_[slot].written_at_probe, written) != written) send_probe(tenant(slot, 0));
  }
}

uint32_t HeldChannel::tick_unused() {
  uint32_t slot = 0;
  while (slot < leases_.size() && (!leases_[slot].live || channel::slot_is_vacated(*memory_, slot))) ++slot;
  unused_ticks_ = slot < leases_.size() ? 0 : unused_ticks_ + 1;
  return unused_ticks_;
}

bool HeldChannel::carries_port(uint16_t port) const {
  const auto in_lease = [&](const Lease& lease) {
    return lease.live && std::ranges::count(lease.ports, port) > 0;
  };
  const auto in_offer = [&](const wire::Offer& offer) {
    return offer.local.port == port || offer.remote.port == port;
  };
  return std::ranges::any_of(leases_, in_lease) ||
         std::ranges::any_of(waiting_, [&](const Pair& pair) { return std::ranges::any_of(pair, in_offer); });
}

size_t HeldChannel::connections() const {
  const auto in_use = [](const Tenancy& tenancy) {
    return (tenancy.state.load() & (Tenancy::kAttached | Tenancy::kLeft)) == Tenancy::kAttached;
  };
  size_t count = 0;
  for (uint32_t slot = 0; slot < leases_.size(); ++slot) {
    count +=
        leases_[slot].live && in_use(memory_->tenancy(slot, 0)) && in_use(memory_->tenancy(slot, 1)) ? 1 : 0;
  }
  return count;
}

int64_t HeldChannel::resident_bytes() const {
  struct stat file {};
  fstat(memfd_->get(), &file);
  return file.st_blocks * S_BLKSIZE;
}

}  // namespace nearwire::agent
