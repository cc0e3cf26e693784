// Shows signal handlers the program where it believes itself to be.
//
// glibc cancels a thread by unwinding from a handler, which only works from code with unwind tables that it
// can find. musl cancels one only if the handler finds it inside its own `syscall` wrapper, and profilers
// want to know the caller. So a thread that is interrupted at a redirected call is moved back into the
// program before the handler starts.
#include <ucontext.h>

#include <csignal>
#include <utility>

#include "front/common/instruction.hpp"
#include "front/entry/frame.hpp"
#include "front/rewriter/fences.hpp"
#include "front/rewriter/generated_code.hpp"
#include "guest/process/unseen.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::front {

extern "C" [[noreturn]] void nearwire_jump_to_handler(int signal, siginfo_t* info, void* context,
                                                      Handler handler);
extern "C" [[gnu::visibility("hidden")]] const uint8_t nearwire_entries_begin[], nearwire_entries_end[],
    nearwire_delivered[], nearwire_stack_probe[], nearwire_stack_switch[];

namespace {

using guest::word;

void go_on_from(greg_t* registers, const Frame& frame) {
  const std::pair<int, long> values[] = {
      {REG_RAX, frame.call.number}, {REG_RDI, frame.call.arg[0]}, {REG_RSI, frame.call.arg[1]},
      {REG_RDX, frame.call.arg[2]}, {REG_R10, frame.call.arg[3]}, {REG_R8, frame.call.arg[4]},
      {REG_R9, frame.call.arg[5]},  {REG_RSP, word(&frame + 1)},  {REG_RIP, word(frame.call_site)}};
  for (const auto& [name, value] : values) registers[name] = value;
}

// entry.inc says why this works. A thread that still has a note has faulted in the guest.
void leave_entry(greg_t* registers) {
  const greg_t address = registers[REG_RIP];
  if (address == word(nearwire_delivered)) {
    go_on_from(registers, *guest::pointer<Frame>(registers[REG_RSP]));
  } else if (address >= word(nearwire_entries_begin) && address < word(nearwire_entries_end) &&
             this_thread().note.descriptor == guest::Note::kNone) {
    registers[REG_RIP] = registers[REG_RCX];
  }
}

void leave_stub(greg_t* registers) {
  const auto* address = guest::pointer<const uint8_t>(registers[REG_RIP]);
  if (address == nearwire_unseen_call) registers[REG_RIP] = word(nearwire_unseen_enter);
  const Stub* stub = Stub::for_address(address);
  if (stub == nullptr) return;
  const Stub::View view = stub->view_from(address, guest::pointer<const uint8_t>(registers[REG_RCX]));
  registers[REG_RIP] = word(view.shown);
  if (view.resume == nullptr) return;
  registers[REG_R11] = word(stub->key);
  registers[REG_RCX] = word(view.resume);
}

// For a jump to fenced constants, or from a copy of a site. Their `syscall` goes straight to the kernel.
bool mend_stray_jump(greg_t& next, const uint8_t* fetched) {
  Thread& thread = this_thread();
  if (thread.note.descriptor != guest::Note::kNone) return false;
  const guest::HoldingSignals holding(thread);
  // These describe the mask that this handler returns to, and not its own.
  const guest::FaultSignals faults = thread.faults;
  thread.faults.state = guest::FaultSignals::kUnknown;
  const uint8_t* site = nullptr;
  guest::on_spare_stack(thread, [&] {
    if (pass_fence_at(fetched)) {
      site = guest::pointer<const uint8_t>(next);
    } else if (next == word(fetched)) {
      site = restore_copy_that_led_to(fetched);
      if (site != nullptr) meet_unsearchable_code();
    }
  });
  guest::restore_fault_signals(thread);
  thread.faults = faults;
  if (site != nullptr) next = word(site);
  return site != nullptr;
}

bool mend_jump(const siginfo_t& info, greg_t& next) {
  const auto* address = guest::pointer<const uint8_t>(next);
  if (const uint8_t* moved = info.si_addr != address ? way_on_from_trap(address) : nullptr)
    return next = word(moved), true;
  if (info.si_code == SI_KERNEL) return is_beside_gate(address) && mend_stray_jump(next, address);
  const auto* fetched = static_cast<const uint8_t*>(info.si_addr);
  return static_cast<size_t>(fetched - address) < kLongestInstruction && mend_stray_jump(next, fetched);
}

}  // namespace

extern "C" const guest::Call* nearwire_begin_delivery(Thread& thread) {
  return &guest::begin_delivery(thread);
}

void shorten_direct_wait(ucontext_t& context) {
  greg_t* registers = context.uc_mcontext.gregs;
  const Thread& thread = this_thread();
  if ((registers[REG_RAX] != SYS_epoll_wait && registers[REG_RAX] != SYS_epoll_pwait) ||
      registers[REG_RIP] < word(nearwire_direct_wait) || registers[REG_RIP] >= word(nearwire_direct_wait_end))
    return;
  // A free word of the frame stands in for the set's, and sends the entry where it restores the timeout.
  Frame& frame = *guest::pointer<Frame>(registers[REG_RSP]);
  if (std::exchange(frame.direct_result, word(&frame)) != word(&frame)) {
    frame.call.arg[0] = PATH_BITS;
    frame.call.arg[3] = registers[REG_R10];
  }
  const int64_t whole = guest::Deadline::milliseconds(frame.call.arg[3]);
  registers[REG_R10] =
      guest::to_milliseconds(guest::Deadline(whole, guest::start_of_direct_wait(thread)).remaining());
}

bool is_delivering(const ucontext_t& context) {
  return context.uc_mcontext.gregs[REG_RIP] == word(nearwire_delivered);
}

// `syscall` leaves the next instruction's address in rcx, and the kernel has set the thread back to make it
// again.
bool take_turned_back_call(ucontext_t& context) {
  greg_t* registers = context.uc_mcontext.gregs;
  if (registers[REG_RCX] != registers[REG_RIP] + word(kSystemCallLength)) return false;
  // The entry passes the calls of a thread that has a note.
  const bool is_lost = this_thread().note.descriptor != guest::Note::kNone &&
                       guest::would_skip_bytes(guest::call_of(registers[REG_RAX], registers[REG_RDI],
                                                              registers[REG_RSI], registers[REG_RDX]));
  if (is_lost) registers[REG_RAX] = -ECONNRESET;
  registers[REG_RIP] = is_lost ? registers[REG_RCX] : word(nearwire_unseen);
  return true;
}

bool mend_fault(const siginfo_t& info, ucontext_t& context) {
  greg_t* registers = context.uc_mcontext.gregs;
  if (registers[REG_RIP] != word(nearwire_stack_probe)) return mend_jump(info, registers[REG_RIP]);
  registers[REG_RCX] = word(this_thread().spare_stack);
  registers[REG_RIP] = word(nearwire_stack_switch);
  return true;
}

void run_handler(Handler handler, int signal, siginfo_t* info, ucontext_t& context) {
  leave_entry(context.uc_mcontext.gregs);
  leave_stub(context.uc_mcontext.gregs);
  nearwire_jump_to_handler(signal, info, &context, handler);
}

}  // namespace nearwire::front
