#include "guest/wait/epoll_origin.hpp"

#include <algorithm>

#include "guest/socket/prefetch.hpp"
#include "guest/wait/epoll_lag.hpp"
#include "guest/wait/epoll_sharing.hpp"

namespace nearwire::guest {

struct WatchIndex {
  static constexpr int kBucketBits = 13;
  static constexpr int kUnwatchedBits = 15;

  Watch* buckets[1 << kBucketBits];
  uint64_t unwatched[(1 << kUnwatchedBits) / 64];  // by hash, and for good: a close goes unseen
};

namespace {

constexpr int kMostAlike = 8;

uint32_t hash(uint64_t data, int bits) {
  return static_cast<uint32_t>(data * kGoldenRatio >> (64 - bits));
}

Watch*& bucket(EpollSet& set, uint64_t data) {
  return set.index->buckets[hash(data, WatchIndex::kBucketBits)];
}

template <typename Visit>
void for_each_alike(EpollSet& set, uint64_t data, Visit&& visit) {
  for (Watch* watch = bucket(set, data); watch != nullptr; watch = watch->next_in_bucket) {
    if (watch->data == data) visit(*watch);
  }
}

// True if there was any.
bool mark_ambiguous(EpollSet& set, uint64_t data) {
  bool found = false;
  for_each_alike(set, data, [&](Watch& watch) {
    end_lag(watch);
    if (watch.removed) return;
    found = watch.ambiguous = true;
    if (watch.fired) align_kernel(watch);
  });
  return found;
}

bool has_index(EpollSet& set) {
  if (set.index == nullptr) set.index = static_cast<WatchIndex*>(map_private(sizeof(WatchIndex)));
  return set.index != nullptr;
}

// Whether the guest would add anything to the kernel's event, or learn anything from it.
bool matters(const Watch& watch) {
  if ((watch.events & EPOLLONESHOT) != 0 || watch.queued || watch.target->kind == File::Kind::kEpoll)
    return true;
  const auto& socket = static_cast<const Socket&>(*watch.target);
  return socket.slot.load() != nullptr || socket.residue.load() != nullptr || socket.error.load() != 0 ||
         watch.reported_in == watch.set->waits;
}

Watch* likeliest(EpollSet& set, const epoll_event& event, std::span<const epoll_event> rest, uint32_t batch) {
  bool any_matters = false;
  for_each_alike(set, event.data.u64, [&](const Watch& watch) { any_matters |= matters(watch); });
  if (!any_matters) return nullptr;
  Watch* exact = nullptr;
  Watch* possible = nullptr;
  for_each_alike(set, event.data.u64, [&](Watch& watch) {
    if (exact != nullptr || watch.heard_in == batch || (event.events & ~watch.kernel_events) != 0) return;
    const uint32_t now = poll_now(watch.target->descriptor, watch.kernel_events);
    if (now == event.events) exact = &watch;
    // More may have happened since. Passing the event on as it is would then report the watch twice.
    const bool would_repeat = watch.reported_in == set.waits || (watch.events & EPOLLONESHOT) != 0;
    const auto is_its_own = [&](const epoll_event& later) {
      return later.data.u64 == watch.data && later.events == now;
    };
    if (would_repeat && (event.events & ~now) == 0 && std::ranges::none_of(rest, is_its_own))
      possible = &watch;
  });
  return exact != nullptr ? exact : possible;
}

}  // namespace

bool may_index(EpollSet& set, uint64_t data) {
  if (!has_index(set)) return false;
  int alike = 0;
  for_each_alike(set, data, [&](const Watch&) { ++alike; });
  return alike < kMostAlike;
}

void index_watch(Watch& watch) {
  EpollSet& set = *watch.set;
  const uint32_t bit = hash(watch.data, WatchIndex::kUnwatchedBits);
  watch.ambiguous = mark_ambiguous(set, watch.data) || (set.index->unwatched[bit / 64] >> bit % 64 & 1) != 0;
  watch.next_in_bucket = bucket(set, watch.data);
  bucket(set, watch.data) = &watch;
}

void unindex_watch(Watch& watch) {
  Watch** link = &bucket(*watch.set, watch.data);
  while (*link != &watch) link = &(*link)->next_in_bucket;
  *link = watch.next_in_bucket;
}

void note_unwatched(EpollSet& set, uint64_t data) {
  if (!has_index(set)) return;
  const uint32_t bit = hash(data, WatchIndex::kUnwatchedBits);
  set.index->unwatched[bit / 64] |= uint64_t{1} << bit % 64;
  mark_ambiguous(set, data);
}

void prefetch_origins(EpollSet& set, std::span<const epoll_event> events) {
  if (set.watch_count == 0) return;
  for (const epoll_event& event : events) __builtin_prefetch(&bucket(set, event.data.u64));
  for (const epoll_event& event : events) {
    if (const Watch* watch = bucket(set, event.data.u64)) prefetch_whole(*watch);
  }
  for (const epoll_event& event : events) {
    const Watch* watch = bucket(set, event.data.u64);
    if (watch != nullptr && watch->target->kind == File::Kind::kSocket)
      prefetch_socket(static_cast<const Socket&>(*watch->target));
  }
}

Watch* origin_of(EpollSet& set, const epoll_event& event, std::span<const epoll_event> rest, uint32_t batch) {
  if (set.watch_count == 0) return nullptr;
  Watch* watch = bucket(set, event.data.u64);
  while (watch != nullptr && watch->data != event.data.u64) watch = watch->next_in_bucket;
  if (watch == nullptr) return nullptr;
  // A one-shot that its ring has fired may have been drained since, and must still not fire again.
  if (watch->ambiguous || (others_may_have_changed(set) && !watch->fired)) {
    watch = likeliest(set, event, rest, batch);
  } else if ((event.events & ~watch->kernel_events) != 0) {
    return nullptr;  // from before a change, or after another process's
  }
  if (watch != nullptr) watch->heard_in = batch;
  return watch;
}

void drop_index(EpollSet& set) {
  if (set.index != nullptr) sys(SYS_munmap, set.index, sizeof(WatchIndex));
  set.index = nullptr;
}

}  // namespace nearwire::guest
