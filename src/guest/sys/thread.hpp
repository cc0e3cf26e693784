// What the guest keeps for each thread, and how one thread learns what the others are doing.
//
// A call on a descriptor that stays on TCP takes no lock and makes no atomic operation. It only writes the
// descriptor in its thread's note, and then reads the descriptor's word. Whoever wants such calls to stop
// changes the word, calls `sync_notes`, and asks `is_noted`. Every call either is in a note by then, or will
// see the new word.
#pragma once

#include <cstdint>

#include "guest/sys/wait_state.hpp"

namespace nearwire::guest {

// Something to undo if the thread is cancelled while it sleeps. See OnExit.
struct Cleanup {
  void (*run)(Cleanup&);
  Cleanup* outer;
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

// What a call does with the descriptor in its note. Each is one bit.
enum class Use : uint8_t { kReads = 1, kWrites = 2, kWaits = 4, kAny = 7 };

// The call that a thread is making. The program's signal handlers do not run while it has one.
struct Note {
  static constexpr int32_t kNone = -1;          // the thread is in the program
  static constexpr int32_t kNoDescriptor = -2;  // it is in the guest, on the slow path

  volatile int32_t descriptor;
  volatile Use use;  // written before `descriptor`
};

struct alignas(64) Thread {
  Note note;
  // The front end calls `flush_wakes` before any call that may block, if this is set.
  volatile bool owes_wakes;
  volatile bool is_taken;          // this record belongs to a thread
  Thread* older;                   // in the list of all records, which only grows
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
  WaitState waits;
};

// Returns a record with no note and otherwise all zero, or null if there is no memory. Records are never
// unmapped. A thread gives its own up as it exits, by clearing `is_taken`.
Thread* take_thread();
// In the child of a fork.
void release_other_threads(Thread& survivor);

// The start of the list of records, taken or not.
Thread* newest_thread();

// Makes every note that was written before this call visible, and this thread's earlier stores visible to
// every call that writes its note afterwards. It interrupts each core that runs one of the process's threads,
// so call it once for a batch of words. False if the kernel refuses, and then no word may leave kDirect.
bool sync_notes();

// Whether another thread is in a direct or short call that uses `descriptor` in such a way.
bool is_noted(int descriptor, Use use = Use::kAny);

}  // namespace nearwire::guest
