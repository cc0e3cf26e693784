// What the guest keeps for each thread, and how one thread learns what the others are doing.
//
// A call on a descriptor that stays on TCP takes no lock and makes no atomic operation. It only writes the
// descriptor in its thread's note, and then reads the descriptor's word. Whoever wants such calls to stop
// changes the word, calls `sync_notes`, and asks `is_noted`. Every call either is in a note by then, or will
// see the new word.
#pragma once

#include <cstdint>

#include "guest/sys/call.hpp"
#include "guest/sys/orphan.hpp"
#include "guest/sys/signal_queue.hpp"
#include "guest/sys/wait_state.hpp"

namespace nearwire::guest {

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
struct alignas(8) Note {
  static constexpr int32_t kNone = -1;          // the thread is in the program
  static constexpr int32_t kNoDescriptor = -2;  // it is in the guest, on the slow path

  volatile int32_t descriptor;
  volatile Use use;  // written before `descriptor`
  volatile uint8_t
      is_in_entry;  // 0 once the call has come to C++. Until then it may sleep on the direct path
  // 1 once another thread has closed `descriptor` under such a call. The call's end overwrites it.
  volatile uint8_t has_lost_number;
};

// The rest of what signals.cpp keeps for a thread.
struct HeldSignals {
  volatile uint64_t to_unblock;        // the held signals that the program had not blocked itself
  volatile bool came_under_wait_mask;  // one came in only because the call has a mask of its own
  volatile bool is_sorting;            // the guest's handler is running
  volatile uint64_t set_aside;         // these are kept, and do not count as held
  uint64_t unblocking;                 // an argument of `delivery`
  Call delivery;
  SignalQueue queue;
  siginfo_t carried;  // a held signal that is not in the kernel's queue, unless its number is 0
};

enum class Child : uint8_t {
  kThread,
  kFork,   // it gets a copy of its parent's memory
  kVfork,  // it shares that memory, while its parent waits
};

struct Thread;
struct File;
class Lock;

// What the parent of a vfork child needs if that is killed, which may be at any instruction.
struct VforkLoan {
  static constexpr uint8_t kFirstTag = 3;

  File* volatile file;  // the socket that the child is at work on, which the program cannot close meanwhile
  Lock* volatile sets_lock;  // of the epoll set that it is lending
  // The child puts it in process_lock, a set's lock and in each turn, by the very instruction that takes
  // them. It is 0 if other children have all the tags.
  uint8_t tag;
  bool has_checked_identities;  // see process/identity.hpp for these two
  uint32_t changes_before;
  ParentsLife parent;
};

// What the front end keeps from just before a call that makes a child until just after it.
struct Birth {
  Child kind;
  bool clears_handlers;  // the child starts with none
  bool was_in_vfork;     // the thread's own field, as it was before
  uint64_t mask;         // of signals, to go back to
  Thread* thread;        // the record of a new thread
};

// The entry knows the fields of the first cache line by their offsets.
struct alignas(64) Thread {
  Note note;
  volatile bool owes_wakes;  // see `owe_wakes`
  bool in_vfork;             // a vfork child is using this record, and its descriptors are not the table's
  volatile bool is_taken;    // this record belongs to a thread
  volatile bool must_not_restart;  // a held signal's handler lacks SA_RESTART
  uint32_t number;                 // from 1, in order of first use. It stays with the record
  volatile uint64_t held;          // signals held, a bit each
  Thread* self;
  uint8_t* short_path_stack;  // `spare_stack`, or null if short reads and writes stay on the program's
  void* tcp_bytes_at;  // the 64-bit count of the bytes that it writes directly, if it has one to itself
  uint64_t direct_wait_began;  // the bare counter before its last direct epoll wait
  Thread* older;               // in the list of all records, which only grows

  uint8_t* spare_stack;  // the top of the stack that the guest runs on. It stays with the record
  // The signals' alternate stack, as it was when one last came.
  uintptr_t alternate_stack;
  size_t alternate_size;
  // Two arguments of its last epoll wait, which the entry writes before it chooses the path.
  const void* volatile direct_wait_array;
  volatile uint64_t direct_wait_room;
  FaultSignals faults;
  const Call* volatile slow_call;  // the current one, if it can be evicted
  uint64_t wait_began;             // `ticks_now` as its slow call, or the timeout of any call, last began
  int32_t id;                      // the kernel's, or 0 for the process's first thread
  volatile bool is_asleep;         // in `block`
  volatile bool is_disturbed;      // by `Evicting`, whose signal has yet to arrive
  const void* wait_mask;           // the signal mask that the current call asked for, if any
  bool starting_child;             // between before_child and its counterpart, with something to undo
  bool vfork_child_stands_aside;   // its calls go to the kernel untouched
  bool has_mapped_stack;           // by its last call that changed a mapping
  bool maps_for_generator;         // in the current one
  VforkLoan vfork_loan;
  int64_t looked_for_death_at;
  WaitState waits;
  HeldSignals signals;
  uint32_t birth_count;
  Birth births[3];  // a vfork child may make children of its own
};

// False until some thread has owed a wake-up, or the child of a vfork has copied a socket. So most processes'
// calls need not find their record.
extern "C" [[gnu::visibility("hidden")]] bool nearwire_wakes_may_be_owed;

// The thread that the program began with, until it is about to end. Null in a child of another thread, unless
// glibc forked it.
extern "C" [[gnu::visibility("hidden")]] Thread* nearwire_main_thread;

// Has `flush_wakes` called before the thread's next call that may block.
inline void owe_wakes(Thread& thread) {
  thread.owes_wakes = true;
  if (!nearwire_wakes_may_be_owed) nearwire_wakes_may_be_owed = true;
}

// Returns a record with no note, or null if there is no memory. It is all zero, but for the number and the
// memory that it had before. Records are never unmapped. A thread gives its own up as it exits.
Thread* take_thread();
void release_thread(Thread& thread);
// In the child of a fork.
void release_other_threads(Thread& survivor);

// The start of the list of records, taken or not.
Thread* newest_thread();
uint32_t count_of_records();
int count_of_taken_records();

// The first `sync_notes` takes tens of milliseconds unless this was called while the process had one thread.
bool prepare_to_sync_notes();

// Makes every note that was written before this call visible, and this thread's earlier stores visible to
// every call that writes its note afterwards. It interrupts each core that runs one of the process's threads,
// so call it once for a batch of words. False if the kernel refuses, and then no word may leave kDirect.
bool sync_notes();

// Whether another thread is in a direct or short call that uses `descriptor` in such a way.
bool is_noted(int descriptor, Use use = Use::kAny);

}  // namespace nearwire::guest
