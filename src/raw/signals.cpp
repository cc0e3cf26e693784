// Shows signal handlers the program where it believes itself to be.
//
// glibc cancels a thread by unwinding from a handler, which only works from code with unwind tables that it
// can find. musl cancels one only if the handler finds it inside its own `syscall` wrapper. So a C thread
// that is interrupted at a redirected call is moved back into the program before the handler starts. Go needs
// none of this, and counts time in the guest as external code.
#include "raw/signals.hpp"

#include <ucontext.h>

#include <atomic>
#include <csignal>
#include <utility>

#include "guest/signals.hpp"
#include "raw/sites.hpp"
#include "raw/stubs.hpp"

namespace nearwire::raw {

extern "C" [[noreturn]] void nearwire_jump_to_handler(int signal, siginfo_t* info, void* context,
                                                      guest::front::Handler handler);
extern "C" [[gnu::visibility("hidden")]] const uint8_t __executable_start[], __etext[];

namespace {

using guest::word;

// Does to the context what the rest of the way out of the loader would have done.
void leave_loader(mcontext_t& context, const Frame& frame) {
  const std::pair<int, long> registers[] = {
      {REG_RAX, frame.call.number}, {REG_RDI, frame.call.arg[0]}, {REG_RSI, frame.call.arg[1]},
      {REG_RDX, frame.call.arg[2]}, {REG_R10, frame.call.arg[3]}, {REG_R8, frame.call.arg[4]},
      {REG_R9, frame.call.arg[5]},  {REG_RBX, frame.rbx},         {REG_RBP, frame.rbp},
      {REG_R12, frame.r12},         {REG_R13, frame.r13},         {REG_R14, frame.r14},
      {REG_R15, frame.r15},         {REG_RSP, frame.rsp},         {REG_RIP, word(frame.resume)}};
  for (const auto& [name, value] : registers) context.gregs[name] = value;
  __builtin_memcpy(context.fpregs->_xmm, frame.xmm, sizeof(frame.xmm));
}

void leave_stub(mcontext_t& context) {
  const auto* address = guest::pointer<const uint8_t>(context.gregs[REG_RIP]);
  const Stub* stub = Stub::holding(address);
  if (stub == nullptr) return;
  const long offset = address - stub->code;
  const bool finished = offset == Stub::kCall + kSystemCallLength;
  if (finished && stub->next != nullptr) {
    context.gregs[REG_RIP] = word(stub->next);
  } else if (finished || (offset >= Stub::kEnter && offset <= Stub::kCall)) {
    context.gregs[REG_RIP] = word(stub->site);
    context.gregs[REG_R11] = word(stub->key);
    context.gregs[REG_RCX] = word(offset < Stub::kCall ? stub->code + Stub::kEnter : address);
  }
}

void show_program(int signal, mcontext_t& context) {
  State& state = this_state();
  const greg_t address = context.gregs[REG_RIP];
  const bool in_loader = address >= word(__executable_start) && address < word(__etext);
  // A signal that is due has been blocked until now, so it comes when nothing is left to do but return. If
  // two come together, only the first finds the thread just back from a system call, with its address in rcx.
  if (in_loader && address == context.gregs[REG_RCX] && (state.due >> (signal - 1) & 1) != 0) {
    state.due = 0;
    leave_loader(context, *state.leaving);
  }
  leave_stub(context);
}

}  // namespace

void leave_guest(Frame& frame) {
  State& state = this_state();
  guest::Thread& thread = *state.thread;
  thread.depth = thread.depth - 1;
  if (thread.held == 0 || thread.depth != 0) return;
  state.leaving = &frame;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  state.due = frame.was_in_place != 0 ? thread.held : 0;
  guest::deliver_held_signals(thread);
  state.due = 0;
}

}  // namespace nearwire::raw

namespace nearwire::guest::front {

bool libc_owns_signal(int /*signal*/) {
  return false;
}

void run_handler(Handler handler, int signal, siginfo_t* info, void* context) {
  if (!raw::uses_spare_stacks()) raw::show_program(signal, static_cast<ucontext_t*>(context)->uc_mcontext);
  raw::nearwire_jump_to_handler(signal, info, context, handler);
}

}  // namespace nearwire::guest::front
