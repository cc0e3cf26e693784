// What the raw front end keeps for each call and each thread.
#pragma once

#include <cstddef>
#include <cstdint>

#include "guest/guest.hpp"
#include "raw/layout.h"

namespace nearwire::raw {

// The program's registers at a redirected `syscall`. The kernel keeps all but rax, rcx and r11.
struct alignas(16) Frame {
  guest::Call call;  // `number` becomes the result
  long rbx, rbp, r12, r13, r14, r15;
  long rsp;
  // The stub's own `syscall`. Left as it is, the call is made there, as if it had not been redirected.
  const uint8_t* resume;
  long was_in_place;
  uint8_t xmm[256];

  void finish(long result) {
    call.number = result;
    resume += 2;
  }
};

// GS points here. Neither libc nor Go uses that register, and FS is theirs. The thread's spare stack lies
// just below. Goroutines' stacks are too small for the guest, so Go's threads switch to it. A C thread does
// not, since its signal handlers, garbage collectors and longjmp expect to be on the stack that it chose.
struct alignas(64) State {
  State* self;
  long in_place;    // calls stay on the current stack: this is a C thread, or the spare stack is taken
  uint8_t* in_use;  // the thread clears this byte as it exits
  guest::Thread* thread;
  // While held signals are being delivered: the call that held them, and a bit for each.
  Frame* leaving;
  volatile uint64_t due;
  // For a child that has not started yet.
  uint64_t signal_mask;
  Frame first_frame;
  guest::Thread own_thread;
};

static_assert(offsetof(State, self) == STATE_SELF && offsetof(State, in_place) == STATE_IN_PLACE &&
              offsetof(State, in_use) == STATE_IN_USE);
static_assert(offsetof(Frame, rbx) == FRAME_RBX && offsetof(Frame, rsp) == FRAME_RSP &&
              offsetof(Frame, was_in_place) == FRAME_WAS_IN_PLACE && sizeof(Frame) == FRAME_SIZE);

inline State& this_state() {
  State* state = nullptr;
  asm volatile("mov %%gs:%c1, %0" : "=r"(state) : "i"(STATE_SELF));
  return *state;
}

// Gives the first thread its State. False if there is no memory.
bool start_threads(bool use_spare_stacks);
bool uses_spare_stacks();

// Makes a fork, vfork, clone or clone3, and gives the child a State.
void create_child(Frame& frame);

}  // namespace nearwire::raw
