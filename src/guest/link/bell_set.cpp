#include "guest/link/bell_set.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <climits>
#include <span>

#include "guest/link/hang_up.hpp"
#include "guest/link/session.hpp"
#include "guest/link/sleep.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

constexpr uint32_t kEdge = EPOLLIN | EPOLLET;

// By lane. More would not help: two sleepers on one channel wake for each other's messages, and that costs as
// much as TCP does.
constinit BellSet bell_sets[1 + kSleepersLanes]{};

}  // namespace

bool register_tagged(int epoll, int descriptor, uint32_t events, uint32_t tag_index) {
  epoll_event event{events, {.u64 = Tag::of(tag_index).value}};
  return sys(SYS_epoll_ctl, epoll, EPOLL_CTL_MOD, descriptor, &event) == 0 ||
         sys(SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

bool BellSet::try_take() {
  if (is_taken_.load() || is_taken_.exchange(true)) return false;
  if (is_current_.load()) return true;
  const Locked locked(process_lock);
  close();
  const int ear = process_bell() >= 0 ? open_ear() : -1;
  epoll_ = ear >= 0 ? make_private(open_own(SYS_epoll_create1, EPOLL_CLOEXEC)) : -1;
  if (epoll_ >= 0 && register_tagged(epoll_, ear, EPOLLIN, Tag::kInnerSet) &&
      register_tagged(epoll_, process_bell(), kEdge, Tag::kProcessBell)) {
    is_open_.store(true);
    is_current_.store(true);
    return true;
  }
  close_private(epoll_);
  give_back();
  return false;
}

BellSet* BellSet::take(uint32_t lane) {
  for (uint32_t step = 0; step < kSleepersLanes; ++step) {
    BellSet& set = bell_sets[1 + (lane - 1 + step) % kSleepersLanes];
    if (!set.is_taken_.load()) return set.try_take() ? &set : nullptr;
  }
  return nullptr;
}

BellSet* BellSet::take_lookouts() {
  return bell_sets[0].try_take() ? &bell_sets[0] : nullptr;
}

bool BellSet::are_scarce() {
  return std::ranges::count_if(bell_sets, [](const BellSet& set) { return set.is_taken_.load(); }) >
         kSleepersLanes / 2;
}

bool BellSet::add(Mapping& mapping) {
  if (bells_.has(index_of(mapping))) return true;
  const Locked locked(process_lock);
  return live_mappings.has(index_of(mapping)) && register_bell(epoll_, mapping) &&
         bells_.add(index_of(mapping));
}

// Closing the bell would not do it, since the other side has it open too.
void BellSet::remove(const Mapping& mapping) {
  if (!bells_.has(index_of(mapping))) return;
  bells_.remove(index_of(mapping));
  unregister_bell(epoll_, mapping);
}

long BellSet::drain(const MappingSet& needed, int64_t timeout) {
  epoll_event fired[32];
  const Call call = call_of(SYS_epoll_wait, epoll_, fired, std::size(fired), to_milliseconds(timeout));
  const long count = timeout == 0 ? make(call) : front::block(call);
  for (const epoll_event& event : std::span(fired, std::max(count, 0L))) {
    const uint32_t index = Tag{event.data.u64}.index();
    if (index == Tag::kInnerSet) hear_kernel();
    if (index == Tag::kHangUp) end_deaf_sleeps();
    if (index >= kMaxMappings || needed.has(index)) continue;
    const Locked locked(process_lock);
    remove(mappings[index]);
  }
  return count;
}

bool BellSet::is_any_in_use() {
  return std::ranges::any_of(bell_sets,
                             [](const BellSet& set) { return set.is_taken_.load() && set.is_open_.load(); });
}

void BellSet::wake_all() {
  if (!is_any_in_use()) return;
  const Locked locked(process_lock);
  wake_all_locked();
}

void BellSet::wake_all_locked() {
  for (BellSet& set : bell_sets) {
    if (set.is_taken_.load() && set.is_open_.load())
      register_tagged(set.epoll_, process_bell(), kEdge, Tag::kProcessBell);
  }
}

// If either descriptor has just been moved or closed, the call finds no such registration.
void BellSet::wake_all_unlocked() {
  epoll_event event{kEdge, {.u64 = Tag::of(Tag::kProcessBell).value}};
  for (const BellSet& set : bell_sets) {
    if (set.is_taken_.load() && set.is_open_.load())
      sys(SYS_epoll_ctl, __atomic_load_n(&set.epoll_, __ATOMIC_RELAXED), EPOLL_CTL_MOD, process_bell(),
          &event);
  }
}

void BellSet::remove_from_all(const Mapping& mapping) {
  for (BellSet& set : bell_sets) set.remove(mapping);
}

void BellSet::close() {
  if (!is_open_.exchange(false)) return;
  close_private(epoll_);
  bells_ = {};
}

void BellSet::close_all(bool in_child) {
  for (BellSet& set : bell_sets) {
    if (in_child && set.is_taken_.load()) set.give_back();
    if (!set.is_open_.load()) continue;
    set.is_current_.store(false);
    if (set.is_taken_.exchange(true)) continue;
    set.close();
    set.give_back();
  }
}

}  // namespace nearwire::guest
