#include "guest/link/mapping.hpp"

#include <fcntl.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <span>

#include "guest/link/growable.hpp"
#include "guest/link/hang_up.hpp"
#include "guest/link/meeting.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {

constinit Mapping* mappings;
constinit Atomic<uint32_t> mappings_reach;
MappingSet live_mappings;
MappingSet ended_mappings;
MappingSet relayed_mappings;

namespace {

using channel::Channel;

constexpr size_t kControlBytes = offsetof(Channel, pool);
static_assert(sizeof(Channel) <= kMostGrowableBytes);
// Channels may take this part of the address space that RLIMIT_AS allows, and this part of what the program
// leaves unused. They give way when it needs more (process/address_space.hpp), but a growing stack cannot
// ask, and unread bytes stay where they are.
constexpr size_t kPartOfAddressSpace = 16;
constexpr size_t kPartOfUnusedSpace = 4;

size_t address_space;  // what all of `mappings` take

// Of the live mappings' other sides, or 0. They lie apart, so that a search touches few lines.
uint64_t peers_namespaces[kMaxMappings];
Atomic<uint32_t> names_in_use;

using Names = uint64_t[channel::kDesks];

// They follow all of `mappings`, since only a claim reads them.
Names& names_of(const Mapping& mapping) {
  return reinterpret_cast<Names*>(mappings + kMaxMappings)[index_of(mapping)];
}

void set_peers_netns(const Mapping& mapping, uint64_t netns) {
  uint64_t& own = peers_namespaces[index_of(mapping)];
  if (own == netns) return;
  names_in_use.store(names_in_use.load() + (netns != 0 ? 1 : -1));
  own = netns;
}

template <typename Visit>
void for_each_desk(uint64_t desks, Visit visit) {
  for (; desks != 0; desks &= desks - 1) visit(static_cast<uint32_t>(std::countr_zero(desks)));
}

void add_peer(Mapping& mapping, uint32_t desk, uint64_t name, int bell) {
  if (mapping.their_bells[desk] >= 0) return;
  const int copy = private_copy(bell);
  if (copy < 0) return;
  const Locked locked(mapping.their_bell_lock);
  mapping.their_bells[desk] = copy;
  mapping.peers |= uint64_t{1} << desk;
  if (name != 0) names_of(mapping)[desk] = name;
}

void forget_peer(Mapping& mapping, uint32_t desk) {
  const Locked locked(mapping.their_bell_lock);
  while (mapping.ringers.load() != 0) nap(20 * kMicrosecond);
  close_private(mapping.their_bells[desk]);
  mapping.peers &= ~(uint64_t{1} << desk);
}

channel::Desk& own_desk(const Mapping& mapping) {
  return mapping.shared->desk(mapping.side, mapping.desk);
}

size_t bytes_with(uint32_t blocks) {
  return kControlBytes + size_t{blocks} * channel::kBlockBytes;
}

// What the whole process has mapped, or 0 if /proc does not tell.
size_t size_of_process() {
  char text[24] = {};
  int file = make_private(open_own(SYS_open, "/proc/self/statm", O_RDONLY | O_CLOEXEC));
  sys(SYS_read, file, text, sizeof text);
  close_private(file);
  size_t pages = 0;
  std::from_chars(text, text + sizeof text, pages);
  return pages * kPageBytes;
}

// Growth leaves a quarter of the allowance for new channels.
bool may_take(size_t bytes, bool is_growth = false) {
  const size_t limit = address_space_limit();
  if (limit == RLIM_INFINITY) return true;
  const size_t unused = limit - std::min(limit, size_of_process()) + address_space;
  const size_t allowance = std::min(limit / kPartOfAddressSpace, unused / kPartOfUnusedSpace);
  return address_space + bytes <= allowance / 4 * (is_growth ? 3 : 4);
}

bool map_blocks(Mapping& mapping, uint32_t blocks) {
  const size_t before = bytes_with(mapping.view.mapped_blocks.load());
  if (blocks > mapping.most_blocks || bytes_with(blocks) <= before ||
      !lengthen(mapping.shared, before, bytes_with(blocks)))
    return false;
  address_space += bytes_with(blocks) - before;
  mapping.view.mapped_blocks.store(blocks);
  return true;
}

// Maps well ahead of the agent's grants if the limit allows, and otherwise just as far as it wants to grant.
bool map_ahead(Mapping& mapping) {
  channel::Header& header = mapping.shared->header;
  const uint32_t wanted = std::min(header.blocks_wanted.load(), mapping.most_blocks);
  const uint32_t before = mapping.view.mapped_blocks.load();
  for (const uint32_t blocks : {std::min(channel::blocks_to_map(wanted), mapping.most_blocks), wanted}) {
    const bool is_growth = before > 0 || blocks > wanted;
    if (blocks <= before || !may_take(bytes_with(blocks) - bytes_with(before), is_growth)) continue;
    if (!map_blocks(mapping, blocks)) continue;
    header.mapped_blocks[mapping.side].store(blocks);
    return true;
  }
  return false;
}

bool map_whole(Mapping& mapping) {
  return may_take(sizeof(Channel::pool)) && map_blocks(mapping, channel::kBlocks);
}

Mapping* unused_mapping() {
  constexpr size_t kBytes = kMaxMappings * (sizeof(Mapping) + sizeof(Names));
  if (mappings == nullptr) mappings = static_cast<Mapping*>(map_private(kBytes));
  if (mappings == nullptr) return nullptr;
  for (Mapping& mapping : std::span(mappings, kMaxMappings)) {
    if (mapping.in_use) continue;
    mappings_reach.store(std::max(mappings_reach.load(), index_of(mapping) + 1));
    return &mapping;
  }
  return nullptr;
}

// Closing any descriptor of the bell drops the lock, and a process that is both sides has several.
void lock_bell(Mapping& mapping) {
  if (const Mapping* other = find_mapping(mapping.id, 1 - mapping.side)) {
    own_desk(*other).has_locked_bell.store(0);
  } else if (!mapping.joins_two_kernels && set_process_mark(mapping.bell, wire::kHolderMark)) {
    own_desk(mapping).has_locked_bell.store(1);
  }
}

void close_bells(Mapping& mapping) {
  set_peers_netns(mapping, 0);
  close_private(mapping.bell);
  if (mapping.joins_two_kernels) {
    mapping.device_bell.close();
    relayed_mappings.remove(index_of(mapping));
  }
  for_each_desk(mapping.peers, [&](uint32_t desk) { forget_peer(mapping, desk); });
}

void clear(Mapping& mapping) {
  live_mappings.remove(index_of(mapping));
  close_bells(mapping);
  if (mapping.shared != nullptr) {
    const size_t pool_bytes = bytes_with(mapping.view.mapped_blocks.exchange(0)) - kControlBytes;
    if (pool_bytes > 0) sys(SYS_munmap, mapping.shared->pool, pool_bytes);
    address_space -= pool_bytes;
    map_growable(-1, 0, kControlBytes, index_of(mapping), mapping.shared);
  }
  ended_mappings.remove(index_of(mapping));
  mapping.in_use = false;
}

bool map_shared(Mapping& mapping, int memory, bool is_whole) {
  if (!mapping.sockets.prepare()) return false;
  if (mapping.shared == nullptr && !may_take(kControlBytes)) return false;
  void* shared = map_growable(memory, 0, kControlBytes, index_of(mapping), mapping.shared);
  if (shared == nullptr) return false;
  if (mapping.shared == nullptr) address_space += kControlBytes;
  mapping.shared = static_cast<Channel*>(shared);
  mapping.view = {mapping.shared, {}};
  mapping.own_doorbell = &mapping.shared->doorbell_of(mapping.side, mapping.desk);
  // A child, which may become another user, must not see its parent's other connections.
  sys(SYS_madvise, shared, kControlBytes, MADV_DONTFORK);
  return mapping.shared->header.layout_version == channel::kLayoutVersion && !mapping.sealed() &&
         (is_whole ? map_whole(mapping) : map_ahead(mapping));
}

}  // namespace

