// A mixed set's ready list: the guest's watches that may have something to report, oldest news first.
//
// All of this needs the set's lock.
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

// Bytes raise an edge even if they are read before the next wait. The slot's mark would have told of them.
inline bool has_missed_arrivals(const Watch& watch, const Socket& socket) {
  const uint32_t missed = channel::distance(watch.arrivals, ring_arrivals(socket));
  return (watch.events & kReadable) != 0 && missed > 0 && missed < channel::kPositionMask / 2;
}

// For news that has no time of its own. It comes before whatever the next look at the doorbells finds.
inline void list(Watch& watch) {
  watch.set->has_news.store_release(true);
  if (!watch.is_listed) append(watch, watch.set->scanned_at);
}

// Lists the watches of the sockets that are marked in these words. It lets go of the set's lock for a socket
// that is in another set.
void take_marks(EpollSet& set, std::span<const ScannedWord> words, uint64_t now);
// The same for every word of one doorbell.
void take_marks(EpollSet& set, Mapping& mapping, uint64_t now);

// Only the last watches, which became ready at `from` or later, may be out of order.
void sort_ready_list(EpollSet& set, uint64_t from);

// Looks at the doorbells. What was stamped after `now` is not reported before the next look, which may find
// older news in a doorbell that this one had already passed.
inline void scan_doorbells(EpollSet& set, uint64_t now) {
  const ScannedWord* const end = set.words + set.word_count;
  const ScannedWord* marked = set.words;
  while (marked != end && marked->marks->load() == 0) ++marked;
  if (marked != end) take_marks(set, {marked, end}, now);
  if (set.is_unsorted) sort_ready_list(set, set.scanned_at);
  // The other channels were last heard when the kernel was asked.
  set.scanned_at =
      std::max(set.scanned_at, set.unscanned_count > 0 ? std::min(now, set.kernel_asked_at) : now);
}

// Writes the events of the listed watches into the program's array, and returns how many, or -EFAULT.
long report_ready_list(EpollSet& set, std::span<epoll_event> array);

// Whether any listed watch has something to report. It drops those before the first that has.
bool has_reportable_watch(EpollSet& set);
inline bool has_reportable(EpollSet& set) {
  if (set.first_ready != nullptr && has_reportable_watch(set)) return true;
  set.has_news.store_release(false);
  return false;
}

enum class Absorbed : uint8_t {
  kNo,
  kYes,
  kAsEnd,  // the watch is listed by the time of its peer's end, so the whole list needs sorting
};
// Takes an event of the kernel's if it is about one of the guest's watches, and lists that watch.
Absorbed absorb(EpollSet& set, const epoll_event& event);

// With the file's watches_lock, and no set's.

enum class News : uint8_t {
  kArrivals,  // its ring may have new bytes
  kEdge,      // what it has counts as new
};
// Lists the file's watches, in every set and in the sets around those. `awake` needs no waking. `now` is for
// kArrivals.
void spread(File& file, News news, const EpollSet* awake = nullptr, uint64_t now = 0);

}  // namespace nearwire::guest
