#include "front/loader/front.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "front/common/route.hpp"
#include "front/common/system.hpp"
#include "front/loader/disguise.hpp"
#include "front/loader/go_scheduler.hpp"
#include "front/loader/netpoller.hpp"
#include "front/loader/signals.hpp"
#include "front/loader/state.hpp"
#include "front/loader/stubs.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::raw {

// A bit for each system call that nearwire_enter passes to nearwire_handle.
extern "C" uint32_t nearwire_wanted[SYSTEM_CALLS / 32];
uint32_t nearwire_wanted[SYSTEM_CALLS / 32];

namespace {

// The dynamic linker maps each library's code with one such call, before any of it runs.
bool maps_code(const guest::Call& call) {
  return call.number == SYS_mmap && (call.arg[2] & PROT_EXEC) != 0 &&
         (call.arg[3] & (MAP_TYPE | MAP_ANONYMOUS)) == MAP_PRIVATE;
}

[[gnu::noinline]] long map_code(const guest::Call& call) {
  const auto [address, size, protection, flags, descriptor, offset] = call.arg;
  const long mapping = sys(SYS_mmap, address, size, protection, flags | kKeepWhole, descriptor, offset);
  if (mapping < 0) return mapping;
  const ElfFile file(static_cast<int>(descriptor));
  struct stat status = {};
  if (!file.valid() || sys(SYS_fstat, descriptor, &status) != 0 || offset >= status.st_size) return mapping;
  const FileRange range = {static_cast<uint64_t>(offset),
                           static_cast<uint64_t>(std::min(size, status.st_size - offset))};
  if ((protection & PROT_READ) == 0 ||
      !redirect(file, range, reinterpret_cast<uint8_t*>(mapping), static_cast<int>(protection))) {
    guest::keep_process_on_tcp(wire::Reason::kRawSystemCalls);
  }
  return mapping;
}

// The calls that sleep only in front::block.
bool is_wait(long number) {
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_preadv2:
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_pwritev2:
    case SYS_accept:
    case SYS_accept4:
    case SYS_connect:
    case SYS_poll:
    case SYS_ppoll:
    case SYS_select:
    case SYS_pselect6:
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return true;
    default:
      return false;
  }
}

// A C thread's signals are held until the call's outcome is in the frame. signals.cpp says why.
void wait_in_guest(Frame& frame) {
  guest::enter(*this_state().thread);
  if (const long result = guest::dispatch(frame.call); result != guest::kRestart) frame.finish(result);
  leave_guest();
}

// For a call that must not be started again once it has begun.
template <typename Action>
void commit(Frame& frame, Action action) {
  this_state().frame = nullptr;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  action();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  this_state().frame = &frame;
}

void take_path(Frame& frame) {
  guest::Call call = frame.call;
  const bool executes = call.number == SYS_execve || call.number == SYS_execveat;
  const bool corrected = correct_path(call);
  if (!executes && !corrected) return frame.pass();
  commit(frame, [&] { frame.finish(executes ? dispatch_exec(call) : make_corrected(call)); });
}

// These matter only where Go's runtime makes them.
bool may_schedule(long number) {
  return number == SYS_futex || number == SYS_nanosleep;
}

}  // namespace

extern "C" void nearwire_handle(Frame& frame) {
  const guest::Call& call = frame.call;
  if (may_schedule(call.number)) {
    const auto result = Stub::holding(frame.resume)->schedules ? take_scheduler_call(call) : std::nullopt;
    return result ? frame.finish(*result) : frame.pass();
  }
  if (creates_child(call.number)) return commit(frame, [&] { create_child(frame); });
  if (maps_code(call) && !sandboxed()) return commit(frame, [&] { frame.finish(map_code(call)); });
  if (takes_path(call.number)) return take_path(frame);
  if (call.number == SYS_rt_sigprocmask) {
    commit(frame, [&] {
      guest::before_mask_change(static_cast<int>(call.arg[0]), guest::pointer<void>(call.arg[1]));
    });
  }
  if (!guest::concerns(call)) return frame.pass();
  if (frame.was_in_place != 0 && is_wait(call.number)) return wait_in_guest(frame);
  commit(frame, [&] { frame.finish(dispatch_and_give_way(call)); });
}

void choose_system_calls() {
  for (long number = 0; number < SYSTEM_CALLS; ++number) {
    if (wanted(number) || may_schedule(number)) nearwire_wanted[number / 32] |= 1U << (number % 32);
  }
}

bool wanted(long number) {
  return guest::intercepts(number) || creates_child(number) || takes_path(number) || number == SYS_mmap ||
         number == SYS_exit || number == SYS_rt_sigprocmask;
}

}  // namespace nearwire::raw

namespace nearwire::guest::front {

Thread& this_thread() {
  return *raw::this_state().thread;
}

// Each mapping of code is checked as it is redirected.
void audit_program() {}

long block(const Call& call) {
  return interruptible(call);
}

}  // namespace nearwire::guest::front
