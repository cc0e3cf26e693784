#include "guest/wait/epoll_lag.hpp"

#include <utility>

#include "guest/socket/readiness.hpp"
#include "guest/wait/epoll_origin.hpp"

namespace nearwire::guest {
namespace {

bool may_lag(const Watch& watch) {
  if (watch.set->owner.load() == EpollSet::kNoOwner || watch.target->kind != File::Kind::kSocket)
    return false;
  // A kernel that reports writability would end the lag at once.
  if (watch.ambiguous || (watch.events & ~kEventBits) != 0 || (watch.kernel_events & kWritable) != 0 ||
      (watch.kernel_events & kReadable) == 0) {
    return false;
  }
  const auto& socket = static_cast<const Socket&>(*watch.target);
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && rings_tell_all(socket, *slot, kWritable);
}

}  // namespace

bool change_with_lag(Watch& watch, int operation, const epoll_event& wanted) {
  const bool removing = operation == EPOLL_CTL_DEL;
  const bool succeeds = watch.removed ? operation == EPOLL_CTL_ADD : removing || operation == EPOLL_CTL_MOD;
  if (!succeeds || !may_lag(watch)) return false;
  if (!removing &&
      (wanted.data.u64 != watch.data || (wanted.events & ~(watch.kernel_events | EPOLLOUT)) != 0))
    return false;
  dequeue(watch);
  watch.lags = true;
  watch.removed = removing;
  watch.events = removing ? 0 : wanted.events;
  watch.edge = false;
  watch.muted = watch.awaits_room = (watch.events & EPOLLOUT) != 0;
  if (watch.muted) enqueue(watch);
  return true;
}

void end_lag(Watch& watch) {
  if (!std::exchange(watch.lags, false)) return;
  watch.muted = false;
  if (!watch.removed) return static_cast<void>(tell_kernel(watch));
  sys(SYS_epoll_ctl, watch.set->descriptor, EPOLL_CTL_DEL, watch.descriptor, nullptr);
  watch.kernel_events = 0;
  unindex_watch(watch);
}

void forbid_lag(EpollSet& set) {
  const uint32_t owner = set.owner.exchange(EpollSet::kNoOwner);
  if (owner != 0 && owner != EpollSet::kNoOwner) for_each_watch_in(set, [](Watch& watch) { end_lag(watch); });
}

void end_lag(File& file) {
  const Locked watched(file.watches_lock);
  for (Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target) {
    const Locked locked(watch->set->lock);
    end_lag(*watch);
  }
}

void lock_and_forbid_lag(EpollSet& set) {
  const Locked locked(set.lock);
  forbid_lag(set);
}

}  // namespace nearwire::guest
