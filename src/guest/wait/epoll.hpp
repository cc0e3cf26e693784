// epoll over rings.
//
// Every registration stays in the kernel's set as the program made it (but see epoll_lag.hpp), so any process
// may use that set, and it goes on reporting whatever happens to the kernel's socket. For a TCP socket or a
// nested set, the guest keeps a Watch beside it, and merges the two sources into one event
// (epoll_origin.hpp).
//
// A writer marks its slot in the channel's doorbell. A waiting thread harvests the doorbells of its set's
// channels, which queues the marked sockets' watches, and then reports from the queue. So the cost follows
// the channels and the ready connections, not the open ones. To sleep, the thread asks those channels to ring
// its bells (epoll_bells.hpp).
#pragma once

#include <sys/epoll.h>

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

struct EpollSet;
struct SetSharing;
struct WatchIndex;

inline constexpr uint32_t kEventBits = 0xffff;  // the rest are modes, such as EPOLLET
inline constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;

// Linked and unlinked under both its target's watches_lock and its set's lock. The rest is under the latter.
struct Watch {
  EpollSet* set;  // null while free
  File* target;
  Watch* next_of_target;
  Watch* next_ready;
  Watch* previous_ready;
  Watch* next_in_bucket;
  uint64_t data;
  uint32_t events;
  uint32_t kernel_events;  // those that the kernel may still report
  int descriptor;
  uint32_t reported_in;  // the wait that last reported it, and where in that wait's array
  uint32_t reported_at;
  uint32_t heard_in;  // the last batch of the kernel's events that had one of its own
  bool ambiguous;     // another registration may have the same data
  bool queued;
  bool edge;         // something has happened since it was last reported
  bool fired;        // EPOLLONESHOT
  bool awaits_room;  // the socket is throttled
  bool muted;        // and the kernel has been told not to report it writable
  bool lags;         // the kernel has an older registration
  bool removed;      // by the program. Once that no longer lags, the watch is out of the index
  // See echoes.hpp.
  bool expects_echo;
  bool was_quiet;       // as a Hush began
  bool has_shown_loss;  // of bytes, before the kernel's socket was reset for it
};

struct alignas(64) EpollSet : File {
  static constexpr uint32_t kNoOwner = UINT32_MAX;

  Lock lock;
  Watch* first_ready;
  Watch* last_ready;
  uint32_t ready_count;
  uint32_t watch_count;
  uint32_t waits;
  Atomic<uint32_t> owner;      // the number of the only thread that has used it, or 0 before any has
  Atomic<uint32_t> sleepers;   // threads asleep on it, in epoll_wait or in poll
  Atomic<bool> has_news;       // something was queued since the queue was last walked
  Atomic<bool> kernel_is_due;  // the kernel probably has events
  int64_t kernel_asked_at;
  Atomic<uint32_t> last_heard;       // the slot whose mark was last taken. See harvest.cpp
  Atomic<int> bell_set;              // the guest's own, or -1 while the bells are in the program's
  Atomic<uint32_t> sleepers_inside;  // threads asleep in epoll_wait on the program's set
  Atomic<bool> is_polled;            // it has been given to poll or select
  bool has_one_shots;                // or has had
  uint32_t batches;
  WatchIndex* index;
  SetSharing* sharing;   // null until another process may hold it
  uint64_t own_changes;  // those of `sharing` that the watches know of
  bool is_parents;       // it came by fork
  int64_t spawned_at;    // when a child whose id is unknown was last given it
  uint32_t joined_as;    // this process's id, once it is among the waiters of `sharing`
  int ear;               // or -1. See echoes.hpp

  // These change under process_lock.
  MappingSet mappings;  // of its sockets, and of those in the sets nested in it
  // A set that is only ever looked into, as a nested one is, gets no bells: they would make it look readable.
  bool has_bells;
  bool lacks_a_bell;  // the kernel refused one, so sleeps must be short

  MappingSet polled;  // those of `mappings` that every wait looks at. The rest will ring
};

inline constexpr uint32_t kMaxWatches = 1 << 20;
inline constexpr uint32_t kMaxEpollSets = 16384;
[[gnu::visibility("hidden")]] extern Slab<EpollSet, kMaxEpollSets> epoll_sets;
[[gnu::visibility("hidden")]] extern Slab<Watch, kMaxWatches> watches;

template <typename Visit>
void for_each_watch_in(EpollSet& set, Visit&& visit) {
  for (Watch& watch : watches) {
    if (set.watch_count == 0) return;
    if (watch.set == &set) visit(watch);
  }
}

// With the set's lock.
void enqueue(Watch& watch);
void dequeue(Watch& watch);
// A registration outlives its descriptor, whose number may name another file by now.
bool is_named(const Watch& watch);
// Tells the kernel the watch's events: none once it has fired, and less EPOLLOUT while it is muted.
bool tell_kernel(Watch& watch);
// Makes the kernel's registration right for whoever does not have the watch.
void align_kernel(Watch& watch);

// With no lock held, or process_lock alone.

// Queues the socket's watches if its ring has had bytes. `awake` needs no waking.
void notice_mark(Socket& socket, const EpollSet& awake);
// The same for a ring that it has just left, which had `arrived` in all.
void notice_last_bytes(Socket& socket, uint32_t arrived);
void harvest(const MappingSet& from, EpollSet& awake);
void watch_for_room(Socket& socket);
// Reports the socket's unread bytes again, as if they had just arrived.
void repeat_edge(Socket& socket);

// With no lock held.
// kPass if the target can get no watch.
long control_epoll(EpollSet& set, File& target, const Call& call);
// The same for a target that the guest does not follow.
long control_unwatched(EpollSet& set, const Call& call);
long wait_on_epoll(EpollSet& set, const Call& call);
// Whether a wait would report something that the kernel does not know of. Lowers `look_again_at` if time
// alone can change that.
bool has_ring_events(EpollSet& set, int64_t& look_again_at);

// With process_lock alone.
// The file is closing. If another process may hold it, the kernel's registrations can outlive it.
void drop_watches(File& file, bool may_live_on);
void empty_epoll_set(EpollSet& set);

}  // namespace nearwire::guest
