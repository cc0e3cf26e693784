#pragma once

#include <cstdint>

namespace nearwire::guest {

// Something to undo if the thread is cancelled while it sleeps. See OnExit.
struct Cleanup {
  void (*run)(Cleanup&);
  Cleanup* outer;
};

// What a thread has learnt from its earlier waits. See Spinner.
struct WaitHistory {
  uint32_t misses;  // spins in a row that ended in sleep
  uint32_t skips;   // waits left that go straight to sleep
};

// What the guest keeps for each thread. Front ends only provide the space.
struct Thread {
  volatile uint32_t depth;         // above 0 inside the guest, where signals are held
  volatile bool must_not_restart;  // a held signal's handler lacks SA_RESTART
  bool starting_child;             // between before_child and its counterpart, with something to undo
  int vfork_parent;                // the process's id during a vfork
  volatile uint64_t held;          // signals held, a bit each
  volatile uint64_t to_unblock;    // those of them that the program had not blocked itself
  const void* wait_mask;           // the signal mask that the current call asked for, if any
  Cleanup* cleanups;
  uint32_t number;  // from 1, in order of first use
  WaitHistory waits;
};

}  // namespace nearwire::guest
