#include "guest/sys/resuming.hpp"

#include "guest/sys/front.hpp"
#include "guest/sys/signals.hpp"
#include "protocol/wire/rousing.hpp"

extern "C" [[noreturn]] void nearwire_resume_call(const greg_t* registers);

namespace nearwire::guest {
namespace {

constexpr int kInstructionBytes = 2;

// The kernel starts a handler with fresh vector registers. See `struct _fpx_sw_bytes` in its sigcontext.h.
void restore_vectors(const _libc_fpstate& state) {
  constexpr uint32_t kIsExtended = 0x4650'5853;
  const uint32_t* about = &state.__glibc_reserved1[12];
  if (about[0] == kIsExtended) {
    asm volatile("xrstor64 %0" : : "m"(state), "a"(about[2]), "d"(about[3]) : "memory");
  } else {
    asm volatile("fxrstor64 %0" : : "m"(state));
  }
}

void interrupt(greg_t* registers) {
  registers[REG_RAX] = -EINTR;
  registers[REG_RIP] += kInstructionBytes;
  registers[REG_R11] = registers[REG_EFL];
}

}  // namespace

void interrupt_roused_call(ucontext_t& context, bool handler_asks_for_restart) {
  greg_t* registers = context.uc_mcontext.gregs;
  const uint64_t outcome = registers[REG_R11] - wire::kWoundBack;
  if (outcome <= wire::kByKernelsRecord && registers[REG_RCX] == registers[REG_RIP] + kInstructionBytes &&
      outcome != wire::kAlways && !(outcome == wire::kIfHandlerAsks && handler_asks_for_restart))
    interrupt(registers);
}

void resume_roused_call(const siginfo_t& rousing, ucontext_t& context) {
  constexpr uint32_t kDisarmsItself = 1U << 31;  // SS_AUTODISARM
  greg_t* registers = context.uc_mcontext.gregs;
  if (static_cast<uint32_t>(registers[REG_RIP]) != rousing.si_uid) return;
  const uint64_t blocked = context.uc_sigmask.__val[0];
  if (rousing.si_errno != wire::kAlways &&
      is_interruption_pending(blocked, rousing.si_errno == wire::kIfHandlerAsks)) {
    interrupt(registers);
  } else if (rousing.si_errno != wire::kByKernelsRecord) {
    front::shorten_direct_wait(context);
  } else if ((context.uc_stack.ss_flags & kDisarmsItself) != 0) {
    registers[REG_RAX] = rousing.si_pid;  // only the kernel can safely arm the stack as it leaves it
  } else {
    restore_vectors(*context.uc_mcontext.fpregs);
    set_signal_mask(blocked);
    nearwire_resume_call(registers);
  }
}

}  // namespace nearwire::guest
