#include "guest/process/showing.hpp"

#include "guest/link/growable.hpp"
#include "guest/process/identity.hpp"
#include "guest/socket/idle_child.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/payoff.hpp"

namespace nearwire::guest {
namespace {

using channel::Channel;

constexpr int64_t kLongestWait = 20 * kMillisecond;

// Calls `visit` for each slot that may yet be written or was lately left, with its socket or null.
template <typename Visit>
void for_each_lease(const Mapping& mapping, Visit visit) {
  for (uint32_t slot = 0, count = channel::slots_ever_given(*mapping.shared); slot < count; ++slot) {
    Socket* socket = socket_with_cookie(mapping.shared->tenancy(slot, mapping.side).cookie);
    if (socket != nullptr || !channel::slot_is_vacated(*mapping.shared, slot)) visit(socket);
  }
}

// The channel must be replaced afterwards. No process can empty a device's memory.
bool is_worth_showing(const Mapping& mapping) {
  if (mapping.was_shown || mapping.joins_two_kernels || mapping.onlookers != 0 || mapping.sealed())
    return false;
  uint64_t calls = 0;
  for_each_lease(mapping, [&](const Socket* socket) {
    if (socket != nullptr && rough_now() - std::max(socket->read_at, socket->written_at) < kSecond)
      calls += uint64_t{socket->in.ring_calls} + socket->out.ring_calls;
  });
  return calls >= (eager ? 1 : 4 * kPointsForChannel);
}

bool is_granted(const Channel& memory, uint32_t block) {
  return (memory.grants.blocks[block / 64].load() >> block % 64 & 1) != 0;
}

bool is_pool_free(const Channel& memory) {
  constexpr uint64_t kFirstPage = (1U << kPageBytes / channel::kChunkBytes) - 1;
  for (uint32_t block = 0; block < channel::kBlocks; ++block) {
    const uint64_t all = block == 0 && memory.grants.is_seed.load() != 0 ? kFirstPage : channel::kWholeBlock;
    if (is_granted(memory, block) && memory.free_chunks[block].load() != all) return false;
  }
  return true;
}

// This side has no slot, so no ring is open and no write can count. But a peer that has yet to leave a closed
// connection's slot may still be copying its bytes into the pool.
bool may_be_emptied(const Mapping& mapping) {
  bool holds_all = true;
  for_each_lease(mapping, [&](const Socket* socket) { holds_all &= socket != nullptr; });
  return holds_all && is_pool_free(*mapping.shared);
}

bool is_any_awaited() {
  bool is_awaited = false;
  live_mappings.for_each([&](const Mapping& mapping) {
    is_awaited = is_awaited || (is_worth_showing(mapping) && !may_be_emptied(mapping));
  });
  return is_awaited;
}

// A shown channel stays for some seconds beside its successor, and the child needs the whole of its pool.
// It reserves as much again, which must not come out of a limit of the program's.
bool has_room() {
  rlimit data{};
  sys(SYS_prlimit64, 0, RLIMIT_DATA, nullptr, &data);
  uint32_t count = 0;
  live_mappings.for_each([&](const Mapping& /*mapping*/) { ++count; });
  return count <= kMaxMappings / 3 && address_space_limit() == RLIM_INFINITY &&
         data.rlim_cur == RLIM_INFINITY;
}

// The agent has paid for the granted blocks. Freeing those would have each charged to its next writer.
bool empty_pool(Mapping& mapping) {
  if (!map_whole_pool(mapping)) return false;
  Channel& memory = *mapping.shared;
  const bool is_seed = memory.grants.is_seed.load() != 0;
  for (uint32_t block = 0; block < channel::kBlocks;) {
    unsigned char* const start = memory.pool[size_t{block} * channel::kChunksPerBlock];
    size_t unpaid = 0;
    for (; block < channel::kBlocks && (is_seed || !is_granted(memory, block)); ++block)
      unpaid += channel::kBlockBytes;
    if (unpaid > 0 && sys(SYS_madvise, start, unpaid, MADV_REMOVE) != 0) return false;
    if (block++ < channel::kBlocks) __builtin_memset(start + unpaid, 0, channel::kBlockBytes);
  }
  return true;
}

// These waits take a hundredth of the time at most, however often the program forks.
void await_peers() {
  static constinit int64_t not_before = 0;
  const int64_t began_at = exact_now();
  if (began_at < not_before) return;
  while (is_any_awaited() && exact_now() - began_at < kLongestWait) {
    process_lock.unlock();
    nap(50 * kMicrosecond);
    process_lock.lock();
  }
  not_before = began_at + 100 * std::min(exact_now() - began_at, kLongestWait);
}

}  // namespace

void show_busy_channels() {
  if (live_mappings.empty() || !may_begin_spell() || !has_room()) return;
  await_peers();
  bool has_any = false;
  live_mappings.for_each([&](const Mapping& mapping) { has_any = has_any || is_worth_showing(mapping); });
  if (!has_any || !may_begin_spell() || !begin_spell()) return;
  live_mappings.for_each([](Mapping& mapping) {
    if (!is_worth_showing(mapping) || !may_be_emptied(mapping) || !empty_pool(mapping) ||
        !set_inherited(mapping, true))
      return;
    show_to_child(mapping);
    for_each_lease(mapping, [](Socket* socket) {
      if (socket != nullptr && !socket->holders.has_relatives() && !socket->holders.has_changed_hands())
        show_to_child(*socket);
    });
  });
}

}  // namespace nearwire::guest