// The flag is read again, since a living peer clears it before it closes its bell.
bool Mapping::has_peer_died(uint32_t slot) {
  const uint32_t peers_desk = peers_desk_in(slot);
  const channel::Desk& peer = shared->desk(1 - side, peers_desk);
  return with_their_bell(peers_desk, [&](int their_bell) {
    return peer.has_died() || (!sealed() && peer.has_locked_bell.load() != 0 && their_bell >= 0 &&
                               !find_mark(their_bell, wire::kHolderMark) && peer.has_locked_bell.load() != 0);
  });
}

// With no lock to go by, the agent's word follows the reset.
bool Mapping::has_peer_been_killed(uint32_t slot) {
  const channel::Desk& peer = peer_in(slot);
  while (!sealed() && !peer.has_died() && peer.has_locked_bell.load() == 0 && nap_within_ration()) {
  }
  return has_peer_died(slot) && (shared->header.state.load() & channel::Header::kCrashed) == 0;
}

// Threads may race for the count, which only makes the ration inexact.
bool Mapping::nap_within_ration() {
  constexpr uint32_t kNapsPerSecond = 500;
  if (const int64_t now = rough_now(); now - naps_since > kSecond) {
    naps_since = now;
    naps = 0;
  }
  if (naps >= kNapsPerSecond) return false;
  ++naps;
  nap(50 * kMicrosecond);
  return true;
}

bool Tenants::prepare() {
  if (later_ == nullptr)
    later_ = static_cast<Atomic<Socket*>*>(map_private(channel::kSlots * sizeof *later_));
  return later_ != nullptr;
}

void Tenants::forget() {
  for (uint32_t slot = 0; slot < reach_; ++slot) {
    if (at(slot) != nullptr) set(slot, nullptr);
  }
}

