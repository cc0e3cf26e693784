// Threads and processes: each child that shares memory gets a State of its own before it runs the program.
#include <linux/sched.h>

#include <cerrno>
#include <csignal>

#include "front/common/system.hpp"
#include "front/loader/state.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::raw {

struct Cloned {
  long result;
  long stack;  // in a forked child: the stack that the call gave it, or 0
};

extern "C" Cloned nearwire_clone(const guest::Call* call, State* child, void* backup,
                                 const void* backup_until);

namespace {

// Room for the guest, for an exec's list of variables, and for a signal handler without a stack of its own.
constexpr size_t kSpareStack = 256UL << 10;
constexpr size_t kMostThreads = 1UL << 18;

State* states[kMostThreads];
uint8_t in_use[kMostThreads];
bool spare_stacks;

uint8_t* stack_bottom(State& state) {
  return reinterpret_cast<uint8_t*>(&state) - kSpareStack;
}

// States are never unmapped, because a thread still runs for a moment after it has given its own up.
State* take_state() {
  for (size_t index = 0; index < kMostThreads; ++index) {
    if (__atomic_load_n(&in_use[index], __ATOMIC_RELAXED) != 0 ||
        __atomic_exchange_n(&in_use[index], 1, __ATOMIC_ACQUIRE) != 0)
      continue;
    if (states[index] == nullptr) {
      auto* memory = static_cast<uint8_t*>(guest::map_private(kSpareStack + sizeof(State)));
      if (memory == nullptr) {
        __atomic_store_n(&in_use[index], 0, __ATOMIC_RELEASE);
        return nullptr;
      }
      states[index] = reinterpret_cast<State*>(memory + kSpareStack);
    }
    State* state = states[index];
    *state = {};
    state->self = state;
    state->in_place = 1;
    state->in_use = &in_use[index];
    state->thread = &state->own_thread;
    return state;
  }
  return nullptr;
}

// Not arch_prctl, which the program's seccomp filter may forbid.
void become(State* state) {
  asm volatile("wrgsbase %0" : : "r"(state) : "memory");
}

uint64_t set_signal_mask(uint64_t mask) {
  uint64_t old = 0;
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, &old, sizeof(mask));
  return old;
}

uint64_t flags_of(const guest::Call& call) {
  if (call.number == SYS_vfork) return CLONE_VM | CLONE_VFORK;
  if (call.number == SYS_clone) return call.arg[0];
  uint64_t flags = 0;  // the first field of clone_args
  if (call.number == SYS_clone3) guest::copy(&flags, guest::pointer<void>(call.arg[0]), sizeof(flags));
  return flags;
}

long copy_process(Frame& frame) {
  guest::before_child(guest::Child::kFork);
  const Cloned cloned = nearwire_clone(&frame.call, nullptr, nullptr, nullptr);
  if (cloned.result != 0) {
    guest::after_child_in_parent(guest::Child::kFork);
    return cloned.result;
  }
  if (cloned.stack != 0) frame.rsp = cloned.stack;
  guest::after_fork_in_child();
  return 0;
}

// Signals stay as they are. If the parent blocked SIGCHLD here, the kernel would queue it even where it is
// ignored, and cut short another thread's call.
long start_vfork_child(const Frame& frame, State& child) {
  uint8_t* const taken = child.in_use;
  child.in_use = stack_bottom(child);  // the parent gives this State up, not the child's exit
  child.thread = this_state().thread;
  child.first_frame.was_in_place = 0;  // posix_spawn gives its child a stack of a few kilobytes
  guest::before_child(guest::Child::kVfork);
  const long result = nearwire_clone(&frame.call, &child, child.in_use + 1, &frame + 1).result;
  __atomic_store_n(taken, 0, __ATOMIC_RELEASE);
  guest::after_child_in_parent(guest::Child::kVfork);
  return result;
}

// No handler may run in the thread while it still has its parent's GS.
long start_thread(const Frame& frame, State& child) {
  child.first_frame.was_in_place = spare_stacks ? 0 : 1;
  const uint64_t signal_mask = child.signal_mask = set_signal_mask(~0UL);
  const long result = nearwire_clone(&frame.call, &child, nullptr, nullptr).result;
  if (result < 0) __atomic_store_n(child.in_use, 0, __ATOMIC_RELEASE);
  set_signal_mask(signal_mask);
  return result;
}

long share_memory(const Frame& frame, bool parent_waits) {
  State* child = take_state();
  if (child == nullptr) return -ENOMEM;
  child->first_frame = frame;
  child->first_frame.finish(0);
  return parent_waits ? start_vfork_child(frame, *child) : start_thread(frame, *child);
}

}  // namespace

extern "C" void nearwire_start_child(State* state, Frame* frame, long stack) {
  become(state);
  *frame = state->first_frame;
  if (stack != 0) frame->rsp = stack;
  if (state->thread == &state->own_thread) set_signal_mask(state->signal_mask);
}

bool start_threads(bool use_spare_stacks) {
  spare_stacks = use_spare_stacks;
  State* state = take_state();
  if (state == nullptr) return false;
  state->in_place = spare_stacks ? 0 : 1;
  become(state);
  return true;
}

bool uses_spare_stacks() {
  return spare_stacks;
}

void create_child(Frame& frame) {
  const uint64_t flags = flags_of(frame.call);
  const bool shares_memory = (flags & CLONE_VM) != 0;
  const bool parent_waits = (flags & CLONE_VFORK) != 0;
  // The guest's tables are in memory and describe descriptors, so a child must share both or neither.
  if ((shares_memory && !parent_waits) != ((flags & CLONE_FILES) != 0)) {
    guest::keep_process_on_tcp(wire::Reason::kShared);
  }
  frame.finish(shares_memory ? share_memory(frame, parent_waits) : copy_process(frame));
}

}  // namespace nearwire::raw
