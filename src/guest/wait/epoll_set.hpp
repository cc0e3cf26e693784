// An epoll set, and what the files of this folder do to it. The design is at the top of epoll.hpp.
#pragma once

#include "guest/link/bell_set.hpp"
#include "guest/link/waking.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/scan_account.hpp"
#include "guest/wait/watch.hpp"

namespace nearwire::guest {

struct SetUsers;

// A channel whose doorbell every wait looks at.
struct ScannedChannel {
  channel::Doorbell* doorbell;
  uint8_t words;  // how many of its words of marks the set's sockets reach
  Asker asker;
  uint16_t mapping;  // its index
};

// One of those words. A wait goes through these, and not through the channels, so that it needs one loop.
struct ScannedWord {
  Atomic<uint64_t>* marks;
  Mapping* mapping;
};

struct alignas(64) EpollSet : File {
  // It hears any further channels by their bells. See scanning.hpp.
  static constexpr uint32_t kMostScanned = 32;
  static constexpr uint32_t kManyThreads = UINT32_MAX;

  // Under this lock. Those marked * also need process_lock to change.
  Lock lock;
  uint32_t thread;  // the number of the only thread that has used it, kManyThreads, or 0
  Watch* first_ready;
  Watch* last_ready;
  uint64_t scanned_at;       // the tick at which the doorbells were last looked at
  uint64_t kernel_asked_at;  // likewise
  SetUsers* shared;          // * null until another process may hold it
  uint32_t batches;          // of the kernel's events
  uint32_t late_removals;    // how often the kernel has been told of a removal that had lagged
  uint16_t scanned_count;
  uint16_t unscanned_count;
  uint32_t sleepers;         // threads asleep on it, in epoll_wait or in poll
  uint32_t sleepers_inside;  // those of them that sleep on the program's set itself
  int bells_apart;           // * a private set that holds the bells and the program's set, or -1
  Atomic<bool> has_news;     // a watch was listed since the list was last walked. A spinner reads it unlocked
  bool is_unsorted;          // the end of the ready list is out of order
  bool kernel_is_due;        // the kernel probably has events
  bool kernel_went_last;     // its last events had one that was for no watch of the guest's
  bool is_mixed;             // *
  bool has_process_bell;     // *
  bool is_evicting;          // see set_bells.cpp
  bool is_seen_outside;      // * it is polled, nested in another set or shared. For good
  bool has_one_shots;        // * or has had, as the guest's
  bool may_miss_fins;        // see `look_for_missed_fins`
  uint16_t word_count;       // of `words`
  uint8_t most_words;        // of marks, that its sockets have reached in any channel
  uint8_t vain_wakes;        // rises with each sleep that ends for nothing, and falls with each useful one
  uint8_t doubts;            // rises when a listed watch's bytes may have gone on to the kernel
  ScanAccount scans;
  ScannedChannel scanned[kMostScanned];

  SlabPlace slab;
  bool has_watched_connection;  // so a channel may have been made for it
  MappingSet mappings;          // * every channel that it listens to
  MappingSet unscanned;         // those of them that are not in `scanned`
  int64_t fins_due_at;
  int64_t keeps_to_lane_until;                                          // * see lanes.hpp
  uint32_t guests_watches;                                              // how many
  uint32_t sleepers_beside;                                             // see kBeside
  uint32_t files_that_tell_once;                                        // how many of its watches are for one
  WatchIndex<&Watch::by_data, &Watch::data> by_data;                    // every watch
  WatchIndex<&Watch::by_descriptor, &Watch::descriptor> by_descriptor;  // those with no target

  // This process's view of `shared`. See sharing.cpp.
  struct {
    uint32_t joined_as;  // its id, or 0 if it has not used the set since the last fork
    uint32_t joins_seen;
    bool has_idle_members;  // or may have, since the process is a child that has yet to use it
    bool differs;           // the kernel's list from the watches. For good
    uint64_t own_changes;
    int64_t has_company_until;  // another user was found, and is not looked for again before this
  } sharing;

