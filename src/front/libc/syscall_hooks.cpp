// System calls by number, and the calls that put a process beyond the guest's sight.
#include <dlfcn.h>
#include <linux/io_uring.h>
#include <linux/sched.h>

#include "front/common/route.hpp"
#include "front/libc/hook.hpp"

namespace {

namespace guest = nearwire::guest;

bool forks(const guest::Call& call) {
  if (call.number == SYS_clone) return (call.arg[0] & CLONE_VM) == 0 && call.arg[1] == 0;
  if (call.number != SYS_clone3) return call.number == SYS_fork;
  const auto* arguments = guest::pointer<clone_args>(call.arg[0]);
  return arguments != nullptr && call.arg[1] >= CLONE_ARGS_SIZE_VER0 && (arguments->flags & CLONE_VM) == 0 &&
         arguments->stack == 0;
}

// libuv makes a ring of 256 entries only to batch its epoll_ctl calls, and makes them one by one if it cannot
// have the ring. Refusing that one keeps Node on rings. Every other io_uring is granted.
bool is_libuv_epoll_ring(const guest::Call& call) {
  constexpr uint32_t kEntries = 256;
  const auto* parameters = guest::pointer<io_uring_params>(call.arg[1]);
  return call.number == SYS_io_uring_setup && static_cast<uint32_t>(call.arg[0]) == kEntries &&
         parameters != nullptr && (parameters->flags & IORING_SETUP_SQPOLL) == 0;
}

bool is_in_libuv(void* caller) {
  Dl_info object{};
  Dl_info libuv{};
  if (dladdr(caller, &object) == 0) return false;
  void* handle = dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD);  // null for the program itself
  const void* symbol = dlsym(handle != nullptr ? handle : RTLD_DEFAULT, "uv_loop_init");
  if (handle != nullptr) dlclose(handle);
  return symbol != nullptr && dladdr(symbol, &libuv) != 0 && libuv.dli_fbase == object.dli_fbase;
}

}  // namespace

NEARWIRE_HOOK(long, syscall, (long number, long a, long b, long c, long d, long e, long f)) {
  const guest::Call call{number, {a, b, c, d, e, f}};
  if (forks(call)) {
    guest::before_child(guest::Child::kFork);
    const long child = guest::make(call);
    child == 0 ? guest::after_fork_in_child() : guest::after_child_in_parent(guest::Child::kFork);
    return nearwire::preload::with_errno(child);
  }
  if (number == SYS_execve || number == SYS_execveat) {
    return nearwire::preload::with_errno(nearwire::raw::dispatch_exec(call));
  }
  if (number == SYS_rt_sigprocmask) guest::before_mask_change(static_cast<int>(a), guest::pointer<void>(b));
  if (!guest::concerns(call)) return NEARWIRE_NEXT(syscall)(number, a, b, c, d, e, f);
  if (is_libuv_epoll_ring(call) && is_in_libuv(__builtin_return_address(0)))
    return nearwire::preload::with_errno(-ENOSYS);
  return nearwire::preload::plain(call);
}

NEARWIRE_HOOK(int, prctl, (int option, long a, long b, long c, long d)) {
  NEARWIRE_FORWARD(plain, prctl, (option, a, b, c, d), SYS_prctl, option, a, b, c, d);
}
