// Where an epoll set's bells are. At first they are in the program's own set, so that one system call waits
// for everything. They move apart, to a set of the guest's that also holds the program's,
//
// - when another process may hold the program's set, and would take them for events;
// - when it is polled, or nested in another set, and would look readable for them; and
// - when it has a one-shot watch. A thread then takes the kernel's events under the set's lock, so that no
//   ring fires a one-shot that the kernel has just fired.
#pragma once

#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// What the kernel holds as a bell's data.
struct Tag {
  static constexpr uint64_t kMark = 0xa74e'5752;  // the top half of no pointer
  // Lower indexes are those of mappings.
  static constexpr uint32_t kProcessBell = kMaxMappings;
  static constexpr uint32_t kProgramsSet = kMaxMappings + 1;

  uint64_t value;

  static Tag of(uint32_t index) { return {kMark << 32 | index}; }
  [[nodiscard]] bool is_ours() const { return value >> 32 == kMark && index() <= kProgramsSet; }
  [[nodiscard]] uint32_t index() const { return static_cast<uint32_t>(value); }
};

// Adds a bell to a kernel epoll set, or makes it fire there again.
bool watch_bell(int epoll, int bell, uint32_t tag_index);

// With the set's lock.
void wake_a_sleeper(EpollSet& set);

// With process_lock, and not the set's.
void listen_to_mapping(File& file, Mapping& mapping);
void listen(EpollSet& set, Mapping& mapping);
// Once the process has a channel, any sleeper must hear of its seal, even if no socket ever uses it.
void listen_for_notices();
void install_bells(EpollSet& set);
void move_bells_apart_if_due(EpollSet& set);
void take_bells_out_of_programs_set(EpollSet& set);
void remove_from_epoll_sets(Mapping& mapping);
// Closes the guest's own sets. The next waits find the bells in the program's set again, once it has
// channels.
void close_own_sets(EpollSet& set);

}  // namespace nearwire::guest
