// A mixed set's ready list: the guest's watches that may have something to report, oldest news first.
//
// All of this needs the set's lock. It is inline because it is most of a wait that finds ring bytes.
#pragma once

#include "guest/socket/readiness.hpp"
#include "guest/wait/epoll_set.hpp"

namespace nearwire::guest {

inline void unlist(Watch& watch) {
  if (!std::exchange(watch.is_listed, false)) return;
  EpollSet& set = *watch.set;
  (watch.previous_ready != nullptr ? watch.previous_ready->next_ready : set.first_ready) = watch.next_ready;
  (watch.next_ready != nullptr ? watch.next_ready->previous_ready : set.last_ready) = watch.previous_ready;
}

inline void append(Watch& watch, uint64_t ready_at) {
  EpollSet& set = *watch.set;
  Watch* last = std::exchange(set.last_ready, &watch);
  watch.is_listed = true;
  watch.ready_at = ready_at;
  watch.next_ready = nullptr;
  watch.previous_ready = last;
  (last != nullptr ? last->next_ready : set.first_ready) = &watch;
  if (last != nullptr && last->ready_at > ready_at) set.is_unsorted = true;
}

inline void move_to_back(Watch& watch, uint64_t ready_at) {
  if (watch.set->last_ready == &watch && watch.ready_at <= ready_at) {
    watch.ready_at = ready_at;
    return;
  }
  unlist(watch);
  append(watch, ready_at);
}

// For news that has no time of its own. It comes before whatever the next look at the doorbells finds.
inline void list(Watch& watch) {
  watch.set->has_news.store_release(true);
  if (!watch.is_listed) append(watch, watch.set->scanned_at);
}

// Lists the watch if bytes have come since it last had any, or if it awaits room. True if it did.
//
// The peer's stamp is kept between the last look at the doorbells and just after `now`, so a false one gains
// little. A watch that is still listed for bytes that have since been read takes its new place.
inline bool note_arrivals(Watch& watch, const channel::Ring& incoming, uint64_t now) {
  const uint32_t arrivals = channel::Tail{incoming.tail.load()}.written();
  if (std::exchange(watch.arrivals, arrivals) == arrivals || (watch.events & kReadable) == 0)
    return watch.awaits_room;
  watch.has_edge = true;
  const uint64_t stamp = incoming.stamp.load();
  if (watch.is_listed && (stamp <= watch.ready_at || watch.ready_at > watch.set->scanned_at)) return true;
  move_to_back(watch, std::max(std::min(stamp, now + 1), watch.set->scanned_at));
  return true;
}

// Lists the watches of the sockets that are marked in these words. It lets go of the set's lock for a socket
// that is in another set.
void take_marks(EpollSet& set, std::span<const ScannedWord> words, uint64_t now);
// The same for every word of one doorbell.
void take_marks(EpollSet& set, Mapping& mapping, uint64_t now);

void sort_ready_list(EpollSet& set);

// Looks at the doorbells. What was stamped after `now` is not reported before the next look, which may find
// older news in a doorbell that this one had already passed.
inline void scan_doorbells(EpollSet& set, uint64_t now) {
  const ScannedWord* const end = set.words + set.word_count;
  const ScannedWord* marked = set.words;
  while (marked != end && marked->marks->load() == 0) ++marked;
  if (marked != end) take_marks(set, {marked, end}, now);
  if (set.is_unsorted) sort_ready_list(set);
  // The other channels were last heard when the kernel was asked.
  set.scanned_at =
      std::max(set.scanned_at, set.unscanned_count > 0 ? std::min(now, set.kernel_asked_at) : now);
}

// The rare half of `events_of`.
uint32_t work_out_events(Watch& watch);

// What a listed watch would report now. The usual one wants bytes, and has a ring that is running.
inline uint32_t events_of(Watch& watch) {
  if (watch.shot != Watch::Shot::kArmed || watch.awaits_room || watch.target->path != Path::kRing)
      [[unlikely]]
    return work_out_events(watch);
  const auto& socket = static_cast<const Socket&>(*watch.target);
  // Whether it runs is read last, since another thread may seal the ring and then leave the slot.
  const channel::Ring& incoming = socket.in.ring.ring();
  uint32_t events = has_unread(incoming) ? kReadable : 0;
  if (!is_running(incoming) || socket.kernel_news.is_set() || socket.slot.load() == nullptr) [[unlikely]]
    return work_out_events(watch);
  if ((watch.events & kWritable) != 0) {
    if (!is_running(socket.out.ring.ring()) || is_throttled(socket)) return work_out_events(watch);
    events |= kWritable;
  }
  const bool has_news =
      watch.has_edge || ((watch.events & EPOLLET) == 0 && (events & watch.events & kReadable) != 0);
  return has_news ? events & watch.events : 0;
}

// The watch has nothing more to report for now.
inline void retire(Watch& watch) {
  watch.has_edge = false;
  if (!watch.awaits_room) unlist(watch);
  if (watch.kernel_events == 0 && watch.shot == Watch::Shot::kArmed) align_kernel(watch);
}

// Whether any listed watch has something to report. It drops those before the first that has.
bool has_reportable(EpollSet& set);

// Takes an event of the kernel's if it is about one of the guest's watches, and lists that watch.
bool absorb(EpollSet& set, const epoll_event& event);

// With the file's watches_lock, and no set's.

enum class News : uint8_t {
  kArrivals,  // its ring may have new bytes, or room
  kEdge,      // what it has counts as new
  kNoRoom,
};
// Lists the file's watches, in every set and in the sets around those. `awake` needs no waking. `now` is for
// kArrivals.
void spread(File& file, News news, const EpollSet* awake = nullptr, uint64_t now = 0);

}  // namespace nearwire::guest
