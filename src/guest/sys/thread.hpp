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
  int64_t credit;  // nanoseconds that spinning has saved, less those it has wasted
  int64_t stolen;  // time that yields have lost to whole time slices, less a multiple of their other time
  int64_t ban;     // how long yielding was last given up for
  int64_t no_yield_until;
  int64_t busy_until;  // a yield has shown that other threads have much to do on its core
  int64_t slept_at;
  int64_t working_since;     // when its last wait ended
  int64_t kernel_polled_at;  // when a poll last gave the kernel every descriptor
  bool core_is_contended;    // the last yield let another thread run
  bool peer_was_awake;       // at the last write
  uint8_t short_misses;      // short spins in a row that came to nothing
  uint8_t short_skips;       // how many to leave out for that
};

// Whether SIGSEGV and SIGBUS can reach the thread. See fault_signals.hpp.
struct FaultSignals {
  enum State : uint8_t {
    kUnknown,
    kOpenForOneCall,
    kOpen,      // by the program's own mask
    kKeptOpen,  // against it
  };
  volatile State state;
  volatile bool handler_began;  // and may still be running
  uint64_t programs_mask;       // when they were last opened
  uint64_t interrupted_mask;    // what that handler returns to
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
  FaultSignals faults;
  Cleanup* cleanups;
  uint32_t number;  // from 1, in order of first use
  int64_t looked_for_death_at;
  WaitHistory waits;
};

}  // namespace nearwire::guest
