// How an agent makes a sleeping process act on its notices, so that it lets go of its session and channels.
//
// While Mailbox::is_tied is set, the guest handles the signal below, and the program never sees it. The agent
// first stops the thread and winds its system call back, so that the call does not fail with EINTR.
#pragma once

#include <csignal>
#include <cstdint>

namespace nearwire::wire {

// The C libraries keep this one for themselves, and let no program block it or wait for it.
inline constexpr int kRousingSignal = 33;
// As si_int, with the si_code SI_QUEUE.
inline constexpr int kRousingValue = 0x4e57'5201;

// As the call, with no instruction: a forked relative waits for the rings of a socket that the two share.
inline constexpr int kFromRelative = -1;

// What the kernel had made of the interrupted call. Programs never see these.
enum Restart : int {
  kIfHandlerAsks = 512,    // ERESTARTSYS
  kAlways = 513,           // ERESTARTNOINTR
  kByKernelsRecord = 516,  // ERESTART_RESTARTBLOCK. The record has the deadline
};

// `outcome` is EINTR or a Restart, and `instruction` is the address of the call's `syscall`.
inline siginfo_t rousing(int call, int outcome, uint64_t instruction) {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  info.si_int = kRousingValue;
  info.si_errno = outcome;
  info.si_pid = call;
  info.si_uid = static_cast<uint32_t>(instruction);
  return info;
}

// The agent puts this plus the outcome in the thread's r11, which the `syscall` overwrites. So until the call
// is made again, any signal's handler can tell that it was wound back.
inline constexpr uint64_t kWoundBack = 0x4e57'574f'554e'0000;

inline bool rouses(const siginfo_t& info) {
  return info.si_signo == kRousingSignal && info.si_code == SI_QUEUE && info.si_int == kRousingValue;
}

}  // namespace nearwire::wire
