#include "guest/link/mapping.hpp"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <span>

#include "guest/link/growable.hpp"
#include "guest/link/hang_up.hpp"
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
uint64_t peers_names[kMaxMappings];
Atomic<uint32_t> names_in_use;

void set_peers_name(const Mapping& mapping, uint64_t name) {
  uint64_t& own = peers_names[index_of(mapping)];
  if (own == name) return;
  names_in_use.store(names_in_use.load() + (name != 0 ? 1 : -1));
  own = name;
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

Mapping* unused_mapping() {
  if (mappings == nullptr) mappings = static_cast<Mapping*>(map_private(kMaxMappings * sizeof(Mapping)));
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
    mapping.shared->has_locked_bell[other->side].store(0);
  } else if (!mapping.joins_two_kernels && set_process_mark(mapping.bell, wire::kHolderMark)) {
    mapping.shared->has_locked_bell[mapping.side].store(1);
  }
}

void close_bells(Mapping& mapping) {
  set_peers_name(mapping, 0);
  close_private(mapping.bell);
  if (mapping.joins_two_kernels) {
    mapping.device_bell.close();
    relayed_mappings.remove(index_of(mapping));
  }
  const Locked locked(mapping.their_bell_lock);
  close_private(mapping.their_bell);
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

bool map_shared(Mapping& mapping, int memory) {
  if (!mapping.sockets.prepare()) return false;
  if (mapping.shared == nullptr && !may_take(kControlBytes)) return false;
  void* shared = map_growable(memory, 0, kControlBytes, index_of(mapping), mapping.shared);
  if (shared == nullptr) return false;
  if (mapping.shared == nullptr) address_space += kControlBytes;
  mapping.shared = static_cast<Channel*>(shared);
  mapping.view = {mapping.shared, {}};
  mapping.peers_doorbell = &mapping.shared->doorbell[1 - mapping.side];
  // A child, which may become another user, must not see its parent's other connections.
  sys(SYS_madvise, shared, kControlBytes, MADV_DONTFORK);
  return mapping.shared->header.layout_version == channel::kLayoutVersion && !mapping.sealed() &&
         map_ahead(mapping);
}

}  // namespace

// The flag is read again, since a living peer clears it before it closes its bell.
bool Mapping::has_peer_died() {
  if ((shared->header.state.load() & channel::Header::died(1 - static_cast<int>(side))) != 0) return true;
  const Atomic<uint32_t>& has_lock = shared->has_locked_bell[1 - side];
  const Locked locked(their_bell_lock);
  return !sealed() && has_lock.load() != 0 && their_bell >= 0 && !find_mark(their_bell, wire::kHolderMark) &&
         has_lock.load() != 0;
}

// With no lock to go by, the agent's word follows the reset.
bool Mapping::has_peer_been_killed() {
  const auto can_tell = [this] {
    const uint32_t told = channel::Header::kSealed | channel::Header::died(1 - static_cast<int>(side));
    return (shared->header.state.load() & told) != 0 || shared->has_locked_bell[1 - side].load() != 0;
  };
  while (!can_tell() && nap_within_ration()) {
  }
  return has_peer_died() && (shared->header.state.load() & channel::Header::kCrashed) == 0;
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
    mapping->most_blocks = grant.most_blocks != 0 ? grant.most_blocks : channel::kBlocks;
    mapping->naps_since = 0;
    mapping->onlookers = 0;
    mapping->bell = private_copy(descriptors[1]);
    mapping->their_bell = private_copy(grant.doorbell_value != 0 ? session : descriptors[2]);
    mapping->joins_two_kernels =
        grant.doorbell_value != 0 && mapping->device_bell.open(descriptors[2], grant.doorbell_value);
    mapping->in_use = mapping->bell >= 0 && mapping->their_bell >= 0 &&
                      (grant.doorbell_value == 0 || mapping->joins_two_kernels) &&
                      map_shared(*mapping, descriptors[0]);
    if (mapping->in_use) {
      ring_futex_flags = mapping->joins_two_kernels ? FUTEX_PRIVATE_FLAG : 0;
      live_mappings.add(index_of(*mapping));
      set_peers_name(*mapping, grant.peers_name);
    } else {
      clear(*mapping);
    }
  }
  for (const int descriptor : descriptors) sys(SYS_close, descriptor);
  if (mapping == nullptr || !mapping->in_use) return nullptr;
  lock_bell(*mapping);
  return mapping;
}

Mapping* find_mapping(uint64_t id, uint32_t side) {
  Mapping* found = nullptr;
  live_mappings.for_each([&](Mapping& mapping) {
    if (mapping.id == id && mapping.side == side) found = &mapping;
  });
  return found;
}

Mapping* next_mapping_with(uint64_t name, const Mapping* last) {
  const uint32_t reach = mappings_reach.load();
  for (uint32_t index = last != nullptr ? index_of(*last) + 1 : 0; index < reach; ++index) {
    if (peers_names[index] == name) return &mappings[index];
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
  mapping.shared->has_locked_bell[mapping.side].store(0);
  if (mapping.onlookers == 0) return clear(mapping);
  live_mappings.remove(index_of(mapping));
  ended_mappings.add(index_of(mapping));
  close_bells(mapping);
}

void forget_mappings() {
  for (MappingSet* set : {&ended_mappings, &live_mappings}) {
    set->for_each([](Mapping& mapping) {
      mapping.their_bell_lock.forget_holder();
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