size_t address_space_limit() {
  rlimit limit{};
  sys(SYS_prlimit64, 0, RLIMIT_AS, nullptr, &limit);
  return limit.rlim_cur;
}

Mapping* map_channel(const wire::Grant& grant, const int (&descriptors)[3], int session) {
  Mapping* mapping = unused_mapping();
  if (mapping != nullptr) {
    mapping->id = grant.channel;
    mapping->side = grant.side % 2;
    mapping->desk = grant.desk % channel::kDesks;
    mapping->lane = static_cast<uint8_t>(grant.lane);
    mapping->most_blocks = grant.most_blocks != 0 ? grant.most_blocks : channel::kBlocks;
    mapping->naps_since = 0;
    mapping->onlookers = 0;
    mapping->bell = private_copy(descriptors[1]);
    std::ranges::fill(mapping->their_bells, -1);
    add_peer(*mapping, grant.peers_desk % channel::kDesks, grant.peers_name,
             grant.doorbell_value != 0 ? session : descriptors[2]);
    mapping->joins_two_kernels =
        grant.doorbell_value != 0 && mapping->device_bell.open(descriptors[2], grant.doorbell_value);
    mapping->in_use = mapping->bell >= 0 && mapping->peers != 0 &&
                      (grant.doorbell_value == 0 || mapping->joins_two_kernels) &&
                      map_shared(*mapping, descriptors[0], grant.maps_whole != 0);
    if (mapping->in_use) {
      ring_futex_flags = mapping->joins_two_kernels ? FUTEX_PRIVATE_FLAG : 0;
      live_mappings.add(index_of(*mapping));
      set_peers_netns(*mapping, grant.peers_netns);
      note_answer_from(grant.peers_netns);
      own_desk(*mapping).known.store(mapping->peers);
    } else {
      clear(*mapping);
    }
  }
  for (const int descriptor : descriptors) sys(SYS_close, descriptor);
  if (mapping == nullptr || !mapping->in_use) return nullptr;
  lock_bell(*mapping);
  return mapping;
}

Mapping* find_mapping(uint64_t id, uint32_t side, uint32_t desk) {
  Mapping* found = nullptr;
  live_mappings.for_each([&](Mapping& mapping) {
    if (mapping.id == id && mapping.side == side && mapping.desk == desk) found = &mapping;
  });
  return found;
}

// Newcomers take the places of the dead, so the bells of those are closed here.
void introduce(const wire::Introduction& message, std::span<const int> bells) {
  if (Mapping* mapping = find_mapping(message.channel, message.side, message.desk)) {
    for_each_desk(mapping->peers, [&](uint32_t desk) {
      if (mapping->shared->desk(1 - mapping->side, desk).state.load() != 0) forget_peer(*mapping, desk);
    });
    note_answer_from(peers_namespaces[index_of(*mapping)]);
    size_t next = 0;
    for_each_desk(message.peers_desks, [&](uint32_t desk) {
      if (next < bells.size()) add_peer(*mapping, desk, message.names[next], bells[next]);
      ++next;
    });
    own_desk(*mapping).known.store(mapping->peers);
  }
  for (const int bell : bells) sys(SYS_close, bell);
}

uint64_t desks_named(const Mapping& mapping, uint64_t name) {
  uint64_t named = 0;
  for_each_desk(mapping.peers, [&](uint32_t desk) {
    if (names_of(mapping)[desk] == name && mapping.shared->desk(1 - mapping.side, desk).state.load() == 0)
      named |= uint64_t{1} << desk;
  });
  return named;
}

Mapping* next_mapping_with(uint64_t netns, const Mapping* last) {
  const uint32_t reach = mappings_reach.load();
  for (uint32_t index = last != nullptr ? index_of(*last) + 1 : 0; index < reach; ++index) {
    if (peers_namespaces[index] == netns) return &mappings[index];
  }
  return nullptr;
}

bool has_met_anyone() {
  return names_in_use.load() != 0;
}

void map_ahead_of_growth() {
  live_mappings.for_each([](Mapping& mapping) {
    // The agent has left this set if it could grant nothing. Now the writers may ask again.
    if (map_ahead(mapping)) mapping.shared->header.starved.store(0);
  });
}

void end_mapping(Mapping& mapping) {
  own_desk(mapping).has_locked_bell.store(0);
  own_desk(mapping).known.store(0);
  if (mapping.onlookers == 0) return clear(mapping);
  live_mappings.remove(index_of(mapping));
  ended_mappings.add(index_of(mapping));
  close_bells(mapping);
}

void forget_mappings() {
  for (MappingSet* set : {&ended_mappings, &live_mappings}) {
    set->for_each([](Mapping& mapping) {
      mapping.forget_ringers();
      mapping.onlookers = 0;
      mapping.sockets.forget();
      clear(mapping);
    });
  }
}

void let_go(Mapping& mapping) {
  if (--mapping.onlookers == 0 && ended_mappings.has(index_of(mapping))) clear(mapping);
}

}  // namespace nearwire::guest
