#include "guest/wait/epoll_bells.hpp"

#include "guest/link/session.hpp"
#include "guest/wait/echoes.hpp"

namespace nearwire::guest {
namespace {

// A debugger may have stopped the thread that is waited for.
constexpr int64_t kLongestEviction = kSecond;

bool watch_for(uint32_t events, int epoll, int descriptor, uint32_t tag_index) {
  epoll_event event{events, {.u64 = Tag::of(tag_index).value}};
  return sys(SYS_epoll_ctl, epoll, EPOLL_CTL_MOD, descriptor, &event) == 0 ||
         sys(SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

int home_of_bells(const EpollSet& set) {
  const int apart = set.bell_set.load();
  return apart >= 0 ? apart : set.descriptor;
}

void add_bell(EpollSet& set, Mapping& mapping) {
  set.lacks_a_bell |= !watch_bell(home_of_bells(set), mapping.bell, index_of(mapping));
}

void add_process_bell(EpollSet& set) {
  set.lacks_a_bell |= !watch_bell(home_of_bells(set), process_bell(), Tag::kProcessBell);
}

void add_bells(EpollSet& set) {
  set.mappings.for_each([&](Mapping& mapping) { add_bell(set, mapping); });
  if (!live_mappings.empty()) add_process_bell(set);
}

// A level-triggered bell wakes them all. Pairs with the check that a thread makes before it sleeps there.
void evict_sleepers(EpollSet& set) {
  if (set.sleepers_inside.load() == 0) return;
  watch_for(EPOLLIN, set.descriptor, process_bell(), Tag::kProcessBell);
  const int64_t until = rough_now() + kLongestEviction;
  while (set.sleepers_inside.load() != 0 && rough_now() < until) nap(20 * kMicrosecond);
}

}  // namespace

bool watch_bell(int epoll, int bell, uint32_t tag_index) {
  return watch_for(EPOLLIN | EPOLLET, epoll, bell, tag_index);
}

void wake_a_sleeper(EpollSet& set) {
  if (set.sleepers.load() == 0) return;
  watch_bell(home_of_bells(set), process_bell(), Tag::kProcessBell);
  if (set.is_polled.load() && set.bell_set.load() >= 0)
    watch_for(EPOLLIN | EPOLLONESHOT, set.descriptor, process_bell(), Tag::kProcessBell);
}

void listen_to_mapping(File& file, Mapping& mapping) {
  const Locked locked(file.watches_lock);
  for (Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target)
    listen(*watch->set, mapping);
}

void listen(EpollSet& set, Mapping& mapping) {
  move_bells_apart_if_due(set);
  if (!set.mappings.add(index_of(mapping))) return;
  set.polled.add(index_of(mapping));
  {
    const Locked locked(set.lock);
    if (set.has_bells) {
      add_bell(set, mapping);
      add_process_bell(set);
    }
    if (!set.has_bells || set.is_polled.load()) wake_a_sleeper(set);
  }
  listen_to_mapping(set, mapping);
}

void listen_for_notices() {
  for (EpollSet& set : epoll_sets) {
    if (set.kind != File::Kind::kEpoll || !set.has_bells) continue;
    move_bells_apart_if_due(set);
    const Locked locked(set.lock);
    add_process_bell(set);
  }
}

void install_bells(EpollSet& set) {
  if (set.has_bells) return;
  set.has_bells = true;
  if (!live_mappings.empty()) move_bells_apart_if_due(set);
  add_bells(set);
}

void move_bells_apart_if_due(EpollSet& set) {
  const bool is_looked_into = set.watches != nullptr || set.is_polled.load();
  const bool is_due = set.sharing != nullptr || set.has_one_shots || (set.has_bells && is_looked_into);
  if (set.bell_set.load() >= 0 || !is_due || process_bell() < 0) return;
  int apart = make_private(sys(SYS_epoll_create1, EPOLL_CLOEXEC));
  if (apart < 0 || !watch_for(EPOLLIN, apart, set.descriptor, Tag::kProgramsSet)) return close_private(apart);
  {
    const Locked locked(set.lock);
    set.bell_set.store(apart);
    if (set.has_bells) add_bells(set);
  }
  evict_sleepers(set);
  take_bells_out_of_programs_set(set);
  const Locked locked(set.lock);
  wake_a_sleeper(set);
}

void take_bells_out_of_programs_set(EpollSet& set) {
  set.mappings.for_each(
      [&](Mapping& mapping) { sys(SYS_epoll_ctl, set.descriptor, EPOLL_CTL_DEL, mapping.bell, nullptr); });
  sys(SYS_epoll_ctl, set.descriptor, EPOLL_CTL_DEL, process_bell(), nullptr);
}

void remove_from_epoll_sets(Mapping& mapping) {
  for (EpollSet& set : epoll_sets) {
    if (!set.mappings.has(index_of(mapping))) continue;
    set.mappings.remove(index_of(mapping));
    set.polled.remove(index_of(mapping));
    // Closing the bell would not do it, since the other side has it open too.
    if (set.has_bells) sys(SYS_epoll_ctl, home_of_bells(set), EPOLL_CTL_DEL, mapping.bell, nullptr);
  }
}

void close_own_sets(EpollSet& set) {
  const Locked locked(set.lock);
  int apart = set.bell_set.exchange(-1);
  close_private(apart);
  close_ear(set);
}

}  // namespace nearwire::guest
