#include "guest/link/hang_up.hpp"

#include <sys/epoll.h>

#include "guest/link/bell_set.hpp"
#include "guest/link/waking.hpp"
#include "guest/sys/table.hpp"

namespace nearwire::guest {

bool register_bell(int epoll, const Mapping& mapping) {
  if (!register_tagged(epoll, mapping.bell, EPOLLIN | EPOLLET, index_of(mapping))) return false;
  if (!mapping.joins_two_kernels ||
      register_tagged(epoll, mapping.their_bells[0], EPOLLRDHUP | EPOLLET, Tag::kHangUp))
    return true;
  return unregister_bell(epoll, mapping), false;
}

void unregister_bell(int epoll, const Mapping& mapping) {
  sys(SYS_epoll_ctl, epoll, EPOLL_CTL_DEL, mapping.bell, nullptr);
  if (mapping.joins_two_kernels) sys(SYS_epoll_ctl, epoll, EPOLL_CTL_DEL, mapping.their_bells[0], nullptr);
}

void end_deaf_sleeps() {
  const Locked locked(process_lock);
  note_hang_up();
  live_mappings.for_each([](Mapping& mapping) {
    for (uint32_t slot = channel::slots_ever_given(*mapping.shared); slot-- > 0;) {
      auto& rings = mapping.shared->slots[slot].ring;
      for (channel::Ring& ring : rings) channel::seal(ring);
      notify_both_sides(mapping, slot, channel::Requests::kLeave);
      wake_futex(rings[mapping.side]);  // the peer may have claimed the request, and rung in vain
    }
  });
}

}  // namespace nearwire::guest
