#include "guest/wait/lanes.hpp"

#include "guest/link/meeting.hpp"

namespace nearwire::guest {
namespace {

bool has_settled_socket(const EpollSet& set, const Mapping& mapping) {
  bool is_found = false;
  mapping.sockets.for_each([&](Socket& socket) {
    if (is_found || !is_settled(socket)) return;
    const Locked watched(socket.watches_lock);
    for (const Watch* watch = socket.watches; watch != nullptr; watch = watch->next_of_target)
      is_found |= watch->set == &set;
  });
  return is_found;
}

}  // namespace

// A set that holds another listens to that one's desks, and only they could tell it of that one's events.
bool is_out_of_lane(const EpollSet& set, const Mapping& mapping) {
  if (set.keeps_to_lane_until == 0 || rough_now() >= set.keeps_to_lane_until) return false;
  if (mapping.lane == lane_of(set) || mapping.lane == desk_lane_for(lane_of(set))) return false;
  bool is_shared = false;
  bool may_be_nested = set.is_seen_outside;
  for_each_set([&](const EpollSet& other) {
    if (&other == &set || !other.mappings.has(index_of(mapping))) return;
    is_shared |= other.thread != set.thread || set.thread == EpollSet::kManyThreads;
    may_be_nested |= other.is_seen_outside;
  });
  return is_shared && !may_be_nested;
}

// Sets that have the same lane go on waking each other, and must not pay for this each time.
void keep_sets_to_lanes(const EpollSet& woken) {
  constexpr int64_t kSpell = 10 * kSecond;
  constexpr int64_t kBetweenLooks = 100 * kMillisecond;
  if (__atomic_load_n(&woken.keeps_to_lane_until, __ATOMIC_RELAXED) - kSpell + kBetweenLooks > rough_now())
    return;
  const Locked locked(process_lock);
  for_each_set([](EpollSet& set) {
    if (set.descriptor < 0) return;
    set.keeps_to_lane_until = rough_now() + kSpell;
    set.mappings.for_each([&](Mapping& mapping) {
      if (!is_out_of_lane(set, mapping) || has_settled_socket(set, mapping)) return;
      stop_listening_to(set, mapping);
      mapping.sockets.for_each(review_watches_locked);
    });
  });
}

}  // namespace nearwire::guest
