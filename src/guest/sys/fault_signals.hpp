// The guest learns of a bad buffer from SIGSEGV or SIGBUS, and the kernel kills a thread that faults with
// those blocked. So in such a thread the guest unblocks them, and acts as if they were still blocked.
//
// Doing that around each call would cost two system calls. So they stay unblocked until something could tell:
// a call that reads, changes or passes on the mask, or a signal handler. Only a handler's return changes the
// mask unseen, so inside a handler they are unblocked for one call at a time.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "guest/sys/thread.hpp"

namespace nearwire::guest {

void open_fault_signals(Thread& thread);
// Gives the kernel the program's own mask back.
void restore_fault_signals(Thread& thread);

// While one exists, `copy` survives bad memory whatever the program's mask.
class CatchingFaults {
 public:
  explicit CatchingFaults(Thread& thread) : thread_(thread) {
    if (thread.faults.state < FaultSignals::kOpen) open_fault_signals(thread);
  }
  ~CatchingFaults() {
    if (thread_.faults.state == FaultSignals::kOpenForOneCall) restore_fault_signals(thread_);
  }
  CatchingFaults(const CatchingFaults&) = delete;
  CatchingFaults& operator=(const CatchingFaults&) = delete;

 private:
  Thread& thread_;
};

// `copy`, where there is no CatchingFaults.
bool copy_from_outside(void* to, const void* from, size_t count);

// The rest are for the guest's signal handler.

// Whether the program believes this signal to be blocked.
bool is_opened_by_guest(const Thread& thread, int signal);
// Before one of the program's handlers runs, or a signal is queued again for the program's mask to hold.
void restore_fault_signals(Thread& thread, ucontext_t& context);

}  // namespace nearwire::guest
