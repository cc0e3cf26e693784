// What the raw front end keeps for each call and each thread.
#pragma once

#include <cstddef>
#include <cstdint>

#include "front/loader/layout.h"
#include "front/loader/netpoller.hpp"
#include "guest/guest.hpp"

namespace nearwire::raw {

// The program's registers at a redirected `syscall`. The kernel keeps all but rax, rcx and r11.
struct alignas(16) Frame {
  guest::Call call;  // `number` becomes the result
  long rbx, rbp, r12, r13, r14, r15;
  long rsp;
  const uint8_t* resume;  // in the stub. Left as it is, the call starts again
  long was_in_place;
  uint8_t xmm[256];

  // The call is made in the stub, as if it had not been redirected.
  void pass() { resume += STUB_ENTER_TO_CALL; }
  void finish(long result) {
    call.number = result;
    resume += STUB_ENTER_TO_CALL + 2;
  }
};

// GS points here. Neither libc nor Go uses that register, and FS is theirs. The thread's spare stack lies
// just below. Goroutines' stacks are too small for the guest, so Go's threads switch to it. A C thread does
// not, since its signal handlers, garbage collectors and longjmp expect to be on the stack that it chose.
struct alignas(64) State {
  State* self;
  long in_place;    // calls stay on the current stack: this is a C thread, or the spare stack is taken
  uint8_t* in_use;  // the thread clears this byte as it exits
  // Set while the thread could as well go on from this Frame: before the call has any effect, and after.
  Frame* volatile frame;
  volatile uint64_t due;  // the held signals that are being delivered, a bit each
  guest::Thread* thread;
  NetpollerState netpoller;
  // For a child that has not started yet.
  uint64_t signal_mask;
  Frame first_frame;
  guest::Thread own_thread;
};

static_assert(offsetof(State, self) == STATE_SELF && offsetof(State, in_place) == STATE_IN_PLACE &&
              offsetof(State, in_use) == STATE_IN_USE && offsetof(State, frame) == STATE_FRAME);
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
