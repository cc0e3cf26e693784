#include "guest/wait/set_sleep.hpp"

#include "guest/wait/sharing.hpp"

#include "guest/link/hang_up.hpp"

namespace nearwire::guest {

void hand_over(EpollSet& set) {
  ask_for_bells(set, Want::kBellAtOnce);
  if (set.first_ready != nullptr) wake_a_sleeper(set);
}

bool FiredApart::hear(EpollSet& set, long count) const {
  bool has_events = false;
  RungBells rung;
  for (const epoll_event& event : std::span(fired, std::max(count, 0L))) {
    const uint32_t index = Tag{event.data.u64}.index();
    has_events |= index == Tag::kInnerSet;
    if (index == Tag::kHangUp) note_hang_up();
    if (index < kMaxMappings && set.unscanned_count > 0) rung.add(index);
  }
  rung.hear(set);
  return has_events;
}

bool has_ring_events(EpollSet& set) {
  if (!set.is_seen_outside) {
    const Locked locked(process_lock);
    expose(set);
  }
  if (set.shared != nullptr) use_shared_set(set);
  const Locked locked(set.lock);
  const uint64_t now = ticks_now();
  set.unscanned.for_each([&](Mapping& mapping) { take_marks(set, mapping, now); });
  scan_doorbells(set, now);
  return has_reportable(set);
}

int begin_polling(EpollSet& set) {
  const Locked locked(set.lock);
  return begin_sleep(set, Want::kBellAtOnce);
}

bool end_polling(EpollSet& set, int in_place, bool was_readable) {
  if (in_place == kBeside) review_scarcity();
  const Locked locked(set.lock);
  if (was_readable && set.bells_apart >= 0) {
    FiredApart bells;
    bells.hear(set, sys(SYS_epoll_wait, set.bells_apart, bells.fired, std::size(bells.fired), 0));
  }
  end_sleep(set, in_place);
  if (set.sleepers > 0) hand_over(set);
  return was_readable && !set.is_evicting && poll_now(set.descriptor, POLLIN) != 0;
}

}  // namespace nearwire::guest
