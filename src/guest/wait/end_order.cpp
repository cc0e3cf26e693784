#include "guest/wait/end_order.hpp"

#include "guest/socket/arrival.hpp"
#include "guest/wait/watches.hpp"

namespace nearwire::guest {
namespace {

constexpr ptrdiff_t kMostSteps = 16384;  // for all ends of one wait, which holds the lock of its set

const Socket* socket_with(EpollSet& set, uint64_t data) {
  const Watch* watch = set.by_data.chain_of(data);
  while (watch != nullptr && watch->data != data) watch = watch->by_data.next;
  return watch != nullptr ? socket_of(*watch) : nullptr;
}

// 0 if that is not known.
uint64_t time_of_news(EpollSet& set, uint64_t data) {
  const Socket* socket = socket_with(set, data);
  if (socket == nullptr) return 0;
  channel::Slot* slot = socket->slot.load();
  if (slot == nullptr || !has_unread(socket->incoming(*slot))) return peers_end(*socket);
  return socket->mapping->joins_two_kernels ? 0 : stamp_of(socket->incoming(*slot));
}

}  // namespace

bool has_stamped_end(EpollSet& set, uint64_t data) {
  const Socket* socket = socket_with(set, data);
  return socket != nullptr && peers_end(*socket) != 0;
}

void put_ends_in_order(EpollSet& set, std::span<epoll_event> events) {
  ptrdiff_t steps = 0;
  for (auto end = events.begin(); end != events.end() && steps < kMostSteps; ++end) {
    if (!has_stamped_end(set, end->data.u64)) continue;
    const uint64_t came_at = time_of_news(set, end->data.u64);
    auto place = end;
    while (place != events.begin() && time_of_news(set, place[-1].data.u64) > came_at) --place;
    steps += end - place;
    std::rotate(place, end, end + 1);
  }
}

}  // namespace nearwire::guest
