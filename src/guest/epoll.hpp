// epoll over rings.
//
// Every registration stays in the kernel's set, which goes on reporting whatever happens to the kernel's
// socket. For a TCP socket or a nested set, the guest keeps a Watch beside it, and the kernel holds a tag in
// place of the program's data, so that the two sources can be merged into one event.
//
// A writer marks its slot in the channel's doorbell. A waiting thread harvests the doorbells of its set's
// channels, which queues the marked sockets' watches, and then reports from the queue. So the cost follows
// the channels and the ready connections, not the open ones. To sleep, the thread asks those channels to ring
// its bells, which are in the kernel's set too.
#pragma once

#include <sys/epoll.h>

#include "guest/socket.hpp"

namespace nearwire::guest {

struct EpollSet;

// Linked and unlinked under both its target's watches_lock and its set's lock. The rest is under the latter.
struct Watch {
  EpollSet* set;  // null while free
  File* target;   // null for an orphan: see `drop_watches`
  Watch* next_of_target;
  Watch* next_ready;
  Watch* previous_ready;
  uint64_t data;
  uint32_t events;
  int descriptor;
  uint32_t reported_in;  // the wait that last reported it, and where in that wait's array
  uint32_t reported_at;
  uint16_t generation;  // changes with each MOD and reuse, so that events from before are dropped
  bool queued;
  bool edge;         // something has happened since it was last reported
  bool fired;        // EPOLLONESHOT
  bool awaits_room;  // the socket is throttled
  bool muted;        // and the kernel has been told not to report it writable
};

struct alignas(64) EpollSet : File {
  Lock lock;
  Watch* first_ready;
  Watch* last_ready;
  uint32_t ready_count;
  uint32_t watch_count;
  uint32_t waits;
  Atomic<uint32_t> sleepers;   // threads asleep on it, in epoll_wait or in poll
  Atomic<bool> has_news;       // something was queued since the queue was last walked
  Atomic<bool> kernel_is_due;  // the kernel probably has events
  int64_t kernel_asked_at;

  // These change under process_lock.
  MappingSet mappings;  // of its sockets, and of those in the sets nested in it
  // A set that is only ever looked into, as a nested one is, gets no bells: they would make it look readable.
  bool has_bells;
  bool is_parents;    // inherited by fork, and perhaps still in use there
  bool lacks_a_bell;  // the kernel refused one, so sleeps must be short

  MappingSet polled;  // those of `mappings` that every wait looks at. The rest will ring
};

// What the kernel holds for a watch or a bell: kTagMark, then a generation and an index.
struct Tag {
  static constexpr uint64_t kMark = 0xa74e'5752;  // the top half of no pointer
  static constexpr uint32_t kIndexBits = 20;
  static constexpr uint32_t kGenerations = 1U << (32 - kIndexBits);
  static constexpr uint32_t kProcessBell = (1U << kIndexBits) - 1;
  static constexpr uint32_t kFirstBell = kProcessBell - kMaxMappings;  // watches come below

  uint64_t value;

  static Tag of(uint32_t index, uint32_t generation = 0) {
    return {kMark << 32 | generation << kIndexBits | index};
  }
  [[nodiscard]] bool is_ours() const { return value >> 32 == kMark; }
  [[nodiscard]] uint32_t index() const { return value & kProcessBell; }
  [[nodiscard]] uint32_t generation() const { return static_cast<uint32_t>(value) >> kIndexBits; }
};

inline constexpr uint32_t kMaxEpollSets = 16384;
[[gnu::visibility("hidden")]] extern Slab<EpollSet, kMaxEpollSets> epoll_sets;
[[gnu::visibility("hidden")]] extern Slab<Watch, Tag::kFirstBell> watches;

// Adds a bell to a kernel epoll set, or makes it fire there again.
bool watch_bell(int epoll, int bell, uint32_t tag_index);

// With the set's lock.
void enqueue(Watch& watch);
void dequeue(Watch& watch);
void wake_a_sleeper(EpollSet& set);
// Tells the kernel the watch's events, less EPOLLOUT while it is muted.
long tell_kernel(Watch& watch, int operation);

// With no lock held, or process_lock alone.

// Queues the socket's watches if its ring has had bytes, `arrived` in all. `awake` needs no waking.
void notice_ring(Socket& socket, uint32_t arrived, const EpollSet* awake);
void harvest(const MappingSet& from, EpollSet& awake);
void watch_for_room(Socket& socket);
// Reports the socket's unread bytes again, as if they had just arrived.
void repeat_edge(Socket& socket);

// With no lock held.
long control_epoll(EpollSet& set, File& target, const Call& call);
long wait_on_epoll(EpollSet& set, const Call& call);
// Whether a wait would report something that the kernel does not know of. Lowers `look_again_at` if time
// alone can change that.
bool has_ring_events(EpollSet& set, int64_t& look_again_at);

// With process_lock alone.
void listen_to_mapping(File& file, Mapping& mapping);
void install_bells(EpollSet& set);
void remove_from_epoll_sets(Mapping& mapping);
// The file is closing. If another process may hold it, the kernel's registrations can outlive it.
void drop_watches(File& file, bool may_live_on);
void empty_epoll_set(EpollSet& set);
// Gives the kernel the program's own data back, and empties the set. Calls `each` with every target first.
void untag_epoll_set(EpollSet& set, void (*each)(File&));

}  // namespace nearwire::guest