  ScannedWord words[kMostScanned * channel::kReadyWords];
};

inline constexpr uint32_t kMaxEpollSets = 16384;
[[gnu::visibility("hidden")]] extern Slab<EpollSet, kMaxEpollSets> epoll_sets;

template <typename Visit>
void for_each_set(Visit&& visit) {
  for (EpollSet& set : epoll_sets) {
    if (set.kind == File::Kind::kEpoll) visit(set);
  }
}

// Visits the target of each of the set's watches, with the set unlocked. Under process_lock, which keeps them
// open.
void for_each_target(EpollSet& set, bool guests_only, void (*visit)(File&));

// ---- watches.cpp, with the set's lock

// Makes the kernel's registration say just what the watch does. False if the kernel cannot be told.
bool align_kernel(Watch& watch);
// For an edge that the guest owes, on a watch that is now the kernel's.
void have_kernel_raise_edge(Watch& watch);
// For an event of the kernel's that could not be given to the program.
[[gnu::cold]] void raise_again(EpollSet& set, epoll_event event);
// Whether the kernel's registration may say more than the watch does, to save system calls.
inline bool may_lag(const Watch& watch) {
  return !watch.set->is_seen_outside && !watch.has_twin && watch.set->thread != EpollSet::kManyThreads;
}
// A descriptor of the watch's file, or -1 if none is known.
int current_descriptor(const Watch& watch);
// Whether another registration with the watch's data is really in the set. It forgets those that are not.
bool confirm_twin(Watch& watch);
// A FIN is the only sign of a peer that was killed on ring bytes while the agent is away, and the kernel
// tells no watch of it that does not ask. So a set with such watches looks now and then.
inline constexpr int64_t kBetweenLooksForFins = 500 * kMillisecond;
[[gnu::cold]] void look_for_missed_fins(EpollSet& set);
void note_other_thread(EpollSet& set, uint32_t thread);
// At the start of each call on the set.
inline void note_caller(EpollSet& set, const Thread& caller) {
  const uint32_t thread = caller.number;
  if (set.thread != EpollSet::kManyThreads && (set.thread != thread || thread == 0))
    note_other_thread(set, thread);
}

// With process_lock alone.
void review_watches_locked(Socket& socket);
// Something other than the guest's own epoll_wait is about to look at the kernel's set.
void expose(EpollSet& set);
// With the set's lock. Brings the kernel's registrations up to date, for now.
void end_all_lag(EpollSet& set);
void forget_watches_holder();

// ---- set_bells.cpp

// It changes under process_lock.
[[gnu::visibility("hidden")]] inline constinit Atomic<bool> bells_are_scarce;
// With no lock held. Ends that once no socket has unread bytes.
[[gnu::cold]] void review_scarcity();

// A thread sleeps on the private set, by its descriptor, or else in one of these places.
inline constexpr int kInside = -1;  // on the program's set
inline constexpr int kBeside = -2;  // in a poll of that, unless the process has one thread
inline constexpr int64_t kLongestSleepBeside = 10 * kMillisecond;

// With the set's lock.
inline int place_to_sleep(const EpollSet& set) {
  if (set.bells_apart >= 0) return set.bells_apart;
  return (!set.has_process_bell || set.has_one_shots) && bells_are_scarce.load() ? kBeside : kInside;
}

// With process_lock, and not the set's. False if the set's sleepers would not hear the channel.
bool listen_to(EpollSet& set, Mapping& mapping);
bool listen_for_inner_set(EpollSet& outer, Mapping& mapping);
bool make_mixed(EpollSet& set);
// The caller sees to the set's watches on that channel.
void stop_listening_to(EpollSet& set, Mapping& mapping);
// Takes the set out of its private one, and shuts the incoming rings of its sockets.
void do_without_bells(EpollSet& set);
// While this is not 0, no set gets a private one. It changes under process_lock.
[[gnu::visibility("hidden")]] inline constinit uint32_t bars_on_nesting = 0;
// Takes every bell out of the kernel's set, and closes the private one. `touch_kernel` is false in the child
// of a fork, where they are the parent's.
void stop_listening(EpollSet& set, bool touch_kernel);

// With the set's lock.
// The set listens to the channel, and must now look at this slot's mark too.
void scan_slot(EpollSet& set, const Mapping& mapping, uint32_t slot);
void take_bells_out_of_programs_set(EpollSet& set);
void wake_a_sleeper(EpollSet& set);
void end_eviction_if_done(EpollSet& set);

// ---- sharing.cpp

// With no lock held. At the start of each call on a set that has `shared`.
void use_shared_set(EpollSet& set);
// With the set's lock.
void count_change(EpollSet& set);
bool has_changed_elsewhere(const EpollSet& set);
// False only if the kernel's list is sure to lack the watch's registration. It takes as long as that list is.
bool may_be_registered(const Watch& watch);
// With process_lock. Whether another process may wait on the set, and so would miss ring bytes.
bool has_other_user(EpollSet& set);
void stop_sharing(EpollSet& set);
// Chooses again who reports each socket that the guest reports in the set, or in a set within it.
void review_guests_watches(EpollSet& set);
// With no lock held. Has the socket's unread bytes recalled if another process would miss them.
void serve_other_users(EpollSet& set, Socket& socket);

// ---- set_sleep.cpp, for poll. With no lock held

// Whether a wait would report something that the kernel does not know of.
bool has_ring_events(EpollSet& set);
// Around a sleep. The first returns a descriptor to poll in place of the set's, or kInside or kBeside. The
// second returns whether the kernel's set has events, given whether what was polled was readable.
int begin_polling(EpollSet& set);
bool end_polling(EpollSet& set, int in_place, bool was_readable);

}  // namespace nearwire::guest
