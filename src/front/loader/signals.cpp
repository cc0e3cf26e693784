// Shows signal handlers the program where it believes itself to be.
//
// glibc cancels a thread by unwinding from a handler, which only works from code with unwind tables that it
// can find. musl cancels one only if the handler finds it inside its own `syscall` wrapper. So a C thread
// that is interrupted at a redirected call is moved back into the program before the handler starts. Go needs
// none of this, and counts time in the guest as external code.
#include "front/loader/signals.hpp"

#include <ucontext.h>

#include <atomic>
#include <csignal>
#include <utility>

#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"
#include "front/loader/state.hpp"
#include "front/loader/stubs.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::raw {

extern "C" [[noreturn]] void nearwire_jump_to_handler(int signal, siginfo_t* info, void* context,
                                                      guest::front::Handler handler);
extern "C" [[gnu::visibility("hidden")]] const uint8_t __executable_start[], __etext[], nearwire_enter[],
    nearwire_stack_in_r11[], nearwire_saved[], nearwire_resume[], nearwire_restored[], nearwire_left[];

namespace {

using guest::word;

void go_on_from(mcontext_t& context, const Frame& frame) {
  const std::pair<int, long> registers[] = {
      {REG_RAX, frame.call.number}, {REG_RDI, frame.call.arg[0]}, {REG_RSI, frame.call.arg[1]},
      {REG_RDX, frame.call.arg[2]}, {REG_R10, frame.call.arg[3]}, {REG_R8, frame.call.arg[4]},
      {REG_R9, frame.call.arg[5]},  {REG_RBX, frame.rbx},         {REG_RBP, frame.rbp},
      {REG_R12, frame.r12},         {REG_R13, frame.r13},         {REG_R14, frame.r14},
      {REG_R15, frame.r15},         {REG_RSP, frame.rsp},         {REG_RIP, word(frame.resume)}};
  for (const auto& [name, value] : registers) context.gregs[name] = value;
  __builtin_memcpy(context.fpregs->_xmm, frame.xmm, sizeof(frame.xmm));
}

// Whether the thread is running nearwire_handle for this Frame, and has no signal left to unblock. The depth
// of the stack tells it from the guest's handler for an earlier signal, which the kernel may have set up
// below.
bool may_abandon(const State& state, int signal, greg_t stack) {
  constexpr uint64_t kDeepest = 768;
  if (state.frame == nullptr || state.thread->depth != 0 ||
      static_cast<uint64_t>(word(state.frame) - stack) > kDeepest)
    return false;
  return state.due != 0 ? (state.due >> (signal - 1) & 1) != 0 : state.thread->held == 0;
}

// Takes the thread back to the stub, by undoing the way in or by finishing the way out.
void leave_loader(int signal, mcontext_t& context) {
  State& state = this_state();
  greg_t* registers = context.gregs;
  const greg_t address = registers[REG_RIP];
  const auto within = [address](const uint8_t* begin, const uint8_t* end) {
    return address >= word(begin) && address < word(end);
  };
  if (within(nearwire_enter, nearwire_saved)) {
    if (within(nearwire_stack_in_r11, nearwire_saved)) registers[REG_RSP] = registers[REG_R11];
    registers[REG_RIP] = registers[REG_RCX] - STUB_ENTER_TO_CALL;
  } else if (within(nearwire_resume, nearwire_restored)) {
    go_on_from(context, *guest::pointer<Frame>(registers[REG_RSP]));
  } else if (within(nearwire_restored, nearwire_left)) {
    registers[REG_RIP] = registers[REG_RCX];
  } else if (within(__executable_start, __etext) && may_abandon(state, signal, registers[REG_RSP])) {
    go_on_from(context, *state.frame);
    state.due = 0;
  } else {
    return;
  }
  state.frame = nullptr;
}

// Whether the instructions from here to the call do without the values in rcx and r11.
bool spares_scratch(const uint8_t* address, const uint8_t* end) {
  for (Instruction next; address < end; address += next.length) {
    next = decode(address, end);
    const bool copies =
        next.effect == Instruction::Effect::kCopy && next.source != kRcx && next.source != kR11;
    if (!copies && next.effect != Instruction::Effect::kConstant) return false;
  }
  return true;
}

void leave_stub(mcontext_t& context) {
  greg_t* registers = context.gregs;
  const auto* address = guest::pointer<const uint8_t>(registers[REG_RIP]);
  const Stub* stub = Stub::holding(address);
  if (stub == nullptr) return;
  const auto show_site = [&](const uint8_t* resume) {
    registers[REG_RIP] = word(stub->site);
    registers[REG_R11] = word(stub->key);
    registers[REG_RCX] = word(resume);
  };
  const uint8_t* enter = stub->code + Stub::kEnter;
  const uint8_t* call = stub->code + Stub::kCall;
  if (address <= stub->code + Stub::kJne || address == enter - stub->before) {
    registers[REG_RIP] = word(stub->site);
  } else if (address < enter - stub->before) {
    show_site(guest::pointer<const uint8_t>(registers[REG_RCX]));
  } else if (address < enter) {
    if (spares_scratch(address, enter)) show_site(address);
  } else if (address <= call) {
    show_site(address < call ? enter : call);
  } else if (address == call + kSystemCallLength && stub->after != 0) {
    show_site(address);
  } else if (address == call + kSystemCallLength + stub->after) {
    registers[REG_RIP] = word(stub->site + stub->before + kSystemCallLength + stub->after);
  }
}

}  // namespace

void leave_guest() {
  State& state = this_state();
  guest::Thread& thread = *state.thread;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  thread.depth = thread.depth - 1;
  if (thread.held == 0 || thread.depth != 0) return;
  state.due = thread.held;
  guest::deliver_held_signals(thread);
  state.due = 0;
}

}  // namespace nearwire::raw

namespace nearwire::guest::front {

bool libc_owns_signal(int /*signal*/) {
  return false;
}

void run_handler(Handler handler, int signal, siginfo_t* info, void* context) {
  // A vfork child is on a spare stack too.
  if (const raw::State& state = raw::this_state();
      !raw::uses_spare_stacks() && state.thread == &state.own_thread) {
    mcontext_t& machine = static_cast<ucontext_t*>(context)->uc_mcontext;
    raw::leave_loader(signal, machine);
    raw::leave_stub(machine);
  }
  raw::nearwire_jump_to_handler(signal, info, context, handler);
}

}  // namespace nearwire::guest::front
