// Bells, as a sleeper meets them.
//
// A bell is always readable, and a ring only raises a new edge (protocol/wire/messages.hpp). So only an epoll
// set can wait for one. epoll_wait uses the program's own set for that. Any other sleeper borrows a BellSet,
// of which the process has a few, however many threads it has.
#pragma once

#include "guest/link/mapping.hpp"

namespace nearwire::guest {

// Threads that wait apart get channels apart, so that a bell wakes one thread. Each such lane costs a channel
// for each peer. Lane 0 is for sockets that are waited for one at a time.
inline constexpr uint32_t kSleepersLanes = 15;

// What the kernel holds as the data of the guest's own registrations, in any epoll set.
struct Tag {
  static constexpr uint64_t kMark = 0xa74e'5752;  // the top half of no pointer
  // Lower indexes stand for the bells of those mappings.
  static constexpr uint32_t kProcessBell = kMaxMappings;
  static constexpr uint32_t kInnerSet = kMaxMappings + 1;
  static constexpr uint32_t kHangUp = kMaxMappings + 2;  // see link/hang_up.hpp
  static constexpr uint32_t kEviction = kMaxMappings + 3;

  uint64_t value;

  static Tag of(uint32_t index) { return {kMark << 32 | index}; }
  [[nodiscard]] bool is_ours() const { return value >> 32 == kMark && index() <= kEviction; }
  [[nodiscard]] uint32_t index() const { return static_cast<uint32_t>(value); }
};

// Adds or changes a registration of the guest's own. A bell fires once at each such call.
bool register_tagged(int epoll, int descriptor, uint32_t events, uint32_t tag_index);

// A private epoll set that becomes readable when one of its bells rings, when the process's bell does, or
// when the kernel has news of a ring socket (link/sleep.hpp). It belongs to one sleeping thread at a time.
class BellSet {
 public:
  // For a poll. Null if all are in use, or there is no room for a descriptor. A thread gets the same one each
  // time if it can, so the bells of its lane are already there.
  static BellSet* take(uint32_t lane);
  // For the lookout of link/sleep.hpp, which has one to itself.
  static BellSet* take_lookouts();
  // Whether so many are in use that an idle thread should do without.
  static bool are_scarce();
  // Whether a thread may be asleep on one.
  static bool is_any_in_use();
  void give_back() { is_taken_.store_release(false); }

  [[nodiscard]] int descriptor() const { return epoll_; }
  // False if the kernel refuses.
  bool add(Mapping& mapping);
  // Takes what has fired, after waiting up to `timeout` for that. Drops the bells that have rung and are not
  // in `needed`, since they ring for some other thread. Returns what epoll_wait did.
  long drain(const MappingSet& needed, int64_t timeout);

  // Wakes every thread that sleeps on one. With no lock held.
  static void wake_all();
  // The same for a caller that cannot take process_lock.
  static void wake_all_unlocked();

  // These need process_lock.
  static void wake_all_locked();
  static void remove_from_all(const Mapping& mapping);
  // One that is in use is closed when it is next taken. In the child of a fork none is in use.
  static void close_all(bool in_child);

 private:
  bool try_take();
  void close();
  void remove(const Mapping& mapping);

  Atomic<bool> is_taken_;
  Atomic<bool> is_open_;
  Atomic<bool> is_current_;  // it is open, and holds the present ear and process bell
  int epoll_ = 0;
  MappingSet bells_;  // changes under process_lock
};

}  // namespace nearwire::guest
